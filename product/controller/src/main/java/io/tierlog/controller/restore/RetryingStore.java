package io.tierlog.controller.restore;

import io.tierlog.common.Backoff;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.controller.bucket.StoreReader;
import io.tierlog.objectformat.ObjectReader;
import io.tierlog.objectformat.ObjectReader.ResponseDecoder;
import io.tierlog.objectformat.ReadAttempts;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.ObjectStoreException;
import java.io.IOException;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Blocking calls to the store for a restore, each repeated a few times. Thread-safe. */
public final class RetryingStore implements ObjectReader {
    private static final int MAX_ATTEMPTS = 8;

    private final ObjectStore store;

    RetryingStore(ObjectStore store) {
        this.store = store;
    }

    /** Returns the result of {@code call}, or throws the failure of its last attempt. */
    public static <T> T retryCall(Supplier<CompletableFuture<T>> call) throws IOException, InterruptedException {
        Backoff backoff = Backoff.createForStoreCalls(new SplittableRandom());
        ReadAttempts attempts = new ReadAttempts(MAX_ATTEMPTS);
        while (true) {
            try {
                return awaitResult(call.get());
            } catch (ObjectStoreException | CorruptDataException e) {
                if (!attempts.recordFailure(e)) {
                    throw attempts.getFinalFailure(e);
                }
            }
            Thread.sleep(backoff.computeNextDelay());
        }
    }

    static <T> T awaitResult(CompletableFuture<T> future) throws IOException, InterruptedException {
        try {
            return future.get();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof IOException failure) {
                throw failure;
            }
            throw new CompletionException(e.getCause());
        }
    }

    ObjectStore.ObjectPage listObjects(String prefix, @Nullable String continuationToken)
            throws IOException, InterruptedException {
        return retryCall(() -> store.listObjects(prefix, continuationToken));
    }

    @Override
    public <T> CompletableFuture<T> readRange(String key, long position, int length, ResponseDecoder<T> decoder) {
        return retryRead(() -> new StoreReader(store).readRange(key, position, length, decoder));
    }

    @Override
    public <T> CompletableFuture<T> readObject(String key, ResponseDecoder<T> decoder) {
        return retryRead(() -> new StoreReader(store).readObject(key, decoder));
    }

    private static <T> CompletableFuture<T> retryRead(Supplier<CompletableFuture<T>> read) {
        try {
            return CompletableFuture.completedFuture(retryCall(read));
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return CompletableFuture.failedFuture(e);
        }
    }
}
