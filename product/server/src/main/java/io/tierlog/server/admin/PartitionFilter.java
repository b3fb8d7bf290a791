package io.tierlog.server.admin;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The partitions that a describing request selects. */
@FunctionalInterface
interface PartitionFilter {
    boolean includesPartition(String topicName, int index);

    /** Returns the filter for a request's {@code topics}; null selects every partition. */
    static <T> PartitionFilter create(
            @Nullable Collection<T> topics,
            Function<T, String> nameFunction,
            Function<T, List<Integer>> indexesFunction) {
        if (topics == null) {
            return (_, _) -> true;
        }
        Map<String, Set<Integer>> indexesByTopic = new HashMap<>();
        for (T topic : topics) {
            indexesByTopic
                    .computeIfAbsent(nameFunction.apply(topic), _ -> new HashSet<>())
                    .addAll(indexesFunction.apply(topic));
        }
        return (topicName, index) ->
                indexesByTopic.getOrDefault(topicName, Set.of()).contains(index);
    }
}
