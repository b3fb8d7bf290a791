package io.tierlog.cli.placement;

import io.tierlog.cli.support.CommandException;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.PartitionState;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.server.operator.PlacementDescription;
import io.tierlog.server.operator.PlacementDescription.PartitionPlacement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Decides which moves start next. It keeps only the unfinished moves; all other state comes from the cluster. No I/O. */
final class MoveSchedule {

    /** The moves that are copying, and those to start now. */
    record Step(List<Move> runningMoves, List<Move> startingMoves) {}

    private final List<Move> remainingMoves;
    private final int maxMovesPerBroker;

    MoveSchedule(List<Move> moves, int maxMovesPerBroker) {
        this.remainingMoves = new ArrayList<>(moves);
        this.maxMovesPerBroker = maxMovesPerBroker;
    }

    List<Move> getRemainingMoves() {
        return Collections.unmodifiableList(remainingMoves);
    }

    /**
     * Drops the moves that are complete or whose topics are deleted, and selects further ones.
     *
     * @throws CommandException if another client has reassigned a partition of the plan
     */
    Step advanceSchedule(PlacementDescription placement) {
        Map<PartitionId, PartitionPlacement> partitions = new HashMap<>();
        Map<Integer, Integer> moveCounts = new HashMap<>();
        for (PartitionPlacement partition : placement.partitions()) {
            partitions.put(partition.partitionId(), partition);
        }
        remainingMoves.removeIf(move -> {
            PartitionPlacement partition = partitions.get(move.getPartitionId());
            return partition == null
                    || (!partition.reassigning() && partition.targetReplicas().equals(move.targetReplicas()));
        });
        List<Move> runningMoves = new ArrayList<>();
        List<Move> waitingMoves = new ArrayList<>();
        for (Move move : remainingMoves) {
            PartitionPlacement partition = Objects.requireNonNull(partitions.get(move.getPartitionId()));
            if (partition.targetReplicas().equals(move.targetReplicas())) {
                runningMoves.add(move);
                listInvolvedBrokers(move, partition).forEach(id -> moveCounts.merge(id, 1, Integer::sum));
            } else if (!partition.targetReplicas().equals(move.partition().targetReplicas())) {
                throw new CommandException("Another client has reassigned %s to %s meanwhile; run the command again"
                        .formatted(move.formatName(), partition.targetReplicas()));
            } else if (partition.writableLeaderId() != PartitionState.NO_LEADER) {
                // A deletion and an undelete change the topic's name, which messages show.
                waitingMoves.add(new Move(partition, move.targetReplicas(), move.bytesPerReplica()));
            }
        }
        List<Move> startingMoves = new ArrayList<>();
        for (Move move : waitingMoves) {
            List<Integer> brokerIds =
                    listInvolvedBrokers(move, Objects.requireNonNull(partitions.get(move.getPartitionId())));
            if (startingMoves.size() < OperatorRequest.MoveReplicas.MAX_MOVE_COUNT
                    && brokerIds.stream().allMatch(id -> moveCounts.getOrDefault(id, 0) < maxMovesPerBroker)) {
                startingMoves.add(move);
                brokerIds.forEach(id -> moveCounts.merge(id, 1, Integer::sum));
            }
        }
        return new Step(runningMoves, startingMoves);
    }

    /** Returns the brokers that send or receive a copy. */
    private static List<Integer> listInvolvedBrokers(Move move, PartitionPlacement partition) {
        List<Integer> brokerIds = new ArrayList<>(move.listAddedBrokers());
        if (!brokerIds.isEmpty() && partition.writableLeaderId() != PartitionState.NO_LEADER) {
            brokerIds.add(partition.writableLeaderId());
        }
        return brokerIds;
    }
}
