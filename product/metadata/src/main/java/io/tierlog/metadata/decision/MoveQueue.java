package io.tierlog.metadata.decision;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.placement.MovePlan;
import io.tierlog.metadata.placement.MoveReason;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Starts the moves of one {@link MovePlan} at a limited rate. Owned by the thread that decides. */
final class MoveQueue {
    /** The copies that one broker sends or receives at a time. */
    static final int MAX_COPIES_PER_BROKER = 16;

    /** The end of a move starts a leader epoch, which delays the partition's records. This keeps their share below 1%. */
    static final double TRAFFIC_SHARE_PER_SECOND = 0.01;

    /** A partition with a larger share delays the next move by no more than one with this share. */
    private static final double MAX_CHARGED_SHARE = 0.05;

    private static final int MAX_STARTS_PER_TICK = 64;
    private static final int MAX_EXAMINED_MOVES_PER_TICK = 1024;

    private final MovePlan plan;
    private final Deque<MovePlan.Move> waitingMoves;
    private long nextStartMs;
    private long lastStartMs;

    MoveQueue(MovePlan plan, long nowMs) {
        this.plan = plan;
        waitingMoves = new ArrayDeque<>(plan.moves());
        nextStartMs = nowMs;
        lastStartMs = nowMs;
    }

    MovePlan getPlan() {
        return plan;
    }

    int getWaitingCount() {
        return waitingMoves.size();
    }

    long getLastStartMs() {
        return lastStartMs;
    }

    /** Removes and returns the moves to start now, and drops those whose partitions have changed. */
    List<MovePlan.Move> takeMoves(MetadataImage image, PartitionIndex index, BrokerSurvey survey) {
        long nowMs = image.clusterTimeMs();
        Map<Integer, Integer> copyCounts = new HashMap<>();
        for (PartitionId partitionId : index.listReassigning()) {
            PartitionState state =
                    Objects.requireNonNull(image.getPartition(partitionId)).state();
            listCopyingBrokers(image, state, state.getTargetReplicas())
                    .forEach(brokerId -> copyCounts.merge(brokerId, 1, Integer::sum));
        }
        nextStartMs = Math.max(nextStartMs, nowMs - 1000);
        List<MovePlan.Move> startingMoves = new ArrayList<>();
        List<MovePlan.Move> skippedMoves = new ArrayList<>();
        for (int count = 0;
                count < MAX_EXAMINED_MOVES_PER_TICK
                        && startingMoves.size() < MAX_STARTS_PER_TICK
                        && !waitingMoves.isEmpty();
                count++) {
            MovePlan.Move move = waitingMoves.removeFirst();
            Partition partition = image.getPartition(move.partitionId());
            if (partition == null
                    || !partition
                            .state()
                            .getTargetReplicas()
                            .equals(move.state().getTargetReplicas())
                    || !plan.reason().allowsMove(partition, survey::getState)) {
                continue;
            }
            PartitionState state = partition.state();
            List<Integer> brokerIds = listCopyingBrokers(image, state, move.targetReplicas());
            boolean refusesWrites = state.isr().size() < state.minIsrSize();
            if ((nextStartMs > nowMs && !refusesWrites)
                    || (plan.reason() == MoveReason.BALANCE && !state.isr().containsAll(state.replicas()))
                    || brokerIds.stream().anyMatch(id -> copyCounts.getOrDefault(id, 0) >= MAX_COPIES_PER_BROKER)) {
                skippedMoves.add(move);
                continue;
            }
            brokerIds.forEach(brokerId -> copyCounts.merge(brokerId, 1, Integer::sum));
            double share = refusesWrites ? 0 : Math.min(move.trafficShare(), MAX_CHARGED_SHARE);
            nextStartMs += Math.round(1000 * share / TRAFFIC_SHARE_PER_SECOND);
            lastStartMs = nowMs;
            startingMoves.add(move);
        }
        skippedMoves.reversed().forEach(waitingMoves::addFirst);
        return startingMoves;
    }

    /** Returns the running brokers that lack their copy of a partition with {@code targetReplicas} and, if there is any, the leader. */
    private static List<Integer> listCopyingBrokers(
            MetadataImage image, PartitionState state, List<Integer> targetReplicas) {
        List<Integer> receiverIds = BrokerIds.removeIds(targetReplicas, state.getOriginalReplicas()).stream()
                .filter(brokerId ->
                        image.isBrokerActive(brokerId) && !state.isr().contains(brokerId))
                .toList();
        return receiverIds.isEmpty() || !state.hasWritableLeader()
                ? List.of()
                : BrokerIds.concatenateLists(receiverIds, List.of(state.leaderId()));
    }
}
