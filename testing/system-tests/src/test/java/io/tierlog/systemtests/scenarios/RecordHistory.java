package io.tierlog.systemtests.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.TopicPartition;

/** What clients have received: the record at each offset, from acknowledgements and from reads. Thread-safe. */
final class RecordHistory {
    static final int VALUE_BYTES = 1000;

    /** The timestamp of the record with id 0. Each later id adds one millisecond. */
    static final long FIRST_TIMESTAMP = 1_700_000_000_000L;

    private static final int ID_LENGTH = 12;

    private final Map<TopicPartition, NavigableMap<Long, Long>> idsByOffset = new HashMap<>();
    private final Map<Long, Long> offsetsById = new HashMap<>();
    private final Map<TopicPartition, Long> deletableEndOffsets = new HashMap<>();
    private final List<String> violations = new ArrayList<>();
    private final AtomicLong nextId = new AtomicLong();

    /** Returns a new value, which starts with its id and hardly compresses. */
    String createValue() {
        return formatValue(nextId.getAndIncrement());
    }

    long getValueCount() {
        return nextId.get();
    }

    static long getTimestamp(String value) {
        return FIRST_TIMESTAMP + parseId(value);
    }

    /** Records an {@code acks=all} acknowledgement or a read. {@link #assertConsistent} reports contradictions. */
    void observeRecord(TopicPartition partition, long offset, String value) {
        long id = parseId(value);
        boolean intact = value.equals(formatValue(id));
        synchronized (this) {
            Long knownId = getIds(partition).putIfAbsent(offset, id);
            Long knownOffset = offsetsById.putIfAbsent(id, offset);
            if (!intact || (knownId != null && knownId != id) || (knownOffset != null && knownOffset != offset)) {
                violations.add("partition=%s, offset=%d, id=%d: intact=%b, earlierId=%d, earlierOffset=%d"
                        .formatted(partition, offset, id, intact, knownId, knownOffset));
            }
        }
    }

    /** Returns the exclusive end of the offsets that are known to be committed. */
    synchronized long getEndOffset(TopicPartition partition) {
        NavigableMap<Long, Long> ids = getIds(partition);
        return ids.isEmpty() ? 0 : ids.lastKey() + 1;
    }

    /** Allows the earliest offset to rise to {@code endOffset}, because of retention or DeleteRecords. */
    synchronized void allowDeletionBelow(TopicPartition partition, long endOffset) {
        deletableEndOffsets.put(partition, endOffset);
    }

    synchronized long getDeletableEndOffset(TopicPartition partition) {
        return deletableEndOffsets.getOrDefault(partition, 0L);
    }

    /** Removes the records from {@code offset} on, after the destruction of all their copies. */
    synchronized void removeRecordsFrom(TopicPartition partition, long offset) {
        getIds(partition).tailMap(offset).clear();
    }

    /** Returns the lowest offset at or after {@code offset} that has a known record, or null. */
    synchronized Long findNextOffset(TopicPartition partition, long offset) {
        return getIds(partition).ceilingKey(offset);
    }

    synchronized void assertConsistent() {
        assertThat(violations).as("changed, replaced or duplicated records").isEmpty();
    }

    private NavigableMap<Long, Long> getIds(TopicPartition partition) {
        return idsByOffset.computeIfAbsent(partition, _ -> new TreeMap<>());
    }

    private static long parseId(String value) {
        return Long.parseLong(value, 0, ID_LENGTH, 10);
    }

    private static String formatValue(long id) {
        byte[] payload = new byte[(VALUE_BYTES - ID_LENGTH) / 4 * 3];
        new SplittableRandom(id).nextBytes(payload);
        String digits = Long.toString(id);
        return "0".repeat(ID_LENGTH - digits.length())
                + digits
                + Base64.getEncoder().encodeToString(payload);
    }
}
