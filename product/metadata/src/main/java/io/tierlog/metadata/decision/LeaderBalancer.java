package io.tierlog.metadata.decision;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionState;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * One pass over the partitions that have a working leader. {@link #chooseMove} is the only rule that replaces such a leader,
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
    private final ToDoubleFunction<PartitionId> rates;
    private final Map<Integer, Double> loads = new HashMap<>();
    private final Map<Integer, Integer> preferredCounts = new HashMap<>();
    private final Map<Integer, Integer> returnedCounts = new HashMap<>();
    private final double referenceLoad;
    private int demotionMoveCount;
    private int preferenceMoveCount;
    private @Nullable Move bestLoadMove;

    /** {@code rates} returns a partition's bytes per second. */
    LeaderBalancer(PendingEntry entry, Elections elections, ToDoubleFunction<PartitionId> rates) {
        this.entry = entry;
        this.elections = elections;
        this.rates = rates;
        entry.getImage().forEachPartition((partitionId, partition) -> {
            loads.merge(partition.state().leaderId(), rates.applyAsDouble(partitionId), Double::sum);
            preferredCounts.merge(partition.state().replicas().getFirst(), 1, Integer::sum);
        });
        long brokerCount = entry.getImage().brokers().values().stream()
                .filter(broker -> broker.status() == BrokerRegistration.Status.ACTIVE && !broker.isDemoted())
                .count();
        double totalLoad = loads.values().stream().mapToDouble(load -> load).sum();
        referenceLoad = Math.max(MIN_REFERENCE_BYTES_PER_SECOND, totalLoad / Math.max(1, brokerCount));
    }

    /** Applies the moves within the limits, and returns whether one of them was for load. */
    boolean moveLeaders(int maxPreferenceMoves, boolean allowsLoadMove) {
        entry.getImage().forEachPartition((partitionId, partition) -> {
            if (!partition.state().hasWritableLeader()) {
                return;
            }
            Move move = chooseMove(partitionId, partition.state());
            if (move != null && admitMove(move, maxPreferenceMoves)) {
                applyChange(partitionId, move.leaderId());
            } else if (partition.state().isr().stream().anyMatch(elections::isDemoted)) {
                applyChange(partitionId, partition.state().leaderId());
            }
        });
        // Any other move has changed the loads with which the best one was chosen.
        if (!allowsLoadMove || bestLoadMove == null || demotionMoveCount + preferenceMoveCount > 0) {
            return false;
        }
        applyChange(bestLoadMove.partitionId(), bestLoadMove.leaderId());
        return true;
    }

    /** Returns a better leader for the partition, or null. */
    private @Nullable Move chooseMove(PartitionId partitionId, PartitionState state) {
        int leaderId = state.leaderId();
        int preferredId = state.replicas().getFirst();
        boolean demoted = elections.isDemoted(leaderId);
        boolean overloaded = getLoad(leaderId) > OVERLOAD_RATIO * referenceLoad;
        if ((leaderId == preferredId && !demoted && !overloaded) || state.isr().size() < state.minIsrSize()) {
            return null;
        }
        List<Integer> candidates = state.isr().stream()
                .filter(brokerId -> elections.canTakeOver(state, brokerId))
                .toList();
        if (candidates.isEmpty()) {
            return null;
        }
        double rate = rates.applyAsDouble(partitionId);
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
                int limit = Math.max(1, preferredCounts.getOrDefault(move.leaderId(), 0) / PREFERRED_LEADER_STEP_COUNT);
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
            loads.merge(state.leaderId(), -rates.applyAsDouble(partitionId), Double::sum);
            loads.merge(leaderId, rates.applyAsDouble(partitionId), Double::sum);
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
