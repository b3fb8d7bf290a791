package io.tierlog.tiering.upload;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.Checksums;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.objectformat.Chunk;
import io.tierlog.objectformat.ObjectReader;
import io.tierlog.objectformat.SegmentFooter;
import io.tierlog.objectformat.StoredBlock;
import io.tierlog.tiering.health.StoreHealth;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The committed bytes of a damaged segment object: its own verified blocks and footer, and replacements for the damaged chunks. */
final class PatchedSegment implements ObjectContent {
    private final ObjectReader reader;
    private final SegmentFooter footer;
    private final RemoteSegment entry;
    private final Map<StoredBlock, byte[]> replacements;
    private ByteBuf pendingBytes = Unpooled.EMPTY_BUFFER;
    private int nextChunkIndex;

    /** The position of the first byte after {@link #pendingBytes}. */
    private long nextPosition;

    /** The futures of {@code reader} complete on the shard's event loop. */
    PatchedSegment(
            ObjectReader reader, SegmentFooter footer, RemoteSegment entry, Map<StoredBlock, byte[]> replacements) {
        this.reader = reader;
        this.footer = footer;
        this.entry = entry;
        this.replacements = replacements;
    }

    /** Reads each chunk, one at a time. */
    static CompletableFuture<List<Chunk>> findDamagedChunks(ObjectReader reader, SegmentFooter footer) {
        List<Chunk> damagedChunks = new ArrayList<>();
        CompletableFuture<?> reads = CompletableFuture.allOf();
        for (Chunk chunk : footer.chunks()) {
            reads = reads.thenCompose(_ -> readBlock(reader, footer, chunk.block())
                    .thenRun(() -> {})
                    .exceptionallyCompose(error -> {
                        damagedChunks.add(chunk);
                        return StoreHealth.indicatesDamage(error)
                                ? CompletableFuture.allOf()
                                : CompletableFuture.failedFuture(error);
                    }));
        }
        return reads.thenApply(_ -> damagedChunks);
    }

    @Override
    public CompletableFuture<?> fillPart(ByteBuf part, int maxBytes) {
        int length = Math.min(maxBytes, pendingBytes.readableBytes());
        part.writeBytes(pendingBytes, length);
        if (length == maxBytes || isComplete()) {
            return CompletableFuture.allOf();
        }
        return readNextBytes().thenCompose(bytes -> {
            pendingBytes = Unpooled.wrappedBuffer(bytes);
            nextPosition += bytes.length;
            return fillPart(part, maxBytes - length);
        });
    }

    @Override
    public boolean isComplete() {
        return nextPosition == entry.objectSizeBytes() && !pendingBytes.isReadable();
    }

    @Override
    public void releaseBuffers() {}

    private CompletableFuture<byte[]> readNextBytes() {
        if (nextChunkIndex < footer.chunks().size()) {
            StoredBlock block = footer.chunks().get(nextChunkIndex++).block();
            byte[] replacement = replacements.get(block);
            return replacement != null
                    ? CompletableFuture.completedFuture(replacement)
                    : readBlock(reader, footer, block);
        }
        if (nextPosition < footer.producerSnapshot().getEndPosition()) {
            return readBlock(reader, footer, footer.producerSnapshot());
        }
        String key = footer.identity().formatKey();
        return reader.readRange(
                key, nextPosition, Math.toIntExact(entry.objectSizeBytes() - nextPosition), response -> {
                    byte[] bytes = ByteBufUtil.getBytes(response);
                    SegmentFooter.decodeCommittedFooter(bytes, key, entry);
                    return bytes;
                });
    }

    private static CompletableFuture<byte[]> readBlock(ObjectReader reader, SegmentFooter footer, StoredBlock block) {
        String key = footer.identity().formatKey();
        return reader.readRange(key, block.position(), block.storedBytes(), response -> {
            int checksum = Checksums.computeCrc32c(response.nioBuffer());
            if (checksum != block.checksum()) {
                throw new CorruptDataException("The block at position=%d of key=%s has checksum=%d, expected %d"
                        .formatted(block.position(), key, checksum, block.checksum()));
            }
            return ByteBufUtil.getBytes(response);
        });
    }
}
