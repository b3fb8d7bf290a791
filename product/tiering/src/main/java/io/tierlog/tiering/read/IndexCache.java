package io.tierlog.tiering.read;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * A least-recently-used cache of decoded footers or pages by object id, with one load per object however many callers
 * wait. A failed load is not cached. Owned by the tiering event loop.
 */
final class IndexCache<V> {
    private final long capacityBytes;
    private final ToLongFunction<V> getSizeBytes;
    private final LinkedHashMap<UUID, V> values = new LinkedHashMap<>(16, 0.75f, true);
    private final Map<UUID, CompletableFuture<V>> pendingLoads = new HashMap<>();
    private long sizeBytes;

    IndexCache(long capacityBytes, ToLongFunction<V> getSizeBytes) {
        this.capacityBytes = capacityBytes;
        this.getSizeBytes = getSizeBytes;
    }

    /** Returns the value; the future of {@code load} completes in a later task of the event loop. */
    CompletableFuture<V> getValue(UUID objectId, Supplier<CompletableFuture<V>> load) {
        V value = values.get(objectId);
        if (value != null) {
            return CompletableFuture.completedFuture(value);
        }
        return pendingLoads.computeIfAbsent(
                objectId,
                _ -> load.get().whenComplete((loadedValue, error) -> {
                    pendingLoads.remove(objectId);
                    if (error == null) {
                        putValue(objectId, loadedValue);
                    }
                }));
    }

    private void putValue(UUID objectId, V value) {
        values.put(objectId, value);
        sizeBytes += getSizeBytes.applyAsLong(value);
        while (sizeBytes > capacityBytes && values.size() > 1) {
            sizeBytes -= getSizeBytes.applyAsLong(values.pollFirstEntry().getValue());
        }
    }
}
