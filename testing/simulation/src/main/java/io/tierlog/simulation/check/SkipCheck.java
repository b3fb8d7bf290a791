package io.tierlog.simulation.check;

import io.tierlog.broker.Broker;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.PartitionState;
import io.tierlog.simulation.cluster.SimulatedCluster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Checks that only an election among restarted replicas raises the skip target of one partition. */
public final class SkipCheck {
    private static final int MIN_RESTARTED_COUNT = 2;

    private final SimulatedCluster cluster;
    private final PartitionId partitionId;
    private final CommitHistory commits;

    /** The process that each broker ran when it was last in the ISR of a writable leader. */
    private final Map<Integer, Broker> isrProcesses = new HashMap<>();

    /** The ISR and the eligible replicas of the previous state. An election removes those with an old disk, and can add another replica. */
    private List<Integer> previousCandidateIds = List.of();

    public SkipCheck(SimulatedCluster cluster, PartitionId partitionId, CommitHistory commits) {
        this.cluster = cluster;
        this.partitionId = partitionId;
        this.commits = commits;
    }

    /** Checks a new state of the partition, and allows a skip up to its target. */
    public void checkState(PartitionState state, boolean hasRemoteAck) {
        List<Integer> candidateIds = Stream.concat(state.isr().stream(), state.eligibleReplicas().stream())
                .toList();
        if (state.getSkipTarget() > 0 && commits.addSkipTarget(state.getSkipTarget())) {
            List<Integer> restartedIds = Stream.concat(previousCandidateIds.stream(), candidateIds.stream())
                    .distinct()
                    .filter(this::hasRestarted)
                    .toList();
            int candidateCount = Math.min(previousCandidateIds.size(), candidateIds.size());
            if (!hasRemoteAck || restartedIds.size() < Math.clamp(candidateCount, 1, MIN_RESTARTED_COUNT)) {
                throw new AssertionError(
                        "Skip: partition=%s got a new skip target with remoteAck=%b and restartedIds=%s in %s"
                                .formatted(partitionId, hasRemoteAck, restartedIds, state));
            }
        }
        previousCandidateIds = candidateIds;
        if (state.hasWritableLeader()) {
            for (int brokerId : state.isr()) {
                Broker process = cluster.getBroker(brokerId).findReadyBroker();
                if (process != null) {
                    isrProcesses.put(brokerId, process);
                }
            }
        }
    }

    private boolean hasRestarted(int brokerId) {
        Broker process = cluster.getBroker(brokerId).findReadyBroker();
        return process == null || !process.equals(isrProcesses.get(brokerId));
    }
}
