package io.tierlog.metadata.placement;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.placement.BrokerNode.Availability;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Gives an image to {@link PlacementPlanner}, and returns the moves that the controller should make by itself. It visits every
 * partition, so it runs on a worker. See {@code journal/automatic-moves.md}.
 */
public final class AutomaticPlanner {
    /** A broker is underused below this share of the mean load. A plan ends within 10% of it, so one plan causes no other. */
    private static final double UNDERUSED_LOAD_RATIO = 0.8;

    /** An underused broker below this share of the mean replica count is new, or has been replaced and has returned. */
    private static final double NEW_BROKER_COUNT_RATIO = 0.7;

    /** A plan must raise the load of an underused broker by this share of the mean. Racks or pinned partitions can prevent that. */
    private static final double MIN_GAIN_RATIO = 0.1;

    /** A smaller difference between brokers is not worth a move, and a smaller ingest of the cluster does not slow the moves. */
    private static final double MIN_BYTES_PER_SECOND = 1e6;

    private final MetadataImage image;
    private final Map<Integer, BrokerState> brokerStates;
    private final Map<PartitionId, Double> rates;

    /** {@code brokerStates} has every broker of {@code image}, and {@code rates} the partitions that are not idle. */
    public AutomaticPlanner(
            MetadataImage image, Map<Integer, BrokerState> brokerStates, Map<PartitionId, Double> rates) {
        this.image = image;
        this.brokerStates = brokerStates;
        this.rates = rates;
    }

    /** Plans a new broker for each replica on a lost one, as far as that is possible. */
    public MovePlan planReplacement() {
        PlacementPlanner planner = createPlanner(MoveReason.REPLACEMENT);
        List<Integer> lostIds = planner.describeBrokers().stream()
                .filter(broker -> getState(broker.brokerId()) == BrokerState.LOST && broker.replicaCount() > 0)
                .map(BrokerLoad::brokerId)
                .toList();
        lostIds.forEach(planner::replaceLostBroker);
        return new MovePlan(MoveReason.REPLACEMENT, listMoves(planner), lostIds, false);
    }

    /** Plans a rebalance if that fills an underused broker. */
    public MovePlan planBalance() {
        PlacementPlanner planner = createPlanner(MoveReason.BALANCE);
        List<BrokerLoad> brokers = planner.describeBrokers().stream()
                .filter(broker -> getState(broker.brokerId()) == BrokerState.AVAILABLE)
                .toList();
        double meanCount =
                brokers.stream().mapToInt(BrokerLoad::replicaCount).average().orElse(0);
        double meanRate = brokers.stream()
                .mapToLong(BrokerLoad::replicaBytesPerSecond)
                .average()
                .orElse(0);
        record Underused(int brokerId, double loadRatio, boolean isNew) {}
        List<Underused> underused = new ArrayList<>();
        for (BrokerLoad broker : brokers) {
            double loadRatio = planner.getLoadRatio(broker.brokerId());
            boolean isNew = broker.replicaCount() < NEW_BROKER_COUNT_RATIO * meanCount;
            if (loadRatio < UNDERUSED_LOAD_RATIO
                    && (isNew || meanRate - broker.replicaBytesPerSecond() >= MIN_BYTES_PER_SECOND)) {
                underused.add(new Underused(broker.brokerId(), loadRatio, isNew));
            }
        }
        if (!underused.isEmpty()) {
            planner.balanceLoads();
            underused.removeIf(broker -> planner.getLoadRatio(broker.brokerId()) < broker.loadRatio() + MIN_GAIN_RATIO);
        }
        return underused.isEmpty()
                ? MovePlan.EMPTY
                : new MovePlan(
                        MoveReason.BALANCE,
                        listMoves(planner),
                        underused.stream().map(Underused::brokerId).toList(),
                        underused.stream().noneMatch(Underused::isNew));
    }

    /** A reassignment in progress counts as complete. */
    private PlacementPlanner createPlanner(MoveReason reason) {
        List<PartitionLoad> partitions = new ArrayList<>();
        image.forEachPartition((partitionId, partition) -> partitions.add(new PartitionLoad(
                partitionId,
                partition.state().getTargetReplicas(),
                rates.getOrDefault(partitionId, 0.0),
                reason.allowsMove(partition, this::getState))));
        return new PlacementPlanner(
                image.brokers().values().stream()
                        .map(broker -> new BrokerNode(
                                broker.brokerId(),
                                broker.rack(),
                                broker.shardCount(),
                                switch (getState(broker.brokerId())) {
                                    case AVAILABLE -> Availability.AVAILABLE;
                                    case DEMOTED, DOWN -> Availability.UNAVAILABLE;
                                    case DRAINED, LOST -> Availability.DRAINED;
                                }))
                        .toList(),
                partitions);
    }

    /** The partitions with the fewest copies come first, and then those that take the least of the pace. */
    private List<MovePlan.Move> listMoves(PlacementPlanner planner) {
        double totalRate = Math.max(
                MIN_BYTES_PER_SECOND,
                rates.values().stream().mapToDouble(rate -> rate).sum());
        List<MovePlan.Move> moves = new ArrayList<>();
        for (PartitionLoad planned : planner.describePartitions()) {
            PartitionState state = Objects.requireNonNull(image.getPartition(planned.partitionId()))
                    .state();
            if (!planned.replicas().equals(state.getTargetReplicas())) {
                moves.add(new MovePlan.Move(
                        planned.partitionId(), state, planned.replicas(), planned.bytesPerSecond() / totalRate));
            }
        }
        moves.sort(Comparator.comparingInt(
                        (MovePlan.Move move) -> move.state().isr().size())
                .thenComparingDouble(MovePlan.Move::trafficShare));
        return moves;
    }

    private BrokerState getState(int brokerId) {
        return Objects.requireNonNull(brokerStates.get(brokerId));
    }
}
