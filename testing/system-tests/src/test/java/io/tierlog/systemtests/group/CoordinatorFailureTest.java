package io.tierlog.systemtests.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.metadata.Topic;
import io.tierlog.systemtests.group.PollingMember.History;
import io.tierlog.systemtests.group.PollingMember.Protocol;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups under load while their coordinator and the object store fail. */
class CoordinatorFailureTest {
    private static final String TOPIC = "events";
    private static final int PARTITION_COUNT = 6;
    private static final List<Protocol> PROTOCOLS = List.of(Protocol.EAGER, Protocol.COOPERATIVE, Protocol.UNIFORM);

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1);

    private final Map<String, History> histories = new TreeMap<>();
    private final AtomicBoolean producing = new AtomicBoolean(true);
    private final List<PollingMember> members = new ArrayList<>();
    private TestClients clients;
    private CompletableFuture<Set<String>> producedValues;

    private void startLoad() throws Exception {
        clients = cluster.start();
        clients.createTopic(new NewTopic(TOPIC, PARTITION_COUNT, (short) 3));
        producedValues = CompletableFuture.supplyAsync(
                this::produceValues, task -> Thread.ofPlatform().daemon().start(task));
        for (Protocol protocol : PROTOCOLS) {
            PollingMember.waitForBalance(PARTITION_COUNT, startMember(protocol), startMember(protocol));
        }
        waitForCommits();
    }

    @AfterEach
    void stopLoad() {
        producing.set(false);
        members.forEach(PollingMember::close);
    }

    @ParameterizedTest(name = "remoteAck={0}")
    @ValueSource(booleans = {true, false})
    void losesNoCommitWhenCoordinatorIsKilledDuringRebalance(boolean remoteAck) throws Exception {
        cluster.setRemoteAckDefault(remoteAck);
        startLoad();
        for (Protocol protocol : PROTOCOLS) {
            String groupId = protocol.name();
            NodeName coordinator = findCoordinator(groupId);
            PollingMember joiner = startMember(protocol);
            // A classic rebalance can be shorter than the polling interval; then the kill comes just after it.
            Conditions.waitUntil(
                    "the new member has joined",
                    () -> describeGroup(groupId).members().size() == 3);
            startMember(protocol);
            cluster.killNodes(coordinator);
            checkAcknowledgedOffsets();
            joiner.close();
            waitForCommits();
            cluster.startNodes(coordinator);
            clients.waitForFullIsr(Topic.OFFSETS_TOPIC_NAME);
            clients.waitForFullIsr(TOPIC);
        }
        checkEveryRecordIsConsumed();
    }

    @Test
    void keepsMembershipThroughFailoverDuringStoreOutage() throws Exception {
        cluster.useLocalAcknowledgements();
        startLoad();
        cluster.getStoreFaults().setRules(FaultRule.injectFault(Fault.RESET));
        List<Integer> revocationCounts =
                members.stream().map(PollingMember::getRevocationCount).toList();
        for (NodeName broker : cluster.listNodes(NodeName.Kind.BROKER)) {
            cluster.killNodes(broker);
            checkAcknowledgedOffsets();
            waitForCommits();
            cluster.startNodes(broker);
            clients.waitForFullIsr(Topic.OFFSETS_TOPIC_NAME);
            clients.waitForFullIsr(TOPIC);
        }
        assertThat(members.stream().map(PollingMember::getRevocationCount)).isEqualTo(revocationCounts);
        for (Protocol protocol : PROTOCOLS) {
            PollingMember joiner = startMember(protocol);
            Conditions.waitUntil(
                    "a new member gets partitions", () -> joiner.getAssignment().size() == 2);
        }
        checkEveryRecordIsConsumed();
    }

    private PollingMember startMember(Protocol protocol) {
        History history = histories.computeIfAbsent(protocol.name(), _ -> new History());
        members.add(new PollingMember(clients, protocol.createSettings(protocol.name()), TOPIC, history));
        return members.getLast();
    }

    /** Produces until {@link #producing} is cleared, and returns the acknowledged values. */
    private Set<String> produceValues() {
        Set<String> values = ConcurrentHashMap.newKeySet();
        try (var producer = clients.createProducer(Map.of())) {
            for (int sequence = 0; producing.get(); sequence++) {
                String value = Integer.toString(sequence);
                producer.send(new ProducerRecord<>(TOPIC, sequence % PARTITION_COUNT, null, value), (_, failure) -> {
                    if (failure == null) {
                        values.add(value);
                    }
                });
                LockSupport.parkNanos(Duration.ofMillis(2).toNanos());
            }
        }
        return values;
    }

    private void waitForCommits() throws Exception {
        for (History history : histories.values()) {
            long expectedCount = history.commitCount.get() + 20;
            Conditions.waitUntil(
                    "the group commits",
                    () -> history.commitCount.get() >= expectedCount || !history.violations.isEmpty());
            assertThat(history.violations).isEmpty();
        }
    }

    private void checkAcknowledgedOffsets() throws Exception {
        for (var entry : histories.entrySet()) {
            Map<TopicPartition, Long> acknowledgedOffsets = Map.copyOf(entry.getValue().acknowledgedOffsets);
            var storedOffsets = clients.getAdmin()
                    .listConsumerGroupOffsets(entry.getKey())
                    .partitionsToOffsetAndMetadata()
                    .get();
            acknowledgedOffsets.forEach((partition, offset) ->
                    assertThat(storedOffsets.get(partition).offset()).isGreaterThanOrEqualTo(offset));
        }
    }

    private void checkEveryRecordIsConsumed() throws Exception {
        producing.set(false);
        Set<String> expectedValues = producedValues.get();
        assertThat(expectedValues).hasSizeGreaterThan(100);
        for (var entry : histories.entrySet()) {
            History history = entry.getValue();
            Conditions.waitUntil(
                    entry.getKey() + " has read every record",
                    () -> history.values.containsAll(expectedValues) || !history.violations.isEmpty());
            assertThat(history.violations).isEmpty();
        }
        checkAcknowledgedOffsets();
    }

    private NodeName findCoordinator(String groupId) throws Exception {
        return NodeName.nameBroker(describeGroup(groupId).coordinator().id());
    }

    private ConsumerGroupDescription describeGroup(String groupId) throws Exception {
        return clients.getAdmin()
                .describeConsumerGroups(List.of(groupId))
                .all()
                .get()
                .get(groupId);
    }
}
