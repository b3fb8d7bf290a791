package io.tierlog.server.network;

/**
 * The bytes that one connection has charged to the listener's budgets. Owned by the connection's shard. Nothing may be
 * charged to the shard's request budget while the connection migrates.
 */
final class ConnectionMemory {
    /** The approximate memory of the objects that track one request or one incomplete write. */
    static final int TRACKING_BYTES = 512;

    /** The limit on a fetch response while the response budget is exhausted. */
    private static final int MIN_RESPONSE_BYTES = 64 << 10;

    private final FrameBudget frameBudget;
    private final ResponseBudget responseBudget;
    private long inFlightBytes;
    private int inputBytes;
    private long unwrittenBytes;

    /** A response size that the socket has accepted without a long wait. */
    private int drainedResponseBytes;

    ConnectionMemory(FrameBudget frameBudget, ResponseBudget responseBudget) {
        this.frameBudget = frameBudget;
        this.responseBudget = responseBudget;
    }

    long getInFlightBytes() {
        return inFlightBytes;
    }

    int getInputBytes() {
        return inputBytes;
    }

    long getUnwrittenBytes() {
        return unwrittenBytes;
    }

    void chargeRequest(MemoryBudget requestBudget, Exchange exchange) {
        inFlightBytes += exchange.chargedBytes;
        requestBudget.addBytes(exchange.chargedBytes - exchange.reservedBytes);
    }

    void releaseRequest(MemoryBudget requestBudget, Exchange exchange) {
        inFlightBytes -= exchange.chargedBytes;
        requestBudget.addBytes(exchange.reservedBytes - exchange.chargedBytes);
        if (exchange.reservation != null) {
            frameBudget.release(exchange.reservation);
        }
    }

    /** Replaces the charge for the input that has not become a request and has no reservation. */
    void setInputBytes(MemoryBudget requestBudget, int sizeBytes) {
        if (sizeBytes != inputBytes) {
            requestBudget.addBytes(sizeBytes - inputBytes);
            inputBytes = sizeBytes;
        }
    }

    /** Charges a write that the socket has not accepted completely. */
    void chargeWrite(int sizeBytes) {
        addUnwrittenBytes(sizeBytes + TRACKING_BYTES);
    }

    void releaseWrite(int sizeBytes) {
        addUnwrittenBytes(-sizeBytes - TRACKING_BYTES);
    }

    /** Records that the socket has accepted a write of {@code sizeBytes}. */
    void recordDrainedWrite(int sizeBytes, boolean wasSlow) {
        drainedResponseBytes = wasSlow ? 0 : Math.max(drainedResponseBytes, sizeBytes);
    }

    /** The second half of the response budget is only for sizes that a connection has shown to read quickly. */
    int limitResponseBytes(int requestedBytes) {
        long usedBytes = responseBudget.getUsedBytes();
        if (usedBytes < responseBudget.getLimitBytes() / 2) {
            return requestedBytes;
        }
        long provenBytes = usedBytes < responseBudget.getLimitBytes() ? 2L * drainedResponseBytes : 0;
        return (int) Math.min(requestedBytes, Math.max(MIN_RESPONSE_BYTES, provenBytes));
    }

    private void addUnwrittenBytes(int sizeBytes) {
        unwrittenBytes += sizeBytes;
        responseBudget.addBytes(sizeBytes);
    }
}
