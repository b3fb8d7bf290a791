package io.tierlog.common.transaction;

/** The flag that marks the producer ids of transactional ids, from feature level 3 on. It is part of the stored format. */
public final class ProducerIds {
    /** The highest bit of the allocation counter, which no allocation reaches. */
    private static final long TRANSACTIONAL_FLAG = 1L << 47;

    private ProducerIds() {}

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
