package io.tierlog.broker.fetch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.util.IllegalReferenceCountException;
import io.tierlog.broker.partition.ServedPartition;
import io.tierlog.common.io.EventLoop;
import io.tierlog.storage.TailRange;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Provides the record buffers of one shard's fetch responses within the {@link FetchMemory}. Fetches of the same offset share
 * one buffer, and one request for memory. Owned by the shard's event loop.
 */
final class ResponseBuffers {
    /** Below this size a copy costs less than the look-up of a shared buffer. */
    static final int MIN_SHARED_BYTES = 4096;

    /** A request for memory is withdrawn after no fetch has waited for it during this time. */
    private static final int ABANDONED_REQUEST_TICKS = 10;

    /** Granted memory that no fetch has used during this time is released. */
    private static final int UNUSED_GRANT_TICKS = 3;

    private record Key(ServedPartition partition, long offset) {}

    private final FetchMemory memory;
    private final EventLoop loop;
    private final ByteBufAllocator allocator;
    /** Holds no reference count, so a buffer is freed as soon as its last response is written. */
    private final Map<Key, ReservedBuffer> sharedBuffers = new HashMap<>();

    private final Map<Key, MemoryRequest> requests = new LinkedHashMap<>();

    ResponseBuffers(FetchMemory memory, EventLoop loop, ByteBufAllocator allocator) {
        this.memory = memory;
        this.loop = loop;
        this.allocator = allocator;
    }

    /** Returns how many bytes at {@code offset} a response that already has {@code responseBytes} should read. */
    int limitReadBytes(ServedPartition partition, long offset, int maxBytes, long responseBytes) {
        long limitBytes = memory.getResponseLimitBytes() - responseBytes;
        if (limitBytes >= maxBytes) {
            return maxBytes;
        }
        Key key = new Key(partition, offset);
        MemoryRequest request = requests.get(key);
        if (request != null && request.grant.isDone()) {
            // A longer range than the granted one would have to wait again.
            return Math.min(request.sizeBytes, maxBytes);
        }
        ReservedBuffer shared = sharedBuffers.get(key);
        long sharedBytes = shared == null || shared.refCnt() == 0 ? 0 : shared.readableBytes();
        return Math.clamp(Math.max(limitBytes, sharedBytes), 0, maxBytes);
    }

    /**
     * Returns the batches of {@code range}, which starts with the batch at {@code offset}, or null if there is no memory. If
     * {@code responseBytes} is 0, {@code waiter} is then marked as changed when there is.
     */
    @Nullable
    ByteBuf copyRange(
            ServedPartition partition, long offset, TailRange range, long responseBytes, OffsetReader waiter) {
        int sizeBytes = range.getSizeBytes();
        Key key = new Key(partition, offset);
        boolean sharable = sizeBytes >= MIN_SHARED_BYTES;
        ByteBuf shared = sharable ? retainSharedPrefix(key, sizeBytes) : null;
        if (shared != null) {
            return shared;
        }
        ReservedBuffer buffer = reserveBuffer(key, sizeBytes, responseBytes, waiter, () -> {
            ByteBuf batches = allocator.ioBuffer(sizeBytes);
            range.copyTo(batches);
            return batches;
        });
        if (buffer == null || !sharable) {
            return buffer;
        }
        sharedBuffers.put(key, buffer);
        // Each response has its own indexes, because their sockets belong to different threads.
        return buffer.slice();
    }

    /** As {@link #copyRange}, for batches from {@code source} that occupy {@code sizeBytes} and are not shared. */
    @Nullable
    ByteBuf takeBatches(
            ServedPartition partition,
            long offset,
            int sizeBytes,
            long responseBytes,
            OffsetReader waiter,
            Supplier<ByteBuf> source) {
        return reserveBuffer(new Key(partition, offset), sizeBytes, responseBytes, waiter, source);
    }

    void onTick() {
        sharedBuffers.values().removeIf(buffer -> buffer.refCnt() == 0);
        requests.values().removeIf(MemoryRequest::expireIfUnused);
    }

    /** Committed batches never change, so a shorter range at the same offset is a prefix of a longer one. */
    private @Nullable ByteBuf retainSharedPrefix(Key key, int sizeBytes) {
        ReservedBuffer shared = sharedBuffers.get(key);
        if (shared == null || shared.refCnt() == 0 || shared.readableBytes() < sizeBytes) {
            return null;
        }
        try {
            return shared.retain().slice(0, sizeBytes);
        } catch (IllegalReferenceCountException _) {
            // Another thread has released the last reference since the check.
            return null;
        }
    }

    private @Nullable ReservedBuffer reserveBuffer(
            Key key, int sizeBytes, long responseBytes, OffsetReader waiter, Supplier<ByteBuf> source) {
        MemoryRequest request = requests.isEmpty() ? null : requests.get(key);
        if (request != null && request.grant.isDone()) {
            requests.remove(key);
            if (request.sizeBytes >= sizeBytes) {
                return new ReservedBuffer(source.get(), request.pool, request.sizeBytes);
            }
            request.pool.releaseBytes(request.sizeBytes);
        }
        MemoryPool pool = memory.tryReserve(sizeBytes, responseBytes);
        if (pool != null) {
            return new ReservedBuffer(source.get(), pool, sizeBytes);
        }
        // A response that has records is sent instead of waiting, so no fetch waits for memory while it holds some.
        if (responseBytes == 0) {
            requests.computeIfAbsent(key, _ -> new MemoryRequest(key.offset(), sizeBytes))
                    .waiters
                    .add(waiter);
        }
        return null;
    }

    /** The memory for the batches at one offset, from its request until a fetch uses it. */
    private final class MemoryRequest {
        private final long offset;
        private final int sizeBytes;
        private final MemoryPool pool;
        private final CompletableFuture<Void> grant;
        private final Set<OffsetReader> waiters = new LinkedHashSet<>();
        private int unusedTicks;

        MemoryRequest(long offset, int sizeBytes) {
            this.offset = offset;
            this.sizeBytes = sizeBytes;
            this.pool = memory.selectPool(sizeBytes);
            this.grant = pool.requestBytes(sizeBytes);
            loop.handleCompletion(grant, _ -> notifyWaiters(), _ -> {});
        }

        private void notifyWaiters() {
            unusedTicks = 0;
            waiters.forEach(OffsetReader::markChanged);
            waiters.clear();
        }

        private boolean expireIfUnused() {
            waiters.removeIf(waiter -> !waiter.isReadingAt(offset));
            unusedTicks = waiters.isEmpty() ? unusedTicks + 1 : 0;
            if (unusedTicks < (grant.isDone() ? UNUSED_GRANT_TICKS : ABANDONED_REQUEST_TICKS)) {
                return false;
            }
            if (!grant.cancel(false)) {
                pool.releaseBytes(sizeBytes);
            }
            return true;
        }
    }
}
