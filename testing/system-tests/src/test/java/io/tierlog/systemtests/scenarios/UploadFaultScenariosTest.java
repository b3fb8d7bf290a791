package io.tierlog.systemtests.scenarios;

import static io.tierlog.systemtests.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.objectformat.ObjectKeys;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Uploads that hang, fail or arrive twice. */
class UploadFaultScenariosTest extends ScenarioFixture {
    UploadFaultScenariosTest() {
        cluster.useLocalAcknowledgements();
    }

    @Test
    void recoversFromAnUploadThatNeverCompletes() throws Exception {
        startWithTopic(2, Map.of());
        TopicPartition otherPartition = new TopicPartition(TOPIC, 1);
        NodeName leader = view.findLeader(PARTITION);
        moveLeadership(TOPIC, leader);
        bucket.setRules(
                BucketView.selectUploads(FaultRule.injectFault(Fault.STALL)).withMaxCount(1));
        KafkaProducer<String, String> producer = traffic.createProducer(Map.of());
        traffic.produceRecords(producer, List.of(PARTITION), SEGMENT_RECORD_COUNT + 5);
        bucket.waitForFaults(Fault.STALL, 1);

        traffic.produceRecords(producer, List.of(otherPartition), 3 * SEGMENT_RECORD_COUNT);
        view.waitForPartition(otherPartition, "an upload", state -> state.remoteEndOffset() > 0);
        assertThat(view.describePartition(PARTITION).remoteEndOffset()).isZero();

        view.waitForPartition(PARTITION, "the retried upload", state -> state.remoteEndOffset() > 0);
        waitUntil("the stalled request has timed out", () -> view.getMetric(leader, "store_timeouts_total") > 0);
        verifyHistory();
    }

    @Test
    void recoversFromAPartlyFailedUpload() throws Exception {
        startWithTopic(1, Map.of());
        bucket.blockUploads();
        int segmentCount = 150;
        traffic.produceRecords(PARTITION, segmentCount * SEGMENT_RECORD_COUNT);
        assertThat(view.describePartition(PARTITION).remoteEndOffset()).isZero();

        bucket.setRules(BucketView.selectUploads(FaultRule.injectFault(Fault.SERVER_ERROR))
                .withInterval(5));
        flushAndEvict(TOPIC);

        long failedCount = bucket.getFaultCount(Fault.SERVER_ERROR);
        assertThat(failedCount).isGreaterThanOrEqualTo(segmentCount / 5);
        Map<ObjectKeys.ParsedKey, Long> requestCounts = bucket.countUploadRequests(TOPIC);
        long successfulCount =
                requestCounts.values().stream().mapToLong(Long::longValue).sum()
                        - failedCount
                        - bucket.getFaultCount(Fault.THROTTLE);
        // Only a new leader may upload a segment again.
        long distinctCount = requestCounts.keySet().stream()
                .map(key -> List.of(key.upload().startOffset(), key.upload().uploaderEpoch()))
                .distinct()
                .count();
        assertThat(successfulCount).isBetween((long) segmentCount, distinctCount);
        verifyHistory();
    }

    @Test
    void toleratesALateDuplicatePut() throws Exception {
        startWithTopic(1, Map.of());
        bucket.setRules(
                BucketView.selectUploads(FaultRule.injectFault(Fault.HOLD)).withMaxCount(1));
        traffic.produceRecords(PARTITION, 3 * SEGMENT_RECORD_COUNT);
        flushAndEvict(TOPIC);
        Map<String, Long> originalObjects = bucket.computeChecksums(bucket.listSegmentKeys(TOPIC));

        assertThat(cluster.getStoreFaults().deliverHeldRequests()).containsExactly(200);

        assertThat(bucket.computeChecksums(originalObjects.keySet())).isEqualTo(originalObjects);
        verifyHistory();
        bucket.waitForOrphanDeletion(TOPIC);
    }
}
