package io.tierlog.coordinator.assignor;

import io.tierlog.common.PartitionId;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Divides each topic evenly among its subscribers. Topics with the same subscribers and the same partition count are
 * co-partitioned: one member gets the same partition index of each. A first assignment consists of contiguous ranges; a
 * later one moves only what balance requires.
 */
final class RangeAssignor implements Assignor {
    private record TopicShape(int partitionCount, List<Integer> memberIndexes) {}

    @Override
    public String getName() {
        return "range";
    }

    @Override
    public List<NavigableSet<PartitionId>> assignPartitions(
            SortedMap<UUID, Integer> partitionCounts, List<Subscriber> subscribers) {
        Map<TopicShape, Map<UUID, int[]>> ownersByShape = new LinkedHashMap<>();
        PreviousOwners.findOwners(partitionCounts, subscribers).forEach((topicId, owners) -> {
            List<Integer> memberIndexes = IntStream.range(0, subscribers.size())
                    .filter(index -> subscribers.get(index).topicIds().contains(topicId))
                    .boxed()
                    .toList();
            ownersByShape
                    .computeIfAbsent(new TopicShape(owners.length, memberIndexes), _ -> new LinkedHashMap<>())
                    .put(topicId, owners);
        });
        List<NavigableSet<PartitionId>> assignments = subscribers.stream()
                .<NavigableSet<PartitionId>>map(_ -> new TreeSet<>())
                .toList();
        ownersByShape.forEach((shape, ownersByTopic) -> {
            int[] owners = mergeOwners(shape.partitionCount(), ownersByTopic.values());
            balanceOwners(owners, shape.memberIndexes(), subscribers.size());
            for (UUID topicId : ownersByTopic.keySet()) {
                for (int index = 0; index < owners.length; index++) {
                    assignments.get(owners[index]).add(new PartitionId(topicId, index));
                }
            }
        });
        return assignments;
    }

    /** Returns for each partition index its owner in the first topic that has one. */
    private static int[] mergeOwners(int partitionCount, Collection<int[]> ownersOfTopics) {
        int[] merged = new int[partitionCount];
        Arrays.fill(merged, PreviousOwners.NO_OWNER);
        for (int[] owners : ownersOfTopics) {
            Arrays.setAll(merged, index -> merged[index] == PreviousOwners.NO_OWNER ? owners[index] : merged[index]);
        }
        return merged;
    }

    private static void balanceOwners(int[] owners, List<Integer> memberIndexes, int subscriberCount) {
        int quota = owners.length / memberIndexes.size();
        // This many members may have one partition more than the quota.
        int extraCount = owners.length % memberIndexes.size();
        int[] loads = new int[subscriberCount];
        for (int index = 0; index < owners.length; index++) {
            int owner = owners[index];
            if (owner != PreviousOwners.NO_OWNER && loads[owner] < quota + Math.min(extraCount, 1)) {
                extraCount -= ++loads[owner] > quota ? 1 : 0;
            } else {
                owners[index] = PreviousOwners.NO_OWNER;
            }
        }
        int nextIndex = 0;
        for (int member : memberIndexes) {
            while (loads[member] < quota + Math.min(extraCount, 1)) {
                while (owners[nextIndex] != PreviousOwners.NO_OWNER) {
                    nextIndex++;
                }
                owners[nextIndex] = member;
                extraCount -= ++loads[member] > quota ? 1 : 0;
            }
        }
    }
}
