package io.tierlog.broker;

import io.tierlog.common.LogPosition;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.tiering.PartitionTiering;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** Answers ListOffsets and OffsetForLeaderEpoch, with values that no earlier answer of any leader contradicts. */
final class OffsetQueries {
    private static final LogService.ListedOffset NO_OFFSET = new LogService.ListedOffset(-1, -1, -1);

    private OffsetQueries() {}

    static void listOffset(LeaderRequest<LogService.ListedOffset> request, long timestamp) {
        PartitionWriter writer = request.getReplica().getWriter();
        if (writer != null && writer.getLeader().hasMinimumIsr()) {
            request.awaitConfirmation(() -> answerQuery(request, timestamp, true));
        } else if (timestamp == ListOffsetsRequest.LATEST_TIMESTAMP || timestamp == ListOffsetsRequest.MAX_TIMESTAMP) {
            throw createUnprovenException(request.getReplica());
        } else {
            // Without an ISR the end of the log is unknown, but the controller can prove what the metadata holds.
            request.awaitController(new ControllerRequest.ReadBarrier(), () -> answerQuery(request, timestamp, false));
        }
    }

    /** A client discards its position beyond the answer, so a leader that may be replaced gives only a final one. */
    static void findEpochEnd(LeaderRequest<LogPosition> request, int requestedEpoch) {
        Replica replica = request.getReplica();
        PartitionWriter writer = replica.getWriter();
        Runnable respond = () -> request.completeRequest(ClientEpochs.findEpochEnd(replica, requestedEpoch));
        // Until the epoch marker is committed, a successor may commit more records of the previous epoch.
        if (requestedEpoch <= replica.getState().leaderEpoch()
                && (writer == null || writer.getLeader().isEpochMarkerCommitted())) {
            respond.run();
        } else if (writer != null && writer.getLeader().hasMinimumIsr()) {
            request.awaitConfirmation(respond);
        } else {
            request.awaitController(new ControllerRequest.ReadBarrier(), respond);
        }
    }

    private static void answerQuery(
            LeaderRequest<LogService.ListedOffset> request, long timestamp, boolean highWatermarkProven) {
        Replica replica = request.getReplica();
        RemoteLog remoteLog = replica.getRemoteLog();
        long earliestOffset = remoteLog.skipGaps(remoteLog.logStartOffset());
        long highWatermark = replica.getHighWatermark();
        boolean remoteOnly = replica.isReadOnlyLeader();
        if (timestamp == ListOffsetsRequest.LATEST_TIMESTAMP) {
            request.completeRequest(new LogService.ListedOffset(
                    highWatermark, -1, replica.getState().leaderEpoch()));
        } else if (timestamp == ListOffsetsRequest.EARLIEST_TIMESTAMP) {
            request.completeRequest(describeOffset(replica, earliestOffset));
        } else if (timestamp == ListOffsetsRequest.EARLIEST_LOCAL_TIMESTAMP) {
            request.completeRequest(describeOffset(
                    replica,
                    Math.max(
                            earliestOffset,
                            remoteOnly ? highWatermark : replica.getLog().getStartOffset())));
        } else if (timestamp == ListOffsetsRequest.LATEST_TIERED_TIMESTAMP) {
            request.completeRequest(
                    remoteLog.endOffset() == 0 ? NO_OFFSET : describeOffset(replica, remoteLog.endOffset() - 1));
        } else if (timestamp == ListOffsetsRequest.EARLIEST_PENDING_UPLOAD_TIMESTAMP) {
            request.completeRequest(describeOffset(replica, Math.max(earliestOffset, remoteLog.endOffset())));
        } else {
            PartitionTiering tieredLog = replica.getTieredLog();
            request.awaitFuture(
                    timestamp == ListOffsetsRequest.MAX_TIMESTAMP
                            ? tieredLog.findMaxTimestamp(highWatermark, remoteOnly)
                            : tieredLog.findTimestamp(timestamp, highWatermark, remoteOnly),
                    match -> {
                        if (match.isEmpty() && !highWatermarkProven) {
                            throw createUnprovenException(replica);
                        }
                        request.completeRequest(match.map(found -> new LogService.ListedOffset(
                                        found.offset(), found.timestamp(), found.leaderEpoch()))
                                .orElse(NO_OFFSET));
                    });
        }
    }

    private static LogService.ListedOffset describeOffset(Replica replica, long offset) {
        return new LogService.ListedOffset(offset, -1, ClientEpochs.findEpochOfOffset(replica, offset));
    }

    private static RequestException createUnprovenException(Replica replica) {
        PartitionState state = replica.getState();
        return new RequestException(
                Errors.OFFSET_NOT_AVAILABLE,
                "The end of %s is unknown: isr=%s is smaller than min.insync.replicas=%d"
                        .formatted(replica, state.isr(), state.minIsrSize()));
    }
}
