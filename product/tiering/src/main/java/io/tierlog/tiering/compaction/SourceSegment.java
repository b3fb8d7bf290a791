package io.tierlog.tiering.compaction;

import io.tierlog.metadata.RemoteSegment;
import java.util.BitSet;

/** One entry of the chain during a pass, with the records to remove from it. One scan at a time changes it. */
final class SourceSegment {
    final RemoteSegment entry;

    /** By the index of a record in the object. */
    final BitSet removedRecords = new BitSet(0);

    /** Known after the first scan. */
    int recordCount;

    private boolean scanned;

    SourceSegment(RemoteSegment entry) {
        this.entry = entry;
    }

    /** Returns whether a scan has shown that no record remains. */
    boolean isWhollyRemoved() {
        return scanned && removedRecords.nextClearBit(0) >= recordCount;
    }

    void finishScan(int scannedRecordCount) {
        recordCount = scannedRecordCount;
        scanned = true;
    }

    long getMarkBytes() {
        return removedRecords.size() / Byte.SIZE;
    }

    long estimateRemainingBytes() {
        return (long) (entry.sizeBytes() * (1 - removedRecords.cardinality() / (double) Math.max(1, recordCount)));
    }
}
