package io.tierlog.metadata.decision;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionState;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One pass over the partitions whose working leader may be replaced. {@link #chooseMove} is the only rule that replaces such a leader,
 * so demotion, preference and load cannot undo each other. Every move adds a leader epoch, so each reason has a limit. See
 * {@code journal/leader-balancing.md}.
 */
final class LeaderBalancer {
    /** A broker of the reference cluster leads 67 partitions, which then move in one entry. */
    private static final int MAX_DEMOTION_MOVES = 256;

    /**
     * A broker regains its partitions in this many steps, or one by one if it has fewer. A new JVM needs that time to
     * compile the leader's code. See {@code journal/replay-rebuild.md}.
     */
    private static final int PREFERRED_LEADER_STEP_COUNT = 100;

    /** A broker transfers a leadership if it leads more than this multiple of the reference load. */
    private static final double OVERLOAD_RATIO = 1.3;

    /** A partition returns to its preferred leader if that one then leads at most this multiple of the reference load. */
    private static final double RETURN_RATIO = 1.1;

    /** The reference load is the brokers' mean, but at least this, because a lower load delays nothing. */
    private static final double MIN_REFERENCE_BYTES_PER_SECOND = 8e6;

    /** A move must lower the higher of the two brokers' loads by this share of the reference load. */
    private static final double MIN_GAIN_RATIO = 0.02;

    private enum Reason {
        DEMOTION,
        PREFERENCE,
        LOAD
    }

    /** {@code gain} is the decrease of the higher one of both brokers' loads. */
    private record Move(PartitionId partitionId, int leaderId, Reason reason, double gain) {}

    private final PendingEntry entry;
    private final Elections elections;
    private final PartitionIndex index;
    private final Map<PartitionId, Double> rates;
    private final Map<Integer, Double> loads = new HashMap<>();
    private final Map<Integer, Integer> returnedCounts = new HashMap<>();
    private double referenceLoad;
    private int demotionMoveCount;
    private int preferenceMoveCount;
    private @Nullable Move bestLoadMove;

    /** {@code rates} has the bytes per second of the partitions that are not idle. */
    LeaderBalancer(PendingEntry entry, Elections elections, Map<PartitionId, Double> rates) {
        this.entry = entry;
        this.elections = elections;
        this.rates = rates;
        this.index = entry.updatePartitionIndex();
    }

    private void computeLoads() {
        rates.forEach((partitionId, rate) -> {
            Partition partition = entry.getImage().getPartition(partitionId);
            if (partition != null) {
                loads.merge(partition.state().leaderId(), rate, Double::sum);
            }
        });
        long brokerCount = entry.getImage().brokers().values().stream()
                .filter(broker -> broker.status() == BrokerRegistration.Status.ACTIVE && !broker.isDemoted())
                .count();
        double totalLoad = loads.values().stream().mapToDouble(load -> load).sum();
        referenceLoad = Math.max(MIN_REFERENCE_BYTES_PER_SECOND, totalLoad / Math.max(1, brokerCount));
    }

    /** Applies the moves within the limits, and returns whether one of them was for load. */
    boolean moveLeaders(int maxPreferenceMoves, boolean allowsLoadMove) {
        Collection<BrokerRegistration> brokers = entry.getImage().brokers().values();
        boolean hasDemotion = brokers.stream().anyMatch(BrokerRegistration::isDemoted);
        List<PartitionId> displacedIds = maxPreferenceMoves == 0 ? List.of() : index.listWithNonPreferredLeader();
        if (!hasDemotion && !allowsLoadMove && displacedIds.isEmpty()) {
            return false;
        }
        computeLoads();
        if (hasDemotion || (allowsLoadMove && brokers.stream().anyMatch(broker -> isOverloaded(broker.brokerId())))) {
            entry.getImage()
                    .forEachPartition((partitionId, partition) ->
                            evaluatePartition(partitionId, partition.state(), maxPreferenceMoves));
        } else {
            displacedIds.stream()
                    .takeWhile(_ -> preferenceMoveCount < maxPreferenceMoves)
                    .forEach(partitionId -> evaluatePartition(
                            partitionId, entry.requirePartition(partitionId).state(), maxPreferenceMoves));
        }
        // Any other move has changed the loads with which the best one was chosen.
        if (!allowsLoadMove || bestLoadMove == null || demotionMoveCount + preferenceMoveCount > 0) {
            return false;
        }
        applyChange(bestLoadMove.partitionId(), bestLoadMove.leaderId());
        return true;
    }

    private void evaluatePartition(PartitionId partitionId, PartitionState state, int maxPreferenceMoves) {
        if (!state.hasWritableLeader()) {
            return;
        }
        Move move = chooseMove(partitionId, state);
        if (move != null && admitMove(move, maxPreferenceMoves)) {
            applyChange(partitionId, move.leaderId());
        } else if (state.isr().stream().anyMatch(elections::isDemoted)) {
            applyChange(partitionId, state.leaderId());
        }
    }

    private boolean isOverloaded(int brokerId) {
        return getLoad(brokerId) > OVERLOAD_RATIO * referenceLoad;
    }

    /** Returns a better leader for the partition, or null. */
    private @Nullable Move chooseMove(PartitionId partitionId, PartitionState state) {
        int leaderId = state.leaderId();
        int preferredId = state.replicas().getFirst();
        boolean demoted = elections.isDemoted(leaderId);
        boolean overloaded = isOverloaded(leaderId);
        if ((leaderId == preferredId && !demoted && !overloaded) || state.isr().size() < state.minIsrSize()) {
            return null;
        }
        List<Integer> candidates = state.isr().stream()
                .filter(brokerId -> elections.canTakeOver(state, brokerId))
                .toList();
        if (candidates.isEmpty()) {
            return null;
        }
        double rate = rates.getOrDefault(partitionId, 0.0);
        double minGain = MIN_GAIN_RATIO * referenceLoad;
        int leastLoadedId = candidates.stream()
                .min(Comparator.comparingDouble(this::getLoad))
                .orElseThrow();
        if (demoted) {
            int targetId = rate < minGain / 2 ? elections.chooseLeader(state, candidates) : leastLoadedId;
            return new Move(partitionId, targetId, Reason.DEMOTION, 0);
        }
        if (candidates.contains(preferredId)
                && (rate < minGain / 2
                        || getLoad(preferredId) + rate <= Math.max(RETURN_RATIO * referenceLoad, getLoad(leaderId)))) {
            return new Move(partitionId, preferredId, Reason.PREFERENCE, 0);
        }
        double gain = Math.min(rate, getLoad(leaderId) - getLoad(leastLoadedId) - rate);
        // The second limit keeps a partition that dominates any broker from following the noise of the other ones.
        return overloaded && gain >= minGain && gain >= rate / 4
                ? new Move(partitionId, leastLoadedId, Reason.LOAD, gain)
                : null;
    }

    /** Counts {@code move} against its limit, and returns whether it is applied now. */
    private boolean admitMove(Move move, int maxPreferenceMoves) {
        return switch (move.reason()) {
            case DEMOTION -> ++demotionMoveCount <= MAX_DEMOTION_MOVES;
            case PREFERENCE -> {
                int limit = Math.max(1, index.getPreferredCount(move.leaderId()) / PREFERRED_LEADER_STEP_COUNT);
                yield returnedCounts.merge(move.leaderId(), 1, Integer::sum) <= limit
                        && ++preferenceMoveCount <= maxPreferenceMoves;
            }
            case LOAD -> {
                if (bestLoadMove == null || move.gain() > bestLoadMove.gain()) {
                    bestLoadMove = move;
                }
                yield false;
            }
        };
    }

    /** Makes {@code leaderId} the leader, and removes the demoted followers from an ISR that does not need them. */
    private void applyChange(PartitionId partitionId, int leaderId) {
        Partition partition = entry.requirePartition(partitionId);
        PartitionState state = partition.state();
        PartitionChange change = new PartitionChange(partitionId, partition);
        if (leaderId != state.leaderId()) {
            change.electLeader(leaderId);
            loads.merge(state.leaderId(), -rates.getOrDefault(partitionId, 0.0), Double::sum);
            loads.merge(leaderId, rates.getOrDefault(partitionId, 0.0), Double::sum);
        }
        List<Integer> remainingIsr = state.isr().stream()
                .filter(brokerId -> brokerId == leaderId || !elections.isDemoted(brokerId))
                .toList();
        if (remainingIsr.stream().filter(elections::hasRecentHeartbeat).count() >= state.getMinIsrSizeForDemotion()) {
            change.setIsr(remainingIsr, state.minIsrSize());
        }
        elections.completeChange(change);
    }

    private double getLoad(int brokerId) {
        return loads.getOrDefault(brokerId, 0.0);
    }
}
