package io.tierlog.tiering.read;

import io.tierlog.common.Metrics;
import io.tierlog.common.io.Clock;
import io.tierlog.objectformat.SegmentFooter;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Downloaded chunks. They are kept as stored, so the cache holds several times more read-ahead of compressible records, and a read
 * decodes them directly into its result. Owned by the tiering event loop. A scan cannot displace what other readers need: chunks
 * that were read to their end once are evicted first, then those read repeatedly, and read-ahead that still awaits its
 * reader last, unless it has been unused for {@link #UNREAD_EXPIRY_NANOS}.
 */
final class ChunkCache {
    private static final long UNREAD_EXPIRY_NANOS = Duration.ofSeconds(30).toNanos();

    record ChunkKey(UUID segmentId, int chunkIndex) {
        ChunkKey(SegmentFooter footer, int chunkIndex) {
            this(footer.identity().segmentId(), chunkIndex);
        }
    }

    /** Chunks in the order of their last use. */
    private static final class ChunkQueue {
        final LinkedHashMap<ChunkKey, Entry> entries = new LinkedHashMap<>();
        long sizeBytes;
    }

    private static final class Entry {
        ChunkBytes bytes;
        ChunkQueue queue;
        long usedNanos;

        Entry(ChunkBytes bytes, ChunkQueue queue) {
            this.bytes = bytes;
            this.queue = queue;
        }
    }

    private final Clock clock;
    private final long capacityBytes;
    private final Map<ChunkKey, Entry> entries = new HashMap<>();
    private final ChunkQueue unread = new ChunkQueue();
    private final ChunkQueue readOnce = new ChunkQueue();
    private final ChunkQueue readRepeatedly = new ChunkQueue();
    private final AtomicLong sizeBytes = new AtomicLong();
    private final LongAdder unreadEvictionCount;

    ChunkCache(Clock clock, Metrics metrics, long capacityBytes) {
        this.clock = clock;
        this.capacityBytes = capacityBytes;
        this.unreadEvictionCount = metrics.createCounter(
                "tiering_unread_chunk_evictions_total",
                "Downloaded chunks evicted before they were read to their end.");
        metrics.registerGauge(
                "tiering_chunk_cache_bytes", "The size of the cache of downloaded chunks.", sizeBytes::get);
    }

    /** Returns the bytes, which are valid until the next change of the cache unless retained, or null. */
    @Nullable
    ChunkBytes findChunk(ChunkKey key) {
        Entry entry = entries.get(key);
        return entry == null ? null : entry.bytes;
    }

    /** Takes ownership of {@code bytes}. They replace those of a cached chunk, which keeps its queue. */
    void putChunk(ChunkKey key, ChunkBytes bytes) {
        Entry previous = removeChunk(key);
        Entry entry = new Entry(bytes, previous == null ? unread : previous.queue);
        entries.put(key, entry);
        sizeBytes.addAndGet(bytes.getAllocatedBytes());
        enqueueChunk(entry.queue, key, entry);
    }

    /** Records a read of the chunk; {@code finished} means that the reader will not need it again. */
    void recordRead(ChunkKey key, boolean finished) {
        Entry entry = entries.get(key);
        if (entry == null) {
            return;
        }
        ChunkQueue promotedQueue = entry.queue == unread ? readOnce : readRepeatedly;
        dequeueChunk(key, entry);
        enqueueChunk(finished ? promotedQueue : entry.queue, key, entry);
    }

    void evictChunk(ChunkKey key) {
        removeChunk(key);
    }

    void evictExcess() {
        while (sizeBytes.get() > capacityBytes) {
            ChunkQueue queue = selectEvictionQueue();
            if (queue == unread) {
                unreadEvictionCount.increment();
            }
            removeChunk(queue.entries.firstEntry().getKey());
        }
    }

    private ChunkQueue selectEvictionQueue() {
        if (!unread.entries.isEmpty()
                && clock.getMonotonicNanos() - unread.entries.firstEntry().getValue().usedNanos > UNREAD_EXPIRY_NANOS) {
            return unread;
        }
        if (!readOnce.entries.isEmpty() && readRepeatedly.sizeBytes <= capacityBytes / 4) {
            return readOnce;
        }
        return readRepeatedly.entries.isEmpty() ? unread : readRepeatedly;
    }

    private @Nullable Entry removeChunk(ChunkKey key) {
        Entry entry = entries.remove(key);
        if (entry != null) {
            dequeueChunk(key, entry);
            sizeBytes.addAndGet(-entry.bytes.getAllocatedBytes());
            entry.bytes.buffer().release();
        }
        return entry;
    }

    private void enqueueChunk(ChunkQueue queue, ChunkKey key, Entry entry) {
        entry.queue = queue;
        entry.usedNanos = clock.getMonotonicNanos();
        queue.entries.put(key, entry);
        queue.sizeBytes += entry.bytes.getAllocatedBytes();
    }

    private static void dequeueChunk(ChunkKey key, Entry entry) {
        entry.queue.entries.remove(key);
        entry.queue.sizeBytes -= entry.bytes.getAllocatedBytes();
    }
}
