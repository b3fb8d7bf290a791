package io.tierlog.server.network;

/** Estimates a producer's {@code batch.size}, which no request states, as the size of its largest recent batch. */
final class BatchLimit {
    /** The estimate loses one of this many parts per request, so that it recovers from a batch that compressed badly. */
    private static final int DECAY_REQUEST_COUNT = 4096;

    /** A client closes a compressed batch by an estimate of its size. */
    private static final double FULL_FRACTION = 0.875;

    private double limitBytes;

    /** A single record can exceed any limit, so its batch is ignored. */
    void addBatch(int sizeBytes, int recordCount) {
        limitBytes = Math.max(limitBytes - limitBytes / DECAY_REQUEST_COUNT, recordCount > 1 ? sizeBytes : 0);
    }

    /** Returns whether the batch may have had no space for another record. */
    boolean isFull(int sizeBytes, int recordCount) {
        return sizeBytes + sizeBytes / Math.max(recordCount, 1) >= FULL_FRACTION * limitBytes;
    }
}
