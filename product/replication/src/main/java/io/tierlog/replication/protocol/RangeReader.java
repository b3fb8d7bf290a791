package io.tierlog.replication.protocol;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.io.Worker;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LocalSegment;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the batches that followers and repairs need from outside the tail cache.
 *
 * @param maxRangeBytes the most batch bytes in one message, unless a single batch is larger
 */
public record RangeReader(Worker diskReader, int maxRangeBytes) {
    /** Reads batches of {@code segment} from its file; the future completes on another thread. */
    public CompletableFuture<ByteBuf> readRange(LocalLog log, LocalSegment segment, long offset, long limitOffset) {
        return log.openSegment(segment, offset + 1)
                .thenCompose(reader -> diskReader.submit(
                        () -> reader.readBatches(offset, Math.min(limitOffset, reader.getEndOffset()), maxRangeBytes)));
    }
}
