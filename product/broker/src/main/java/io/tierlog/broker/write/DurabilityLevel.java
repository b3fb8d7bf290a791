package io.tierlog.broker.write;

/** What holds for the records below an end offset of {@link DurabilityState}. */
enum DurabilityLevel {
    /** The leader has synced them. */
    SYNCED,
    /** Every ISR member has synced them: the high watermark. */
    COMMITTED,
    /** They are committed, and their offsets never get other records, so {@code read_uncommitted} returns them. */
    VISIBLE,
    /** They and the markers of their transactions are as durable as acknowledged records, so {@code read_committed} returns them. */
    STABLE,
    /** They are committed, and survive the loss of every disk. */
    STORED;

    static DurabilityLevel selectReadLevel(boolean readCommitted) {
        return readCommitted ? STABLE : VISIBLE;
    }

    /** Returns whether a wait for this level may be one for the object store. */
    boolean dependsOnBucket() {
        return compareTo(COMMITTED) > 0;
    }
}
