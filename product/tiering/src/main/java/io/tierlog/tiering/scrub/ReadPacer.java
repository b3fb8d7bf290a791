package io.tierlog.tiering.scrub;

import io.tierlog.common.io.Clock;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.common.io.NodeEnvironment;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/** Spaces the reads of one kind of check, on all shards together, so that they keep to a rate. Thread-safe. */
final class ReadPacer {
    private final Clock clock;
    private final double bytesPerSecond;
    private final LongAdder readBytes;
    private long nextReadNanos;

    ReadPacer(NodeEnvironment environment, String target, double bytesPerSecond) {
        this.clock = environment.clock();
        this.bytesPerSecond = bytesPerSecond;
        this.readBytes = environment
                .metrics()
                .createCounter(
                        "scrub_read_bytes_total{target=\"" + target + "\"}", "Bytes that the scrubber has requested");
        this.nextReadNanos = clock.getMonotonicNanos();
    }

    /** Starts {@code read} on {@code loop} when the rate allows {@code sizeBytes} more. Called on any thread. */
    <T> CompletableFuture<T> startRead(EventLoop loop, long sizeBytes, Supplier<CompletableFuture<T>> read) {
        CompletableFuture<T> result = new CompletableFuture<>();
        loop.execute(() -> loop.schedule(reserveBytes(sizeBytes), () -> {
            readBytes.add(sizeBytes);
            Futures.forwardOutcome(read.get(), result);
        }));
        return result;
    }

    /** Returns the delay of the read. Unused time is not saved, so there is no burst after an idle period. */
    private synchronized long reserveBytes(long sizeBytes) {
        long nowNanos = clock.getMonotonicNanos();
        long delayNanos = Math.max(0, nextReadNanos - nowNanos);
        nextReadNanos = nowNanos + delayNanos + (long) (sizeBytes * 1e9 / bytesPerSecond);
        return delayNanos;
    }
}
