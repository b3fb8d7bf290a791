package io.tierlog.tiering.schedule;

import io.tierlog.common.Histogram;
import io.tierlog.common.Metrics;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.objectstore.UploadPacer;
import io.tierlog.tiering.limit.FairBudget;
import io.tierlog.tiering.schedule.SegmentPacer.Transfer;
import io.tierlog.tiering.schedule.UploadScheduler.TailLimit;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Applies the limits of one broker's {@link UploadScheduler} to its segment uploads and its producers. Thread-safe. */
public final class UploadGate {
    public static final String ADMISSION_WAIT_METRIC = "store_admission_wait_seconds";

    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private final Clock clock;
    private final long originNanos;
    private final UploadScheduler scheduler;
    private final FairAdmission admission = new FairAdmission(this::getElapsedNanos);

    /** Held by the request that starts next, so that partitions take turns. */
    private final FairBudget.Share nextStart = FairBudget.createUndivided(1, 1);

    private final Histogram admissionWaits;

    public UploadGate(Clock clock, Metrics metrics, DoubleSupplier diskPressure) {
        this.clock = clock;
        this.originNanos = clock.getMonotonicNanos();
        this.scheduler = new UploadScheduler(diskPressure, clock::getWallClockMillis);
        this.admissionWaits = metrics.createHistogram(
                ADMISSION_WAIT_METRIC,
                "Time that Produce requests waited for their share of a limited store, if they did.");
        metrics.registerGauge(
                "store_tail_limit_bytes_per_second",
                "The rate of batches that the store takes from this broker while more is offered; otherwise 0.",
                this::getTailLimitBytesPerSecond);
    }

    /** Returns the scheduler, which the tail's event loop owns. */
    public UploadScheduler getScheduler() {
        return scheduler;
    }

    /** Returns the time of {@link #getScheduler}. */
    public long getElapsedNanos() {
        return clock.getMonotonicNanos() - originNanos;
    }

    /** Returns 0 unless the store takes less of the tail than producers offer. */
    public double getTailLimitBytesPerSecond() {
        TailLimit limit = scheduler.findTailLimit(this::getElapsedNanos);
        return limit == null ? 0 : limit.bytesPerSecond();
    }

    /** Registers a request that will wait for the bucket, or returns null if the store limits nobody. It is on the hot path. */
    public FairAdmission.@Nullable Ticket requestAdmission(Object clientKey, int sizeBytes) {
        TailLimit limit = scheduler.findTailLimit(this::getElapsedNanos);
        if (limit == null) {
            return null;
        }
        FairAdmission.Ticket ticket = admission.requestAdmission(clientKey, sizeBytes, limit);
        if (!ticket.getAdmission().isDone()) {
            long startNanos = getElapsedNanos();
            var _ = ticket.getAdmission().thenRun(() -> admissionWaits.recordDuration(getElapsedNanos() - startNanos));
        }
        return ticket;
    }

    /** Reports that a client waits for a segment upload. */
    public void prioritizeSegments() {
        scheduler.prioritizeSegments(getElapsedNanos());
    }

    /** Starts {@code call}, which sends {@code sizeBytes} of a segment, when the tail leaves bandwidth for it. Called on {@code loop}. */
    public <T> CompletableFuture<T> sendSegmentRequest(
            EventLoop loop, Object ownerKey, int sizeBytes, Function<UploadPacer, CompletableFuture<T>> call) {
        Transfer transfer = nextStart.computeUtilization() == 0 ? startTransfer(sizeBytes) : null;
        if (transfer != null) {
            return sendBody(transfer, call);
        }
        return nextStart
                .runWithPermit(loop, ownerKey, 1, () -> {
                    CompletableFuture<Transfer> start = new CompletableFuture<>();
                    pollStart(loop, sizeBytes, start);
                    return start;
                })
                .thenCompose(started -> Futures.startOn(loop, () -> sendBody(started, call)));
    }

    private @Nullable Transfer startTransfer(int sizeBytes) {
        return scheduler.getSegmentPacer().startTransfer(sizeBytes, getElapsedNanos());
    }

    private <T> CompletableFuture<T> sendBody(Transfer transfer, Function<UploadPacer, CompletableFuture<T>> call) {
        return call.apply(sizeBytes -> transfer.reserveBytes(sizeBytes, getElapsedNanos()))
                .whenComplete((_, _) -> transfer.finishTransfer());
    }

    private void pollStart(EventLoop loop, int sizeBytes, CompletableFuture<Transfer> start) {
        Transfer transfer = startTransfer(sizeBytes);
        if (transfer != null) {
            start.complete(transfer);
        } else {
            loop.schedule(POLL_INTERVAL, () -> pollStart(loop, sizeBytes, start));
        }
    }
}
