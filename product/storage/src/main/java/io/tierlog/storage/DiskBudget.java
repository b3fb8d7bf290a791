package io.tierlog.storage;

/** The disk space of one broker, which leaders and followers check before they append. Thread-safe. */
public interface DiskBudget {
    /** The pressure of a broker that can store no further batch. */
    float FULL_PRESSURE = Float.POSITIVE_INFINITY;

    /**
     * Returns the part of the capacity that data awaiting upload occupies: 0 without a backlog, 1 or more when producers
     * must be refused, and {@link #FULL_PRESSURE} when nothing can be appended. Followers report it to their leaders. It
     * costs one volatile read.
     */
    float getPressure();

    /** Returns whether {@code sizeBytes} of batches fit. If not, the pressure is {@link #FULL_PRESSURE} until space is freed. */
    boolean checkSpace(int sizeBytes);

    /** Reserves space for a temporary file if it fits, or in any case if {@code isRequired}, and returns whether it did. */
    boolean reserveSpace(long sizeBytes, boolean isRequired);

    /** Ends a reservation of {@link #reserveSpace}. */
    void releaseSpace(long sizeBytes);

    /** Returns the most that one shard's leaders may hold above their high watermarks; less if a commit {@code isStalled}. */
    long getUncommittedLimitBytes(boolean isStalled);
}
