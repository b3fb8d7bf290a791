package io.tierlog.server.group;

import io.tierlog.common.RequestException;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;

/**
 * Repeats a reader's OffsetFetch during a change of coordinator. After an error about the coordinator, librdkafka never starts
 * the partitions that it has assigned without an offset. Owned by one event loop.
 */
final class OffsetFetchRetries {
    /** Exceeds a failover, and is half of the Java client's default request timeout. */
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(15);

    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    /** Above the refusal of one group with the longest id. Larger responses are not parsed. */
    private static final int MAX_REFUSAL_BYTES = 1 << 16;

    private static final Set<Errors> COORDINATOR_ERRORS =
            Set.of(Errors.NOT_COORDINATOR, Errors.COORDINATOR_NOT_AVAILABLE, Errors.COORDINATOR_LOAD_IN_PROGRESS);

    private final EventLoop loop;
    private final Clock clock;

    OffsetFetchRetries(EventLoop loop, Clock clock) {
        this.loop = loop;
        this.clock = clock;
    }

    /** Returns the last outcome of {@code attempt}, which requests the offsets of one group and returns a body in {@code version}. */
    CompletableFuture<byte[]> fetchOffsets(short version, Supplier<CompletableFuture<byte[]>> attempt) {
        return repeatAttempt(version, attempt, clock.getMonotonicNanos());
    }

    private CompletableFuture<byte[]> repeatAttempt(
            short version, Supplier<CompletableFuture<byte[]>> attempt, long startNanos) {
        // Within a stage, a refusal that attempt throws becomes the failure of outcome.
        CompletableFuture<byte[]> outcome =
                CompletableFuture.completedFuture(true).thenCompose(_ -> attempt.get());
        return outcome.handle(
                        (body, failure) -> failure == null ? hasCoordinatorError(body, version) : isRetriable(failure))
                .thenCompose(isRefused -> {
                    if (!isRefused || clock.getMonotonicNanos() - startNanos >= RETRY_TIMEOUT.toNanos()) {
                        return outcome;
                    }
                    CompletableFuture<Boolean> delay = new CompletableFuture<>();
                    loop.schedule(RETRY_DELAY, () -> delay.complete(true));
                    return delay.thenCompose(_ -> repeatAttempt(version, attempt, startNanos));
                });
    }

    /** The reader's own COORDINATOR_LOAD_IN_PROGRESS means that too many requests are pending, so that one must not wait. */
    private static boolean isRetriable(Throwable failure) {
        return Futures.unwrapCause(failure) instanceof RequestException refusal
                && refusal.getError() != Errors.COORDINATOR_LOAD_IN_PROGRESS
                && COORDINATOR_ERRORS.contains(refusal.getError());
    }

    private static boolean hasCoordinatorError(byte[] body, short version) {
        if (body.length > MAX_REFUSAL_BYTES) {
            return false;
        }
        var response = new OffsetFetchResponseData(new ByteBufferAccessor(ByteBuffer.wrap(body)), version);
        short errorCode = response.groups().isEmpty()
                ? response.errorCode()
                : response.groups().getFirst().errorCode();
        return COORDINATOR_ERRORS.contains(Errors.forCode(errorCode));
    }
}
