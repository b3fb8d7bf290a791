package io.tierlog.systemtests.scenarios;

import static io.tierlog.systemtests.harness.Conditions.waitUntil;
import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_LOCAL_TIMESTAMP;
import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_TIMESTAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.metadata.ReadAhead;
import io.tierlog.server.operator.ClusterDescription.PartitionEntry;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Retention, DeleteRecords and topic deletion across leader changes. */
class RetentionScenariosTest extends ScenarioFixture {
    /** The most bytes that a record takes in a batch, if it is the only one. */
    private static final int MAX_RECORD_BYTES = RecordHistory.VALUE_BYTES + 80;

    @BeforeEach
    void disableDeletionDelay() {
        cluster.setNodeSetting("deletion.delay.ms", "0");
    }

    @Test
    void keepsTheLogStartOffsetAcrossFailures() throws Exception {
        startWithTopic(1, Map.of());
        traffic.produceRecords(PARTITION, 120 * SEGMENT_RECORD_COUNT);
        flushAndEvict(TOPIC);
        BackgroundTask prober = startEarliestOffsetProber(0);

        // The leader is killed after the log start offset has moved, before the objects are deleted and with more to
        // expire.
        limitRetentionBytes(PARTITION, 80);
        long firstStartOffset = view.waitForPartition(PARTITION, "expired records", state -> state.logStartOffset() > 0)
                .logStartOffset();
        NodeName leader = view.findLeader(PARTITION);
        limitRetentionBytes(PARTITION, 40);
        view.killNodes(leader);
        view.findLeader(PARTITION);
        view.killNodes(view.listBrokers());
        restoreCluster();

        long logStartOffset = waitForRetention(PARTITION, 40);
        assertThat(logStartOffset).isGreaterThan(firstStartOffset);
        prober.waitForSteps(5);
        prober.stop();
        // Only the skip may still be local.
        assertThat(view.findOffset(PARTITION, EARLIEST_LOCAL_TIMESTAMP))
                .isIn(history.getEndOffset(PARTITION), history.getEndOffset(PARTITION) + ReadAhead.MARGIN);
        waitUntil(
                "the expired objects are deleted",
                () -> BucketView.getStartOffset(bucket.listSegmentKeys(TOPIC).getFirst()) == logStartOffset);
        verifyHistory();
    }

    @Test
    void appliesRetentionAfterManyElections() throws Exception {
        startWithTopic(1, Map.of());
        TopicPartition agedPartition = createTopic("aged", 1, Map.of()).getFirst();
        TopicPartition keptPartition = createTopic("kept", 1, Map.of()).getFirst();
        List<TopicPartition> partitions = List.of(PARTITION, agedPartition, keptPartition);
        KafkaProducer<String, String> producer = traffic.createProducer(Map.of());
        int epochCount = 18;
        for (int round = 0; round < epochCount; round++) {
            for (TopicPartition partition : partitions) {
                clients.flushTopic(partition.topic());
                moveLeadership(partition.topic(), NodeName.nameBroker(1 + round % 3));
            }
            traffic.produceRecords(producer, partitions, 3 * SEGMENT_RECORD_COUNT);
        }
        for (TopicPartition partition : partitions) {
            flushAndEvict(partition.topic());
            bucket.waitForOrphanDeletion(partition.topic());
        }
        List<String> segmentKeys = bucket.listSegmentKeys(TOPIC);
        List<String> keptKeys = bucket.listSegmentKeys(keptPartition.topic());
        assertThat(segmentKeys.stream().map(BucketView::getUploaderEpoch).distinct())
                .hasSizeGreaterThanOrEqualTo(epochCount);

        limitRetentionBytes(PARTITION, 20);
        history.allowDeletionBelow(agedPartition, history.getEndOffset(agedPartition));
        setTopicSetting(agedPartition.topic(), "retention.ms", 1);

        long logStartOffset = waitForRetention(PARTITION, 20);
        List<String> expectedKeys = segmentKeys.stream()
                .filter(key -> BucketView.getStartOffset(key) >= logStartOffset)
                .toList();
        waitUntil(
                "exactly the expired objects are deleted",
                () -> bucket.listSegmentKeys(TOPIC).equals(expectedKeys)
                        && bucket.listKeys(agedPartition.topic()).isEmpty());
        assertThat(bucket.listSegmentKeys(keptPartition.topic())).isEqualTo(keptKeys);
        for (TopicPartition partition : partitions) {
            verifyHistory(partition.topic());
        }
    }

    /** Sets {@code retention.bytes} to the size of {@code segmentCount} full segments. */
    private void limitRetentionBytes(TopicPartition partition, int segmentCount) throws Exception {
        long retentionBytes = (long) segmentCount * SEGMENT_BYTES;
        history.allowDeletionBelow(partition, history.getEndOffset(partition) - retentionBytes / MAX_RECORD_BYTES);
        setTopicSetting(partition.topic(), "retention.bytes", retentionBytes);
    }

    /** Waits until the log start offset has stopped at the limit of {@code segmentCount} full segments, and returns it. */
    private long waitForRetention(TopicPartition partition, int segmentCount) throws Exception {
        long retentionBytes = (long) segmentCount * SEGMENT_BYTES;
        PartitionEntry state = view.waitForPartition(
                partition,
                "reached retention.bytes",
                entry -> entry.remoteSizeBytes() < retentionBytes + SEGMENT_BYTES);
        assertThat(state.remoteSizeBytes()).isGreaterThanOrEqualTo(retentionBytes);
        return state.logStartOffset();
    }

    /** Starts to check that the earliest offset never decreases, stays within retention and is readable. */
    private BackgroundTask startEarliestOffsetProber(long minimumOffset) {
        AtomicLong previousOffset = new AtomicLong(minimumOffset);
        return traffic.startTask(() -> {
            long offset = view.findOffset(PARTITION, EARLIEST_TIMESTAMP);
            assertThat(offset).isBetween(previousOffset.getAndSet(offset), history.getDeletableEndOffset(PARTITION));
            waitUntil("offset=" + offset + " is read or has expired", () -> {
                var response = view.createRawClient(view.findLeader(PARTITION)).fetchPartition(PARTITION, offset, 500);
                if (response.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
                    assertThat(view.findOffset(PARTITION, EARLIEST_TIMESTAMP)).isGreaterThan(offset);
                    return true;
                }
                return RawClient.checkSuccessOrRetriable(response.errorCode())
                        && traffic.observeResponse(PARTITION, offset, response) > offset;
            });
        });
    }

    @Test
    void deletesRecordsAheadOfUploads() throws Exception {
        startWithTopic(1, Map.of());
        bucket.blockUploads();
        traffic.produceRecords(PARTITION, 10 * SEGMENT_RECORD_COUNT);
        long logStartOffset = 4 * SEGMENT_RECORD_COUNT + 7;
        deleteRecords(PARTITION, logStartOffset);
        assertThat(view.describePartition(PARTITION).remoteEndOffset()).isZero();
        BackgroundTask earliestProber = startEarliestOffsetProber(logStartOffset);
        BackgroundTask deletedProber = traffic.startTask(() -> {
            assertThat(view.findOffset(PARTITION, RecordHistory.FIRST_TIMESTAMP))
                    .isEqualTo(logStartOffset);
            for (long offset : List.of(0L, logStartOffset - 1)) {
                waitUntil("offset=" + offset + " is out of range", () -> {
                    var response =
                            view.createRawClient(view.findLeader(PARTITION)).fetchPartition(PARTITION, offset, 100);
                    assertThat(RawClient.listBatches(response)).isEmpty();
                    return response.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code();
                });
            }
        });

        killLeader(PARTITION);
        deletedProber.waitForSteps(2);
        verifyHistory();
        for (BackgroundTask prober : List.of(earliestProber, deletedProber)) {
            prober.waitForSteps(2);
            prober.stop();
        }
    }
}
