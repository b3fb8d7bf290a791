package io.tierlog.systemtests.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.systemtests.group.PollingMember.Protocol;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Consumers of a topic with {@code remote.ack.enable} during a store outage. */
class RemoteCommitTest {
    private static final String TOPIC = "invoices";
    private static final int COMMIT_COUNT = 100;
    private static final Duration STORE_LATENCY = Duration.ofMillis(200);
    private static final List<Protocol> PROTOCOLS = List.of(Protocol.EAGER, Protocol.COOPERATIVE, Protocol.UNIFORM);

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1);

    private final List<KafkaConsumer<String, String>> members = new ArrayList<>();
    private final Map<String, Set<String>> valuesByGroupId = new HashMap<>();
    private TestClients clients;

    @AfterEach
    void closeMembers() {
        members.forEach(member -> member.close(CloseOptions.timeout(Duration.ZERO)));
    }

    @Test
    void rebalancesAndReadsWhileNoCommitIsAcknowledged() throws Exception {
        clients = cluster.start();
        clients.createTopic(new NewTopic(TOPIC, 2, (short) 3).configs(Map.of("remote.ack.enable", "true")));
        produceValue("before");
        PROTOCOLS.forEach(this::startMember);
        waitForValue("before");
        cluster.getStoreFaults().setRules(FaultRule.injectFault(Fault.RESET));

        try (var committer = clients.createConsumer(Map.of("group.id", "manual", "enable.auto.commit", false))) {
            Map<TopicPartition, OffsetAndMetadata> offsets =
                    Map.of(new TopicPartition(TOPIC, 0), new OffsetAndMetadata(1));
            assertThatThrownBy(() -> committer.commitSync(offsets, Duration.ofSeconds(3)))
                    .isInstanceOf(TimeoutException.class);

            PROTOCOLS.forEach(this::startMember);
            waitForAssignments(1);
            produceValue("shared");
            waitForValue("shared");

            List<KafkaConsumer<String, String>> leavingMembers = members.subList(PROTOCOLS.size(), members.size());
            leavingMembers.forEach(KafkaConsumer::unsubscribe);
            leavingMembers.forEach(member -> member.close(CloseOptions.timeout(Duration.ofSeconds(1))));
            leavingMembers.clear();
            waitForAssignments(2);
            produceValue("returned");
            waitForValue("returned");

            cluster.getStoreFaults().setRules();
            committer.commitSync(offsets);
            assertThat(committer.committed(offsets.keySet())).isEqualTo(offsets);
        }
    }

    /** A commit of 1,100 partitions is handled on the background thread. */
    @ParameterizedTest
    @CsvSource({"0, 2, 1, 3, false", "0, 1, 1, 1, true", "1, 1, 1, 1, true", "0, 1100, 1100, 1, true"})
    void sharesUploadsBetweenTheAsynchronousCommitsOfOneConsumer(
            int readerCount,
            int partitionCount,
            int committedPartitionCount,
            short replicationFactor,
            boolean hasStoreLatency)
            throws Exception {
        clients = cluster.setReaderCount(readerCount).start();
        clients.createTopic(
                new NewTopic(TOPIC, partitionCount, replicationFactor).configs(Map.of("remote.ack.enable", "true")));
        Set<TopicPartition> partitions = IntStream.range(0, committedPartitionCount)
                .mapToObj(index -> new TopicPartition(TOPIC, index))
                .collect(Collectors.toSet());
        try (var committer = (readerCount == 0 ? clients : cluster.createReaderClients())
                .createConsumer(Map.of("group.id", "manual", "enable.auto.commit", false))) {
            committer.commitSync(createOffsets(partitions, 0));
            if (hasStoreLatency) {
                cluster.getStoreFaults().setRules(FaultRule.addLatency(STORE_LATENCY));
            }
            int previousObjectCount = cluster.listObjects("tail/").size();
            List<Exception> failures = new ArrayList<>();

            for (int offset = 1; offset < COMMIT_COUNT; offset++) {
                committer.commitAsync(createOffsets(partitions, offset), (_, failure) -> failures.add(failure));
            }
            committer.commitSync(createOffsets(partitions, COMMIT_COUNT));

            assertThat(failures).hasSize(COMMIT_COUNT - 1).containsOnlyNulls();
            assertThat(committer.committed(partitions)).isEqualTo(createOffsets(partitions, COMMIT_COUNT));
            assertThat(cluster.listObjects("tail/").size() - previousObjectCount)
                    .isLessThan(COMMIT_COUNT / 2);
        }
    }

    private static Map<TopicPartition, OffsetAndMetadata> createOffsets(Set<TopicPartition> partitions, long offset) {
        return partitions.stream()
                .collect(Collectors.toMap(partition -> partition, _ -> new OffsetAndMetadata(offset)));
    }

    /** Applications and Kafka Streams expect that exception in a rebalance, and treat others as fatal. */
    @Test
    void failsTheCommitOfARebalancingMemberWithCommitFailedException() throws Exception {
        clients = cluster.start();
        clients.createTopic(new NewTopic(TOPIC, 2, (short) 3).configs(Map.of("remote.ack.enable", "true")));
        for (Protocol protocol : List.of(Protocol.EAGER, Protocol.UNIFORM)) {
            members.add(clients.createConsumer(protocol.createSettings(protocol.name())));
            members.getLast().subscribe(List.of(TOPIC));
        }
        Conditions.waitUntil("each member has both partitions", () -> {
            members.forEach(member -> member.poll(Duration.ofMillis(20)));
            return members.stream().allMatch(member -> member.assignment().size() == 2);
        });
        List<KafkaConsumer<String, String>> committers = List.copyOf(members);
        cluster.getStoreFaults().setRules(FaultRule.injectFault(Fault.RESET));

        try (var _ = new PollingMember(
                        clients, Protocol.EAGER.createSettings("EAGER"), TOPIC, new PollingMember.History());
                var _ = new PollingMember(
                        clients, Protocol.UNIFORM.createSettings("UNIFORM"), TOPIC, new PollingMember.History())) {
            Map<TopicPartition, OffsetAndMetadata> offsets =
                    Map.of(new TopicPartition(TOPIC, 0), new OffsetAndMetadata(0));
            for (KafkaConsumer<String, String> committer : committers) {
                assertThatThrownBy(() -> committer.commitSync(offsets)).isInstanceOf(CommitFailedException.class);
            }
            committers.forEach(KafkaConsumer::unsubscribe);
        }
    }

    private void startMember(Protocol protocol) {
        Map<String, Object> settings = protocol.createSettings(protocol.name());
        settings.putAll(Map.of("enable.auto.commit", true, "auto.commit.interval.ms", 500));
        members.add(clients.createConsumer(settings));
        members.getLast().subscribe(List.of(TOPIC));
        valuesByGroupId.putIfAbsent(protocol.name(), new HashSet<>());
    }

    /** Writes with {@code acks=1}, which does not wait for the store. */
    private void produceValue(String value) throws Exception {
        try (var producer = clients.createProducer(Map.of("acks", "1", "enable.idempotence", false))) {
            for (int partition = 0; partition < 2; partition++) {
                producer.send(new ProducerRecord<>(TOPIC, partition, null, value + partition))
                        .get();
            }
        }
    }

    private void waitForAssignments(int partitionCount) throws Exception {
        Conditions.waitUntil("each member has partitionCount=" + partitionCount, () -> {
            pollMembers();
            return members.stream().allMatch(member -> member.assignment().size() == partitionCount);
        });
    }

    private void waitForValue(String value) throws Exception {
        Conditions.waitUntil("each group has read value=" + value, () -> {
            pollMembers();
            return valuesByGroupId.values().stream()
                    .allMatch(values -> values.containsAll(List.of(value + 0, value + 1)));
        });
    }

    private void pollMembers() {
        for (int index = 0; index < members.size(); index++) {
            Set<String> values =
                    valuesByGroupId.get(PROTOCOLS.get(index % PROTOCOLS.size()).name());
            members.get(index).poll(Duration.ofMillis(20)).forEach(consumed -> values.add(consumed.value()));
        }
    }
}
