package io.tierlog.tiering.read;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tierlog.common.io.Futures;
import io.tierlog.objectformat.BlockCodec;
import io.tierlog.objectformat.Chunk;
import io.tierlog.objectformat.SegmentFooter;
import io.tierlog.tiering.health.StoreHealth;
import io.tierlog.tiering.read.ChunkCache.ChunkKey;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Decodes cached chunks into verified batches. Owned by the tiering event loop, on which its futures complete. */
final class ChunkReader {
    /** Whole batches, which the receiver releases. */
    record Batches(ByteBuf buffer, long endOffset) {}

    private final ByteBufAllocator allocator;
    private final BlockCodec codec;
    private final StoreHealth health;
    private final ColdExecutor executor;
    private final ChunkCache cache;
    private final ChunkLoader loader;

    ChunkReader(
            ByteBufAllocator allocator,
            BlockCodec codec,
            StoreHealth health,
            ColdExecutor executor,
            ChunkCache cache,
            ChunkLoader loader) {
        this.allocator = allocator;
        this.codec = codec;
        this.health = health;
        this.executor = executor;
        this.cache = cache;
        this.loader = loader;
    }

    /**
     * Returns the batch that contains {@code offset}, as soon as its chunk is downloaded, and the cached batches that follow it, up
     * to {@code limitOffset} and {@code maxBytes}.
     */
    CompletableFuture<Batches> readBatches(
            SegmentFooter footer, long offset, long limitOffset, int maxBytes, String clientKey) {
        int firstIndex = footer.findChunkIndex(offset);
        return loader.loadChunk(footer, firstIndex, clientKey).thenCompose(_ -> {
            ChunkSelection selection = new ChunkSelection(
                    footer,
                    firstIndex,
                    retainChunks(footer, firstIndex, offset, limitOffset, maxBytes),
                    offset,
                    limitOffset,
                    maxBytes);
            return executor.runRemoteDelivery(clientKey, maxBytes, () -> selection.decodeBatches(codec, allocator))
                    .whenComplete((_, error) -> finishSelection(footer, selection, error))
                    .thenApply(batches -> new Batches(batches, selection.getEndOffset()));
        });
    }

    /** Records that a consumer has received the offsets {@code [offset, endOffset)}. */
    void recordRead(SegmentFooter footer, long offset, long endOffset) {
        List<Chunk> chunks = footer.chunks();
        for (int index = footer.findChunkIndex(offset);
                index < chunks.size() && chunks.get(index).startOffset() < endOffset;
                index++) {
            cache.recordRead(new ChunkKey(footer, index), chunks.get(index).endOffset() <= endOffset);
        }
    }

    private List<ChunkBytes> retainChunks(
            SegmentFooter footer, int firstIndex, long offset, long limitOffset, int maxBytes) {
        List<ChunkBytes> retained = new ArrayList<>();
        long sizeBytes = 0;
        for (int index = firstIndex; index < footer.chunks().size(); index++) {
            Chunk chunk = footer.chunks().get(index);
            ChunkBytes bytes = cache.findChunk(new ChunkKey(footer, index));
            if (bytes == null
                    || (index > firstIndex && (sizeBytes >= maxBytes || chunk.startOffset() >= limitOffset))) {
                break;
            }
            bytes.buffer().retain();
            retained.add(bytes);
            // The index does not show how much of the first chunk follows the offset.
            sizeBytes += chunk.startOffset() < offset ? 0 : chunk.block().sizeBytes();
        }
        return retained;
    }

    private void finishSelection(SegmentFooter footer, ChunkSelection selection, @Nullable Throwable error) {
        selection
                .takeDecodedChunks()
                .forEach((index, batches) ->
                        cache.putChunk(new ChunkKey(footer, index), new ChunkBytes.Decoded(batches)));
        if (error != null && StoreHealth.indicatesDamage(error)) {
            int index = selection.getDamagedIndex();
            cache.evictChunk(new ChunkKey(footer, index));
            health.recordDamage(
                    footer.identity().formatKey(),
                    footer.chunks().get(index).block().position(),
                    Futures.unwrapCause(error));
        }
        cache.evictExcess();
    }
}
