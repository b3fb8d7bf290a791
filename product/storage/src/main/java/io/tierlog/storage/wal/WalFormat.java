package io.tierlog.storage.wal;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.Disk;
import java.util.zip.CRC32C;

/**
 * The layout of the WAL, whose version is that of the data directory. The WAL is a sequence of frames, one per synced
 * write. A frame starts at a block boundary, so no write touches a block of an earlier one.
 *
 * <pre>
 * frame:    headerChecksum:8 position:8 length:8 bodyChecksum:8 record...
 * batch:    logId:4 uncommittedCount:4 batch
 * bypassed: (-2-logId):4 uncommittedCount:4 batchHeader
 * fragment: -1:4 fragmentLength:4 changeLength:4 fragmentStart:4 bytes
 * </pre>
 *
 * The header checksum includes a random salt of the WAL, and the position never repeats, so neither the old contents of
 * a reused file nor a producer's bytes pass as a frame. The body checksum includes each batch's own CRC, not its bytes.
 *
 * <p>A bypassed batch is durable in its segment file before its frame is written. The ring holds all of it.
 */
final class WalFormat {
    static final int FRAME_HEADER_BYTES = 32;
    static final int BATCH_PREFIX_BYTES = 8;
    static final int FRAGMENT_PREFIX_BYTES = 16;
    static final int FRAGMENT_TAG = -1;
    private static final int FIRST_BYPASS_TAG = -2;

    private WalFormat() {}

    static long alignToBlock(long position) {
        return (position + Disk.BLOCK_SIZE - 1) & -Disk.BLOCK_SIZE;
    }

    static void writeFrameHeader(ByteBuf buffer, int index, long salt, long position, long length, long bodyChecksum) {
        buffer.setLong(index + 8, position).setLong(index + 16, length).setLong(index + 24, bodyChecksum);
        buffer.setLong(index, computeHeaderChecksum(buffer, index, salt));
    }

    static boolean isFrameHeader(ByteBuf buffer, int index, long salt, long position) {
        return buffer.getLong(index + 8) == position
                && getFrameLength(buffer, index) > FRAME_HEADER_BYTES
                && buffer.getLong(index) == computeHeaderChecksum(buffer, index, salt);
    }

    static long getFrameLength(ByteBuf buffer, int index) {
        return buffer.getLong(index + 16);
    }

    static long getBodyChecksum(ByteBuf buffer, int index) {
        return buffer.getLong(index + 24);
    }

    static boolean isFragment(ByteBuf buffer, int index) {
        return buffer.getInt(index) == FRAGMENT_TAG;
    }

    static boolean isBypassed(ByteBuf buffer, int index) {
        return buffer.getInt(index) < FRAGMENT_TAG;
    }

    /** Returns whether the record is a batch with its body. */
    static boolean isCompleteBatch(ByteBuf buffer, int index) {
        return buffer.getInt(index) > FRAGMENT_TAG;
    }

    static void markBypassed(ByteBuf buffer, int index) {
        buffer.setInt(index, FIRST_BYPASS_TAG - buffer.getInt(index));
    }

    /** Returns the log id of a complete or bypassed batch. */
    static int getLogId(ByteBuf buffer, int index) {
        return isBypassed(buffer, index) ? FIRST_BYPASS_TAG - buffer.getInt(index) : buffer.getInt(index);
    }

    /** Returns the size of a record in the file, with its prefix. */
    static long getRecordBytes(ByteBuf buffer, int index) {
        return isBypassed(buffer, index)
                ? BATCH_PREFIX_BYTES + RecordBatches.HEADER_BYTES
                : getCachedRecordBytes(buffer, index);
    }

    /** Returns the size of a record as it was appended to the ring, with its prefix. */
    static long getCachedRecordBytes(ByteBuf buffer, int index) {
        return isFragment(buffer, index)
                ? (long) FRAGMENT_PREFIX_BYTES + buffer.getInt(index + 4)
                : (long) BATCH_PREFIX_BYTES + RecordBatches.getSizeBytes(buffer, index + BATCH_PREFIX_BYTES);
    }

    /** Extends a body checksum, which starts at 0, by the record at {@code index}. */
    static long updateBodyChecksum(long checksum, ByteBuf buffer, int index) {
        if (isCompleteBatch(buffer, index)) {
            long withPrefix = RecordBatches.mixBits(checksum ^ buffer.getLong(index));
            return RecordBatches.updateChecksum(withPrefix, buffer, index + BATCH_PREFIX_BYTES);
        }
        CRC32C crc = new CRC32C();
        crc.update(buffer.nioBuffer(index, (int) getRecordBytes(buffer, index)));
        return RecordBatches.mixBits(checksum ^ crc.getValue());
    }

    private static long computeHeaderChecksum(ByteBuf buffer, int index, long salt) {
        long checksum = salt;
        for (int field = 8; field < FRAME_HEADER_BYTES; field += Long.BYTES) {
            checksum = RecordBatches.mixBits(checksum ^ buffer.getLong(index + field)) + salt;
        }
        return checksum;
    }
}
