package io.tierlog.broker;

import io.tierlog.common.RequestException;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LocalSegment;
import org.apache.kafka.common.protocol.Errors;

/** The leader's part of DeleteRecords and of {@code flush}. */
final class LogAdministration {
    private LogAdministration() {}

    /** Completes {@code request} with the log start offset after it is raised to {@code offset} (-1: the high watermark). */
    static void deleteRecords(LeaderRequest<Long> request, long offset) {
        Replica replica = request.getReplica();
        request.awaitConfirmation(() -> {
            long highWatermark = replica.getHighWatermark();
            long logStartOffset = offset == -1 ? highWatermark : offset;
            if (logStartOffset < 0 || logStartOffset > highWatermark) {
                throw new RequestException(
                        Errors.OFFSET_OUT_OF_RANGE,
                        "offset=%d is outside [0, highWatermark=%d] of %s".formatted(offset, highWatermark, replica));
            }
            Runnable respond =
                    () -> request.completeRequest(replica.getRemoteLog().logStartOffset());
            if (logStartOffset <= replica.getRemoteLog().logStartOffset()) {
                respond.run();
            } else {
                request.awaitController(
                        new ControllerRequest.AdvanceLogStart(
                                replica.getLog().getPartitionId(),
                                replica.getState().leaderEpoch(),
                                logStartOffset,
                                -1),
                        respond);
            }
        });
    }

    /** Completes {@code request} with the remote end offset once it covers every record committed before the call. */
    static void flushPartition(LeaderRequest<Long> request, boolean stopWrites) {
        Replica replica = request.getReplica();
        PartitionWriter writer = replica.requireWriter();
        if (stopWrites) {
            writer.stopWrites();
        }
        request.awaitConfirmation(() -> {
            LocalLog log = replica.getLog();
            long targetOffset = stopWrites ? log.getEndOffset() : log.getHighWatermark();
            LocalSegment segment = log.findSegment(targetOffset - 1);
            if (segment != null && !segment.isClosed()) {
                writer.getRoller().closeSegment();
            }
            request.awaitMetadata(() -> replica.getRemoteLog().endOffset() >= targetOffset, () -> {
                if (stopWrites) {
                    writer.getLeader().recordFullyUploaded();
                }
                request.awaitMetadata(
                        () -> !stopWrites || replica.getState().fullyUploaded(),
                        () -> request.completeRequest(replica.getRemoteLog().endOffset()));
            });
        });
    }
}
