package io.tierlog.tiering.read;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tierlog.common.Metrics;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.objectformat.SegmentFooter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Serves batches from downloaded chunks. Owned by the tiering event loop. */
final class RemoteReader {
    private final ByteBufAllocator allocator;

    private final int chunkBytes;
    private final int maxRangeBytes;
    private final EventLoop loop;
    private final ColdExecutor executor;
    private final RemoteCatalog catalog;
    private final ChunkLoader loader;
    private final ReadAhead readAhead;

    private final LongAdder deliveredBytes;

    RemoteReader(
            NodeEnvironment environment,
            ColdReadConfig config,
            int chunkBytes,
            EventLoop loop,
            ColdExecutor executor,
            RemoteCatalog catalog,
            ChunkLoader loader) {
        this.allocator = environment.allocator();

        this.chunkBytes = chunkBytes;
        this.maxRangeBytes = config.maxRangeBytes();
        this.loop = loop;
        this.executor = executor;
        this.catalog = catalog;
        this.loader = loader;
        this.readAhead = new ReadAhead(environment.clock(), config, chunkBytes, catalog, loader);

        Metrics metrics = environment.metrics();
        this.deliveredBytes =
                metrics.createCounter("tiering_remote_read_bytes_total", "Batch bytes served from the store.");
    }

    /** Returns batches of one segment. Thread-safe. */
    CompletableFuture<ByteBuf> readBatches(RemoteReadRequest read) {
        return Futures.startOn(
                loop,
                () -> catalog.findSegment(read.chain(), read.offset(), read.clientKey())
                        .thenCompose(segment -> loadFooter(read, segment))
                        .thenCompose(footer -> readSegment(read, footer))
                        // One damaged chunk fails a whole GET, but must not hide the intact chunks before it.
                        .exceptionallyCompose(error -> retryFirstChunk(read, error)));
    }

    /** An object that is no larger than one uncompressed chunk takes a single GET. See journal/latency-targets.md. */
    private CompletableFuture<SegmentFooter> loadFooter(RemoteReadRequest read, RemoteSegment segment) {
        if (segment.objectSizeBytes() > chunkBytes || segment.sizeBytes() > maxRangeBytes) {
            return catalog.loadFooter(read.chain(), segment, read.clientKey());
        }
        return catalog.loadFooter(
                segment,
                () -> loader.downloadObject(read.chain().formatSegmentKey(segment), segment, read.clientKey()));
    }

    private CompletableFuture<ByteBuf> retryFirstChunk(RemoteReadRequest read, Throwable error) {
        if (!(Futures.unwrapCause(error) instanceof CorruptDataException)) {
            return CompletableFuture.failedFuture(error);
        }
        return catalog.findFooter(read.chain(), read.offset(), read.clientKey())
                .thenCompose(footer -> deliverChunks(read, footer, null));
    }

    private CompletableFuture<ByteBuf> readSegment(RemoteReadRequest read, SegmentFooter footer) {
        ReadAhead.ReadStream stream = readAhead.findStream(read.chain().partitionId(), read.offset());
        if (stream != null) {
            // A first read downloads one chunk, and each further one at most as much as the stream has read.
            long position =
                    footer.chunks().get(footer.findChunkIndex(read.offset())).batchPosition();
            loader.requestChunks(
                    footer, position, position + Math.min(read.maxBytes(), stream.readBytes()), read.clientKey());
        }
        return deliverChunks(read, footer, stream);
    }

    private CompletableFuture<ByteBuf> deliverChunks(
            RemoteReadRequest read, SegmentFooter footer, ReadAhead.@Nullable ReadStream stream) {
        int firstIndex = footer.findChunkIndex(read.offset());
        return loader.retainChunks(
                        footer, firstIndex, Math.max(1, read.maxBytes()), read.limitOffset(), read.clientKey())
                .thenCompose(chunks -> {
                    BatchSelection selection = new BatchSelection(read);
                    return executor.runCachedDelivery(
                                    read.clientKey(), read.maxBytes(), () -> selection.copyBatches(chunks))
                            .whenComplete((_, _) -> chunks.forEach(ByteBuf::release))
                            .thenApply(batches -> {
                                deliveredBytes.add(batches.readableBytes());
                                loader.recordRead(footer, firstIndex, selection.endOffset);
                                readAhead.recordRead(
                                        read, stream, footer, selection.endOffset, batches.readableBytes());
                                return batches;
                            });
                });
    }

    /** Selects the batches of one read from consecutive chunks. */
    private final class BatchSelection {
        private final RemoteReadRequest read;
        private int sizeBytes;
        private boolean complete;
        long endOffset;

        BatchSelection(RemoteReadRequest read) {
            this.read = read;
        }

        ByteBuf copyBatches(List<ByteBuf> chunks) {
            List<ByteBuf> slices = new ArrayList<>();
            for (int index = 0; index < chunks.size() && !complete; index++) {
                slices.add(selectBatches(chunks.get(index)));
            }
            ByteBuf batches = allocator.buffer(sizeBytes);
            // Copying from a new view leaves the internal state of the shared chunk untouched.
            slices.forEach(slice -> batches.writeBytes(slice.nioBuffer()));
            return batches;
        }

        private ByteBuf selectBatches(ByteBuf chunk) {
            int startIndex = 0;
            int index = 0;
            while (index < chunk.writerIndex()) {
                int batchBytes = RecordBatches.getSizeBytes(chunk, index);
                long batchEndOffset = RecordBatches.getEndOffset(chunk, index);
                if (batchEndOffset <= read.offset()) {
                    startIndex = index + batchBytes;
                } else if (sizeBytes > 0
                        && (batchEndOffset > read.limitOffset() || (long) sizeBytes + batchBytes > read.maxBytes())) {
                    complete = true;
                    break;
                } else {
                    sizeBytes += batchBytes;
                    endOffset = batchEndOffset;
                }
                index += batchBytes;
            }
            return chunk.slice(startIndex, index - startIndex);
        }
    }
}
