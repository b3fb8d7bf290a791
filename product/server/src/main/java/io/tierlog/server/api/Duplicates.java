package io.tierlog.server.api;

import io.tierlog.common.RequestException;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;

/** The keys that occur more than once in a request, each of whose entries Kafka refuses. Comparable keys keep hash collisions cheap. */
public final class Duplicates<K extends Comparable<K>> {
    private final Set<K> duplicateKeys = new HashSet<>();

    public Duplicates(Stream<K> keys) {
        Set<K> seenKeys = new HashSet<>();
        keys.filter(key -> !seenKeys.add(key)).forEach(duplicateKeys::add);
    }

    public void requireUnique(K key) {
        if (duplicateKeys.contains(key)) {
            throw new RequestException(Errors.INVALID_REQUEST, "The request names %s more than once".formatted(key));
        }
    }
}
