package io.tierlog.systemtests.history.checker;

import io.tierlog.systemtests.history.event.Checksums;
import io.tierlog.systemtests.history.event.Event;
import io.tierlog.systemtests.history.event.Event.KeyWrite;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Checks that each complete read of the compacted partition has the latest state of every key. */
final class CompactionCheck {
    private final HistoryIndex index;
    private final CheckReport report;
    private final List<KeyWrite> writes = new ArrayList<>();
    private final Map<String, KeyWrite> lastWrites = new HashMap<>();
    private final Map<Long, Integer> sequencesByOffset = new HashMap<>();
    private boolean hasCompactedFinalScan;

    CompactionCheck(HistoryIndex index, CheckReport report) {
        this.index = index;
        this.report = report;
        index.keyOffsetsBySequence.forEach((sequence, offset) -> sequencesByOffset.put(offset, sequence));
    }

    /** Takes the events in the order of writing. */
    void checkEvent(Event.KeyEvent event) {
        switch (event) {
            case KeyWrite write -> {
                writes.add(write);
                lastWrites.put(write.key(), write);
            }
            case Event.KeyScan scan -> checkLatestValues(scan, checkRecords(scan));
        }
    }

    /** Runs after the last event. */
    void checkCompletion() {
        report.addCount("acknowledged writes to the compacted topic", index.keyOffsetsBySequence.size());
        if (!writes.isEmpty() && !hasCompactedFinalScan) {
            report.addViolation(
                    ViolationKind.NO_PROGRESS,
                    index.finalReadStartNanos,
                    "No final scan shows that compaction has removed offset=0");
        }
    }

    /** Returns the last record of each key. */
    private Map<String, KeyWrite> checkRecords(Event.KeyScan scan) {
        if (scan.getFirstOffset() > 0) {
            report.addCount(HistoryChecker.COMPACTED_SCANS + scan.client(), 1);
            hasCompactedFinalScan |= scan.startNanos() >= index.finalReadStartNanos;
        }
        Map<String, KeyWrite> lastReads = new HashMap<>();
        long checksum = 0;
        for (int position = 0; position < scan.offsets().length; position++) {
            KeyWrite write = writes.get(scan.sequences()[position]);
            long offset = scan.offsets()[position];
            lastReads.put(write.key(), write);
            checksum = Checksums.appendKeyChecksum(checksum, write.key(), write.value());
            if (sequencesByOffset.computeIfAbsent(offset, _ -> write.sequence()) != write.sequence()) {
                addViolation(
                        ViolationKind.CONFLICTING_RECORDS,
                        scan,
                        "offset=%d has changed to %s".formatted(offset, write));
            }
        }
        if (checksum != scan.checksum()) {
            addViolation(ViolationKind.CHANGED_RECORD, scan, "a key or a value differs from its write");
        }
        return lastReads;
    }

    /** A write that another has followed, even during the scan, may have been removed. */
    private void checkLatestValues(Event.KeyScan scan, Map<String, KeyWrite> lastReads) {
        boolean mustSeeTombstones =
                TimeUnit.NANOSECONDS.toMillis(scan.endNanos() - scan.startNanos()) < Event.KeyEvent.DELETE_RETENTION_MS;
        for (KeyWrite write : lastWrites.values()) {
            Long offset = index.keyOffsetsBySequence.get(write.sequence());
            KeyWrite read = lastReads.get(write.key());
            if (offset == null
                    || offset >= scan.endOffset()
                    || write.equals(read)
                    || index.hasGap(Event.Workload.COMPACTED, 0, offset, offset)) {
                continue;
            }
            if (write.value() != null) {
                addViolation(
                        ViolationKind.LOST_RECORD,
                        scan,
                        "the latest %s is lost; the key has %s".formatted(write, read));
            } else if (read != null && read.value() != null && mustSeeTombstones) {
                addViolation(ViolationKind.LOST_TOMBSTONE, scan, "%s is read without its tombstone".formatted(read));
            }
        }
        long acknowledgedEndOffset = index.acknowledgedKeyEnd.getValueBefore(scan.startNanos());
        if (!scan.throughReaders() && scan.endOffset() < acknowledgedEndOffset) {
            addViolation(
                    ViolationKind.LATEST_OFFSET_TOO_LOW,
                    scan,
                    "endOffset=%d is below acknowledgedEndOffset=%d"
                            .formatted(scan.endOffset(), acknowledgedEndOffset));
        }
    }

    private void addViolation(ViolationKind kind, Event.KeyScan scan, String message) {
        report.addViolation(kind, scan.endNanos(), "Scan by client=%s: %s".formatted(scan.client(), message));
    }
}
