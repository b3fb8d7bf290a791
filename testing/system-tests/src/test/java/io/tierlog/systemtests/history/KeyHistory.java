package io.tierlog.systemtests.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/**
 * The history of one compacted partition with one writer: what was written, and what each complete read returned. Write N has
 * the timestamp N, which identifies tombstones too. Thread-safe.
 */
final class KeyHistory {
    /** A null {@code value} is a tombstone. */
    record Write(int sequence, String key, String value) {}

    /** The records by offset of a read from the start, which began when {@code acknowledgedEndOffset} had been acknowledged. */
    record Scan(long acknowledgedEndOffset, long durationMs, NavigableMap<Long, Write> records) {}

    private final List<Write> writes = new ArrayList<>();
    private final NavigableMap<Long, Write> acknowledged = new TreeMap<>();
    private final List<Scan> scans = new ArrayList<>();
    private final List<Integer> writeCountsAtScanEnd = new ArrayList<>();

    synchronized Write addWrite(String key, String value) {
        writes.add(new Write(writes.size(), key, value));
        return writes.getLast();
    }

    synchronized void acknowledgeWrite(Write write, long offset) {
        acknowledged.put(offset, write);
    }

    synchronized long getAcknowledgedEndOffset() {
        return acknowledged.isEmpty() ? 0 : acknowledged.lastKey() + 1;
    }

    synchronized void addScan(Scan scan) {
        scans.add(scan);
        writeCountsAtScanEnd.add(writes.size());
    }

    /** Returns the contradictions. Only a scan within {@code deleteRetentionMs} must see the tombstones of its values. */
    synchronized List<String> findViolations(long deleteRetentionMs, LongPredicate isInGap) {
        List<String> violations = new ArrayList<>();
        Map<Long, Write> writesByOffset = new HashMap<>(acknowledged);
        for (int index = 0; index < scans.size(); index++) {
            Scan scan = scans.get(index);
            Map<String, Write> lastSent = new HashMap<>();
            writes.subList(0, writeCountsAtScanEnd.get(index)).forEach(write -> lastSent.put(write.key(), write));
            Map<String, Write> lastRead = new HashMap<>();
            scan.records().forEach((offset, write) -> {
                lastRead.put(write.key(), write);
                if (!write.equals(writesByOffset.computeIfAbsent(offset, _ -> writes.get(write.sequence())))) {
                    violations.add("offset=%d has changed to %s".formatted(offset, write));
                }
            });
            acknowledged.headMap(scan.acknowledgedEndOffset()).forEach((offset, write) -> {
                Write read = lastRead.get(write.key());
                if (write.equals(lastSent.get(write.key())) && !write.equals(read) && !isInGap.test(offset)) {
                    if (write.value() != null) {
                        violations.add("The latest %s is lost; the key has %s".formatted(write, read));
                    } else if (read != null && read.value() != null && scan.durationMs() < deleteRetentionMs) {
                        violations.add("%s has outlived its tombstone".formatted(read));
                    }
                }
            });
        }
        return violations;
    }
}
