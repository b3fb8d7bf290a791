package io.tierlog.metadata;

import io.tierlog.common.PartitionId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The image, at {@code index} of {@code generation}, from which a partition has its replicas. A restore copies an assignment into
 * a new generation, but only an election or a recovery there proves that no later one of the earlier generation exists.
 */
public record AssignmentOrigin(PartitionId partitionId, int generation, long index) {
    /** Returns the origins of the partitions that have had no election since the restore. */
    public static List<AssignmentOrigin> listUnconfirmedOrigins(MetadataImage image) {
        List<AssignmentOrigin> origins = new ArrayList<>();
        RestoreState restore = image.restoreState();
        if (restore != null) {
            Map<PartitionId, AssignmentOrigin> earlierOrigins = indexByPartition(restore.earlierOrigins());
            image.forEachPartition((partitionId, partition) -> {
                if (partition.state().restoreReportCount() > 0) {
                    origins.add(earlierOrigins.getOrDefault(
                            partitionId, new AssignmentOrigin(partitionId, restore.generation(), restore.index())));
                }
            });
        }
        return origins;
    }

    /** Returns a mutable map. */
    public static Map<PartitionId, AssignmentOrigin> indexByPartition(List<AssignmentOrigin> origins) {
        Map<PartitionId, AssignmentOrigin> originsByPartition = new TreeMap<>();
        origins.forEach(origin -> originsByPartition.put(origin.partitionId(), origin));
        return originsByPartition;
    }

    public boolean isLaterThan(AssignmentOrigin other) {
        return generation > other.generation || (generation == other.generation && index > other.index);
    }
}
