package io.tierlog.systemtests.scenarios;

import static io.tierlog.systemtests.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Leaders that fail while thousands of segments await their upload. */
class LargeBacklogTest extends ScenarioFixture {
    private static final int MIN_BACKLOG_SEGMENT_COUNT = 2000;
    private static final String LARGE_TOPIC = "large";

    LargeBacklogTest() {
        cluster.useLocalAcknowledgements();
    }

    @Test
    void keepsOneRemoteChainAndLeavesNoOrphans() throws Exception {
        cluster.setControllerCount(3);
        List<TopicPartition> partitions =
                startWithTopic(12, Map.of("segment.ms", "1", "local.retention.ms", "3600000"));
        TopicPartition largePartition = createTopic(LARGE_TOPIC, 1, Map.of("segment.bytes", String.valueOf(13 << 20)))
                .getFirst();
        bucket.blockUploads();
        traffic.produceRecords(largePartition, 14_000);
        BackgroundTask consumer = traffic.startConsumer(partitions);
        KafkaProducer<String, String> stockProducer = traffic.createProducer(Map.of("linger.ms", 0));

        // The orphans of one round may be deleted before the next one ends.
        Set<String> uploadedKeys = new HashSet<>();
        for (int round = 0; round < 4; round++) {
            while (countPendingSegments(partitions) < MIN_BACKLOG_SEGMENT_COUNT + 200) {
                for (int index = 0; index < 20; index++) {
                    traffic.produceRecords(stockProducer, partitions, 1);
                }
            }
            BackgroundTask producer = traffic.startProducer(partitions, 1);
            NodeName leader = view.findLeader(round % 2 == 0 ? largePartition : PARTITION);
            // While every upload is blocked, small segments can hold all upload slots of a new leader.
            startStallingUploads();
            waitForMultipartUpload(largePartition);
            assertThat(countPendingSegments(partitions)).isGreaterThanOrEqualTo(MIN_BACKLOG_SEGMENT_COUNT);
            if (round < 2) {
                view.killNodes(leader);
            } else {
                view.pauseNodes(leader);
            }
            waitUntil(
                    leader + " is replaced",
                    () -> view.describeTopic(TOPIC).partitions().stream()
                            .noneMatch(state -> state.leaderId() == leader.id()));
            // The end of the rules releases the delayed requests, the replaced leader's too.
            bucket.blockUploads();
            uploadedKeys.addAll(bucket.listSegmentKeys(TOPIC));
            if (round >= 2) {
                view.resumeNodes(leader);
            }
            restoreCluster();
            producer.stop();
        }
        uploadedKeys.addAll(bucket.listSegmentKeys(TOPIC));
        assertThat(BucketView.findOverlappingKeys(uploadedKeys)).isNotEmpty();

        bucket.clearRules();
        flushAndEvict(LARGE_TOPIC);
        readHistory(LARGE_TOPIC);
        consumer.stop();
        verifyHistory();
        for (String topic : List.of(TOPIC, LARGE_TOPIC)) {
            bucket.waitForOrphanDeletion(topic);
        }
        waitUntil(
                "no object awaits its deletion",
                () -> runVerify(0).get("queuedObjectCount").asLong() == 0);
    }

    /** Waits until the current leader has begun a multipart upload, which the rules keep from completing. */
    private void waitForMultipartUpload(TopicPartition partition) throws Exception {
        waitUntil("a multipart upload is incomplete", () -> {
            int leaderEpoch = view.describePartition(partition).leaderEpoch();
            return cluster.listIncompleteUploads().stream()
                    .anyMatch(key -> BucketView.getUploaderEpoch(key) == leaderEpoch);
        });
    }

    /** Lets uploads run until uncommitted objects wait behind delayed ones. */
    private void startStallingUploads() throws Exception {
        long delayedCount = bucket.getFaultCount(Fault.LATENCY);
        bucket.setRules(
                FaultRule.injectFault(Fault.THROTTLE).withUriPattern("partNumber="),
                BucketView.createDelayRule()
                        .withMethod("PUT")
                        .withUriPattern("\\.segment$")
                        .withInterval(4));
        bucket.waitForFaults(Fault.LATENCY, delayedCount + 24);
    }

    /** Counts the segment files of the leaders that start at or above the remote end offset. */
    private long countPendingSegments(List<TopicPartition> partitions) throws Exception {
        long count = 0;
        for (TopicPartition partition : partitions) {
            long remoteEndOffset = view.describePartition(partition).remoteEndOffset();
            count += view.listSegmentFiles(view.findLeader(partition), partition).stream()
                    .filter(file -> Long.parseLong(file.getFileName().toString().split("-", 2)[0]) >= remoteEndOffset)
                    .count();
        }
        return count;
    }
}
