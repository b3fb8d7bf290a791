package io.tierlog.metadata;

import io.tierlog.common.LogPosition;

/**
 * What the elections of one partition know about records that consumers have read before the bucket had them. Every disk may have
 * lost such records unnoticed, so an election among restarted replicas skips their offsets. An older value is always safe, so a
 * restore needs no particular snapshot.
 *
 * @param releasedEnd while the bucket ends at or below it, no consumer has read a record that the bucket lacks
 * @param skipTarget a leader whose log ends below it first appends an empty batch up to it
 */
public record ReadAhead(LogPosition releasedEnd, long skipTarget) {
    /** How many offsets above the stored end a leader may serve. It is part of the stored format: a release may only lower it for reads. */
    public static final int MARGIN = 1 << 16;

    /** The state of a partition without records. */
    public static final ReadAhead INITIAL = new ReadAhead(LogPosition.EMPTY, 0);

    /** Returns the state once a leader has proven that no consumer has read beyond {@code storedEnd}. */
    public ReadAhead withRelease(LogPosition storedEnd) {
        return storedEnd.compareTo(releasedEnd) > 0 ? new ReadAhead(storedEnd, skipTarget) : this;
    }

    /** Returns the state after an election among restarted replicas, whose sealed streams end at {@code storedEnd}. */
    public ReadAhead withSkip(LogPosition storedEnd) {
        return storedEnd.compareTo(releasedEnd) > 0
                ? new ReadAhead(releasedEnd, Math.max(skipTarget, storedEnd.endOffset() + MARGIN))
                : this;
    }
}
