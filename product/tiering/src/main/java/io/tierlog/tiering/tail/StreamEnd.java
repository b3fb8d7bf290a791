package io.tierlog.tiering.tail;

/** The store has confirmed the blocks of every key of the stream {@code streamId} below {@code endSequence}. */
public record StreamEnd(long streamId, long endSequence) {
    /** The value of a broker without a writable stream. */
    public static final StreamEnd NONE = new StreamEnd(-1, 0);
}
