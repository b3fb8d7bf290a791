package io.tierlog.tiering.read;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.Metrics;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Threads;
import io.tierlog.common.io.Worker;
import io.tierlog.tiering.limit.DecayingRate;
import io.tierlog.tiering.limit.FairBudget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/**
 * The one fair queue of cold reads. It runs their blocking and CPU-bound steps on {@link Threads.Priority#COLD} threads,
 * and limits the bytes that they deliver. Owned by the tiering event loop, on which its futures complete.
 *
 * <p>Thread priority does not cover the disk or the sockets. So the delivery rate also adapts to the
 * queueing delay of the shards' event loops: it falls while they are late, down to a floor that keeps replays going.
 * Local segments serve the consumers that lag behind live traffic, so their reads have their own threads and go first.
 */
final class ColdExecutor {
    private static final double MIN_BYTES_PER_SECOND = 128e6;
    private static final double MAX_BYTES_PER_SECOND = 16e9;
    private static final long PROBE_INTERVAL_NANOS = Duration.ofMillis(20).toNanos();
    private static final long MAX_SHARD_DELAY_NANOS = Duration.ofMillis(5).toNanos();
    private static final long BURST_NANOS = Duration.ofMillis(10).toNanos();

    /** The part of the delivery rate that local reads can take from remote ones. */
    private static final double LOCAL_PRIORITY_FRACTION = 0.75;

    private final Clock clock;
    private final int maxRangeBytes;
    private final EventLoop loop;
    private final BooleanSupplier hasUploadPriority;
    private final Worker worker;
    private final FairBudget.Share threadShare;
    private final FairBudget.Share remoteShare;
    private final Worker localWorker;
    private final FairBudget.Share localShare;
    private final List<EventLoop> shardLoops = new ArrayList<>();
    private volatile double bytesPerSecond = MAX_BYTES_PER_SECOND;
    private DecayingRate deliveryRate;
    private long remoteDueNanos;
    private long localDueNanos;
    private long nextProbeNanos;
    private int pendingProbeCount;
    private boolean shardWasLate;

    ColdExecutor(
            Clock clock,
            Threads threads,
            Metrics metrics,
            int maxRangeBytes,
            EventLoop loop,
            BooleanSupplier hasUploadPriority) {
        this.clock = clock;
        this.maxRangeBytes = maxRangeBytes;
        this.loop = loop;
        this.hasUploadPriority = hasUploadPriority;

        int threadCount = Math.clamp(threads.getProcessorCount(), 2, 8);
        this.worker = threads.createWorker("cold-read", threadCount, Threads.Priority.COLD);
        long capacityBytes = (long) threadCount * maxRangeBytes;
        FairBudget queue = new FairBudget(3 * capacityBytes);
        // These threads mostly wait for the disk.
        this.localWorker = threads.createWorker("local-read", 2 * threadCount, Threads.Priority.BACKGROUND);
        this.localShare = queue.addShare(capacityBytes, capacityBytes);
        this.threadShare = queue.addShare(capacityBytes, capacityBytes);
        this.remoteShare = queue.addShare(capacityBytes, capacityBytes);
        long nowNanos = clock.getMonotonicNanos();
        this.remoteDueNanos = nowNanos;
        this.localDueNanos = nowNanos;
        this.deliveryRate = new DecayingRate(0, nowNanos);
        this.nextProbeNanos = nowNanos;

        metrics.registerGauge(
                "tiering_cold_tasks_waiting",
                "Steps of cold reads that wait for a thread.",
                () -> threadShare.getWaitingCount() + remoteShare.getWaitingCount() + localShare.getWaitingCount());
        metrics.registerGauge(
                "tiering_cold_limit_bytes_per_second", "The adaptive limit of cold reads.", () -> bytesPerSecond);
    }

    void addShardLoop(EventLoop shardLoop) {
        shardLoops.add(shardLoop);
    }

    /** Runs a task that processes about {@code sizeBytes}. */
    <T> CompletableFuture<T> runTask(String clientKey, long sizeBytes, Callable<T> task) {
        return runTask(
                threadShare.acquirePermit(clientKey, computeWeight(sizeBytes)),
                worker,
                task,
                (permit, _) -> permit.release());
    }

    /** Runs a read of a local segment, whose batches count against the delivery rate. */
    CompletableFuture<ByteBuf> runLocalDelivery(String clientKey, long sizeBytes, Callable<ByteBuf> task) {
        return runTask(
                localShare.acquirePermit(clientKey, computeWeight(sizeBytes)),
                localWorker,
                task,
                (permit, batches) -> releaseAfterDelivery(permit, batches.readableBytes(), 0));
    }

    /** Runs the decoding of cached chunks, whose batches count against the delivery rate. */
    CompletableFuture<ByteBuf> runRemoteDelivery(String clientKey, long sizeBytes, Callable<ByteBuf> task) {
        return runTask(
                remoteShare.acquirePermit(clientKey, computeWeight(sizeBytes)),
                worker,
                task,
                (permit, batches) -> releaseAfterDelivery(permit, 0, batches.readableBytes()));
    }

    private long computeWeight(long sizeBytes) {

        return Math.clamp(sizeBytes, maxRangeBytes / 8 + 1, maxRangeBytes);
    }

    private <T> CompletableFuture<T> runTask(
            CompletableFuture<FairBudget.Permit> admission,
            Worker taskWorker,
            Callable<T> task,
            BiConsumer<FairBudget.Permit, T> releasePermit) {
        CompletableFuture<T> result = new CompletableFuture<>();
        admission.thenAccept(permit -> loop.handleCompletion(
                taskWorker.submit(task),
                value -> {
                    releasePermit.accept(permit, value);
                    result.complete(value);
                },
                error -> {
                    permit.release();
                    result.completeExceptionally(error);
                }));
        return result;
    }

    /** Holds the permit until the rate limit covers the delivery, so that the waiting happens in the fair queue. */
    private void releaseAfterDelivery(FairBudget.Permit permit, long localBytes, long remoteBytes) {
        long deliveredBytes = localBytes + remoteBytes;
        long nowNanos = clock.getMonotonicNanos();
        deliveryRate = deliveryRate.addBytes(deliveredBytes, nowNanos);
        probeShards(nowNanos);
        localDueNanos = computeDueNanos(localDueNanos, nowNanos, (double) localBytes);
        remoteDueNanos = computeDueNanos(remoteDueNanos, nowNanos, remoteBytes + LOCAL_PRIORITY_FRACTION * localBytes);
        long delayNanos = (localBytes > 0 ? localDueNanos : remoteDueNanos) - nowNanos;
        if (deliveredBytes > 0 && delayNanos > BURST_NANOS) {
            loop.schedule(delayNanos - BURST_NANOS, permit::release);
        } else {
            permit.release();
        }
    }

    /** Returns when the rate limit covers {@code sizeBytes} after the deliveries that it covers at {@code dueNanos}. */
    private long computeDueNanos(long dueNanos, long nowNanos, double sizeBytes) {
        return nowNanos + Math.max(0, dueNanos - nowNanos) + (long) (sizeBytes * 1e9 / bytesPerSecond);
    }

    private void probeShards(long nowNanos) {
        if (pendingProbeCount > 0 || nowNanos - nextProbeNanos < 0) {
            return;
        }
        // A limit far above the actual rate would take many steps to have any effect.
        double newLimit = shardWasLate || hasUploadPriority.getAsBoolean()
                ? 0.7 * Math.min(bytesPerSecond, deliveryRate.bytesPerSecond())
                : 1.05 * bytesPerSecond;
        bytesPerSecond = Math.clamp(newLimit, MIN_BYTES_PER_SECOND, MAX_BYTES_PER_SECOND);
        shardWasLate = false;
        nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
        pendingProbeCount = shardLoops.size();
        for (EventLoop shardLoop : shardLoops) {
            shardLoop.execute(() -> {
                boolean late = clock.getMonotonicNanos() - nowNanos > MAX_SHARD_DELAY_NANOS;
                loop.execute(() -> {
                    pendingProbeCount--;
                    shardWasLate = shardWasLate || late;
                });
            });
        }
    }
}
