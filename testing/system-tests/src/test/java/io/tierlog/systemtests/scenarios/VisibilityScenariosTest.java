package io.tierlog.systemtests.scenarios;

import static io.tierlog.systemtests.harness.Conditions.waitUntil;
import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_LOCAL_TIMESTAMP;
import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_TIMESTAMP;
import static org.apache.kafka.common.requests.ListOffsetsRequest.LATEST_TIERED_TIMESTAMP;
import static org.apache.kafka.common.requests.ListOffsetsRequest.LATEST_TIMESTAMP;
import static org.apache.kafka.common.requests.ListOffsetsRequest.MAX_TIMESTAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.Test;

/** The responses to clients while a leader cannot commit, has been replaced, or has damaged files. */
class VisibilityScenariosTest extends ScenarioFixture {
    VisibilityScenariosTest() {
        cluster.useLocalAcknowledgements();
    }

    @Test
    void survivesPowerLossAndCorruption() throws Exception {
        startWithTopic(1, LONG_LOCAL_RETENTION);
        bucket.blockUploads();
        traffic.produceRecords(PARTITION, 10 * SEGMENT_RECORD_COUNT);
        NodeName damagedBroker = view.findLeader(PARTITION);
        waitUntil(
                "the segments are in files",
                () -> view.listSegmentFiles(damagedBroker, PARTITION).size() >= 10);
        // The broker is the last ISR member. Its graceful stop writes a checkpoint, so the WAL cannot undo the damage.
        cluster.stopNodes(view.listOtherBrokers(damagedBroker));
        view.waitForPartition(PARTITION, "one ISR member", state -> state.isr().equals(List.of(damagedBroker.id())));
        cluster.stopNodes(damagedBroker);
        List<Path> files = view.listSegmentFiles(damagedBroker, PARTITION);
        FileDamage.invertByte(files.get(2));
        FileDamage.truncateFile(files.get(5));
        FileDamage.truncateFile(files.getLast());
        restoreCluster();

        moveLeadership(TOPIC, damagedBroker);
        readHistory(TOPIC);
        assertThat(view.getMetric(damagedBroker, "segments_damaged_total")).isPositive();
        assertThat(view.describePartition(PARTITION).remoteEndOffset()).isZero();
        for (NodeName broker : view.listOtherBrokers(damagedBroker)) {
            assertThat(view.describeReplica(broker, PARTITION).endOffset()).isEqualTo(history.getEndOffset(PARTITION));
        }
        verifyHistory();
    }

    @Test
    void servesOnlyRecordsBelowTheHighWatermark() throws Exception {
        List<TopicPartition> partitions = startWithTopic(1, Map.of());
        int committedCount = 100;
        traffic.produceRecords(PARTITION, committedCount);
        BackgroundTask consumer = traffic.startConsumer(partitions);
        NodeName leader = view.findLeader(PARTITION);
        RawClient client = view.createRawClient(leader);
        NodeName[] followers = view.listOtherBrokers(leader);
        view.pauseNodes(followers);
        BackgroundTask producer = traffic.startTask(() -> RawClient.checkSuccessOrRetriable(
                client.produceBatch(PARTITION, 1, RawClient.createBatch(traffic.createValues(5)))
                        .errorCode()));
        BackgroundTask fetcher = traffic.startTask(() -> {
            var response = client.fetchPartition(PARTITION, committedCount, 50);
            RawClient.checkSuccessOrRetriable(response.errorCode());
            assertThat(RawClient.listBatches(response)).isEmpty();
            assertThat(response.highWatermark()).isLessThanOrEqualTo(committedCount);
        });
        BackgroundTask prober = traffic.startTask(() -> {
            assertOffsetOrRetriable(client, LATEST_TIMESTAMP, committedCount);
            assertOffsetOrRetriable(client, MAX_TIMESTAMP, committedCount - 1);
            assertOffsetOrRetriable(client, RecordHistory.FIRST_TIMESTAMP + committedCount, -1);
        });

        view.waitForPartition(PARTITION, "one ISR member", state -> state.isr().equals(List.of(leader.id())));
        for (BackgroundTask task : List.of(producer, fetcher, prober, consumer)) {
            task.waitForSteps(20);
        }
        assertThat(traffic.sendBatch(leader, PARTITION, 1)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
        for (BackgroundTask task : List.of(producer, fetcher, prober)) {
            task.stop();
        }
        assertThat(view.describeReplica(leader, PARTITION).endOffset())
                .isGreaterThan(committedCount + SEGMENT_RECORD_COUNT);
        assertThat(view.describePartition(PARTITION).remoteEndOffset()).isLessThanOrEqualTo(committedCount);
        assertThat(history.getEndOffset(PARTITION))
                .as("end of the consumed records")
                .isEqualTo(committedCount);

        view.resumeNodes(followers);
        traffic.produceRecords(PARTITION, 1);
        consumer.stop();
        verifyHistory();
    }

    @Test
    void staleLeadersGiveNoWrongAnswer() throws Exception {
        List<TopicPartition> partitions = startWithTopic(1, Map.of());
        BackgroundTask producer = traffic.startProducer(partitions, 10);
        List<BackgroundTask> tasks = new ArrayList<>(List.of(producer, traffic.startConsumer(partitions)));
        AtomicLong reportedEndOffset = new AtomicLong();
        for (NodeName broker : view.listBrokers()) {
            tasks.add(traffic.startTask(() -> probeBroker(broker, reportedEndOffset)));
        }

        for (int round = 0; round < 2; round++) {
            killLeader(PARTITION);
            restoreCluster();
            producer.waitForSteps(5);
            cluster.stopNodes(view.findLeader(PARTITION));
            restoreCluster();

            // The probe waits in the paused leader's socket, with offsets that only its successor has.
            NodeName staleLeader = view.findLeader(PARTITION);
            view.pauseNodes(staleLeader);
            producer.waitForSteps(5);
            BackgroundTask probe = traffic.startTask(() -> probeBroker(staleLeader, reportedEndOffset));
            producer.waitForSteps(5);
            view.resumeNodes(staleLeader);
            probe.stop();
            restoreCluster();
        }
        for (BackgroundTask task : tasks) {
            task.stop();
        }
        assertThat(reportedEndOffset.get()).isPositive();
        assertThat(view.describePartition(PARTITION).leaderEpoch()).isGreaterThanOrEqualTo(6);
        verifyHistory();
    }

    @Test
    void neverReportsAnErrorAsAnOffset() throws Exception {
        cluster.setControllerCount(3);
        startWithTopic(1, Map.of());
        traffic.produceRecords(PARTITION, 300);
        flushAndEvict(TOPIC);
        deleteRecords(PARTITION, 70);
        NodeName leader = view.findLeader(PARTITION);
        RawClient client = view.createRawClient(leader);
        bucket.setRules(FaultRule.injectFault(Fault.RESET));
        view.killNodes(cluster.listNodes(NodeName.Kind.CONTROLLER));

        // The intact ISR keeps serving, but nothing that needs the store or the controller.
        waitUntil(
                "the leader commits without a controller",
                () -> traffic.sendBatch(leader, PARTITION, 1) == Errors.NONE);
        long endOffset = history.getEndOffset(PARTITION);
        assertThat(endOffset).isGreaterThan(300);
        Map<Long, Long> expectedOffsets = Map.of(
                EARLIEST_TIMESTAMP,
                70L,
                LATEST_TIMESTAMP,
                endOffset,
                EARLIEST_LOCAL_TIMESTAMP,
                300L,
                LATEST_TIERED_TIMESTAMP,
                299L);
        for (var expected : expectedOffsets.entrySet()) {
            assertThat(view.findOffset(PARTITION, expected.getKey())).isEqualTo(expected.getValue());
        }
        long coldTimestamp = RecordHistory.FIRST_TIMESTAMP + 150;
        assertThat(assertOffsetOrRetriable(client, coldTimestamp, 150))
                .as("a look-up without the store succeeds")
                .isFalse();

        // Without a controller the ISR cannot shrink, so the loss of a follower stops commits and confirmations.
        view.killNodes(view.listOtherBrokers(leader)[0]);
        assertThat(traffic.sendBatch(leader, PARTITION, 1)).isNotEqualTo(Errors.NONE);
        for (var expected : expectedOffsets.entrySet()) {
            assertOffsetOrRetriable(client, expected.getKey(), expected.getValue());
        }

        bucket.clearRules();
        restoreCluster();
        assertThat(view.findOffset(PARTITION, coldTimestamp)).isEqualTo(150);
        verifyHistory();
    }

    /** Fetches at a consumed offset and asks for the latest one, both without a leader epoch. */
    private void probeBroker(NodeName broker, AtomicLong reportedEndOffset) throws Exception {
        RawClient client = view.createRawClient(broker);
        long knownEndOffset = Math.max(history.getEndOffset(PARTITION), reportedEndOffset.get());
        FutureTask<Void> fetch = new FutureTask<>(() -> {
            var response = client.fetchPartition(PARTITION, knownEndOffset, 0);
            if (RawClient.checkSuccessOrRetriable(response.errorCode())) {
                assertThat(FetchResponse.isDivergingEpoch(response)).isFalse();
                traffic.observeResponse(PARTITION, knownEndOffset, response);
            }
            return null;
        });
        Thread.startVirtualThread(fetch);
        try {
            var response = client.listOffset(PARTITION, LATEST_TIMESTAMP);
            if (RawClient.checkSuccessOrRetriable(response.errorCode())) {
                assertThat(response.offset())
                        .as("latest offset from %s", broker)
                        .isGreaterThanOrEqualTo(knownEndOffset);
                reportedEndOffset.accumulateAndGet(response.offset(), Math::max);
            }
        } catch (IOException _) {
            // The broker is down.
        }
        try {
            fetch.get();
        } catch (ExecutionException failure) {
            if (!(failure.getCause() instanceof IOException)) {
                throw failure;
            }
        }
    }

    /** Returns whether the look-up succeeded. */
    private static boolean assertOffsetOrRetriable(RawClient client, long timestamp, long expectedOffset)
            throws IOException {
        var response = client.listOffset(PARTITION, timestamp);
        boolean succeeded = RawClient.checkSuccessOrRetriable(response.errorCode());
        if (succeeded) {
            assertThat(response.offset())
                    .as("offset for timestamp=%d", timestamp)
                    .isEqualTo(expectedOffset);
        }
        return succeeded;
    }
}
