package io.tierlog.storage.producer;

import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.transaction.ProducerIds;
import java.util.BitSet;

/**
 * The entries of a range that can still matter.
 *
 * @param dropped describes the producers that have lost their last committed batch or a later one
 */
record RetainedEntries(BitSet entries, DroppedBatches dropped) {
    /** The number of batches that a client may have in flight on one connection. Their retries get the original offset. */
    static final int RETRY_WINDOW = 5;

    /**
     * Selects at most {@code maxCount} entries from {@code startEntry} to the exclusive {@code endEntry}, newest first: each
     * producer's uncommitted batches and its last committed one, which a truncation can make its last. The rest of the retry
     * windows takes at most a quarter of {@code maxCount}. What a producer loses is always its oldest entries.
     */
    static RetainedEntries select(BatchEntries source, int startEntry, int endEntry, long highWatermark, int maxCount) {
        BitSet retained = new BitSet(endEntry);
        byte[] laterCommittedCounts = new byte[endEntry];
        int remainingCount = maxCount;
        int remainingWindowCount = maxCount / 4;
        long highestDroppedId = RecordBatches.NO_PRODUCER_ID;
        long maxDroppedTimestamp = RecordBatches.NO_TIMESTAMP;
        for (int entry = endEntry - 1; entry >= 0; entry--) {
            int laterCount = laterCommittedCounts[entry];
            int previous = source.getPreviousEntry(entry);
            if (previous != BatchEntries.NO_ENTRY) {
                laterCommittedCounts[previous] = (byte) Math.min(
                        RETRY_WINDOW, source.getBaseOffset(entry) < highWatermark ? laterCount + 1 : laterCount);
            }
            boolean fits = entry >= startEntry && remainingCount > 0;
            if (!fits) {
                maxDroppedTimestamp = Math.max(maxDroppedTimestamp, source.getMaxTimestamp(entry));
            }
            if (laterCount == 0 && !fits) {
                highestDroppedId = Math.max(highestDroppedId, ProducerIds.getAllocatedId(source.getProducerId(entry)));
            } else if (laterCount == 0
                    || (fits
                            && laterCount < RETRY_WINDOW
                            && remainingWindowCount > 0
                            && !source.isPlaceholder(entry))) {
                retained.set(entry);
                remainingCount--;
                remainingWindowCount -= Integer.signum(laterCount);
            }
        }
        return new RetainedEntries(retained, new DroppedBatches(highestDroppedId, maxDroppedTimestamp));
    }
}
