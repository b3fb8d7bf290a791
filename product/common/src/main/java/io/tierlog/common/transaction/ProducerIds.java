package io.tierlog.common.transaction;

/** The flags that mark the producer ids of transactional ids and of imported batches. They are part of the stored format. */
public final class ProducerIds {
    /** The highest bit of the allocation counter, which no allocation reaches. */
    private static final long TRANSACTIONAL_FLAG = 1L << 47;

    /** Above the bits of the generation, so that no allocated id has it. */
    private static final long IMPORTED_FLAG = 1L << 62;

    private ProducerIds() {}

    /** Returns the id under which a link stores the batches of {@code sourceId}, which may be -1. */
    public static long markImported(long sourceId) {
        return (sourceId + 1) | IMPORTED_FLAG;
    }

    public static long markTransactional(long allocatedId) {
        return allocatedId | TRANSACTIONAL_FLAG;
    }

    public static boolean isTransactional(long producerId) {
        return producerId >= 0 && (producerId & TRANSACTIONAL_FLAG) != 0;
    }

    /** Returns {@code producerId} as the controller has allocated it. Only these values are in allocation order. */
    public static long getAllocatedId(long producerId) {
        return isTransactional(producerId) ? producerId & ~TRANSACTIONAL_FLAG : producerId;
    }
}
