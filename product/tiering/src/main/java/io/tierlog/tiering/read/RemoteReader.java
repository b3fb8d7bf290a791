package io.tierlog.tiering.read;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.Metrics;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.objectformat.SegmentFooter;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Serves batches from downloaded chunks. Owned by the tiering event loop. */
final class RemoteReader {
    private final int chunkBytes;
    private final EventLoop loop;
    private final RemoteCatalog catalog;
    private final ChunkLoader loader;
    private final ChunkReader chunkReader;
    private final ReadAhead readAhead;

    private final LongAdder deliveredBytes;

    RemoteReader(
            NodeEnvironment environment,
            ColdReadConfig config,
            int chunkBytes,
            EventLoop loop,
            RemoteCatalog catalog,
            ChunkLoader loader,
            ChunkReader chunkReader) {
        this.chunkBytes = chunkBytes;
        this.loop = loop;
        this.chunkReader = chunkReader;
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
        if (segment.objectSizeBytes() > chunkBytes) {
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
        int firstIndex = footer.findChunkIndex(read.offset());
        // Once the window can cover a read, a GET for what it lacks would only be a small one.
        if (stream != null && (stream.readBytes() < 2L * read.maxBytes() || loader.isMissing(footer, firstIndex))) {
            // A first read downloads one chunk, and each further one at most as much as the stream has read.
            long position = footer.chunks().get(firstIndex).batchPosition();
            loader.requestChunks(
                    footer, position, position + Math.min(read.maxBytes(), stream.readBytes()), read.clientKey());
        }
        return deliverChunks(read, footer, stream);
    }

    private CompletableFuture<ByteBuf> deliverChunks(
            RemoteReadRequest read, SegmentFooter footer, ReadAhead.@Nullable ReadStream stream) {
        return chunkReader
                .readBatches(footer, read.offset(), read.limitOffset(), read.maxBytes(), read.clientKey())
                .thenApply(batches -> {
                    int sizeBytes = batches.buffer().readableBytes();
                    deliveredBytes.add(sizeBytes);
                    chunkReader.recordRead(footer, read.offset(), batches.endOffset());
                    readAhead.recordRead(read, stream, footer, batches.endOffset(), sizeBytes);
                    return batches.buffer();
                });
    }
}
