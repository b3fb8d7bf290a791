package io.tierlog.objectformat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.BatchBlock;
import io.tierlog.common.format.BatchBlockEncoder;
import io.tierlog.common.format.Checksums;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.transaction.SegmentTransactions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Produces the bytes of one segment object, part by part. Between calls it holds one read of the segment and one block.
 * Calls block, may come from different threads, and do not overlap.
 */
public final class SegmentEncoder implements AutoCloseable {
    private static final int CHUNKS_PER_READ = 4;

    /** Blocking reads of a segment's verified batches. */
    public interface BatchReader {
        /**
         * Returns whole batches, from the one that contains {@code offset} on: at least one, none at or above {@code limitOffset},
         * and otherwise at most {@code maxBytes}. The caller releases them.
         */
        ByteBuf readBatches(long offset, long limitOffset, int maxBytes) throws IOException;

        /** Returns the batch position of the first compressed block at or after {@code position} that can be copied; without one, at least the segment's size. */
        default long findChunkPosition(long position) throws IOException {
            return Long.MAX_VALUE;
        }

        /** Returns the block at a result of {@link #findChunkPosition}, with a verified checksum. The caller releases its stored bytes. */
        default BatchBlock readChunk(long position) throws IOException {
            throw new IOException("No chunk starts at position=" + position);
        }
    }

    /** What determines the stored bytes of a chunk, given the chunks before it. */
    public record ChunkLayout(long endOffset, boolean isCompressed) {
        public static List<ChunkLayout> describeChunks(SegmentFooter footer) {
            return footer.chunks().stream()
                    .map(chunk ->
                            new ChunkLayout(chunk.endOffset(), chunk.block().codec() != StoredBlock.Codec.NONE))
                    .toList();
        }
    }

    /**
     * The closed segment to encode, as its log describes it.
     *
     * @param layout the chunks of an earlier object that is to be reproduced, or empty
     */
    public record Source(
            BatchReader reader,
            long endOffset,
            int dataEpoch,
            long checksum,
            byte[] producerSnapshot,
            SegmentTransactions transactions,
            List<ChunkLayout> layout) {
        /** Creates a source without transactions. */
        public Source(BatchReader reader, long endOffset, int dataEpoch, long checksum, byte[] producerSnapshot) {
            this(reader, endOffset, dataEpoch, checksum, producerSnapshot, SegmentTransactions.NONE, List.of());
        }
    }

    private final BlockCodec codec;
    private final int chunkBytes;
    private final SegmentFooter.Identity identity;
    private final Source source;
    private final BatchBlockEncoder batchEncoder;
    private final List<Chunk> chunks = new ArrayList<>();

    private ByteBuf unencodedBatches = Unpooled.EMPTY_BUFFER;
    private ByteBuf pendingBytes = Unpooled.EMPTY_BUFFER;
    private long nextOffset;
    private long nextPosition;
    private long nextBatchPosition;
    private long checksum = RecordBatches.INITIAL_CHECKSUM;
    private @Nullable StoredBlock producerSnapshot;
    private @Nullable SegmentFooter footer;

    public SegmentEncoder(BlockCodec codec, int chunkBytes, SegmentFooter.Identity identity, Source source) {
        this.codec = codec;
        this.batchEncoder = codec.createBatchEncoder();
        this.chunkBytes = chunkBytes;
        this.identity = identity;
        this.source = source;
        this.nextOffset = identity.startOffset();
    }

    /** Returns an upper bound of the object's size. */
    public static long computeMaxObjectBytes(long batchBytes, Source source) {
        return batchBytes
                + source.producerSnapshot().length
                + SegmentFooter.computeSizeBytes(batchBytes / RecordBatches.HEADER_BYTES, source.transactions());
    }

    /** Appends the next bytes to {@code part}: {@code maxBytes} of them, unless the object ends. */
    public void fillPart(ByteBuf part, int maxBytes) throws IOException {
        int remainingBytes = maxBytes;
        while (remainingBytes > 0 && !isComplete()) {
            if (!pendingBytes.isReadable()) {
                pendingBytes.release();
                pendingBytes = Unpooled.EMPTY_BUFFER;
                encodeNextBlock();
            }
            int length = Math.min(remainingBytes, pendingBytes.readableBytes());
            part.writeBytes(pendingBytes, length);
            remainingBytes -= length;
        }
    }

    public boolean isComplete() {
        return footer != null && !pendingBytes.isReadable();
    }

    /** Returns the footer of the complete object. */
    public SegmentFooter getFooter() {
        return Objects.requireNonNull(footer);
    }

    @Override
    public void close() {
        pendingBytes.release();
        unencodedBatches.release();
        pendingBytes = Unpooled.EMPTY_BUFFER;
        unencodedBatches = Unpooled.EMPTY_BUFFER;
    }

    private void encodeNextBlock() throws IOException {
        if (nextOffset < source.endOffset()) {
            encodeNextChunk();
        } else if (producerSnapshot == null) {
            Fields.checkEqual("The source of key=" + identity.formatKey(), "checksum", checksum, source.checksum());
            producerSnapshot = encodeSnapshot(Unpooled.wrappedBuffer(source.producerSnapshot()));
        } else {
            footer = new SegmentFooter(
                    identity,
                    source.dataEpoch(),
                    checksum,
                    List.copyOf(chunks),
                    producerSnapshot,
                    source.transactions());
            pendingBytes = Unpooled.wrappedBuffer(footer.encodeFooter());
        }
    }

    private void encodeNextChunk() throws IOException {
        BatchBlock batches = source.layout().isEmpty()
                ? readNextChunk()
                : reproduceChunk(source.layout().get(chunks.size()));
        pendingBytes = batches.stored();
        // The segment checksum covers the offsets, so this also proves that a copied chunk continues the previous one.
        Fields.checkEqual("The chunk at offset=" + nextOffset, "startChecksum", batches.startChecksum(), checksum);
        StoredBlock block = new StoredBlock(
                nextPosition,
                pendingBytes.readableBytes(),
                batches.sizeBytes(),
                batches.isCompressed() ? StoredBlock.Codec.ZSTD : StoredBlock.Codec.NONE,
                batches.checksum());
        chunks.add(new Chunk(nextOffset, batches.endOffset(), batches.maxTimestamp(), nextBatchPosition, block));
        nextOffset = batches.endOffset();
        nextPosition = block.getEndPosition();
        nextBatchPosition += batches.sizeBytes();
        checksum = batches.endChecksum();
    }

    /** Copies the source's own chunk if one starts here. Otherwise it compresses batches that precede the next such chunk. */
    private BatchBlock readNextChunk() throws IOException {
        if (!unencodedBatches.isReadable()) {
            unencodedBatches.release();
            unencodedBatches = Unpooled.EMPTY_BUFFER;
            long precedingBytes = source.reader().findChunkPosition(nextBatchPosition) - nextBatchPosition;
            if (precedingBytes == 0) {
                BatchBlock chunk = source.reader().readChunk(nextBatchPosition);
                if (chunk.sizeBytes() <= chunkBytes || chunk.batchCount() == 1) {
                    return chunk;
                }
                chunk.stored().release();
                precedingBytes = chunk.sizeBytes();
            }
            unencodedBatches = source.reader().readBatches(nextOffset, source.endOffset(), (int)
                    Math.min(precedingBytes, (long) CHUNKS_PER_READ * chunkBytes));
        }
        return batchEncoder.encodeBlock(
                unencodedBatches.readSlice(RecordBatches.findPrefixBytes(unencodedBatches, chunkBytes)), checksum);
    }

    private BatchBlock reproduceChunk(ChunkLayout layout) throws IOException {
        ByteBuf batches = Unpooled.buffer();
        while (!batches.isReadable() || RecordBatches.findEndOffset(batches) < layout.endOffset()) {
            long offset = batches.isReadable() ? RecordBatches.findEndOffset(batches) : nextOffset;
            ByteBuf run = source.reader().readBatches(offset, layout.endOffset(), chunkBytes);
            batches.writeBytes(run);
            run.release();
        }
        return batchEncoder.encodeBlock(batches, checksum, layout.isCompressed());
    }

    private StoredBlock encodeSnapshot(ByteBuf contents) {
        ByteBuf compressed = contents.isReadable() ? codec.compressBlock(contents) : null;
        pendingBytes = compressed != null ? compressed : contents.retain();
        StoredBlock block = new StoredBlock(
                nextPosition,
                pendingBytes.readableBytes(),
                contents.readableBytes(),
                compressed != null ? StoredBlock.Codec.ZSTD : StoredBlock.Codec.NONE,
                Checksums.computeCrc32c(pendingBytes.nioBuffer()));
        nextPosition = block.getEndPosition();
        return block;
    }
}
