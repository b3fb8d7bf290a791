package io.tierlog.server.api;

import io.tierlog.common.RequestException;
import io.tierlog.metadata.MetadataLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;

/** Runs the independent operations of one request, each of which fills in its own entry of the response. */
public final class ResponseCollector {
    /** Receives the error of one operation. */
    @FunctionalInterface
    public interface ErrorSink {
        void setError(short errorCode, String message);
    }

    /** Every partition of a cluster fits; more entries only add work. */
    private static final int MAX_OPERATION_COUNT = MetadataLimits.MAX_PARTITION_COUNT;

    private final List<CompletableFuture<?>> operations = new ArrayList<>();

    /** Starts {@code operation}, which may also throw its refusal. The callbacks run on any thread. */
    public <T> void addOperation(Supplier<CompletableFuture<T>> operation, Consumer<T> onSuccess, ErrorSink onFailure) {
        operations.add(startOperation(operation).handle((value, failure) -> {
            if (failure == null) {
                onSuccess.accept(value);
            } else {
                RequestException refusal = Failures.convertToRefusal(failure);
                onFailure.setError(refusal.getError().code(), Failures.formatMessage(refusal));
            }
            return true;
        }));
    }

    /** Starts an operation whose success leaves its entry unchanged. */
    public <T> void addOperation(Supplier<CompletableFuture<T>> operation, ErrorSink onFailure) {
        addOperation(operation, _ -> {}, onFailure);
    }

    /** Returns {@code response} once every operation has finished. */
    public <R> CompletableFuture<R> completeWith(R response) {
        return CompletableFuture.allOf(operations.toArray(CompletableFuture[]::new))
                .thenApply(_ -> response);
    }

    private <T> CompletableFuture<T> startOperation(Supplier<CompletableFuture<T>> operation) {
        try {
            if (operations.size() >= MAX_OPERATION_COUNT) {
                throw new RequestException(
                        Errors.INVALID_REQUEST, "The request has more than %d entries".formatted(MAX_OPERATION_COUNT));
            }
            return operation.get();
        } catch (RequestException e) {
            return CompletableFuture.failedFuture(e);
        }
    }
}
