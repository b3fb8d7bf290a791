package io.tierlog.tiering.read;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LocalSegment;
import io.tierlog.tiering.context.ReadInputs;
import io.tierlog.tiering.limit.FairBudget;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.protocol.Errors;

/** The tier from which one attempt of a cold read takes its batches. Used on the shard's event loop. */
sealed interface BatchSource {
    /** Returns the tier that has {@code offset} now. A damaged file is still tried while it is the only copy, as most of it may be intact. */
    static BatchSource selectSource(ReadInputs replica, PeerFallback peerFallback, long offset) {
        LocalLog log = replica.getLog();
        RemoteLog remoteLog = replica.getRemoteLog();
        LocalSegment segment = log == null || replica.isClosed() || ReplicaReader.isCompacted(remoteLog, offset)
                ? null
                : log.findSegment(offset);
        return log == null || segment == null || (segment.isDamaged() && ReplicaReader.isInChain(remoteLog, offset))
                ? new RemoteTier(replica, peerFallback)
                : new SegmentFile(log, segment);
    }

    CompletableFuture<FairBudget.Permit> reserveResult(ColdReads coldReads, String clientKey, int sizeBytes);

    CompletableFuture<ByteBuf> readBatches(ColdReads coldReads, ColdReadRequest request, BooleanSupplier isAbandoned);

    record SegmentFile(LocalLog log, LocalSegment segment) implements BatchSource {
        @Override
        public CompletableFuture<FairBudget.Permit> reserveResult(
                ColdReads coldReads, String clientKey, int sizeBytes) {
            return coldReads.reserveLocalResult(clientKey, sizeBytes);
        }

        @Override
        public CompletableFuture<ByteBuf> readBatches(
                ColdReads coldReads, ColdReadRequest request, BooleanSupplier isAbandoned) {
            return log.openSegment(segment, request.offset() + 1)
                    .thenCompose(reader -> coldReads.readLocalBatches(
                            request.clientKey(),
                            request.maxBytes(),
                            () -> reader.readBatches(request.offset(), request.limitOffset(), request.maxBytes())));
        }
    }

    /** The store, or while that fails, the disks of other replicas. */
    record RemoteTier(ReadInputs replica, PeerFallback peerFallback) implements BatchSource {
        @Override
        public CompletableFuture<FairBudget.Permit> reserveResult(
                ColdReads coldReads, String clientKey, int sizeBytes) {
            return coldReads.reserveRemoteResult(clientKey, sizeBytes);
        }

        @Override
        public CompletableFuture<ByteBuf> readBatches(
                ColdReads coldReads, ColdReadRequest request, BooleanSupplier isAbandoned) {
            long offset = request.offset();
            long limitOffset = request.limitOffset();
            long logStartOffset = replica.getRemoteLog().logStartOffset();
            if (offset < logStartOffset) {
                return CompletableFuture.failedFuture(new RequestException(
                        Errors.OFFSET_OUT_OF_RANGE,
                        "offset=%d of partition=%s is below logStartOffset=%d"
                                .formatted(offset, replica.getPartitionId(), logStartOffset)));
            }
            LocalLog log = replica.getLog();
            long readAheadLimitOffset = log == null || offset >= log.getStartOffset()
                    ? limitOffset
                    : Math.min(limitOffset, log.getStartOffset());
            RemoteReadRequest read = new RemoteReadRequest(
                    replica.getChain(),
                    offset,
                    limitOffset,
                    request.maxBytes(),
                    readAheadLimitOffset,
                    request.clientKey());
            return peerFallback.readWithFallback(
                    () -> coldReads.readRemoteBatches(read),
                    () -> peerFallback.readBatches(read.chain(), offset, limitOffset, request.maxBytes(), isAbandoned));
        }
    }
}
