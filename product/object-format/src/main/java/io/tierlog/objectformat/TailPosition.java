package io.tierlog.objectformat;

import java.util.List;

/**
 * The position of a tail object in its stream. The object has the blocks of the keys from {@code firstSequence} to {@code sequence}, inclusive.
 *
 * @param confirmedSequence when the object was encoded, the store had confirmed the blocks of all keys below it
 */
public record TailPosition(long confirmedSequence, long firstSequence, long sequence) {
    /** The most unconfirmed keys of a stream. It is part of the format: a seal takes this many keys. */
    public static final int WINDOW_SIZE = 16;

    /** Returns the position of an object whose predecessors were all confirmed. */
    public static TailPosition createUnpipelined(long sequence) {
        return new TailPosition(sequence, sequence, sequence);
    }

    /** Returns the first key whose blocks are neither trimmed, nor known as confirmed, nor in one of {@code objects}, which are in key order. */
    public static long findCompleteSequence(long trimSequence, List<TailPosition> objects) {
        long completeSequence = Math.max(trimSequence, objects.isEmpty() ? 0 : objects.getLast().confirmedSequence);
        for (TailPosition object : objects) {
            if (object.firstSequence <= completeSequence) {
                completeSequence = Math.max(completeSequence, object.sequence + 1);
            }
        }
        return completeSequence;
    }

    boolean isValid() {
        return 0 <= confirmedSequence
                && confirmedSequence <= firstSequence
                && firstSequence <= sequence
                && sequence - confirmedSequence < WINDOW_SIZE;
    }
}
