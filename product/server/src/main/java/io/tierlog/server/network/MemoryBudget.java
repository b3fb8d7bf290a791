package io.tierlog.server.network;

import java.util.concurrent.atomic.AtomicLong;

/** Counts the request bytes of one shard that have no reservation in the {@link FrameBudget}. The last charge may exceed the limit. Owned by the shard. */
final class MemoryBudget {
    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    MemoryBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    boolean hasCapacity() {
        return usedBytes.getPlain() < limitBytes;
    }

    boolean isBelowHalf() {
        return usedBytes.getPlain() < limitBytes / 2;
    }

    /** Adds {@code bytes}, which is negative for a release. */
    void addBytes(long bytes) {
        usedBytes.setOpaque(usedBytes.getPlain() + bytes);
    }

    /** Returns the bytes in use. Callable from any thread. */
    long getUsedBytes() {
        return usedBytes.getOpaque();
    }
}
