package io.tierlog.tiering.read;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tierlog.common.SortedLists;
import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.objectformat.BlockCodec;
import io.tierlog.objectformat.Chunk;
import io.tierlog.objectformat.SegmentFooter;
import io.tierlog.tiering.health.StoreHealth;
import io.tierlog.tiering.read.ChunkCache.ChunkKey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Downloads chunks into the cache: each once however many readers wait, and adjacent ones in one GET. A download continues
 * when its reads are cancelled. Owned by the tiering event loop.
 */
final class ChunkLoader {
    private record DecodedObject(SegmentFooter footer, List<ByteBuf> chunks) {}

    private final int maxRangeBytes;
    private final BlockCodec codec;
    private final StoreHealth health;
    private final EventLoop loop;
    private final Downloader downloader;
    private final ChunkCache cache;
    private final Map<ChunkKey, CompletableFuture<Void>> pendingDownloads = new HashMap<>();

    ChunkLoader(
            int maxRangeBytes,
            BlockCodec codec,
            StoreHealth health,
            EventLoop loop,
            Downloader downloader,
            ChunkCache cache) {
        this.maxRangeBytes = maxRangeBytes;
        this.codec = codec;
        this.health = health;
        this.loop = loop;
        this.downloader = downloader;
        this.cache = cache;
    }

    /** Starts to download the missing chunks that begin at the uncompressed positions {@code [position, endPosition)}. */
    void requestChunks(SegmentFooter footer, long position, long endPosition, String clientKey) {
        List<Chunk> chunks = footer.chunks();
        int endIndex = SortedLists.findFirstAbove(chunks, Chunk::batchPosition, endPosition - 1);
        int index = SortedLists.findFirstAbove(chunks, Chunk::batchPosition, position - 1);
        while (index < endIndex) {
            int firstIndex = index;
            long sizeBytes = 0;
            for (; index < endIndex && isMissing(footer, index); index++) {
                sizeBytes += chunks.get(index).block().storedBytes();
                if (index > firstIndex && sizeBytes > maxRangeBytes) {
                    break;
                }
            }
            if (index > firstIndex) {
                downloadChunks(footer, firstIndex, index, clientKey);
            } else {
                index++;
            }
        }
    }

    /** Returns whether the chunk is neither cached nor being downloaded. */
    boolean isMissing(SegmentFooter footer, int index) {
        return isMissing(new ChunkKey(footer, index));
    }

    /** Completes when the cache has the chunk, which no eviction removes before the future's callbacks have run. */
    CompletableFuture<Void> loadChunk(SegmentFooter footer, int index, String clientKey) {
        ChunkKey key = new ChunkKey(footer, index);
        if (isMissing(key)) {
            downloadChunks(footer, index, index + 1, clientKey);
        }
        CompletableFuture<Void> download = pendingDownloads.get(key);
        return download == null ? CompletableFuture.completedFuture(null) : download;
    }

    /** Downloads and verifies the whole object of {@code segment} in one GET, caches its chunks and returns its footer. */
    CompletableFuture<SegmentFooter> downloadObject(String objectKey, RemoteSegment segment, String clientKey) {
        return downloader
                .downloadRange(
                        objectKey,
                        0,
                        Math.toIntExact(segment.objectSizeBytes()),
                        clientKey,
                        response -> decodeObject(segment, response, objectKey))
                .thenApply(object -> {
                    for (int index = 0; index < object.chunks().size(); index++) {
                        ChunkKey key = new ChunkKey(object.footer(), index);
                        if (isMissing(key)) {
                            cache.putChunk(
                                    key, new ChunkBytes.Stored(object.chunks().get(index)));
                        } else {
                            object.chunks().get(index).release();
                        }
                    }
                    cache.evictExcess();
                    return object.footer();
                });
    }

    private void downloadChunks(SegmentFooter footer, int firstIndex, int endIndex, String clientKey) {
        CompletableFuture<Void> download = new CompletableFuture<>();
        List<ChunkKey> keys = IntStream.range(firstIndex, endIndex)
                .mapToObj(index -> new ChunkKey(footer, index))
                .toList();
        keys.forEach(key -> pendingDownloads.put(key, download));
        List<Chunk> chunks = footer.chunks().subList(firstIndex, endIndex);
        String objectKey = footer.identity().formatKey();
        long position = chunks.getFirst().block().position();
        int length = Math.toIntExact(chunks.getLast().block().getEndPosition() - position);
        loop.handleCompletion(
                downloader.downloadRange(
                        objectKey,
                        position,
                        length,
                        clientKey,
                        response -> splitChunks(chunks, footer.dataEpoch(), response, objectKey)),
                storedChunks -> {
                    keys.forEach(pendingDownloads::remove);
                    for (int index = 0; index < storedChunks.size(); index++) {
                        cache.putChunk(keys.get(index), new ChunkBytes.Stored(storedChunks.get(index)));
                    }
                    // The waiting readers retain their chunks before any can be evicted.
                    download.complete(null);
                    cache.evictExcess();
                },
                error -> {
                    keys.forEach(pendingDownloads::remove);
                    download.completeExceptionally(error);
                });
    }

    private DecodedObject decodeObject(RemoteSegment segment, ByteBuf response, String objectKey) throws IOException {
        int footerIndex = response.writerIndex() - segment.footerSizeBytes();
        SegmentFooter footer = SegmentFooter.decodeCommittedFooter(
                ByteBufUtil.getBytes(response, footerIndex, segment.footerSizeBytes()), objectKey, segment);
        if (footer.producerSnapshot().storedBytes() > 0) {
            // A successful download withdraws the recorded damage of its whole range.
            codec.decodeBlock(footer.producerSnapshot(), response, 0, objectKey).release();
        }
        return new DecodedObject(footer, splitChunks(footer.chunks(), footer.dataEpoch(), response, objectKey));
    }

    private List<ByteBuf> splitChunks(List<Chunk> chunks, int dataEpoch, ByteBuf response, String objectKey)
            throws IOException {
        List<ByteBuf> storedChunks = new ArrayList<>();
        long position = chunks.getFirst().block().position();
        // A successful download withdraws the recorded damage of its range, which may be in the batches themselves.
        boolean verifiesBatches = health.hasDamage(objectKey);
        try {
            for (Chunk chunk : chunks) {
                ByteBuf stored = codec.copyStoredBytes(chunk.block(), response, position, objectKey);
                storedChunks.add(stored);
                if (verifiesBatches) {
                    codec.decodeStoredChunk(chunk, dataEpoch, stored, objectKey).release();
                }
            }
            return storedChunks;
        } catch (IOException e) {
            storedChunks.forEach(ByteBuf::release);
            throw e;
        }
    }

    private boolean isMissing(ChunkKey key) {
        return !pendingDownloads.containsKey(key) && cache.findChunk(key) == null;
    }
}
