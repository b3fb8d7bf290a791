package io.tierlog.coordinator.assignor;

import io.tierlog.common.PartitionId;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.UUID;

/** Distributes partitions among the members of a KIP-848 group. Implementations are stateless and deterministic. */
public interface Assignor {
    /** The available assignors; the first is the default. */
    List<Assignor> ALL = List.of(new UniformAssignor(), new RangeAssignor());

    /** A member's subscribed topics, and the partitions that the previous run gave it. */
    record Subscriber(Set<UUID> topicIds, Collection<PartitionId> previousPartitions) {}

    static Optional<Assignor> findAssignor(String name) {
        return ALL.stream().filter(assignor -> assignor.getName().equals(name)).findFirst();
    }

    String getName();

    /** Returns the partitions of each subscriber, in the order of {@code subscribers}. Every topic has a subscriber. */
    List<NavigableSet<PartitionId>> assignPartitions(
            SortedMap<UUID, Integer> partitionCounts, List<Subscriber> subscribers);
}
