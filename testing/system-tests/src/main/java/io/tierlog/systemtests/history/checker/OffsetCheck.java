package io.tierlog.systemtests.history.checker;

import io.tierlog.systemtests.history.event.Event;
import io.tierlog.systemtests.history.event.Event.OffsetQuery;
import io.tierlog.systemtests.history.event.Event.QueryKind;
import io.tierlog.systemtests.history.event.Event.Send;
import java.util.OptionalLong;

/** Compares each ListOffsets answer of one partition with what was known before its start and after its end. */
final class OffsetCheck {
    private static final int BLOCK_SIZE = 1024;

    private final PartitionHistory partition;
    private final CheckReport report;

    /** The maximum timestamp of each {@link #BLOCK_SIZE} offsets, so that a search need not visit every record. */
    private final long[] blockMaxTimestamps;

    OffsetCheck(PartitionHistory partition, CheckReport report) {
        this.partition = partition;
        this.report = report;
        blockMaxTimestamps = new long[partition.log.size() / BLOCK_SIZE + 1];
        for (int offset = 0; offset < partition.log.size(); offset++) {
            int block = offset / BLOCK_SIZE;
            blockMaxTimestamps[block] = Math.max(blockMaxTimestamps[block], getTimestamp(offset));
        }
    }

    void checkAnswers() {
        for (OffsetQuery query : partition.answeredQueries) {
            report.addCount("ListOffsets answers: " + query.kind(), 1);
            checkOffsetWasSent(query);
            switch (query.kind()) {
                case LATEST ->
                    checkMinimum(
                            ViolationKind.LATEST_OFFSET_TOO_LOW,
                            query,
                            partition.committedEnd.getValueBefore(query.startNanos()));
                case LATEST_STABLE ->
                    checkMinimum(
                            ViolationKind.LATEST_OFFSET_TOO_LOW,
                            query,
                            partition.stableEnd.getValueBefore(query.startNanos()));
                case EARLIEST ->
                    checkMinimum(ViolationKind.EARLIEST_OFFSET_TOO_LOW, query, partition.getMinStartOffset(query));
                case LATEST_TIERED ->
                    checkMinimum(
                            ViolationKind.TIERED_OFFSET_TOO_LOW,
                            query,
                            partition.remoteEnd.getValueBefore(query.startNanos()));
                case EARLIEST_LOCAL -> {
                    checkMinimum(ViolationKind.EARLIEST_OFFSET_TOO_LOW, query, partition.getMinStartOffset(query));
                    checkEviction(query);
                }
                case TIMESTAMP, MAX_TIMESTAMP -> checkTimestampSearch(query);
            }
        }
    }

    private void checkMinimum(ViolationKind kind, OffsetQuery query, long minimum) {
        if (PartitionHistory.getImpliedEndOffset(query) < minimum) {
            reportAnswer(kind, query, "a client had already learned offset=" + minimum);
        }
    }

    private void checkOffsetWasSent(OffsetQuery query) {
        long lastOffset = PartitionHistory.getImpliedEndOffset(query) - 1;
        Send send = partition.findRecord(lastOffset);
        // Only a record that was deleted or lost before anyone read it can stay unknown.
        if (send == null
                ? lastOffset >= partition.logStart.getFinalValue()
                        && !partition.isInGap(lastOffset)
                        && !isSkipped(lastOffset, query)
                : send.startNanos() > query.endNanos()) {
            reportAnswer(
                    ViolationKind.UNWRITTEN_OFFSET, query, "offset=%d was written by %s".formatted(lastOffset, send));
        }
    }

    /** Before its crash, the offsets of a skip had records only if the disks have lost them. */
    private boolean isSkipped(long offset, OffsetQuery query) {
        SkipCheck.Skip skip = partition.findSkip(offset);
        return skip != null && (skip.followsDiskLoss() || query.endNanos() > skip.crashNanos());
    }

    private void checkEviction(OffsetQuery query) {
        OptionalLong tieredOffset = partition.findAnswerAfter(QueryKind.LATEST_TIERED, query.endNanos());
        OptionalLong earliestOffset = partition.findAnswerAfter(QueryKind.EARLIEST, query.endNanos());
        if (tieredOffset.isPresent()
                && earliestOffset.isPresent()
                && query.offset()
                        > partition.skipGaps(Math.max(tieredOffset.getAsLong() + 1, earliestOffset.getAsLong()))) {
            reportAnswer(
                    ViolationKind.EVICTION_BEFORE_UPLOAD,
                    query,
                    "the latest tiered offset was later only " + tieredOffset.getAsLong());
        }
    }

    /** Only the offsets that were visible during the whole call can contradict the answer. */
    private void checkTimestampSearch(OffsetQuery query) {
        long startOffset = partition.findMaxStartOffset(query.startNanos(), query.endNanos());
        long endOffset = partition.committedEnd.getValueBefore(query.startNanos());
        boolean isMaximum = query.kind() == QueryKind.MAX_TIMESTAMP;
        long betterOffset;
        if (query.offset() == Event.NONE) {
            betterOffset = findTimestamp(startOffset, endOffset, isMaximum ? 0 : query.targetTimestamp());
        } else {
            Send send = partition.findRecord(query.offset());
            if (query.offset() < partition.getMinStartOffset(query)
                    || query.timestamp() < query.targetTimestamp()
                    || (send != null && send.timestamp() != query.timestamp())) {
                reportAnswer(
                        ViolationKind.WRONG_TIMESTAMP_OFFSET,
                        query,
                        "that record is deleted or has another timestamp: " + send);
            }
            betterOffset =
                    findTimestamp(startOffset, query.offset(), isMaximum ? query.timestamp() : query.targetTimestamp());
            if (isMaximum && betterOffset == Event.NONE) {
                betterOffset = findTimestamp(startOffset, endOffset, query.timestamp() + 1);
            }
        }
        if (betterOffset != Event.NONE) {
            reportAnswer(
                    ViolationKind.WRONG_TIMESTAMP_OFFSET,
                    query,
                    "offset=%d has timestamp=%d".formatted(betterOffset, getTimestamp(betterOffset)));
        }
    }

    /** Returns the first offset in [startOffset, endOffset) whose timestamp is at least {@code minTimestamp}. */
    private long findTimestamp(long startOffset, long endOffset, long minTimestamp) {
        long offset = Math.max(0, startOffset);
        while (offset < Math.min(endOffset, partition.log.size())) {
            int block = (int) (offset / BLOCK_SIZE);
            if (blockMaxTimestamps[block] < minTimestamp) {
                offset = (block + 1L) * BLOCK_SIZE;
            } else if (getTimestamp(offset) < minTimestamp) {
                offset++;
            } else {
                return offset;
            }
        }
        return Event.NONE;
    }

    private long getTimestamp(long offset) {
        Send send = partition.findRecord(offset);
        return send == null ? Event.NONE : send.timestamp();
    }

    private void reportAnswer(ViolationKind kind, OffsetQuery query, String detail) {
        report.addViolation(kind, query.endNanos(), "%s: %s, but %s".formatted(partition.partition, query, detail));
    }
}
