package io.tierlog.coordinator.assignor;

import io.tierlog.common.PartitionId;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.UUID;

/** Finds what can be kept of a previous assignment. */
final class PreviousOwners {
    static final int NO_OWNER = -1;

    private PreviousOwners() {}

    /** Returns, by topic and partition index, the index of the previous owner if it still subscribes, or {@link #NO_OWNER}. */
    static Map<UUID, int[]> findOwners(
            SortedMap<UUID, Integer> partitionCounts, List<Assignor.Subscriber> subscribers) {
        Map<UUID, int[]> owners = new LinkedHashMap<>();
        partitionCounts.forEach((topicId, partitionCount) -> {
            int[] topicOwners = new int[partitionCount];
            Arrays.fill(topicOwners, NO_OWNER);
            owners.put(topicId, topicOwners);
        });
        for (int memberIndex = 0; memberIndex < subscribers.size(); memberIndex++) {
            Assignor.Subscriber subscriber = subscribers.get(memberIndex);
            for (PartitionId partitionId : subscriber.previousPartitions()) {
                int[] topicOwners = owners.get(partitionId.topicId());
                if (topicOwners != null
                        && partitionId.index() < topicOwners.length
                        && subscriber.topicIds().contains(partitionId.topicId())) {
                    topicOwners[partitionId.index()] = memberIndex;
                }
            }
        }
        return owners;
    }
}
