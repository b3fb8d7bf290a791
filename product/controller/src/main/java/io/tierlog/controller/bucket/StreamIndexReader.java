package io.tierlog.controller.bucket;

import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.io.Futures;
import io.tierlog.objectformat.TailKey;
import io.tierlog.objectformat.TailObject;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.ObjectStoreException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Reads the indexes of one stream's objects, with the extents that they leave to their bases. Thread-safe; no call is retried. */
final class StreamIndexReader {
    private final ObjectStore store;
    private final TailKey firstKey;
    private final Map<Long, CompletableFuture<TailObject>> basesBySequence = new ConcurrentHashMap<>();

    /** {@code firstKey} is at the trim. */
    StreamIndexReader(ObjectStore store, TailKey firstKey) {
        this.store = store;
        this.firstKey = firstKey;
    }

    static boolean indicatesDamage(Throwable error) {
        return error instanceof CorruptDataException
                || ObjectStoreException.hasReason(error, ObjectStoreException.Reason.NOT_FOUND);
    }

    /** Returns the index of {@code object}, whose extents include every partition with a block at or above the trim. */
    CompletableFuture<TailObject> readIndex(ObjectStore.ObjectSummary object) {
        return TailObject.readIndex(new StoreReader(store), object.key(), object.sizeBytes())
                .thenCompose(index -> {
                    TailObject.Bases bases = index.bases();
                    if (bases == null || bases.olderSequence() < firstKey.sequence()) {
                        return CompletableFuture.completedFuture(index);
                    }
                    return readBase(bases.newerSequence())
                            .exceptionallyCompose(error -> indicatesDamage(Futures.unwrapCause(error))
                                    ? readBase(bases.olderSequence())
                                    : CompletableFuture.failedFuture(error))
                            .thenApply(base -> index.addBaseExtents(base.streamExtents()));
                });
    }

    private CompletableFuture<TailObject> readBase(long sequence) {
        String key = firstKey.withSequence(sequence).formatKey();
        return basesBySequence.computeIfAbsent(
                sequence,
                _ -> store.findObjectSize(key)
                        .thenCompose(sizeBytes -> sizeBytes.orElse(0) > 0
                                ? TailObject.readIndex(new StoreReader(store), key, sizeBytes.getAsLong())
                                : CompletableFuture.failedFuture(new ObjectStoreException(
                                        ObjectStoreException.Reason.NOT_FOUND,
                                        "The tail object key=%s with the base of an index is missing".formatted(key),
                                        null))));
    }
}
