package io.tierlog.tiering.read;

import io.tierlog.common.Metrics;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Timer;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a read that takes much longer than its recent predecessors, and uses the first response. At most one in twenty
 * requests is repeated, so a store that is slow throughout gets little extra load. Owned by the tiering event loop.
 */
final class RequestHedger {
    private static final double MIN_DELAY_NANOS = 50e6;
    private static final double TOKENS_PER_REQUEST = 0.05;

    /** The limit of saved tokens, and of hedged requests of which a call, and so a buffer, is still pending. */
    private static final int MAX_HEDGE_COUNT = 8;

    private final Clock clock;
    private final EventLoop loop;
    private final LongAdder hedgeCount;
    private double meanNanos = 200e6;
    private double deviationNanos = 100e6;
    private double tokenCount = MAX_HEDGE_COUNT;
    private int pendingHedgeCount;

    RequestHedger(Clock clock, Metrics metrics, EventLoop loop) {
        this.clock = clock;
        this.loop = loop;
        this.hedgeCount = metrics.createCounter(
                "tiering_hedged_requests_total", "GET requests repeated because the first was slow.");
    }

    /** Returns the first successful response, on the event loop; a later one goes to {@code discardResponse}. */
    <T> CompletableFuture<T> sendRequest(Supplier<CompletableFuture<T>> call, Consumer<T> discardResponse) {
        tokenCount = Math.min(MAX_HEDGE_COUNT, tokenCount + TOKENS_PER_REQUEST);
        HedgedRequest<T> request = new HedgedRequest<>(call, discardResponse);
        request.startCall();
        request.scheduleHedge();
        return request.result;
    }

    private long computeDelayNanos() {
        return (long) Math.max(MIN_DELAY_NANOS, Math.max(2 * meanNanos, meanNanos + 4 * deviationNanos));
    }

    /** The estimator of TCP's retransmission timer, with outliers clipped. */
    private void recordLatency(long latencyNanos) {
        double errorNanos = Math.min(latencyNanos, 2 * computeDelayNanos()) - meanNanos;
        meanNanos += errorNanos / 8;
        deviationNanos += (Math.abs(errorNanos) - deviationNanos) / 8;
    }

    private final class HedgedRequest<T> {
        final CompletableFuture<T> result = new CompletableFuture<>();
        private final Supplier<CompletableFuture<T>> call;
        private final Consumer<T> discardResponse;
        private @Nullable Timer hedgeTimer;
        private int pendingCallCount;
        private boolean hedged;

        HedgedRequest(Supplier<CompletableFuture<T>> call, Consumer<T> discardResponse) {
            this.call = call;
            this.discardResponse = discardResponse;
        }

        void startCall() {
            long startNanos = clock.getMonotonicNanos();
            pendingCallCount++;
            loop.handleCompletion(
                    call.get(),
                    response -> {
                        recordLatency(clock.getMonotonicNanos() - startNanos);
                        finishCall();
                        if (!result.complete(response)) {
                            discardResponse.accept(response);
                        }
                    },
                    error -> {
                        finishCall();
                        // The other call may hang until its timeout; the reader's own retry is faster.
                        result.completeExceptionally(error);
                    });
        }

        void scheduleHedge() {
            hedgeTimer = loop.schedule(computeDelayNanos(), () -> {
                if (tokenCount < 1 || pendingHedgeCount >= MAX_HEDGE_COUNT) {
                    scheduleHedge();
                    return;
                }
                tokenCount--;
                pendingHedgeCount++;
                hedgeCount.increment();
                hedged = true;
                startCall();
            });
        }

        private void finishCall() {
            Objects.requireNonNull(hedgeTimer).cancel();
            pendingCallCount--;
            if (hedged && pendingCallCount == 0) {
                pendingHedgeCount--;
            }
        }
    }
}
