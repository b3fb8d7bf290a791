package io.tierlog.common;

import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntFunction;

/**
 * Fills the keyed collections of Kafka's generated responses in linear time. They use open addressing, and grow by removing
 * each entry, so equal or colliding keys, which a client chooses, take cubic time.
 * The entries are therefore added under distinct temporary keys, after
 * which the collection supports only iteration.
 */
public final class KeyedEntries {
    /** Odd, so that the products of distinct indexes are distinct. */
    private static final int KEY_MULTIPLIER = 0x9E3779B9;

    private KeyedEntries() {}

    /** Adds {@code entries}, which are keyed by a name that may be null, to the empty {@code collection}. */
    public static <E> void addNamedEntries(
            Collection<E> collection, List<E> entries, Function<E, String> getName, BiConsumer<E, String> setName) {
        addEntries(collection, entries, getName, setName, Integer::toHexString);
    }

    /** Adds {@code entries}, which are keyed by a partition index, to the empty {@code collection}. */
    public static <E> void addIndexedEntries(
            Collection<E> collection, List<E> entries, Function<E, Integer> getIndex, BiConsumer<E, Integer> setIndex) {
        addEntries(collection, entries, getIndex, setIndex, Integer::valueOf);
    }

    private static <E, K> void addEntries(
            Collection<E> collection,
            List<E> entries,
            Function<E, K> getKey,
            BiConsumer<E, K> setKey,
            IntFunction<K> createKey) {
        List<K> keys = entries.stream().map(getKey).toList();
        for (E entry : entries) {
            setKey.accept(entry, createKey.apply(collection.size() * KEY_MULTIPLIER));
            collection.add(entry);
        }
        for (int index = 0; index < keys.size(); index++) {
            setKey.accept(entries.get(index), keys.get(index));
        }
    }
}
