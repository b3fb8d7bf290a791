package io.tierlog.coordinator.assignor;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.coordinator.assignor.Assignor.Subscriber;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AssignorTest {
    private static final UUID FIRST_TOPIC = new UUID(0, 1);
    private static final UUID SECOND_TOPIC = new UUID(0, 2);

    @ParameterizedTest
    @ValueSource(strings = {"uniform", "range"})
    void movesOnlyWhatNewMemberGetsAndDepartedMemberHad(String name) {
        Assignor assignor = Assignor.findAssignor(name).orElseThrow();
        SortedMap<UUID, Integer> partitionCounts = new TreeMap<>(Map.of(FIRST_TOPIC, 3000));
        List<NavigableSet<PartitionId>> previous = List.of();
        for (int memberCount = 1; memberCount <= 500; memberCount += memberCount < 490 ? 7 : 1) {
            var current = assignToEqualMembers(assignor, partitionCounts, memberCount, previous);
            for (int index = 0; index < previous.size(); index++) {
                assertThat(previous.get(index).containsAll(current.get(index))).isTrue();
            }
            previous = current;
        }
        assertThat(previous).hasSize(500).allMatch(partitions -> partitions.size() == 6);

        var remaining = previous.subList(1, 500);
        var current = assignToEqualMembers(assignor, partitionCounts, 499, remaining);
        IntStream.range(0, 499)
                .forEach(index -> assertThat(current.get(index))
                        .containsAll(remaining.get(index))
                        .hasSizeLessThan(8));
    }

    @Test
    void assignsRangesOfCopartitionedTopicsTogether() {
        SortedMap<UUID, Integer> partitionCounts = new TreeMap<>(Map.of(FIRST_TOPIC, 7, SECOND_TOPIC, 7));
        var first = assignToEqualMembers(new RangeAssignor(), partitionCounts, 3, List.of());
        assertThat(listIndexes(first, FIRST_TOPIC)).containsExactly(List.of(0, 1, 2), List.of(3, 4), List.of(5, 6));
        var second = assignToEqualMembers(new RangeAssignor(), partitionCounts, 5, first);
        assertThat(listIndexes(second, SECOND_TOPIC)).isEqualTo(listIndexes(second, FIRST_TOPIC));
    }

    @ParameterizedTest
    @ValueSource(strings = {"uniform", "range"})
    void assignsRandomSubscriptionsCompletelyEvenlyAndStably(String name) {
        Assignor assignor = Assignor.findAssignor(name).orElseThrow();
        for (int seed = 0; seed < 100; seed++) {
            Random random = new Random(seed);
            List<NavigableSet<PartitionId>> previous = List.of();
            for (int round = 0; round < 5; round++) {
                List<Set<UUID>> subscriptions = Stream.generate(() -> random.ints(random.nextInt(6), 0, 5)
                                .mapToObj(id -> new UUID(0, id))
                                .collect(Collectors.toSet()))
                        .limit(1 + random.nextInt(8))
                        .toList();
                SortedMap<UUID, Integer> partitionCounts = new TreeMap<>();
                subscriptions.stream()
                        .flatMap(Set::stream)
                        .sorted()
                        .forEach(topicId -> partitionCounts.put(topicId, 1 + random.nextInt(12)));
                previous = assignPartitions(assignor, partitionCounts, subscriptions, previous);
                assertThat(assignPartitions(assignor, partitionCounts, subscriptions, previous))
                        .as("seed=%d", seed)
                        .isEqualTo(previous);
                checkBalance(name.equals("range"), subscriptions, previous);
            }
        }
    }

    private static void checkBalance(
            boolean perTopic, List<Set<UUID>> subscriptions, List<NavigableSet<PartitionId>> assignments) {
        for (int owner = 0; owner < assignments.size(); owner++) {
            for (PartitionId partitionId : assignments.get(owner)) {
                assertThat(subscriptions.get(owner)).contains(partitionId.topicId());
                Predicate<PartitionId> counted =
                        other -> !perTopic || other.topicId().equals(partitionId.topicId());
                long ownerLoad = assignments.get(owner).stream().filter(counted).count();
                IntStream.range(0, assignments.size())
                        .filter(other -> subscriptions.get(other).contains(partitionId.topicId()))
                        .forEach(other -> assertThat(assignments.get(other).stream()
                                        .filter(counted)
                                        .count())
                                .isGreaterThanOrEqualTo(ownerLoad - 1));
            }
        }
    }

    private static List<NavigableSet<PartitionId>> assignToEqualMembers(
            Assignor assignor,
            SortedMap<UUID, Integer> partitionCounts,
            int memberCount,
            List<NavigableSet<PartitionId>> previous) {
        return assignPartitions(
                assignor, partitionCounts, Collections.nCopies(memberCount, partitionCounts.keySet()), previous);
    }

    /** Runs the assignor, and checks that every partition has exactly one owner. */
    private static List<NavigableSet<PartitionId>> assignPartitions(
            Assignor assignor,
            SortedMap<UUID, Integer> partitionCounts,
            List<Set<UUID>> subscriptions,
            List<NavigableSet<PartitionId>> previous) {
        var assignments = assignor.assignPartitions(
                partitionCounts,
                IntStream.range(0, subscriptions.size())
                        .mapToObj(index -> new Subscriber(
                                subscriptions.get(index), index < previous.size() ? previous.get(index) : List.of()))
                        .toList());
        assertThat(assignments.stream().flatMap(Set::stream).sorted())
                .isEqualTo(partitionCounts.entrySet().stream()
                        .flatMap(entry -> IntStream.range(0, entry.getValue())
                                .mapToObj(index -> new PartitionId(entry.getKey(), index)))
                        .toList());
        return assignments;
    }

    private static List<List<Integer>> listIndexes(List<NavigableSet<PartitionId>> assignments, UUID topicId) {
        return assignments.stream()
                .map(partitions -> partitions.stream()
                        .filter(partition -> partition.topicId().equals(topicId))
                        .map(PartitionId::index)
                        .toList())
                .toList();
    }
}
