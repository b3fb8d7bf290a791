package io.tierlog.tiering.tail;

/** Which committed batches a {@link TailCollection} takes. */
enum CollectionScope {
    /** Those of the partitions in which an acknowledgement waits. */
    AWAITED,

    /** All, without waiting for a flush. */
    ALL,

    /** All but those that a later flush will compress. */
    FLUSHED,

    /** All, after a {@link TailFlush}, so that most are compressed only once. */
    ALL_AFTER_FLUSH
}
