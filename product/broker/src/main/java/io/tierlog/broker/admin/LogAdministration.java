package io.tierlog.broker.admin;

import io.tierlog.broker.partition.ReadablePartition;
import io.tierlog.broker.partition.ServedPartition;
import io.tierlog.broker.write.PartitionWriter;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.rpc.ChangeOrigin;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.storage.LocalLog;
import io.tierlog.tiering.read.SavedProducerCodec;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** The leader's part of DeleteRecords, of {@code flush} and of a wait for the bucket. */
public final class LogAdministration {
    private LogAdministration() {}

    /** Completes {@code request} with the earliest offset after the log start offset is raised to {@code offset} (-1: the high watermark). */
    public static void deleteRecords(
            LeaderRequest<Long> request,
            LocalLog log,
            PartitionWriter writer,
            long offset,
            int timeoutMs,
            @Nullable ChangeOrigin origin) {
        ServedPartition partition = request.getPartition();
        request.awaitConfirmation(() -> {
            long highWatermark = partition.getRecords().getHighWatermark();
            long logStartOffset = offset == -1 ? highWatermark : offset;
            if (logStartOffset < 0 || logStartOffset > highWatermark) {
                throw new RequestException(
                        Errors.OFFSET_OUT_OF_RANGE,
                        "offset=%d is outside [0, highWatermark=%d] of %s".formatted(offset, highWatermark, partition));
            }
            Runnable respond = () -> request.completeRequest(
                    partition.getRemoteLog().skipGaps(partition.getRemoteLog().logStartOffset()));
            if (logStartOffset <= partition.getRemoteLog().logStartOffset()) {
                respond.run();
            } else {
                // Clients get the new start as a position, so it must be one that no election takes back.
                request.awaitFuture(
                        writer.getDurability().awaitVisible(logStartOffset, timeoutMs),
                        _ -> advanceLogStart(request, log, logStartOffset, origin, respond));
            }
        });
    }

    /** Completes {@code request} with the high watermark of the call once the bucket has the records below it. */
    public static void awaitBucket(LeaderRequest<Long> request, PartitionWriter writer, int timeoutMs) {
        request.awaitConfirmation(() -> {
            long highWatermark = request.getPartition().getRecords().getHighWatermark();
            request.awaitFuture(
                    writer.awaitBucket(highWatermark, timeoutMs), _ -> request.completeRequest(highWatermark));
        });
    }

    /** Completes {@code request} with the remote end offset once it covers every record committed before the call. */
    public static void flushPartition(LeaderRequest<Long> request, PartitionWriter writer, boolean stopWrites) {
        ServedPartition partition = request.getPartition();

        if (stopWrites) {
            writer.stopWrites();
        }
        request.awaitConfirmation(() -> {
            ReadablePartition records = partition.getRecords();
            long targetOffset = stopWrites ? records.getEndOffset() : records.getHighWatermark();
            writer.closeSegmentBelow(targetOffset);
            request.awaitMetadata(() -> partition.getRemoteLog().endOffset() >= targetOffset, () -> {
                if (stopWrites) {
                    writer.recordFullyUploaded();
                }
                request.awaitMetadata(
                        () -> !stopWrites || partition.getState().fullyUploaded(),
                        () -> request.completeRequest(partition.getRemoteLog().endOffset()));
            });
        });
    }

    private static void advanceLogStart(
            LeaderRequest<Long> request,
            LocalLog log,
            long logStartOffset,
            @Nullable ChangeOrigin origin,
            Runnable nextStep) {
        ServedPartition partition = request.getPartition();
        int leaderEpoch = partition.getState().leaderEpoch();
        request.awaitFuture(
                SavedProducerCodec.encodeProducers(log, partition.getRemoteLog(), logStartOffset), producers -> {
                    var change = new ControllerRequest.AdvanceLogStart(
                            partition.getPartitionId(), leaderEpoch, logStartOffset, -1, producers.orElse(null));
                    request.awaitController(origin == null ? change : change.withOrigin(origin), nextStep);
                });
    }
}
