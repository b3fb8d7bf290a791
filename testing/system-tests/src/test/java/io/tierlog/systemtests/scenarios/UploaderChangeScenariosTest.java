package io.tierlog.systemtests.scenarios;

import static io.tierlog.systemtests.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.common.Endpoint;
import io.tierlog.localstore.proxy.Fault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Uploads whose leader or controller fails before the outcome is known. */
class UploaderChangeScenariosTest extends ScenarioFixture {
    UploaderChangeScenariosTest() {
        cluster.setNodeSetting("deletion.delay.ms", "0");
    }

    @Test
    void commitsNoOverlappingUploads() throws Exception {
        startWithTopic(1, Map.of());
        bucket.blockUploads();
        traffic.produceRecords(PARTITION, 250 * SEGMENT_RECORD_COUNT);
        // The orphans of one round may be deleted before the next one ends.
        Set<String> uploadedKeys = new HashSet<>();
        for (int round = 0; round < 3; round++) {
            long remoteEndOffset = view.describePartition(PARTITION).remoteEndOffset();
            // The upload of every third segment never ends, so the objects after it exist without a commit.
            bucket.setRules(
                    BucketView.selectUploads(BucketView.createDelayRule()).withInterval(3));
            int leaderEpoch = view.describePartition(PARTITION).leaderEpoch();
            waitUntil("the leader has uncommitted objects", () -> {
                long committedEndOffset = view.describePartition(PARTITION).remoteEndOffset();
                return bucket.listSegmentKeys(TOPIC).stream()
                                .filter(key -> BucketView.getUploaderEpoch(key) >= leaderEpoch
                                        && BucketView.getStartOffset(key) > committedEndOffset)
                                .count()
                        >= 5;
            });
            killLeader(PARTITION);
            uploadedKeys.addAll(bucket.listSegmentKeys(TOPIC));
            if (round > 0) {
                assertThat(BucketView.findOverlappingKeys(uploadedKeys)).isNotEmpty();
            }
            assertThat(view.describePartition(PARTITION).remoteEndOffset())
                    .isBetween(remoteEndOffset, history.getEndOffset(PARTITION) - 1);
            bucket.blockUploads();
            restoreCluster();
        }
        bucket.clearRules();
        flushAndEvict(TOPIC);
        view.killNodes(view.listBrokers());
        restoreCluster();

        long previousEndOffset = history.getEndOffset(PARTITION);
        traffic.produceRecords(PARTITION, 3 * SEGMENT_RECORD_COUNT);
        view.waitForPartition(PARTITION, "new uploads", state -> state.remoteEndOffset() > previousEndOffset);
        bucket.waitForOrphanDeletion(TOPIC);
        verifyHistory();
    }

    @Test
    void refusesTheUploadOfAReplacedLeader() throws Exception {
        startWithTopic(1, Map.of());
        NodeName staleLeader = view.findLeader(PARTITION);
        int staleEpoch = view.describePartition(PARTITION).leaderEpoch();
        bucket.setRules(BucketView.createDelayRule().withMethod("PUT").withUriPattern("_\\d{19}_" + staleEpoch + "_"));
        traffic.produceRecords(PARTITION, 5 * SEGMENT_RECORD_COUNT);
        bucket.waitForFaults(Fault.LATENCY, 3);
        view.pauseNodes(staleLeader);
        view.waitForPartition(
                PARTITION,
                "its successor's uploads",
                state -> state.remoteEndOffset() == history.getEndOffset(PARTITION));
        Map<String, Long> referencedObjects = bucket.computeChecksums(bucket.listSegmentKeys(TOPIC));
        assertThat(referencedObjects.keySet()).allMatch(key -> BucketView.getUploaderEpoch(key) > staleEpoch);

        // The stale leader's PUTs succeed now, and it reads their responses when it resumes.
        bucket.clearRules();
        waitUntil(
                "the stale leader's objects exist",
                () -> !bucket.listOverlappingKeys(TOPIC).isEmpty());
        view.resumeNodes(staleLeader);

        bucket.waitForOrphanDeletion(TOPIC);
        verifyHistory();
        assertThat(bucket.computeChecksums(bucket.listSegmentKeys(TOPIC))).isEqualTo(referencedObjects);
    }

    @Test
    void resolvesAnUnknownCommitThatWasApplied() throws Exception {
        startWithTopic(1, Map.of());
        NodeName leader = NodeName.nameBroker(3);
        LossyRelay relay = relayControllerConnection(leader);
        moveLeadership(TOPIC, leader);
        delayOneUpload();

        relay.discardResponses();
        bucket.clearRules();
        view.waitForPartition(PARTITION, "the commit", state -> state.remoteEndOffset() > 0);
        List<String> committedKeys = bucket.listSegmentKeys(TOPIC).subList(0, 1);
        assertThat(view.describeReplica(leader, PARTITION).localStartOffset())
                .as("start of the leader's log")
                .isZero();
        relay.resetConnections();

        // The deletion of this topic's object proves that the deletions queued before it have run.
        TopicPartition witness = createTopic("witness", 1, Map.of()).getFirst();
        traffic.produceRecords(witness, 1);
        flushAndEvict(witness.topic());
        clients.getAdmin().deleteTopics(List.of(witness.topic())).all().get();
        waitUntil(
                "the deletion queue has advanced",
                () -> bucket.listKeys(witness.topic()).isEmpty());
        assertThat(bucket.listSegmentKeys(TOPIC)).containsAll(committedKeys);
        verifyHistory();
    }

    @Test
    void resolvesAnUnknownCommitThatWasNotApplied() throws Exception {
        startWithTopic(1, Map.of());
        delayOneUpload();
        NodeName leader = view.findLeader(PARTITION);
        NodeName controller = NodeName.nameController(1);
        view.pauseNodes(controller);
        bucket.clearRules();
        waitUntil(
                "the leader has uploaded the segment",
                () -> view.getMetric(leader, "tiering_uploaded_segments_total") > 0);
        String key = bucket.listSegmentKeys(TOPIC).getFirst();
        assertNothingEvicted();

        // The commit is lost with the paused controller's socket, and no successor can upload.
        bucket.blockUploads();
        view.killNodes(controller, leader);
        restoreCluster();
        waitUntil(
                "the uncommitted object is deleted",
                () -> !bucket.listSegmentKeys(TOPIC).contains(key));
        assertThat(view.describePartition(PARTITION).remoteEndOffset()).isZero();
        assertNothingEvicted();
        verifyHistory();
    }

    /** Closes one segment, and returns when its PUT waits in the proxy. */
    private void delayOneUpload() throws Exception {
        bucket.setRules(BucketView.selectUploads(BucketView.createDelayRule()));
        traffic.produceRecords(PARTITION, SEGMENT_RECORD_COUNT + 5);
        bucket.waitForFaults(Fault.LATENCY, 1);
    }

    /** Restarts {@code broker} with a relay in place of the controller's address. */
    private LossyRelay relayControllerConnection(NodeName broker) throws Exception {
        Endpoint controllerAddress = cluster.getLayout().getAddress(NodeName.nameController(1));
        LossyRelay relay = cluster.addResource(new LossyRelay(controllerAddress));
        view.killNodes(broker);
        Path configFile = cluster.getDirectory().getNode(broker).getConfigFile();
        Files.writeString(
                configFile, Files.readString(configFile).replace("@" + controllerAddress, "@" + relay.getAddress()));
        restoreCluster();
        return relay;
    }

    private void assertNothingEvicted() throws IOException {
        for (NodeName broker : view.listBrokers()) {
            assertThat(view.describeReplica(broker, PARTITION).localStartOffset())
                    .isZero();
        }
    }
}
