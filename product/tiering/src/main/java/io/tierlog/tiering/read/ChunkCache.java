package io.tierlog.tiering.read;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.Metrics;
import io.tierlog.common.io.Clock;
import io.tierlog.tiering.limit.BufferPool;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Verified, uncompressed chunks. Owned by the tiering event loop. A scan cannot displace what other readers need: chunks
 * that were read to their end once are evicted first, then those read repeatedly, and read-ahead that still awaits its
 * reader last, unless it has been unused for {@link #UNREAD_EXPIRY_NANOS}.
 */
final class ChunkCache {
    private static final long UNREAD_EXPIRY_NANOS = Duration.ofSeconds(30).toNanos();

    record ChunkKey(UUID segmentId, int chunkIndex) {}

    /** Chunks in the order of their last use. */
    private static final class ChunkQueue {
        final LinkedHashMap<ChunkKey, Entry> entries = new LinkedHashMap<>();
        long sizeBytes;
    }

    private record Entry(ByteBuf batches, int sizeBytes, long usedNanos, ChunkQueue queue) {}

    private final Clock clock;
    private final long capacityBytes;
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

    /** Returns the batches, which are valid until the next {@link #evictExcess} unless retained, or null. */
    @Nullable
    ByteBuf findChunk(ChunkKey key) {
        Entry entry = findEntry(key);
        return entry == null ? null : entry.batches();
    }

    /** Takes ownership of a chunk that is not cached. */
    void addChunk(ChunkKey key, ByteBuf batches) {
        int chunkBytes = BufferPool.computeCapacityBytes(batches.capacity());
        sizeBytes.addAndGet(chunkBytes);
        enqueueChunk(unread, key, batches, chunkBytes);
    }

    /** Records a read of the chunk; {@code finished} means that the reader will not need it again. */
    void recordRead(ChunkKey key, boolean finished) {
        Entry entry = findEntry(key);
        if (entry == null) {
            return;
        }
        ChunkQueue promotedQueue = entry.queue() == unread ? readOnce : readRepeatedly;
        dequeueChunk(entry.queue(), key);
        enqueueChunk(finished ? promotedQueue : entry.queue(), key, entry.batches(), entry.sizeBytes());
    }

    void evictExcess() {
        while (sizeBytes.get() > capacityBytes) {
            ChunkQueue queue = selectEvictionQueue();
            if (queue == unread) {
                unreadEvictionCount.increment();
            }
            Entry entry = dequeueChunk(queue, queue.entries.firstEntry().getKey());
            sizeBytes.addAndGet(-entry.sizeBytes());
            entry.batches().release();
        }
    }

    private ChunkQueue selectEvictionQueue() {
        if (!unread.entries.isEmpty()
                && clock.getMonotonicNanos()
                                - unread.entries.firstEntry().getValue().usedNanos()
                        > UNREAD_EXPIRY_NANOS) {
            return unread;
        }
        if (!readOnce.entries.isEmpty() && readRepeatedly.sizeBytes <= capacityBytes / 4) {
            return readOnce;
        }
        return readRepeatedly.entries.isEmpty() ? unread : readRepeatedly;
    }

    private @Nullable Entry findEntry(ChunkKey key) {
        Entry entry = unread.entries.get(key);
        if (entry == null) {
            entry = readOnce.entries.get(key);
        }
        return entry != null ? entry : readRepeatedly.entries.get(key);
    }

    private void enqueueChunk(ChunkQueue queue, ChunkKey key, ByteBuf batches, int chunkBytes) {
        queue.entries.put(key, new Entry(batches, chunkBytes, clock.getMonotonicNanos(), queue));
        queue.sizeBytes += chunkBytes;
    }

    private static Entry dequeueChunk(ChunkQueue queue, ChunkKey key) {
        Entry entry = Objects.requireNonNull(queue.entries.remove(key));
        queue.sizeBytes -= entry.sizeBytes();
        return entry;
    }
}
