package io.tierlog.tiering.tail;

import io.tierlog.common.AttemptBackoff;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Timer;
import java.util.LinkedHashSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The writes that are on their way to one shard. A producer whose window and batches are full sends a successor at once for each
 * acknowledgement. If the successors just miss a tail object, its round trip grows by a whole interval between PUTs, and its rate
 * falls in proportion; so a collection waits for them. Owned by the shard's event loop. See journal/expected-writes.md.
 */
public final class ExpectedWrites {
    /** From an acknowledgement to the commit of its successor. A longer wait would cost as much as the next object. */
    static final long TIMEOUT_NANOS = 15_000_000;

    /** A collection also waits for the successors of requests that will probably be acknowledged within this time. */
    static final long LOOKAHEAD_NANOS = 8_000_000;

    private static final int MAX_SKIPPED_WAIT_COUNT = 64;

    /** Each sample moves {@link #medianUploadNanos} by one of this many parts. */
    private static final int MEDIAN_STEP_COUNT = 128;

    private static final int DEVIATION_SAMPLE_COUNT = 128;

    /** A request that will have a successor. */
    private static final class Request {
        private final CompletableFuture<?> commit;
        private OptionalLong collectionNanos = OptionalLong.empty();

        Request(CompletableFuture<?> commit) {
            this.commit = commit;
        }
    }

    private final Clock clock;
    private final EventLoop loop;

    /** The successors of a distant producer never arrive in time. */
    private final AttemptBackoff backoff = new AttemptBackoff(1, MAX_SKIPPED_WAIT_COUNT);

    private final Set<Request> unacknowledgedRequests = new LinkedHashSet<>();

    /** From the collection of a request to its acknowledgement; 0 without a sample. */
    private long medianUploadNanos;

    /** The mean distance from that median. */
    private long uploadDeviationNanos;

    /** The successors of acknowledged requests. */
    private int expectedCount;

    private long lastAcknowledgementNanos;

    /** The successors that {@link #arrival} still waits for. */
    private int awaitedCount;

    private @Nullable CompletableFuture<Boolean> arrival;

    ExpectedWrites(Clock clock, EventLoop loop) {
        this.clock = clock;
        this.loop = loop;
    }

    /** Follows a request that will have a successor. Both futures complete on the loop. */
    public void addRequest(CompletableFuture<?> commit, CompletableFuture<?> acknowledgement) {
        Request request = new Request(commit);
        unacknowledgedRequests.add(request);
        acknowledgement.whenComplete((_, failure) -> {
            unacknowledgedRequests.remove(request);
            if (failure == null) {
                expectSuccessor(request, clock.getMonotonicNanos());
            }
        });
    }

    public void onSuccessorCommitted() {
        expectedCount = Math.max(0, expectedCount - 1);
        CompletableFuture<Boolean> awaited = arrival;
        if (awaited != null && --awaitedCount == 0) {
            // The current task may also commit the request's other batches.
            loop.execute(() -> awaited.complete(true));
        }
    }

    /** Reports that the next object has the requests that are committed now. */
    void onCollected() {
        OptionalLong nowNanos = OptionalLong.of(clock.getMonotonicNanos());
        for (Request request : unacknowledgedRequests) {
            if (request.collectionNanos.isEmpty() && request.commit.isDone()) {
                request.collectionNanos = nowNanos;
            }
        }
    }

    /**
     * Returns null if no write is worth waiting for. Otherwise the result completes on the loop, within {@link #LOOKAHEAD_NANOS} and
     * {@link #TIMEOUT_NANOS} together, with whether all successors that are expected now have been committed.
     */
    @Nullable
    CompletableFuture<Boolean> awaitSuccessors() {
        long nowNanos = clock.getMonotonicNanos();
        int successorCount = countExpectedSuccessors(nowNanos);
        long delayNanos = successorCount == 0 ? -TIMEOUT_NANOS : lastAcknowledgementNanos - nowNanos;
        for (Request request : unacknowledgedRequests) {
            if (request.collectionNanos.isPresent() && medianUploadNanos > 0) {
                long remainingNanos = request.collectionNanos.getAsLong() + medianUploadNanos - nowNanos;
                if (Math.abs(remainingNanos) <= LOOKAHEAD_NANOS) {
                    successorCount++;
                    delayNanos = Math.max(delayNanos, Math.max(0, remainingNanos));
                }
            }
        }
        // On a variable store, a wait would delay the object that repeats a slow PUT.
        if (successorCount == 0 || uploadDeviationNanos > LOOKAHEAD_NANOS || backoff.skipAttempt()) {
            return null;
        }
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        Timer timeout = loop.schedule(delayNanos + TIMEOUT_NANOS, () -> result.complete(false));
        arrival = result;
        awaitedCount = successorCount;
        return result.thenApply(hasArrived -> {
            timeout.cancel();
            arrival = null;
            backoff.recordAttempt(hasArrived);
            return hasArrived;
        });
    }

    private void expectSuccessor(Request request, long nowNanos) {
        expectedCount = countExpectedSuccessors(nowNanos) + 1;
        lastAcknowledgementNanos = nowNanos;
        if (request.collectionNanos.isPresent()) {
            long uploadNanos = nowNanos - request.collectionNanos.getAsLong();
            medianUploadNanos = medianUploadNanos == 0
                    ? uploadNanos
                    : medianUploadNanos
                            + Long.signum(uploadNanos - medianUploadNanos) * medianUploadNanos / MEDIAN_STEP_COUNT;
            long distanceNanos = Math.min(Math.abs(uploadNanos - medianUploadNanos), 4 * LOOKAHEAD_NANOS);
            uploadDeviationNanos += (distanceNanos - uploadDeviationNanos) / DEVIATION_SAMPLE_COUNT;
        }
    }

    private int countExpectedSuccessors(long nowNanos) {
        return nowNanos - lastAcknowledgementNanos < TIMEOUT_NANOS ? expectedCount : 0;
    }
}
