package io.tierlog.benchmark.records;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The value of a generated record: a header, then a payload. The header holds the CRC-32C of the rest of the value, the
 * run id, the key index, the key's sequence number and the scheduled send time.
 */
public final class RecordFormat {
    public static final int HEADER_BYTES = 28;
    private static final int RUN_ID_POSITION = 4;
    private static final int KEY_INDEX_POSITION = 8;
    private static final int SEQUENCE_POSITION = 12;
    private static final int SCHEDULED_NANOS_POSITION = 20;

    private RecordFormat() {}

    static void writeHeader(byte[] value, int runId, int keyIndex, long sequence, long scheduledNanos) {
        ByteBuffer buffer = ByteBuffer.wrap(value)
                .putInt(RUN_ID_POSITION, runId)
                .putInt(KEY_INDEX_POSITION, keyIndex)
                .putLong(SEQUENCE_POSITION, sequence)
                .putLong(SCHEDULED_NANOS_POSITION, scheduledNanos);
        buffer.putInt(0, computeChecksum(buffer));
    }

    /** Returns whether {@code value} has a header and matches its checksum. The getters require this. */
    public static boolean isIntact(@Nullable ByteBuffer value) {
        return value != null && value.remaining() >= HEADER_BYTES && getChecksum(value) == computeChecksum(value);
    }

    public static int getChecksum(ByteBuffer value) {
        return value.getInt(value.position());
    }

    public static int getRunId(ByteBuffer value) {
        return value.getInt(value.position() + RUN_ID_POSITION);
    }

    public static int getKeyIndex(ByteBuffer value) {
        return value.getInt(value.position() + KEY_INDEX_POSITION);
    }

    public static long getSequence(ByteBuffer value) {
        return value.getLong(value.position() + SEQUENCE_POSITION);
    }

    public static long getScheduledNanos(ByteBuffer value) {
        return value.getLong(value.position() + SCHEDULED_NANOS_POSITION);
    }

    private static int computeChecksum(ByteBuffer value) {
        CRC32C checksum = new CRC32C();
        checksum.update(value.slice(value.position() + RUN_ID_POSITION, value.remaining() - RUN_ID_POSITION));
        return (int) checksum.getValue();
    }
}
