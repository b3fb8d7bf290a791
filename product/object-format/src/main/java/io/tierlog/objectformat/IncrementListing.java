package io.tierlog.objectformat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The increments of one cluster in the bucket. An image advances only by an increment that continues it, so whatever subset of them
 * a listing has, as on a lagging replica of the bucket, it yields an image that the metadata log has had.
 *
 * @param keysById the listed copies of each increment
 */
public record IncrementListing(Map<IncrementId, List<String>> keysById) {
    /** Parses the keys under {@link IncrementId#formatPrefix}. Unknown keys are ignored. */
    public static IncrementListing parseKeys(List<String> keys) {
        Map<IncrementId, List<String>> keysById = new LinkedHashMap<>();
        for (String key : keys) {
            IncrementId id = IncrementId.parseKey(key);
            if (id != null) {
                keysById.computeIfAbsent(id, _ -> new ArrayList<>()).add(key);
            }
        }
        return new IncrementListing(keysById);
    }

    public IncrementListing filterIncrements(Predicate<IncrementId> filter) {
        Map<IncrementId, List<String>> filtered = new LinkedHashMap<>(keysById);
        filtered.keySet().removeIf(filter.negate());
        return new IncrementListing(filtered);
    }

    /** Returns the increments that have all of their copies. */
    public IncrementListing filterComplete() {
        return filterIncrements(id -> listKeys(id).size() == IncrementId.COPY_COUNT);
    }

    public List<String> listKeys(IncrementId id) {
        return keysById.getOrDefault(id, List.of());
    }

    /** Returns the increment of {@code generation} that ends last, or null. */
    public @Nullable IncrementId findLast(int generation) {
        return keysById.keySet().stream()
                .filter(id -> id.generation() == generation)
                .max(Comparator.comparingLong(IncrementId::endIndex))
                .orElse(null);
    }

    /** Returns the fewest increments that lead from the image at {@code index} to the latest one that can be reached. */
    public List<IncrementId> findChain(int generation, long index) {
        Deque<IncrementId> candidates = keysById.keySet().stream()
                .filter(id -> id.generation() == generation)
                .sorted(Comparator.comparingLong(IncrementId::baseIndex))
                .collect(Collectors.toCollection(ArrayDeque::new));
        List<IncrementId> chain = new ArrayList<>();
        long endIndex = index;
        while (true) {
            IncrementId longest = null;
            while (!candidates.isEmpty() && candidates.getFirst().baseIndex() <= endIndex) {
                IncrementId candidate = candidates.removeFirst();
                if (candidate.endIndex() > (longest == null ? endIndex : longest.endIndex())) {
                    longest = candidate;
                }
            }
            if (longest == null) {
                return chain;
            }
            chain.add(longest);
            endIndex = longest.endIndex();
        }
    }

    /** Returns whether an increment after {@code index} may have been relied on: it has all copies, or a later one continues it. */
    public boolean hasPublishedEntriesAfter(int generation, long index) {
        return keysById.keySet().stream()
                .anyMatch(id -> id.generation() == generation
                        && (listKeys(id).size() == IncrementId.COPY_COUNT ? id.endIndex() : id.baseIndex()) > index);
    }
}
