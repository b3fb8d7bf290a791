package io.tierlog.metadata;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntBinaryOperator;

/**
 * Divides brokers into groups of three that should hold the same partitions. Groups are a preference and are not stored: they
 * follow from the partitions that brokers already share, so an added or replaced broker changes no other group. See {@code
 * journal/replica-placement.md}.
 */
public final class ReplicaGroups {
    public static final int GROUP_SIZE = 3;

    private ReplicaGroups() {}

    /**
     * Returns disjoint groups that each span as many racks as possible. The remaining brokers are in no group.
     *
     * @param brokers the order decides between brokers that share equally many partitions
     * @param getSharedCount returns a measure of the partitions that two brokers have in common
     */
    public static List<List<Integer>> formGroups(
            List<Integer> brokers, Function<Integer, String> getRack, IntBinaryOperator getSharedCount) {
        long requiredRackCount =
                Math.min(GROUP_SIZE, brokers.stream().map(getRack).distinct().count());
        Map<Integer, Integer> maxSharedCounts = new HashMap<>();
        for (int broker : brokers) {
            maxSharedCounts.put(
                    broker,
                    brokers.stream()
                            .mapToInt(other -> getSharedCount.applyAsInt(broker, other))
                            .max()
                            .orElse(0));
        }
        List<Integer> remaining = new ArrayList<>(brokers);
        remaining.sort(Comparator.comparingInt(broker -> -maxSharedCounts.getOrDefault(broker, 0)));
        List<List<Integer>> groups = new ArrayList<>();
        while (remaining.size() >= GROUP_SIZE) {
            List<Integer> group = new ArrayList<>(List.of(remaining.removeFirst()));
            while (group.size() < GROUP_SIZE) {
                List<String> racks = group.stream().map(getRack).toList();
                group.add(remaining.stream()
                        .filter(broker -> !group.contains(broker))
                        .min(Comparator.comparing((Integer broker) -> racks.contains(getRack.apply(broker)))
                                .thenComparingInt(broker -> -group.stream()
                                        .mapToInt(member -> getSharedCount.applyAsInt(member, broker))
                                        .sum()))
                        .orElseThrow());
            }
            if (group.stream().map(getRack).distinct().count() == requiredRackCount) {
                remaining.removeAll(group);
                groups.add(List.copyOf(group));
            }
        }
        return groups;
    }
}
