package io.tierlog.cli.placement;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.tierlog.cli.support.CommandException;
import io.tierlog.common.Endpoint;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.PartitionState;
import io.tierlog.server.operator.PlacementDescription;
import io.tierlog.server.operator.PlacementDescription.BrokerPlacement;
import io.tierlog.server.operator.PlacementDescription.PartitionPlacement;
import io.tierlog.simulatedio.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MoveScheduleTest {
    private static final List<Integer> SOURCE = List.of(1, 2, 3);
    private static final List<Integer> TARGET = List.of(1, 2, 4);

    private final List<PartitionPlacement> partitions = new ArrayList<>(IntStream.range(0, 5)
            .mapToObj(index -> createPartition(index, SOURCE, SOURCE, 1))
            .toList());
    private final List<Move> moves = partitions.stream()
            .map(partition -> new Move(partition, TARGET, 100))
            .toList();
    private final MoveSchedule schedule = new MoveSchedule(moves, 2);

    @Test
    void boundsTheConcurrentMovesOfABroker() {
        assertThat(advanceSchedule().startingMoves()).isEqualTo(moves.subList(0, 2));

        partitions.set(0, createPartition(0, SOURCE, TARGET, 1));
        partitions.set(1, createPartition(1, SOURCE, TARGET, 1));
        assertThat(advanceSchedule()).isEqualTo(new MoveSchedule.Step(moves.subList(0, 2), List.of()));

        partitions.set(0, createPartition(0, TARGET, TARGET, 1));
        assertThat(advanceSchedule()).isEqualTo(new MoveSchedule.Step(moves.subList(1, 2), moves.subList(2, 3)));
    }

    @Test
    void postponesLeaderlessPartitionsAndDropsDeletedOnes() {
        partitions.set(0, createPartition(0, SOURCE, SOURCE, PartitionState.NO_LEADER));
        partitions.remove(1);

        assertThat(advanceSchedule().startingMoves()).isEqualTo(moves.subList(2, 4));
        assertThat(schedule.getRemainingMoves()).hasSize(4).contains(moves.getFirst());
    }

    /** {@code partition recover} needs a running replica, which only this move would add. */
    @Test
    @ExpectedFailure("No move starts without a writable leader, so a lost group of brokers cannot be replaced")
    void startsAMoveOfAPartitionWhoseReplicasAreAllLost() {
        PartitionPlacement partition = createPartition(0, SOURCE, SOURCE, PartitionState.NO_LEADER);
        Move move = new Move(partition, List.of(4, 2, 3), 100);
        List<BrokerPlacement> brokers = IntStream.rangeClosed(1, 4)
                .mapToObj(brokerId -> new BrokerPlacement(
                        brokerId,
                        new Endpoint("127.0.0.1", 9091 + brokerId),
                        null,
                        1,
                        SOURCE.contains(brokerId) ? BrokerRegistration.Status.FENCED : BrokerRegistration.Status.ACTIVE,
                        false))
                .toList();

        MoveSchedule.Step step = new MoveSchedule(List.of(move), 2)
                .advanceSchedule(new PlacementDescription(brokers, List.of(partition)));

        assertPromise(() -> assertThat(step.startingMoves()).containsExactly(move));
    }

    @Test
    void startsAMoveUnderTheCurrentNameOfItsTopic() {
        PartitionId partitionId = partitions.getFirst().partitionId();
        partitions.set(0, new PartitionPlacement("undeleted", partitionId, false, SOURCE, SOURCE, false, 1));

        assertThat(advanceSchedule().startingMoves().getFirst().formatName()).isEqualTo("undeleted-0");
    }

    @Test
    void refusesToOverrideTheReassignmentOfAnotherClient() {
        partitions.set(4, createPartition(4, SOURCE, List.of(1, 2, 5), 1));

        assertThatExceptionOfType(CommandException.class)
                .isThrownBy(this::advanceSchedule)
                .withMessageContaining("events-4");
    }

    private MoveSchedule.Step advanceSchedule() {
        return schedule.advanceSchedule(new PlacementDescription(List.of(), partitions));
    }

    private static PartitionPlacement createPartition(
            int index, List<Integer> originalReplicas, List<Integer> targetReplicas, int leaderId) {
        return new PartitionPlacement(
                "events",
                new PartitionId(new UUID(1, 1), index),
                false,
                originalReplicas,
                targetReplicas,
                !originalReplicas.equals(targetReplicas),
                leaderId);
    }
}
