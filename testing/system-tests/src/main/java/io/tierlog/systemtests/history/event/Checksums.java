package io.tierlog.systemtests.history.event;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** The checksums that stand for the contents of records in a history. */
public final class Checksums {
    private Checksums() {}

    public static int computeRecordChecksum(
            long timestamp, byte @Nullable [] key, byte @Nullable [] value, Iterable<Header> headers) {
        CRC32C checksum = new CRC32C();
        checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(0, timestamp));
        addField(checksum, key);
        addField(checksum, value);
        for (Header header : headers) {
            addField(checksum, header.key().getBytes(StandardCharsets.UTF_8));
            addField(checksum, header.value());
        }
        return (int) checksum.getValue();
    }

    /** Extends the checksum of a sequence, which starts at 0. A change of any one record checksum changes the result. */
    public static long appendChecksum(long sequenceChecksum, int recordChecksum) {
        return sequenceChecksum * 0x9E3779B97F4A7C15L + recordChecksum;
    }

    /** Extends the checksum of a scan of the compacted partition. */
    public static long appendKeyChecksum(long sequenceChecksum, String key, @Nullable String value) {
        return appendChecksum(sequenceChecksum, Objects.hash(key, value));
    }

    private static void addField(CRC32C checksum, byte @Nullable [] field) {
        checksum.update(ByteBuffer.allocate(Integer.BYTES).putInt(0, field == null ? -1 : field.length));
        if (field != null) {
            checksum.update(field);
        }
    }
}
