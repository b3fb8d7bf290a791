package io.tierlog.coordinator.log;

import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.dataformat.smile.databind.SmileMapper;
import io.tierlog.common.format.BlobFormat;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.metadata.codec.SmileFormat;
import io.tierlog.metadata.codec.StoredNames;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * The format of the offsets topic. An entry is a list of records that take effect together: a
 * {@link SmileFormat}. It is split into fragments, each a batch with one Kafka record, whose value is a
 * flags byte followed by the fragment.
 */
public final class EntryCodec {
    private static final SmileFormat FORMAT =
            new SmileFormat("Consumer group entry", 0x544C4752, EntryCodec::createBuilder);
    private static final int FIRST_FRAGMENT = 1;
    private static final int LAST_FRAGMENT = 2;

    record Entry(List<GroupRecord> records) {}

    private EntryCodec() {}

    /** Returns the record batches of one entry, in append order. */
    static List<ByteBuffer> encodeEntry(
            List<GroupRecord> records, int maxFragmentBytes, long timestampMs, int featureLevel) {
        byte[] entry = FORMAT.encodeValue(new Entry(records), featureLevel);
        List<ByteBuffer> batches = new ArrayList<>();
        for (int start = 0; start < entry.length; start += maxFragmentBytes) {
            int length = Math.min(maxFragmentBytes, entry.length - start);
            byte[] value = new byte[1 + length];
            value[0] =
                    (byte) ((start == 0 ? FIRST_FRAGMENT : 0) | (start + length == entry.length ? LAST_FRAGMENT : 0));
            System.arraycopy(entry, start, value, 1, length);
            batches.add(MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(timestampMs, value))
                    .buffer());
        }
        return batches;
    }

    private static SmileMapper.Builder createBuilder() {
        SmileMapper.Builder builder = SmileMapper.builder();
        for (Class<?> kind : GroupRecord.class.getPermittedSubclasses()) {
            for (Class<?> subtype : kind.getPermittedSubclasses()) {
                builder.registerSubtypes(new NamedType(subtype, StoredNames.getTypeName(subtype)));
            }
        }
        return builder;
    }

    /** Joins fragments. It drops an entry whose start a checkpoint has deleted, or whose end a failed leader never wrote. */
    public static final class Decoder {
        private @Nullable ByteArrayOutputStream partialEntry;

        /** Returns the records of the entry that {@code value} completes, if any. {@code source} is for error messages. */
        public List<GroupRecord> decodeFragment(ByteBuffer value, Object source) throws IOException {
            if (!value.hasRemaining()) {
                throw new CorruptDataException("The consumer group fragment at " + source + " is empty");
            }
            int flags = value.get();
            if ((flags & FIRST_FRAGMENT) != 0) {
                partialEntry = new ByteArrayOutputStream(value.remaining());
            }
            ByteArrayOutputStream entry = partialEntry;
            if (entry == null) {
                return List.of();
            }
            entry.writeBytes(Utils.toArray(value));
            if ((flags & LAST_FRAGMENT) == 0) {
                return List.of();
            }
            partialEntry = null;
            BlobFormat.Blob blob = FORMAT.decodeEnvelope(entry.toByteArray(), source);
            Entry decoded = FORMAT.getMapper(blob.version()).readValue(blob.payload(), Entry.class);
            if (decoded == null
                    || decoded.records() == null
                    || decoded.records().contains(null)) {
                throw new CorruptDataException("The consumer group entry at " + source + " lacks a record");
            }
            return decoded.records();
        }
    }
}
