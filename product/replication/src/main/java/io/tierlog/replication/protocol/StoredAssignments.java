package io.tierlog.replication.protocol;

import io.tierlog.common.PartitionId;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The assignments that this broker has on its disk. A replica takes part in a commit only if they name it, on its own
 * broker and, for a follower that joins the ISR, on the leader's. A restore relies on that to find moved replicas. Owned by
 * the shard's event loop.
 */
public final class StoredAssignments {
    private Map<PartitionId, List<Integer>> replicasByPartition = Map.of();
    private Map<PartitionId, Runnable> waitingTasks = new LinkedHashMap<>();

    public boolean containsReplica(PartitionId partitionId, int brokerId) {
        return replicasByPartition.getOrDefault(partitionId, List.of()).contains(brokerId);
    }

    /** Runs {@code task} after the next write, in place of any earlier task of that partition. */
    public void runAfterWrite(PartitionId partitionId, Runnable task) {
        waitingTasks.put(partitionId, task);
    }

    /** Reports that {@code storedReplicas}, the replicas of this broker's partitions, are durable. */
    public void onWritten(Map<PartitionId, List<Integer>> storedReplicas) {
        replicasByPartition = storedReplicas;
        Collection<Runnable> tasks = waitingTasks.values();
        waitingTasks = new LinkedHashMap<>();
        tasks.forEach(Runnable::run);
    }
}
