package io.tierlog.simulation.client;

import io.tierlog.broker.admin.ListedOffset;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.CompactionState;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** Requests offsets from the leaders of one partition, stale ones too, and checks the responses against the history. */
public final class OffsetProber {
    private static final int TIMEOUT_MS = 2_000;

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final InvariantChecker checker;
    private final PartitionHistory history;
    private final PartitionId partitionId;
    private long reportedStableOffset;
    private boolean running;

    public OffsetProber(SimulatedCluster cluster, InvariantChecker checker, PartitionId partitionId) {
        this.cluster = cluster;
        this.simulation = cluster.getSimulation();
        this.checker = checker;
        this.history = checker.getHistory(partitionId);
        this.partitionId = partitionId;
    }

    public void startProbing() {
        running = true;
        scheduleProbe();
    }

    public void stopProbing() {
        running = false;
    }

    /** Checks timestamp look-ups against the history, which must be complete, while nothing is written or deleted. */
    public void checkTimestamps() {
        CompactionState compaction =
                cluster.getPartition(partitionId).remoteLog().getCompaction();
        Set<Long> absentOffsets = checker.getCompactionCheck(partitionId).listAbsentOffsets();
        if (compaction.replacementCount() > 0) {
            // The leader's metadata must have the latest compacted object.
            simulation.runFor(Duration.ofMillis(200));
        }
        long earliestOffset = awaitOffset(ListOffsetsRequest.EARLIEST_TIMESTAMP);
        long timestamp = TestRecords.TIMESTAMP_RANGE
                - 1L
                - simulation
                        .getRandom()
                        .nextInt(simulation.getRandom().nextBoolean() ? 2_000 : TestRecords.TIMESTAMP_RANGE);
        long expectedOffset = -1;
        long expectedMaxOffset = -1;
        long maxTimestamp = -1;
        for (Map.Entry<Long, Long> entry :
                history.getRecordIdsByOffset().tailMap(earliestOffset).entrySet()) {
            if (absentOffsets.contains(entry.getKey())) {
                continue;
            }
            long recordTimestamp = TestRecords.getTimestamp(entry.getValue());
            if (expectedOffset < 0 && recordTimestamp >= timestamp) {
                expectedOffset = entry.getKey();
            }
            if (recordTimestamp > maxTimestamp) {
                maxTimestamp = recordTimestamp;
                expectedMaxOffset = entry.getKey();
            }
        }
        long offset = awaitOffset(timestamp);
        long maxOffset = awaitOffset(ListOffsetsRequest.MAX_TIMESTAMP);
        if (awaitOffset(ListOffsetsRequest.EARLIEST_TIMESTAMP) == earliestOffset
                && cluster.getPartition(partitionId).remoteLog().getCompaction().replacementCount()
                        == compaction.replacementCount()) {
            history.checkCondition(
                    offset == expectedOffset, "timestamp=%d gave offset=%d, not %d", timestamp, offset, expectedOffset);
            history.checkCondition(
                    maxOffset == expectedMaxOffset,
                    "The highest timestamp gave offset=%d, not %d",
                    maxOffset,
                    expectedMaxOffset);
        }
    }

    /** Runs until a leader answers ListOffsets for {@code timestamp}. */
    public long awaitOffset(long timestamp) {
        return cluster.awaitLeaderCall(
                        partitionId, service -> service.listOffset(partitionId, -1, timestamp, TIMEOUT_MS))
                .offset();
    }

    private void scheduleProbe() {
        simulation.schedule(Duration.ofMillis(simulation.getRandom().nextInt(20, 500)), () -> {
            if (running) {
                sendProbe();
                scheduleProbe();
            }
        });
    }

    private void sendProbe() {
        long earliestOffset = history.getReportedEarliestOffset();
        LongConsumer earliestOffsetCheck = history.createEarliestOffsetCheck(0);
        long latestOffset = history.getReportedLatestOffset();
        switch (simulation.getRandom().nextInt(6)) {
            case 0 ->
                listOffset(
                        ListOffsetsRequest.EARLIEST_TIMESTAMP, listed -> earliestOffsetCheck.accept(listed.offset()));
            case 1 -> {
                long timestamp = simulation.getRandom().nextInt(TestRecords.TIMESTAMP_RANGE);
                listOffset(timestamp, listed -> {
                    Long recordId = history.getRecordIdsByOffset().get(listed.offset());
                    history.checkCondition(
                            recordId == null
                                    || (listed.timestamp() == TestRecords.getTimestamp(recordId)
                                            && listed.timestamp() >= timestamp),
                            "timestamp=%d gave %s",
                            timestamp,
                            listed);
                    history.checkCondition(
                            listed.offset() < 0
                                    || listed.offset() >= history.computeLowestVisibleOffset(earliestOffset),
                            "timestamp=%d gave the deleted offset=%d",
                            timestamp,
                            listed.offset());
                    checker.checkRead(partitionId, listed.offset() + 1, false);
                });
            }
            case 2 -> probeEpochEnd();
            case 3 -> probeStableOffset();
            default ->
                listOffset(ListOffsetsRequest.LATEST_TIMESTAMP, listed -> {
                    checker.checkRead(partitionId, listed.offset(), false);
                    history.observeLatestOffset(listed.offset(), latestOffset);
                });
        }
    }

    private void probeStableOffset() {
        long minimumOffset = reportedStableOffset;
        listOffset(ListOffsetsRequest.LATEST_TIMESTAMP, true, listed -> {
            checker.checkRead(partitionId, listed.offset(), true);
            history.checkCondition(
                    listed.offset() >= minimumOffset,
                    "The stable offset decreased from %d to %d",
                    minimumOffset,
                    listed.offset());
            reportedStableOffset = Math.max(reportedStableOffset, listed.offset());
        });
    }

    /** Validates a consumed position, as a consumer does after a leader change. None may be reported as truncated. */
    private void probeEpochEnd() {
        List<Map.Entry<Integer, Long>> positions =
                List.copyOf(history.getConsumedEndOffsets().entrySet());
        if (positions.isEmpty()) {
            return;
        }
        Map.Entry<Integer, Long> position =
                simulation.getRandom().nextBoolean() ? positions.getLast() : cluster.chooseElement(positions);
        int epoch = position.getKey();
        long consumedOffset = position.getValue();
        cluster.callLeader(partitionId, service -> service.findEpochEnd(partitionId, -1, epoch))
                .thenAccept(epochEnd -> simulation.schedule(
                        Duration.ZERO,
                        () -> history.checkCondition(
                                epochEnd.endOffset() >= consumedOffset,
                                "epoch=%d was consumed up to offset=%d, but is reported to end at %s",
                                epoch,
                                consumedOffset,
                                epochEnd)));
    }

    private void listOffset(long timestamp, Consumer<ListedOffset> check) {
        listOffset(timestamp, false, check);
    }

    private void listOffset(long timestamp, boolean readCommitted, Consumer<ListedOffset> check) {
        cluster.callLeader(
                        partitionId,
                        service -> service.listOffset(partitionId, -1, timestamp, readCommitted, TIMEOUT_MS))
                .thenAccept(listed -> simulation.schedule(Duration.ZERO, () -> check.accept(listed)));
    }
}
