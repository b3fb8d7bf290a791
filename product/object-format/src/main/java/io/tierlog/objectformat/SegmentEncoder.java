package io.tierlog.objectformat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.Checksums;
import io.tierlog.common.format.CompressionBackoff;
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
    private static final int MAX_SKIPPED_CHUNKS = 32;

    /** Blocking reads of a segment's verified batches. */
    public interface BatchReader {
        /**
         * Returns whole batches, from the one that contains {@code offset} on: at least one, none at or above {@code limitOffset},
         * and otherwise at most {@code maxBytes}. The caller releases them.
         */
        ByteBuf readBatches(long offset, long limitOffset, int maxBytes) throws IOException;
    }

    /** The closed segment to encode, as its log describes it. */
    public record Source(
            BatchReader reader,
            long endOffset,
            int dataEpoch,
            long checksum,
            byte[] producerSnapshot,
            SegmentTransactions transactions) {
        /** Creates a source without transactions. */
        public Source(BatchReader reader, long endOffset, int dataEpoch, long checksum, byte[] producerSnapshot) {
            this(reader, endOffset, dataEpoch, checksum, producerSnapshot, SegmentTransactions.NONE);
        }
    }

    private final BlockCodec codec;
    private final int chunkBytes;
    private final SegmentFooter.Identity identity;
    private final Source source;
    private final CompressionBackoff backoff = new CompressionBackoff(1, MAX_SKIPPED_CHUNKS);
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
            producerSnapshot = encodeBlock(Unpooled.wrappedBuffer(source.producerSnapshot()), true);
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
        if (!unencodedBatches.isReadable()) {
            unencodedBatches.release();
            unencodedBatches = Unpooled.EMPTY_BUFFER;
            unencodedBatches =
                    source.reader().readBatches(nextOffset, source.endOffset(), CHUNKS_PER_READ * chunkBytes);
        }
        ByteBuf batches = unencodedBatches;
        long startOffset = nextOffset;
        long maxTimestamp = Long.MIN_VALUE;
        int sizeBytes = 0;
        int precompressedBytes = 0;
        while (sizeBytes < batches.readableBytes()) {
            int index = batches.readerIndex() + sizeBytes;
            int batchBytes = RecordBatches.getSizeBytes(batches, index);
            if (sizeBytes > 0 && sizeBytes + batchBytes > chunkBytes) {
                break;
            }
            checksum = RecordBatches.updateChecksum(checksum, batches, index);
            maxTimestamp = Math.max(maxTimestamp, RecordBatches.getMaxTimestamp(batches, index));
            nextOffset = RecordBatches.getEndOffset(batches, index);
            // Batches of a few records still shrink when they are compressed together, whatever their own codec is.
            if (RecordBatches.getCodecId(batches, index) != 0 && batchBytes >= 4096) {
                precompressedBytes += batchBytes;
            }
            sizeBytes += batchBytes;
        }
        StoredBlock block = encodeBatches(batches.readSlice(sizeBytes), precompressedBytes > sizeBytes / 4 * 3);
        chunks.add(new Chunk(startOffset, nextOffset, maxTimestamp, nextBatchPosition, block));
        nextBatchPosition += sizeBytes;
    }

    /** A precompressed chunk counts as a skipped one. The repair of an object depends on the same choices. */
    private StoredBlock encodeBatches(ByteBuf batches, boolean precompressed) {
        if (backoff.skipInput() || precompressed) {
            return encodeBlock(batches, false);
        }
        StoredBlock block = encodeBlock(batches, true);
        backoff.recordAttempt(block.codec() != StoredBlock.Codec.NONE);
        return block;
    }

    private StoredBlock encodeBlock(ByteBuf contents, boolean attemptCompression) {
        ByteBuf compressed = attemptCompression && contents.isReadable() ? codec.compressBlock(contents) : null;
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
