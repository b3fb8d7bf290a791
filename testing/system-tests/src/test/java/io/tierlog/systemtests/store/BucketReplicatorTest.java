package io.tierlog.systemtests.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.Metrics;
import io.tierlog.localstore.EmbeddedStore;
import io.tierlog.objectstore.ObjectListings;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.s3.S3ObjectStore;
import io.tierlog.systemtests.harness.BucketReplicator;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestCluster;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BucketReplicatorTest {
    @Test
    void deliversObjectsOverwritesAndDeletionsOutOfOrder(@TempDir Path directory) throws Exception {
        Path sourceDirectory = directory.resolve("source");
        Path replicaDirectory = directory.resolve("replica");
        try (EmbeddedStore sourceServer = EmbeddedStore.start(sourceDirectory, TestCluster.BUCKET, 0);
                EmbeddedStore replicaServer = EmbeddedStore.start(replicaDirectory, TestCluster.BUCKET, 0);
                ObjectStore source = connectStore(sourceServer);
                ObjectStore replica = connectStore(replicaServer);
                BucketReplicator replicator =
                        new BucketReplicator(sourceDirectory, replicaDirectory, Duration.ofSeconds(2), 1)) {
            List<String> keys =
                    IntStream.range(10, 30).mapToObj(index -> "a/" + index).toList();
            replicator.stopDelivery();
            keys.forEach(key -> source.putObject(key, ByteBuffer.wrap("old".getBytes(UTF_8)))
                    .join());
            replicator.deliverPendingChanges();
            assertThat(ObjectListings.listKeys(replica, "").join()).isEmpty();

            replicator.resumeDelivery();
            Conditions.waitUntil(
                    "every object has arrived",
                    () -> ObjectListings.listKeys(replica, "").join().equals(keys));
            assertThat(replicator.listDeliveredChanges().stream()
                            .map(BucketReplicator.Change::key)
                            .toList())
                    .containsExactlyInAnyOrderElementsOf(keys)
                    .isNotEqualTo(keys);

            replicator.withholdChanges(BucketReplicator.Change::deletion);
            source.deleteObjects(List.of("a/10")).join();
            source.putObject("a/11", ByteBuffer.wrap("new".getBytes(UTF_8))).join();
            replicator.deliverPendingChanges();
            assertThat(replica.getObject("a/11").join()).asString(UTF_8).isEqualTo("new");
            assertThat(replicator.listPendingChanges()).containsExactly(new BucketReplicator.Change("a/10", true));

            replicator.resumeDelivery();
            replicator.deliverPendingChanges();
            assertThat(ObjectListings.listKeys(replica, "").join()).isEqualTo(keys.subList(1, keys.size()));
        }
    }

    private static ObjectStore connectStore(EmbeddedStore server) {
        return new S3ObjectStore(TestCluster.createS3Config(server.getEndpoint()), new Metrics());
    }
}
