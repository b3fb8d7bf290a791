package io.tierlog.systemtests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.common.OffsetRange;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.recovery.TakeoverWorkload.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Checks what clients have sent and received across a takeover under load. It takes minutes, and runs only with {@code -Dstandby.seed=N}. */
class StandbyHistoryTest extends StandbyFixture {
    private static final Duration MAX_DELAY = Duration.ofSeconds(Long.getLong("standby.delay.seconds", 15));
    private static final Duration LOAD_DURATION = Duration.ofSeconds(Long.getLong("standby.load.seconds", 60));

    /** With several brokers, one is killed and restarted during the load. */
    private static final int BROKER_COUNT = Integer.getInteger("standby.nodes", 3);

    private TakeoverWorkload workload;
    private JsonNode status;
    private JsonNode report;

    @Test
    @EnabledIfSystemProperty(named = "standby.seed", matches = "\\d+")
    void keepsThePromisesOfATakeover() throws Exception {
        firstSite.setBrokerCount(BROKER_COUNT).setNodeSetting("deletion.delay.ms", "0");
        workload = secondSite.addResource(new TakeoverWorkload(startFirstSite(MAX_DELAY), BROKER_COUNT));
        Thread.sleep(LOAD_DURATION.dividedBy(2));
        if (BROKER_COUNT > 1) {
            firstSite.killNodes(NodeName.nameBroker(1));
            firstSite.startNodes(NodeName.nameBroker(1));
        }
        Thread.sleep(LOAD_DURATION.dividedBy(2));
        replicator.stopDelivery();
        firstSite.killNodes();
        workload.close();

        status = runStandby(secondSite, "status", "--json").parseJson();
        report = runStandby(secondSite, "promote", "--wait-seconds=0", "--json").parseJson();
        replicator.resumeDelivery();
        replicator.deliverPendingChanges();

        TestClients clients = secondSite.getClients();
        for (TopicPartition partition : TakeoverWorkload.PARTITIONS) {
            workload.writeRecord(clients, partition);
        }
        Map<Position, String> keptValues = readPartitions(clients, "read_uncommitted");
        keptValues.forEach(workload::addObservation);
        checkLoss(keptValues.keySet());
        checkTransactions(readPartitions(clients, "read_committed"));
        checkGroup(clients, keptValues.keySet());
        checkFence();
        assertThat(readPartitions(clients, "read_uncommitted")).isEqualTo(keptValues);
        secondSite.runCommand("verify").requireSuccess();
        assertThat(workload.valuesByPosition)
                .allSatisfy((_, values) -> assertThat(values).hasSize(1));
    }

    private void checkLoss(Set<Position> keptPositions) throws Exception {
        long completeTimeMs = status.get("completeTimeMs").asLong(0);
        Set<String> exportedValues = runStandby(secondSite, "export", "--topic=events")
                .stdout()
                .lines()
                .collect(Collectors.toSet());
        List<Position> lostPositions = workload.acknowledgementTimesMs.keySet().stream()
                .filter(position -> !keptPositions.contains(position))
                .toList();
        System.out.printf(
                "acknowledgedCount=%d, lostCount=%d, transactionCount=%d, lagMs=%s%n",
                workload.acknowledgementTimesMs.size(),
                lostPositions.size(),
                workload.transactions.size(),
                status.get("lagMs"));
        assertThat(lostPositions).isNotEmpty();
        for (Position position : lostPositions) {
            JsonNode shown = findSurvey(status, position.partition());
            boolean isListed = isInRanges(shown.path("lostRanges"), position)
                    || (position.offset() >= shown.path("endOffset").asLong()
                            && position.offset() < shown.path("knownEndOffset").asLong());
            assertThat(isListed || workload.acknowledgementTimesMs.get(position) >= completeTimeMs)
                    .as("%s covers the loss of %s", status, position)
                    .isTrue();
            JsonNode reported = findSurvey(report, position.partition());
            assertThat(isInRanges(reported.path("lostRanges"), position)
                            || position.offset() >= reported.path("endOffset").asLong())
                    .as("%s covers the loss of %s", reported, position)
                    .isTrue();
            if (position.partition().topic().equals("events")) {
                assertThat(exportedValues.containsAll(workload.valuesByPosition.get(position)))
                        .as("the export has %s", position)
                        .isTrue();
            }
        }
    }

    private void checkTransactions(Map<Position, String> visibleValues) {
        Map<String, Position> positionsByValue = new HashMap<>();
        visibleValues.forEach((position, value) -> positionsByValue.put(value, position));
        assertThat(positionsByValue).as("no value is stored twice").hasSameSizeAs(visibleValues);
        int wholeCount = 0;
        int tornCount = 0;
        for (TakeoverWorkload.Transaction transaction : workload.transactions) {
            List<Position> positions = transaction.values().stream()
                    .filter(positionsByValue::containsKey)
                    .map(positionsByValue::get)
                    .toList();
            if (!transaction.commits()) {
                assertThat(positions)
                        .as("the visible records of %s", transaction)
                        .isEmpty();
            } else if (positions.size() == transaction.values().size()) {
                wholeCount++;
            } else if (!positions.isEmpty()) {
                tornCount++;
                assertThat(positions)
                        .as("the reported records of %s in %s", transaction, report)
                        .allMatch(position -> report.get("tornTransactions")
                                .valueStream()
                                .anyMatch(producer -> isInRange(
                                        producer.get("offsets")
                                                .path(position.partition().toString()),
                                        position)));
            }
        }
        System.out.printf("wholeCount=%d, tornCount=%d%n", wholeCount, tornCount);
        assertThat(wholeCount).isPositive();
    }

    /** The group resumes at one of its commits, no older than the reported time, and gets every kept record from there on. */
    private void checkGroup(TestClients clients, Set<Position> keptPositions) throws Exception {
        Map<TopicPartition, OffsetAndMetadata> offsets = clients.getAdmin()
                .listConsumerGroupOffsets(TakeoverWorkload.GROUP_ID)
                .partitionsToOffsetAndMetadata()
                .get();
        workload.commitTimesMs.forEach((position, timeMs) -> {
            if (timeMs < status.get("completeTimeMs").asLong(0)) {
                assertThat(offsets.get(position.partition()).offset()).isGreaterThanOrEqualTo(position.offset());
            }
        });
        offsets.forEach((partition, offset) ->
                assertThat(workload.attemptedCommits).contains(new Position(partition, offset.offset())));
        try (var consumer = clients.createConsumer(Map.of(
                "group.id",
                TakeoverWorkload.GROUP_ID,
                "enable.auto.commit",
                false,
                "auto.offset.reset",
                offsets.size() == TakeoverWorkload.EVENT_PARTITIONS.size() ? "none" : "earliest"))) {
            consumer.subscribe(List.of("events"));
            assertThat(pollToEnd(clients, consumer, TakeoverWorkload.EVENT_PARTITIONS)
                            .keySet())
                    .isEqualTo(keptPositions.stream()
                            .filter(position -> TakeoverWorkload.EVENT_PARTITIONS.contains(position.partition())
                                    && position.offset()
                                            >= offsets.getOrDefault(position.partition(), new OffsetAndMetadata(0))
                                                    .offset())
                            .collect(Collectors.toSet()));
        }
    }

    /** The old bucket returns, the repeated command fences it, and then the old nodes start. */
    private void checkFence() throws Exception {
        firstSite.startNodes(NodeName.STORE);
        assertThat(runStandby(secondSite, "promote", "--json")
                        .parseJson()
                        .get("fenced")
                        .asBoolean())
                .isTrue();
        firstSite.launchNodes();
        assertNoAcknowledgement(TakeoverWorkload.EVENT_PARTITIONS.getFirst());
        replicator.deliverPendingChanges();
    }

    private static Map<Position, String> readPartitions(TestClients clients, String isolationLevel) throws Exception {
        try (var consumer = clients.createConsumer(Map.of("isolation.level", isolationLevel))) {
            consumer.assign(TakeoverWorkload.PARTITIONS);
            consumer.seekToBeginning(TakeoverWorkload.PARTITIONS);
            return pollToEnd(clients, consumer, TakeoverWorkload.PARTITIONS);
        }
    }

    private static Map<Position, String> pollToEnd(
            TestClients clients, KafkaConsumer<String, String> consumer, List<TopicPartition> partitions)
            throws Exception {
        List<Position> endPositions = new ArrayList<>();
        for (TopicPartition partition : partitions) {
            endPositions.add(new Position(partition, clients.getOffset(partition, OffsetSpec.latest())));
        }
        Map<Position, String> values = new HashMap<>();
        long deadlineNanos = System.nanoTime() + Conditions.TIMEOUT.toNanos();
        while (consumer.assignment().isEmpty()
                || endPositions.stream().anyMatch(end -> consumer.position(end.partition()) < end.offset())) {
            assertThat(deadlineNanos - System.nanoTime())
                    .as("the remaining time for reaching %s", endPositions)
                    .isPositive();
            consumer.poll(Duration.ofMillis(200))
                    .forEach(record -> values.put(Position.fromRecord(record), record.value()));
        }
        return values;
    }

    private static JsonNode findSurvey(JsonNode result, TopicPartition partition) {
        return result.get("partitions")
                .valueStream()
                .filter(survey -> survey.get("topic").asText().equals(partition.topic())
                        && survey.at("/partitionId/index").asInt() == partition.partition())
                .findFirst()
                .orElseThrow();
    }

    private static boolean isInRanges(JsonNode ranges, Position position) {
        return ranges.valueStream().anyMatch(range -> isInRange(range, position));
    }

    private static boolean isInRange(JsonNode range, Position position) {
        return new OffsetRange(
                        range.path("startOffset").asLong(),
                        range.path("endOffset").asLong())
                .containsOffset(position.offset());
    }
}
