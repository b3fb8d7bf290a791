package io.tierlog.replication.protocol;

import io.netty.util.collection.IntObjectHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The subscriptions of one stream by handle. Handles are consecutive, so as plain keys they would form one probe sequence,
 * which each removal scans to its end.
 */
public final class HandleMap<V> {
    private final IntObjectHashMap<V> entries = new IntObjectHashMap<>();

    public @Nullable V get(int handle) {
        return entries.get(computeKey(handle));
    }

    public void put(int handle, V value) {
        entries.put(computeKey(handle), value);
    }

    public @Nullable V remove(int handle) {
        return entries.remove(computeKey(handle));
    }

    public boolean isEmpty() {
        return entries.isEmpty();
    }

    public void clear() {
        entries.clear();
    }

    public List<V> copyValues() {
        return new ArrayList<>(entries.values());
    }

    /** A bijection, so distinct handles have distinct keys. */
    private static int computeKey(int handle) {
        int product = handle * 0x9E3779B9;
        return product ^ (product >>> 16);
    }
}
