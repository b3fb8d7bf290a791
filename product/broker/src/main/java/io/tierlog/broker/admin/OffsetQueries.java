package io.tierlog.broker.admin;

import io.tierlog.broker.partition.ClientEpochs;
import io.tierlog.broker.partition.ReadablePartition;
import io.tierlog.broker.partition.ServedPartition;
import io.tierlog.common.LogPosition;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.Link;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.replication.leader.Leadership;
import io.tierlog.storage.TimestampMatch;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** Answers ListOffsets and OffsetForLeaderEpoch, with values that no earlier answer of any leader contradicts. */
public final class OffsetQueries {
    private static final ListedOffset NO_OFFSET = new ListedOffset(-1, -1, -1);

    private OffsetQueries() {}

    /** {@code latestOffsetWait} completes once the read limit may be reported as the latest offset. */
    public static void listOffset(
            LeaderRequest<ListedOffset> request,
            long timestamp,
            boolean readCommitted,
            Supplier<CompletableFuture<Void>> latestOffsetWait) {
        ServedPartition partition = request.getPartition();
        Leadership leadership = partition.getLeadership();
        boolean hasMinimumIsr = leadership != null && leadership.hasMinimumIsr();
        boolean isCommitProven = hasMinimumIsr || hasLatestHighWatermark(partition);
        boolean needsEnd =
                timestamp == ListOffsetsRequest.LATEST_TIMESTAMP || timestamp == ListOffsetsRequest.MAX_TIMESTAMP;
        if (needsEnd && !isCommitProven) {
            throw createUnprovenException(partition);
        }
        // A search by time needs the end only to prove that no record matches.
        Runnable answer = isCommitProven && (needsEnd || timestamp >= 0)
                ? () -> request.awaitFuture(
                        latestOffsetWait.get().handle((_, failure) -> failure == null), isEndProven -> {
                            if (needsEnd && !isEndProven) {
                                throw createUnprovenException(partition);
                            }
                            answerQuery(request, timestamp, readCommitted, isEndProven);
                        })
                : () -> answerQuery(request, timestamp, readCommitted, false);
        if (hasMinimumIsr) {
            request.awaitConfirmation(answer);
        } else {
            // The request fails if the barrier's image has another epoch, so no successor has committed before the
            // call.
            request.awaitController(new ControllerRequest.ReadBarrier(), answer);
        }
    }

    /** See {@link Link#STORED_END_TIMESTAMP}. {@code storeWait} completes once the bucket has the records that are committed now. */
    public static void listStoredOffset(LeaderRequest<ListedOffset> request, CompletableFuture<Void> storeWait) {
        ServedPartition partition = request.getPartition();
        ListedOffset answer = new ListedOffset(
                partition.getRecords().getReadLimitOffset(true),
                -1,
                partition.getState().leaderEpoch());
        request.awaitFuture(storeWait, _ -> request.completeRequest(answer));
    }

    /** Answers with the first offset, visible or hidden, at or after {@code timestamp}, or else with {@code latestOffset}. */
    public static void findRetainedOffset(LeaderRequest<Long> request, long timestamp, long latestOffset) {
        request.awaitFuture(
                request.getPartition().getRecords().findTimestamp(timestamp, 0),
                match -> request.completeRequest(
                        match.map(TimestampMatch::offset).orElse(latestOffset)));
    }

    /** Answers for a reader, whose log ends at the remote end offset. The barrier makes every reader give the same answer. */
    public static void listUploadedOffset(LeaderRequest<ListedOffset> request, long timestamp, boolean readCommitted) {
        request.awaitController(
                new ControllerRequest.ReadBarrier(), () -> answerQuery(request, timestamp, readCommitted, true));
    }

    /** A client discards its position beyond the answer, so a leader that may be replaced gives only a final one. */
    public static void findEpochEnd(LeaderRequest<LogPosition> request, int requestedEpoch) {
        ServedPartition partition = request.getPartition();
        Leadership leadership = partition.getLeadership();
        Runnable respond = () -> request.completeRequest(ClientEpochs.findEpochEnd(
                partition.getRecords(), partition.getState().leaderEpoch(), requestedEpoch));
        // Until the epoch marker is committed, a successor may commit more records of the previous epoch.
        if (requestedEpoch <= partition.getState().leaderEpoch()
                && (leadership == null || leadership.isEpochMarkerCommitted())) {
            respond.run();
        } else if (leadership != null && leadership.hasMinimumIsr()) {
            request.awaitConfirmation(respond);
        } else {
            request.awaitController(new ControllerRequest.ReadBarrier(), respond);
        }
    }

    /**
     * Returns whether no earlier leader can have committed above this leader's high watermark. The log has every committed
     * record, so they committed at most up to the start of this epoch.
     */
    private static boolean hasLatestHighWatermark(ServedPartition partition) {
        Leadership leadership = partition.getLeadership();
        ReadablePartition records = partition.getRecords();
        return leadership != null
                && records.getHighWatermark() >= partition.getState().getSkipTarget()
                && (leadership.isEpochMarkerCommitted()
                        || partition.getState().fullyUploaded()
                        || records.getHighWatermark()
                                >= records.getEpochs().getLast().startOffset());
    }

    private static void answerQuery(
            LeaderRequest<ListedOffset> request, long timestamp, boolean readCommitted, boolean isEndProven) {
        ServedPartition partition = request.getPartition();
        ReadablePartition records = partition.getRecords();
        RemoteLog remoteLog = records.getRemoteLog();
        long earliestOffset = remoteLog.skipGaps(remoteLog.logStartOffset());
        long limitOffset = records.getReadLimitOffset(readCommitted);

        if (timestamp == ListOffsetsRequest.LATEST_TIMESTAMP || timestamp == Link.STORED_END_TIMESTAMP) {
            // Before an undelete, the answer was at least the log start offset.
            long minOffset = Math.min(remoteLog.undeletedEndOffset(), records.getEndOffset());
            request.completeRequest(new ListedOffset(
                    Math.max(limitOffset, minOffset), -1, partition.getState().leaderEpoch()));
        } else if (timestamp == ListOffsetsRequest.EARLIEST_TIMESTAMP) {
            request.completeRequest(describeOffset(partition, earliestOffset));
        } else if (timestamp == ListOffsetsRequest.EARLIEST_LOCAL_TIMESTAMP) {
            request.completeRequest(describeOffset(partition, Math.max(earliestOffset, records.getLocalStartOffset())));
        } else if (timestamp == ListOffsetsRequest.LATEST_TIERED_TIMESTAMP) {
            request.completeRequest(
                    remoteLog.endOffset() == remoteLog.firstOffset()
                            ? NO_OFFSET
                            : describeOffset(partition, remoteLog.endOffset() - 1));
        } else if (timestamp == ListOffsetsRequest.EARLIEST_PENDING_UPLOAD_TIMESTAMP) {
            request.completeRequest(describeOffset(partition, Math.max(earliestOffset, remoteLog.endOffset())));
        } else {

            request.awaitFuture(
                    timestamp == ListOffsetsRequest.MAX_TIMESTAMP
                            ? records.findMaxTimestamp(limitOffset)
                            : records.findTimestamp(timestamp, remoteLog.logStartOffset()),
                    anyMatch -> {
                        Optional<TimestampMatch> match = anyMatch.filter(found -> found.offset() < limitOffset);
                        if (match.isEmpty() && !isEndProven) {
                            throw createUnprovenException(partition);
                        }
                        request.completeRequest(match.map(found ->
                                        new ListedOffset(found.offset(), found.timestamp(), found.leaderEpoch()))
                                .orElse(NO_OFFSET));
                    });
        }
    }

    private static ListedOffset describeOffset(ServedPartition partition, long offset) {
        return new ListedOffset(offset, -1, ClientEpochs.findEpochOfOffset(partition.getRecords(), offset));
    }

    private static RequestException createUnprovenException(ServedPartition partition) {
        PartitionState state = partition.getState();
        return new RequestException(
                Errors.OFFSET_NOT_AVAILABLE,
                "The end of %s is unknown: an earlier leader may have served records above offset=%d, %s"
                        .formatted(
                                partition,
                                partition.getRecords().getReadLimitOffset(false),
                                state.isr().size() < state.minIsrSize()
                                        ? "and isr=%s is smaller than min.insync.replicas=%d"
                                                .formatted(state.isr(), state.minIsrSize())
                                        : "which the object store lacks"));
    }
}
