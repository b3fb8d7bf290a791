package io.tierlog.broker.write;

import io.tierlog.common.RequestException;
import io.tierlog.replication.protocol.TickQueue;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The requests that wait until an end offset of one partition reaches a {@link DurabilityLevel}. It performs no I/O, and counts
 * time in ticks. Owned by the shard's event loop.
 */
final class OffsetWaiters {
    /** Receives the outcome of a wait, exactly once. */
    interface Callback {
        void onReached();

        void onFailed(RequestException failure);
    }

    /** One wait. {@code sizeBytes} is the memory that its request holds. */
    record Waiter(
            DurabilityLevel level,
            long endOffset,
            int sizeBytes,
            long arrivalIndex,
            long arrivalTick,
            long deadlineTick,
            Callback callback) {}

    private static final DurabilityLevel[] LEVELS = DurabilityLevel.values();
    private static final long TICK_MS = TickQueue.TICK_INTERVAL.toMillis();
    private static final Comparator<Waiter> ORDER =
            Comparator.comparingLong(Waiter::endOffset).thenComparingLong(Waiter::arrivalIndex);

    private final DurabilityState state;
    private final LongConsumer storedBytesListener;
    private final Map<DurabilityLevel, PriorityQueue<Waiter>> queues = new EnumMap<>(DurabilityLevel.class);
    private int waiterCount;
    private long arrivalCount;
    private long tickCount;

    /** {@code storedBytesListener} receives each change of the bytes that wait for {@link DurabilityLevel#STORED}. */
    OffsetWaiters(DurabilityState state, LongConsumer storedBytesListener) {
        this.state = state;
        this.storedBytesListener = storedBytesListener;
    }

    /** Calls {@code callback} once the records below {@code endOffset} have reached {@code level}, within this call if they have. */
    void addWaiter(DurabilityLevel level, long endOffset, int sizeBytes, int timeoutMs, Callback callback) {
        if (endOffset <= state.getEndOffset(level)) {
            callback.onReached();
            return;
        }
        long deadlineTick = tickCount + 1 + Math.ceilDiv(Math.max(timeoutMs, 1), TICK_MS);
        Waiter waiter = new Waiter(level, endOffset, sizeBytes, arrivalCount++, tickCount, deadlineTick, callback);
        queues.computeIfAbsent(level, _ -> new PriorityQueue<>(1, ORDER)).add(waiter);
        countWaiter(waiter, 1);
    }

    boolean isEmpty() {
        return waiterCount == 0;
    }

    /** Returns the waiter of {@code level} with the lowest offset, or null. */
    @Nullable
    Waiter findFirstWaiter(DurabilityLevel level) {
        PriorityQueue<Waiter> queue = queues.get(level);
        return queue == null ? null : queue.peek();
    }

    long computeAgeTicks(Waiter waiter) {
        return tickCount - waiter.arrivalTick();
    }

    /** Completes the waits whose level has reached their offset. */
    void releaseWaiters() {
        for (int index = 0; index < LEVELS.length && waiterCount > 0; index++) {
            DurabilityLevel level = LEVELS[index];
            PriorityQueue<Waiter> queue = queues.get(level);
            while (queue != null && !queue.isEmpty() && queue.element().endOffset() <= state.getEndOffset(level)) {
                Waiter waiter = queue.remove();
                countWaiter(waiter, -1);
                waiter.callback().onReached();
            }
        }
    }

    void onTick() {
        tickCount++;
    }

    boolean isExpired(Waiter waiter) {
        return waiter.deadlineTick() <= tickCount;
    }

    /** Returns whether any waiter of {@code level} meets {@code condition}. */
    boolean hasWaiter(DurabilityLevel level, Predicate<Waiter> condition) {
        PriorityQueue<Waiter> queue = queues.get(level);
        return queue != null && queue.stream().anyMatch(condition);
    }

    /** Fails the waiters that meet {@code condition}, in the order of their arrival. */
    void failWaiters(Predicate<Waiter> condition, Function<Waiter, RequestException> failureFactory) {
        List<Waiter> failedWaiters = new ArrayList<>(0);
        queues.values().forEach(queue -> queue.removeIf(waiter -> condition.test(waiter) && failedWaiters.add(waiter)));
        failedWaiters.sort(Comparator.comparingLong(Waiter::arrivalIndex));
        failedWaiters.forEach(waiter -> countWaiter(waiter, -1));
        failedWaiters.forEach(waiter -> waiter.callback().onFailed(failureFactory.apply(waiter)));
    }

    private void countWaiter(Waiter waiter, int change) {
        waiterCount += change;
        if (waiter.level() == DurabilityLevel.STORED) {
            storedBytesListener.accept((long) change * waiter.sizeBytes());
        }
    }
}
