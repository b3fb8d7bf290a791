package io.tierlog.coordinator;

import io.tierlog.common.RequestException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * What one request does to the groups of a partition.
 *
 * @param needsConfirmation whether it only reads, so that no append proves that this broker still leads
 */
record GroupOperation<T>(boolean needsConfirmation, Function<LoadedGroups, CompletableFuture<T>> action) {
    static <T> GroupOperation<T> createRead(Function<LoadedGroups, T> action) {
        return new GroupOperation<>(true, action.andThen(CompletableFuture::completedFuture));
    }

    static <T> GroupOperation<T> createWrite(Function<LoadedGroups, T> action) {
        return new GroupOperation<>(false, action.andThen(CompletableFuture::completedFuture));
    }

    /** Creates an operation whose result may depend on later requests of other members. */
    static <T> GroupOperation<T> createDeferred(Function<LoadedGroups, CompletableFuture<T>> action) {
        return new GroupOperation<>(false, action);
    }

    CompletableFuture<T> applyTo(LoadedGroups groups) {
        try {
            return action.apply(groups);
        } catch (RequestException refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
    }
}
