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

    SourceSegment(RemoteSegment entry) {
        this.entry = entry;
    }

    boolean isWhollyRemoved() {
        return recordCount > 0 && removedRecords.nextClearBit(0) >= recordCount;
    }

    long getMarkBytes() {
        return removedRecords.size() / Byte.SIZE;
    }

    long estimateRemainingBytes() {
        return (long) (entry.sizeBytes() * (1 - removedRecords.cardinality() / (double) Math.max(1, recordCount)));
    }
}
