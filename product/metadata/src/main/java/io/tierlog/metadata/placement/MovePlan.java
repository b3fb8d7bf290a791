package io.tierlog.metadata.placement;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.PartitionState;
import java.util.List;

/**
 * The result of {@link AutomaticPlanner}.
 *
 * @param moves in the order in which they should start
 * @param brokerIds the lost brokers that it empties, or the underused ones that it fills
 * @param dependsOnRates whether the plan is needed only while the partitions keep their present rates
 */
public record MovePlan(MoveReason reason, List<Move> moves, List<Integer> brokerIds, boolean dependsOnRates) {
    public static final MovePlan EMPTY = new MovePlan(MoveReason.BALANCE, List.of(), List.of(), false);

    /**
     * One reassignment.
     *
     * @param state the state from which it was planned
     * @param trafficShare the partition's share of the cluster's ingest
     */
    public record Move(
            PartitionId partitionId, PartitionState state, List<Integer> targetReplicas, double trafficShare) {}
}
