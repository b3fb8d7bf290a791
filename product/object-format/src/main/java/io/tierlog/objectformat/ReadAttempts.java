package io.tierlog.objectformat;

import io.tierlog.common.Backoff;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Bounds the attempts of one read, which may end in a {@link CorruptDataException} only with {@link DamageEvidence}. Not thread-safe. */
public final class ReadAttempts {
    private final int maxAttemptCount;
    private final DamageEvidence evidence = new DamageEvidence();
    private int failureCount;
    private boolean isDamageProven;

    /** @param maxAttemptCount does not include the attempts that repeat the previous damage */
    public ReadAttempts(int maxAttemptCount) {
        this.maxAttemptCount = maxAttemptCount;
    }

    /** Repeats {@code read} until it succeeds or its attempts end. Called and completed on {@code loop}. */
    public static <T> CompletableFuture<T> retryRead(
            EventLoop loop, Backoff backoff, int maxAttemptCount, Supplier<CompletableFuture<T>> read) {
        ReadAttempts attempts = new ReadAttempts(maxAttemptCount);
        return Futures.retryOperation(loop, backoff, read, attempts::recordFailure)
                .exceptionallyCompose(error -> CompletableFuture.failedFuture(
                        error instanceof IOException failure ? attempts.getFinalFailure(failure) : error));
    }

    /** Returns whether another attempt follows. */
    public boolean recordFailure(Throwable error) {
        isDamageProven = evidence.recordFailure(error);
        return !isDamageProven && ++failureCount - evidence.getRepetitionCount() < maxAttemptCount;
    }

    /** Returns the failure of the read whose last attempt ended in {@code lastFailure}. */
    public IOException getFinalFailure(IOException lastFailure) {
        return lastFailure instanceof CorruptDataException && !isDamageProven
                ? new IOException("The store returned no intact response in %d attempts; the last: %s"
                        .formatted(failureCount, lastFailure.getMessage()))
                : lastFailure;
    }
}
