package io.tierlog.systemtests.recovery;

import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.systemtests.harness.BucketSnapshots;
import io.tierlog.systemtests.harness.CommandResult;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/** Records and objects for the tests of verify and restore. */
final class RecoveryData {
    private RecoveryData() {}

    /** Returns distinct values of about 1 KB. */
    static List<String> createValues(int firstIndex, int count) {
        return IntStream.range(firstIndex, firstIndex + count)
                .mapToObj(index -> "%09d ".formatted(index).repeat(100))
                .toList();
    }

    /** Returns the keys of all segment objects, by start offset. */
    static List<String> listSegmentKeys(TestCluster cluster) throws IOException {
        return cluster.listObjects("data/").stream()
                .map(ObjectStore.ObjectSummary::key)
                .filter(key -> key.endsWith(".segment"))
                .sorted(Comparator.comparingLong(
                        key -> ObjectKeys.parseKey(key).upload().startOffset()))
                .toList();
    }

    static void changeByte(Path file) throws IOException {
        byte[] content = Files.readAllBytes(file);
        content[20] ^= 1;
        Files.write(file, content);
    }

    /** Waits until the snapshots have the topic, and then makes the store refuse further ones. */
    static void stopSnapshotsAfterTopic(TestCluster cluster, String topic) throws Exception {
        BucketSnapshots.waitForTopic(cluster, topic);
        cluster.getClients().flushTopic(topic);
        refuseUploads(cluster, "/metadata/");
    }

    /** Replaces the store's faults with one that fails each PUT whose URI contains {@code uriPattern}. */
    static void refuseUploads(TestCluster cluster, String uriPattern) throws IOException {
        cluster.getStoreFaults()
                .setRules(FaultRule.injectFault(Fault.SERVER_ERROR)
                        .withMethod("PUT")
                        .withUriPattern(uriPattern));
    }

    /** Returns the keys of the metadata snapshots, oldest first. */
    static List<String> listSnapshotKeys(TestCluster cluster) throws IOException {
        return cluster.listObjects("metadata/").stream()
                .map(ObjectStore.ObjectSummary::key)
                .filter(key -> key.contains("/snapshot_"))
                .toList();
    }

    /** Runs {@code partition discard} for the object with {@code offset}. */
    static CommandResult discardObject(TestCluster cluster, TopicPartition partition, long offset, boolean isConfirmed)
            throws Exception {
        return cluster.runCommand(
                "partition",
                "discard",
                "--topic=" + partition.topic(),
                "--partition=" + partition.partition(),
                "--object-at=" + offset,
                "--accept-data-loss=" + isConfirmed);
    }

    static CommandResult restoreCluster(TestCluster cluster) throws IOException, InterruptedException {
        return Programs.runTierlog(
                "restore", "--directory", cluster.getDirectory().getPath().toString(), "--json");
    }
}
