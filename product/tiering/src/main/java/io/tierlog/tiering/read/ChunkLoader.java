package io.tierlog.tiering.read;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tierlog.common.Metrics;
import io.tierlog.common.SortedLists;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.objectformat.BlockCodec;
import io.tierlog.objectformat.Chunk;
import io.tierlog.objectformat.SegmentFooter;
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

    private final ColdReadConfig config;
    private final BlockCodec codec;
    private final EventLoop loop;
    private final Downloader downloader;
    private final ChunkCache cache;
    private final Map<ChunkKey, CompletableFuture<Void>> pendingDownloads = new HashMap<>();

    ChunkLoader(
            Clock clock,
            Metrics metrics,
            ColdReadConfig config,
            BlockCodec codec,
            EventLoop loop,
            Downloader downloader) {
        this.config = config;
        this.codec = codec;
        this.loop = loop;
        this.downloader = downloader;
        this.cache = new ChunkCache(clock, metrics, config.chunkCacheBytes());
    }

    /** Starts to download the missing chunks that begin at the uncompressed positions {@code [position, endPosition)}. */
    void requestChunks(SegmentFooter footer, long position, long endPosition, String clientKey) {
        List<Chunk> chunks = footer.chunks();
        int endIndex = SortedLists.findFirstAbove(chunks, Chunk::batchPosition, endPosition - 1);
        int index = SortedLists.findFirstAbove(chunks, Chunk::batchPosition, position - 1);
        while (index < endIndex) {
            int firstIndex = index;
            long sizeBytes = 0;
            for (; index < endIndex && isMissing(createKey(footer, index)); index++) {
                sizeBytes += chunks.get(index).block().sizeBytes();
                if (index > firstIndex && sizeBytes > config.maxRangeBytes()) {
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

    /**
     * Returns the chunk {@code firstIndex}, as soon as it is there, and the cached chunks that follow it, up to the first
     * that reaches {@code maxBytes} or {@code limitOffset}. The caller releases them.
     */
    CompletableFuture<List<ByteBuf>> retainChunks(
            SegmentFooter footer, int firstIndex, long maxBytes, long limitOffset, String clientKey) {
        long position = footer.chunks().get(firstIndex).batchPosition();
        requestChunks(footer, position, position + 1, clientKey);
        CompletableFuture<Void> download = pendingDownloads.get(createKey(footer, firstIndex));
        return download == null
                ? CompletableFuture.completedFuture(retainCachedChunks(footer, firstIndex, maxBytes, limitOffset))
                : download.thenApply(_ -> retainCachedChunks(footer, firstIndex, maxBytes, limitOffset));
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
                        ChunkKey key = createKey(object.footer(), index);
                        if (isMissing(key)) {
                            cache.addChunk(key, object.chunks().get(index));
                        } else {
                            object.chunks().get(index).release();
                        }
                    }
                    cache.evictExcess();
                    return object.footer();
                });
    }

    /** Records that a reader has received the offsets from the chunk {@code firstIndex} up to {@code endOffset}. */
    void recordRead(SegmentFooter footer, int firstIndex, long endOffset) {
        List<Chunk> chunks = footer.chunks();
        for (int index = firstIndex; index < chunks.size() && chunks.get(index).startOffset() < endOffset; index++) {
            cache.recordRead(createKey(footer, index), chunks.get(index).endOffset() <= endOffset);
        }
    }

    private List<ByteBuf> retainCachedChunks(SegmentFooter footer, int firstIndex, long maxBytes, long limitOffset) {
        List<ByteBuf> retained = new ArrayList<>();
        long sizeBytes = 0;
        for (int index = firstIndex; index < footer.chunks().size() && sizeBytes < maxBytes; index++) {
            ByteBuf batches = cache.findChunk(createKey(footer, index));
            if (batches == null || footer.chunks().get(index).startOffset() >= limitOffset) {
                break;
            }
            retained.add(batches.retain());
            sizeBytes += batches.readableBytes();
        }
        return retained;
    }

    private void downloadChunks(SegmentFooter footer, int firstIndex, int endIndex, String clientKey) {
        CompletableFuture<Void> download = new CompletableFuture<>();
        List<ChunkKey> keys = IntStream.range(firstIndex, endIndex)
                .mapToObj(index -> createKey(footer, index))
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
                        response -> decodeChunks(chunks, footer.dataEpoch(), response, objectKey)),
                decodedChunks -> {
                    keys.forEach(pendingDownloads::remove);
                    for (int index = 0; index < decodedChunks.size(); index++) {
                        cache.addChunk(keys.get(index), decodedChunks.get(index));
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
        return new DecodedObject(footer, decodeChunks(footer.chunks(), footer.dataEpoch(), response, objectKey));
    }

    private List<ByteBuf> decodeChunks(List<Chunk> chunks, int dataEpoch, ByteBuf response, String objectKey)
            throws IOException {
        List<ByteBuf> decodedChunks = new ArrayList<>();
        long position = chunks.getFirst().block().position();
        try {
            for (Chunk chunk : chunks) {
                decodedChunks.add(codec.decodeChunk(chunk, dataEpoch, response, position, objectKey));
            }
            return decodedChunks;
        } catch (IOException e) {
            decodedChunks.forEach(ByteBuf::release);
            throw e;
        }
    }

    private boolean isMissing(ChunkKey key) {
        return !pendingDownloads.containsKey(key) && cache.findChunk(key) == null;
    }

    private static ChunkKey createKey(SegmentFooter footer, int chunkIndex) {
        return new ChunkKey(footer.identity().segmentId(), chunkIndex);
    }
}
