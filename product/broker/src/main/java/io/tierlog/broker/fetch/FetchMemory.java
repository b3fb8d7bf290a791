package io.tierlog.broker.fetch;

import io.tierlog.common.Metrics;
import org.jspecify.annotations.Nullable;

/**
 * The memory of one broker for the records of fetch responses, from their copy until the receiver releases them. A quarter
 * serves only small responses, so that live consumers continue while slow sockets hold the rest. Thread-safe.
 */
public final class FetchMemory {
    private static final int MAX_SMALL_RESPONSE_BYTES = 64 << 10;

    /** A response takes at most one in this many available bytes, so responses shrink before the memory is exhausted. */
    private static final int AVAILABLE_BYTES_DIVISOR = 4;

    private final MemoryPool generalPool;
    private final MemoryPool smallResponsePool;
    private final int smallResponseBytes;

    public FetchMemory(long limitBytes, Metrics metrics) {
        this.smallResponsePool = new MemoryPool(limitBytes / 4);
        this.generalPool = new MemoryPool(limitBytes - limitBytes / 4);
        this.smallResponseBytes = (int) Math.min(MAX_SMALL_RESPONSE_BYTES, limitBytes / 64);
        metrics.registerGauge(
                "fetch_buffer_bytes",
                "Records of fetch responses that the sockets have not yet accepted",
                this::getReservedBytes);
    }

    long getReservedBytes() {
        return generalPool.getReservedBytes() + smallResponsePool.getReservedBytes();
    }

    /** Returns the size to which a response should be limited now. */
    long getResponseLimitBytes() {
        return Math.max(generalPool.getAvailableBytes() / AVAILABLE_BYTES_DIVISOR, smallResponseBytes);
    }

    /** Reserves {@code sizeBytes} for a response that already has {@code responseBytes}, and returns their pool, or null. */
    @Nullable
    MemoryPool tryReserve(int sizeBytes, long responseBytes) {
        if (generalPool.tryReserve(sizeBytes)) {
            return generalPool;
        }
        boolean small = responseBytes + sizeBytes <= smallResponseBytes;
        return small && smallResponsePool.tryReserve(sizeBytes) ? smallResponsePool : null;
    }

    /** Returns the pool in which the first {@code sizeBytes} of a response wait. */
    MemoryPool selectPool(int sizeBytes) {
        return sizeBytes <= smallResponseBytes ? smallResponsePool : generalPool;
    }
}
