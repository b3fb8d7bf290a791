package io.tierlog.server.network;

/**
 * The bytes that one connection has charged to its shard's budgets, and the times since which they have made no progress.
 * Owned by that shard. Nothing may be charged while the connection migrates.
 */
final class ConnectionMemory {
    /** The approximate memory of the objects that track one request or one incomplete write. */
    static final int TRACKING_BYTES = 512;

    private long inFlightBytes;
    private int inputBytes;
    private long unwrittenBytes;
    private long inputStartNanos;
    private long lastWriteProgressNanos;

    long getInFlightBytes() {
        return inFlightBytes;
    }

    long getUnwrittenBytes() {
        return unwrittenBytes;
    }

    /** Charges a request that starts, which counts as progress of the input. */
    void chargeRequest(ListenerShard shard, int sizeBytes) {
        inFlightBytes += sizeBytes;
        shard.getRequestBudget().addBytes(sizeBytes);
        inputStartNanos = shard.getCoarseNanos();
    }

    void releaseRequest(ListenerShard shard, int sizeBytes) {
        inFlightBytes -= sizeBytes;
        shard.getRequestBudget().addBytes(-sizeBytes);
    }

    /** Replaces the charge for the input that has not become a request. */
    void setInputBytes(ListenerShard shard, int sizeBytes) {
        if (sizeBytes != inputBytes) {
            if (sizeBytes > inputBytes) {
                inputStartNanos = shard.getCoarseNanos();
            }
            shard.getRequestBudget().addBytes(sizeBytes - inputBytes);
            inputBytes = sizeBytes;
        }
    }

    /** Charges a write that the socket has not accepted completely. */
    void chargeWrite(ListenerShard shard, int sizeBytes) {
        if (unwrittenBytes == 0) {
            lastWriteProgressNanos = shard.getCoarseNanos();
        }
        addUnwrittenBytes(shard, sizeBytes + TRACKING_BYTES);
    }

    void releaseWrite(ListenerShard shard, int sizeBytes) {
        lastWriteProgressNanos = shard.getCoarseNanos();
        addUnwrittenBytes(shard, -sizeBytes - TRACKING_BYTES);
    }

    /** Returns the memory of the input, if it has neither grown nor become a request since {@code deadlineNanos}. */
    long getStalledInputBytes(long deadlineNanos) {
        return inputStartNanos - deadlineNanos < 0 ? inputBytes : 0;
    }

    /** Returns the unwritten response bytes, if no write has completed since {@code deadlineNanos}. */
    long getStalledOutputBytes(long deadlineNanos) {
        return lastWriteProgressNanos - deadlineNanos < 0 ? unwrittenBytes : 0;
    }

    private void addUnwrittenBytes(ListenerShard shard, int sizeBytes) {
        unwrittenBytes += sizeBytes;
        shard.getResponseBudget().addBytes(sizeBytes);
    }
}
