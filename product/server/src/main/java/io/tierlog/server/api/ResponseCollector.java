package io.tierlog.server.api;

import io.tierlog.common.RequestException;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Timer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;

/**
 * Runs the independent operations of one request, each of which fills in its own entry of the response. They start in
 * batches, so that the work of other clients never queues behind more than a batch at a shard or at the controller. Owned
 * by the event loop of the request.
 */
public final class ResponseCollector {
    /** Receives the error of one operation. */
    @FunctionalInterface
    public interface ErrorSink {
        void setError(short errorCode, String message);
    }

    /** Every partition of a cluster fits; more entries only add work. */
    private static final int MAX_OPERATION_COUNT = 32_768;

    private static final int DEFAULT_BATCH_SIZE = 256;

    /** The next batch starts after this time even if an operation still waits, as for an unavailable partition. */
    private static final Duration MAX_BATCH_WAIT = Duration.ofMillis(250);

    /** {@code finished} completes after a callback has received {@code result}. */
    private record Operation<T>(
            Supplier<CompletableFuture<T>> action, CompletableFuture<T> result, CompletableFuture<Boolean> finished) {
        void start() {
            try {
                CompletableFuture<T> _ = action.get().whenComplete((value, failure) -> {
                    if (failure == null) {
                        result.complete(value);
                    } else {
                        result.completeExceptionally(failure);
                    }
                });
            } catch (RuntimeException e) {
                result.completeExceptionally(e);
            }
        }
    }

    private final EventLoop loop;
    private final int batchSize;
    private final List<Operation<?>> operations = new ArrayList<>();
    private int startedCount;

    public ResponseCollector(EventLoop loop) {
        this(loop, DEFAULT_BATCH_SIZE);
    }

    public ResponseCollector(EventLoop loop, int batchSize) {
        this.loop = loop;
        this.batchSize = batchSize;
    }

    /** Adds {@code operation}, which starts on the loop and may also throw its refusal. The callbacks run on any thread. */
    public <T> void addOperation(Supplier<CompletableFuture<T>> operation, Consumer<T> onSuccess, ErrorSink onFailure) {
        if (operations.size() >= MAX_OPERATION_COUNT) {
            onFailure.setError(
                    Errors.INVALID_REQUEST.code(), "The request has more than " + MAX_OPERATION_COUNT + " entries");
            return;
        }
        CompletableFuture<T> result = new CompletableFuture<>();
        operations.add(new Operation<>(operation, result, result.handle((value, failure) -> {
            if (failure == null) {
                onSuccess.accept(value);
            } else {
                RequestException refusal = Failures.convertToRefusal(failure);
                onFailure.setError(refusal.getError().code(), Failures.formatMessage(refusal));
            }
            return true;
        })));
    }

    /** Adds an operation whose success leaves its entry unchanged. */
    public <T> void addOperation(Supplier<CompletableFuture<T>> operation, ErrorSink onFailure) {
        addOperation(operation, _ -> {}, onFailure);
    }

    /** Starts the operations, and returns {@code response} once all have finished; on the loop, if there are several batches. */
    public <R> CompletableFuture<R> completeWith(R response) {
        CompletableFuture<Void> finished = awaitOperations(operations);
        startBatch();
        if (operations.size() <= batchSize) {
            return finished.thenApply(_ -> response);
        }
        CompletableFuture<R> result = new CompletableFuture<>();
        loop.handleCompletion(finished, _ -> result.complete(response), result::completeExceptionally);
        return result;
    }

    /** Like {@link #completeWith(Object)}, but the operations that have not finished by {@code deadline} time out. */
    public <R> CompletableFuture<R> completeWith(R response, RequestDeadline deadline) {
        Timer timer = loop.schedule(deadline.getRemainingNanos(), () -> {
            RequestException unknownOutcome = deadline.createRefusal("the change may still take effect");
            RequestException notStarted = deadline.createRefusal("the change was not attempted");
            for (int index = 0; index < operations.size(); index++) {
                operations
                        .get(index)
                        .result()
                        .completeExceptionally(index < startedCount ? unknownOutcome : notStarted);
            }
            startedCount = operations.size();
        });
        CompletableFuture<R> result = completeWith(response);
        loop.handleCompletion(result, _ -> timer.cancel(), _ -> timer.cancel());
        return result;
    }

    private void startBatch() {
        int endIndex = Math.min(operations.size(), startedCount + batchSize);
        List<Operation<?>> batch = operations.subList(startedCount, endIndex);
        startedCount = endIndex;
        batch.forEach(Operation::start);
        if (endIndex < operations.size()) {
            Runnable startNextBatch = () -> {
                if (startedCount == endIndex) {
                    startBatch();
                }
            };
            Timer timer = loop.schedule(MAX_BATCH_WAIT, startNextBatch);
            Consumer<Object> finishBatch = _ -> {
                timer.cancel();
                startNextBatch.run();
            };
            loop.handleCompletion(awaitOperations(batch), finishBatch::accept, finishBatch::accept);
        }
    }

    private static CompletableFuture<Void> awaitOperations(List<Operation<?>> awaited) {
        return CompletableFuture.allOf(awaited.stream().map(Operation::finished).toArray(CompletableFuture[]::new));
    }
}
