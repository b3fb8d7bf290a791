package io.tierlog.storage.log;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.Metrics;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.storage.TailRange;
import io.tierlog.storage.wal.TailRing;
import java.util.concurrent.atomic.LongAdder;

/** The one {@link TailRange} of a shard, which each look-up overwrites. */
final class CachedRange implements TailRange {
    private final TailRing ring;
    private final ByteBuf buffer;
    private final LongAdder missCount;
    private TailIndex index = new TailIndex();
    private int startEntry;
    private int endEntry;
    private int sizeBytes;
    private long endOffset;

    CachedRange(TailRing ring, Metrics metrics) {
        this.missCount = metrics.createCounter("tail_cache_misses_total", "Look-ups of batches that are only on disk");
        this.ring = ring;
        this.buffer = ring.getBuffer();
    }

    void countMiss() {
        missCount.increment();
    }

    /** Selects the batch at {@code firstEntry}, and following ones within {@code limitOffset} and {@code maxBytes}. */
    TailRange selectBatches(TailIndex tailIndex, int firstEntry, long limitOffset, int maxBytes) {
        index = tailIndex;
        startEntry = firstEntry;
        endEntry = firstEntry;
        sizeBytes = 0;
        do {
            int batchIndex = ring.getIndex(index.getPosition(endEntry));
            int batchBytes = RecordBatches.getSizeBytes(buffer, batchIndex);
            long batchEndOffset = RecordBatches.getEndOffset(buffer, batchIndex);
            if (sizeBytes > 0 && (batchBytes > maxBytes - sizeBytes || batchEndOffset > limitOffset)) {
                break;
            }
            sizeBytes += batchBytes;
            endOffset = batchEndOffset;
            endEntry++;
        } while (endOffset < limitOffset && sizeBytes < maxBytes);
        return this;
    }

    @Override
    public int getSizeBytes() {
        return sizeBytes;
    }

    @Override
    public long getEndOffset() {
        return endOffset;
    }

    @Override
    public boolean startsWithEmptyBatch() {
        return RecordBatches.getRecordCount(buffer, ring.getIndex(index.getPosition(startEntry))) == 0;
    }

    @Override
    public void copyTo(ByteBuf destination) {
        destination.ensureWritable(sizeBytes);
        for (int entry = startEntry; entry < endEntry; entry++) {
            int batchIndex = ring.getIndex(index.getPosition(entry));
            destination.writeBytes(buffer, batchIndex, RecordBatches.getSizeBytes(buffer, batchIndex));
        }
    }
}
