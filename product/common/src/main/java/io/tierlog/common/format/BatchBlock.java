package io.tierlog.common.format;

import io.netty.buffer.ByteBuf;

/**
 * Consecutive batches of one segment in their stored form, which is the same in local files, replication messages and objects.
 * A compressed block was decoded and verified after its checksum was computed.
 *
 * @param endOffset exclusive
 * @param startChecksum the segment checksum before the first batch
 * @param endChecksum the segment checksum after the last batch
 * @param sizeBytes the uncompressed size
 * @param checksum the CRC32C of {@code stored}
 * @param stored one zstd frame if it is smaller than {@code sizeBytes}, otherwise the batches; its holder releases it
 */
public record BatchBlock(
        long endOffset,
        long maxTimestamp,
        long startChecksum,
        long endChecksum,
        int batchCount,
        int sizeBytes,
        int checksum,
        ByteBuf stored) {
    /** The size of what {@link #writeHeader} writes. */
    public static final int HEADER_BYTES = 48;

    /** Reads a header and the stored bytes after it, without a copy, and verifies their checksum. */
    public static BatchBlock readFrom(ByteBuf input) throws CorruptDataException {
        int storedBytes = input.readableBytes() < HEADER_BYTES ? 0 : getStoredBytes(input, input.readerIndex());
        if (storedBytes < 1 || storedBytes > input.readableBytes() - HEADER_BYTES) {
            throw new CorruptDataException(
                    "A block has storedBytes=%d, with availableBytes=%d".formatted(storedBytes, input.readableBytes()));
        }
        input.skipBytes(Integer.BYTES);
        BatchBlock block = new BatchBlock(
                input.readLong(),
                input.readLong(),
                input.readLong(),
                input.readLong(),
                input.readInt(),
                input.readInt(),
                input.readInt(),
                input.readSlice(storedBytes));
        if (block.sizeBytes < storedBytes
                || block.sizeBytes > RecordBatches.MAX_BATCH_BYTES
                || Checksums.computeCrc32c(block.stored.nioBuffer()) != block.checksum) {
            throw new CorruptDataException(
                    "The block with endOffset=%d, sizeBytes=%d and storedBytes=%d has a wrong size or checksum"
                            .formatted(block.endOffset, block.sizeBytes, storedBytes));
        }
        return block;
    }

    /** Returns the unverified size of the stored bytes that follow the header at {@code index}. */
    public static int getStoredBytes(ByteBuf buffer, int index) {
        return buffer.getInt(index);
    }

    /** Returns the unverified {@code sizeBytes} of the header at {@code index}. */
    public static int getSizeBytes(ByteBuf buffer, int index) {
        return buffer.getInt(index + HEADER_BYTES - 2 * Integer.BYTES);
    }

    public ByteBuf writeHeader(ByteBuf output) {
        output.writeInt(stored.readableBytes()).writeLong(endOffset).writeLong(maxTimestamp);
        output.writeLong(startChecksum).writeLong(endChecksum);
        return output.writeInt(batchCount).writeInt(sizeBytes).writeInt(checksum);
    }

    public boolean isCompressed() {
        return stored.readableBytes() < sizeBytes;
    }

    /** Returns the unverified batches, which the caller releases. */
    public ByteBuf decodeBatches(ZstdCodec codec) throws CorruptDataException {
        return isCompressed() ? codec.decompressBytes(stored, sizeBytes, "A block of batches") : stored.retainedSlice();
    }

    /** Returns this block with {@code copy}, which has the same bytes, as its stored form. */
    public BatchBlock withStored(ByteBuf copy) {
        return new BatchBlock(
                endOffset, maxTimestamp, startChecksum, endChecksum, batchCount, sizeBytes, checksum, copy);
    }
}
