package io.tierlog.coordinator.assignor;

import io.tierlog.common.PartitionId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Equalizes the members' partition counts over all topics, and keeps partitions with their previous owners where balance
 * allows. In the result, no partition could move to a subscriber that has at least two fewer than its owner.
 */
final class UniformAssignor implements Assignor {
    private static final Comparator<Holder> BY_LOAD = Comparator.comparingInt((Holder holder) -> holder.partitionCount)
            .thenComparingInt(holder -> holder.memberIndex);

    @Override
    public String getName() {
        return "uniform";
    }

    @Override
    public List<NavigableSet<PartitionId>> assignPartitions(
            SortedMap<UUID, Integer> partitionCounts, List<Subscriber> subscribers) {
        List<Holder> holders = IntStream.range(0, subscribers.size())
                .mapToObj(index -> new Holder(index, subscribers.get(index).topicIds()))
                .toList();
        Map<UUID, List<PartitionId>> unowned = new LinkedHashMap<>();
        PreviousOwners.findOwners(partitionCounts, subscribers).forEach((topicId, owners) -> {
            for (int index = 0; index < owners.length; index++) {
                if (owners[index] == PreviousOwners.NO_OWNER) {
                    unowned.computeIfAbsent(topicId, _ -> new ArrayList<>()).add(new PartitionId(topicId, index));
                } else {
                    holders.get(owners[index]).addPartition(new PartitionId(topicId, index));
                }
            }
        });
        unowned.forEach((topicId, partitionIds) -> assignToLightest(topicId, partitionIds, holders));
        boolean moved = true;
        while (moved) {
            moved = movePartitions(holders);
        }
        return holders.stream().map(Holder::collectPartitions).toList();
    }

    private static void assignToLightest(UUID topicId, List<PartitionId> partitionIds, List<Holder> holders) {
        PriorityQueue<Holder> candidates = new PriorityQueue<>(BY_LOAD);
        holders.stream().filter(holder -> holder.topicIds.contains(topicId)).forEach(candidates::add);
        for (PartitionId partitionId : partitionIds) {
            Holder lightest = candidates.remove();
            lightest.addPartition(partitionId);
            candidates.add(lightest);
        }
    }

    /** Moves partitions away from the heaviest members, and returns whether any moved. Each move lowers the sum of squared loads. */
    private static boolean movePartitions(List<Holder> holders) {
        NavigableSet<Holder> byLoad = new TreeSet<>(BY_LOAD);
        byLoad.addAll(holders);
        boolean moved = false;
        while (byLoad.size() > 1) {
            moved |= moveOnePartition(byLoad.removeLast(), byLoad);
        }
        return moved;
    }

    /** Gives one partition of {@code source} to the lightest member that can take it, and then returns both to {@code byLoad}. */
    private static boolean moveOnePartition(Holder source, NavigableSet<Holder> byLoad) {
        for (Holder destination : byLoad) {
            if (destination.partitionCount >= source.partitionCount - 1) {
                return false;
            }
            PartitionId partitionId = source.removePartitionOf(destination.topicIds);
            if (partitionId != null) {
                byLoad.remove(destination);
                destination.addPartition(partitionId);
                byLoad.add(destination);
                byLoad.add(source);
                return true;
            }
        }
        return false;
    }

    /** The partitions of one member during a run. */
    private static final class Holder {
        private final int memberIndex;
        private final Set<UUID> topicIds;
        private final Map<UUID, ArrayDeque<PartitionId>> partitionsByTopic = new LinkedHashMap<>();
        private int partitionCount;

        Holder(int memberIndex, Set<UUID> topicIds) {
            this.memberIndex = memberIndex;
            this.topicIds = topicIds;
        }

        void addPartition(PartitionId partitionId) {
            partitionsByTopic
                    .computeIfAbsent(partitionId.topicId(), _ -> new ArrayDeque<>())
                    .add(partitionId);
            partitionCount++;
        }

        /** Removes a partition of one of {@code allowedTopicIds}. The topics take turns, so that each is spread over the members. */
        @Nullable
        PartitionId removePartitionOf(Set<UUID> allowedTopicIds) {
            UUID topicId = partitionsByTopic.keySet().stream()
                    .filter(allowedTopicIds::contains)
                    .findFirst()
                    .orElse(null);
            if (topicId == null) {
                return null;
            }
            ArrayDeque<PartitionId> partitionIds = Objects.requireNonNull(partitionsByTopic.remove(topicId));
            if (partitionIds.size() > 1) {
                partitionsByTopic.put(topicId, partitionIds);
            }
            partitionCount--;
            return partitionIds.removeLast();
        }

        NavigableSet<PartitionId> collectPartitions() {
            NavigableSet<PartitionId> partitionIds = new TreeSet<>();
            partitionsByTopic.values().forEach(partitionIds::addAll);
            return partitionIds;
        }
    }
}
