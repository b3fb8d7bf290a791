package io.tierlog.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.server.BrokerProcess;
import io.tierlog.server.operator.BrokerDescription;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.systemtests.harness.CommandResult;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.NoReassignmentInProgressException;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The requests whose effects need several brokers, or a stopped one. */
class ReplicaOperationsTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);
    private static final List<String> VALUES =
            IntStream.range(0, 100).mapToObj(index -> "event-" + index).toList();

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1);

    @ParameterizedTest(name = "remoteAck={0}")
    @ValueSource(booleans = {true, false})
    void movesReplicasAndCancelsAMove(boolean remoteAck) throws Exception {
        cluster.setRemoteAckDefault(remoteAck);
        TestClients clients = cluster.setBrokerCount(4).start();
        Admin admin = clients.getAdmin();
        clients.createTopic(new NewTopic(PARTITION.topic(), Map.of(0, List.of(1, 2, 3))));
        clients.produceValues(PARTITION, VALUES);
        clients.flushTopic(PARTITION.topic());

        cluster.stopNodes(NodeName.nameBroker(4));
        Conditions.waitUntil(
                "broker 4 has left the metadata",
                () -> admin.describeCluster().nodes().get().size() == 3);
        reassignPartition(admin, List.of(4, 2, 3));
        assertThat(admin.listPartitionReassignments()
                        .reassignments()
                        .get()
                        .get(PARTITION)
                        .addingReplicas())
                .containsExactly(4);
        cancelReassignment(admin);
        assertThat(admin.listPartitionReassignments().reassignments().get()).isEmpty();
        assertThat(clients.describePartition(PARTITION).replicas()).containsExactlyInAnyOrder(1, 2, 3);
        assertThatThrownBy(() -> cancelReassignment(admin)).hasCauseInstanceOf(NoReassignmentInProgressException.class);

        cluster.startNodes();
        reassignPartition(admin, List.of(4, 2, 3));
        Conditions.waitUntil(
                "the move has finished",
                () -> admin.listPartitionReassignments().reassignments().get().isEmpty());
        assertThat(clients.describePartition(PARTITION).isr()).containsExactlyInAnyOrder(2, 3, 4);
        assertThat(admin.describeLogDirs(List.of(4))
                        .allDescriptions()
                        .get()
                        .get(4)
                        .values())
                .singleElement()
                .satisfies(directory -> assertThat(
                                directory.replicaInfos().get(PARTITION).size())
                        .as("the uploaded records are not copied")
                        .isZero());

        reassignPartition(admin, List.of(3, 2, 4));
        admin.electLeaders(ElectionType.PREFERRED, null).all().get();
        assertThat(clients.describePartition(PARTITION).leaderId()).isEqualTo(3);
        assertThat(clients.readValues(PARTITION)).isEqualTo(VALUES);
    }

    @Test
    void servesAConsumerFromTheFollowerInItsRack() throws Exception {
        TestClients clients = cluster.start();
        NodeName follower = NodeName.nameBroker(3);
        cluster.stopNodes(follower);
        Files.writeString(
                cluster.getDirectory().getNode(follower).getConfigFile(), "\nrack=north\n", StandardOpenOption.APPEND);
        cluster.startNodes(follower);
        RawTopic topic = RawTopic.create(clients, 1, Map.of());
        TopicPartition partition = new TopicPartition(topic.name(), 0);
        List<String> values = Collections.nCopies(100, "x".repeat(10_000));
        clients.produceValues(partition, values);

        try (RawConnection leader = new RawConnection(cluster.getLayout().getAddress(NodeName.nameBroker(1)))) {
            var redirect = fetchFromRack(leader, topic, "north", 0);
            assertThat(redirect.preferredReadReplica()).isEqualTo(3);
            assertThat(RawTopic.readValues(redirect)).isEmpty();
            assertThat(fetchFromRack(leader, topic, "south", 0).preferredReadReplica())
                    .isEqualTo(-1);

            var withoutEpoch = fetchFromRack(leader, topic, "north", -1);
            assertThat(withoutEpoch.preferredReadReplica()).isEqualTo(-1);
            assertThat(RawTopic.readValues(withoutEpoch)).isNotEmpty();
        }
        try (KafkaConsumer<String, String> consumer = clients.createConsumer(Map.of("client.rack", "north"))) {
            consumer.assign(List.of(partition));
            consumer.seek(partition, 0);
            List<String> received = new ArrayList<>();
            Conditions.waitUntil("all records have arrived", () -> {
                consumer.poll(Duration.ofMillis(200)).forEach(record -> received.add(record.value()));
                return received.size() >= values.size();
            });
            assertThat(received).isEqualTo(values);
        }
        BrokerDescription description = clients.getOperatorClient()
                .sendRequest(cluster.getLayout().getAddress(follower), new OperatorRequest.DescribeBroker());
        assertThat(description.metrics().get("client_sent_bytes_total")).isGreaterThan(1_000_000);
        try (RawConnection replica = new RawConnection(cluster.getLayout().getAddress(follower))) {
            Conditions.waitUntil(
                    "the follower serves a fetch without a leader epoch",
                    () -> !RawTopic.readValues(fetchFromRack(replica, topic, "north", -1))
                            .isEmpty());
        }
    }

    @ParameterizedTest(name = "remoteAck={0}")
    @ValueSource(booleans = {true, false})
    void servesExistingTopicsAndReportsUnknownOutcomesWithoutAController(boolean remoteAck) throws Exception {
        cluster.setRemoteAckDefault(remoteAck);
        TestClients clients = cluster.start();
        RawTopic topic = RawTopic.create(clients, 1, Map.of());
        try (RawConnection connection = new RawConnection(cluster.getLayout().getAddress(NodeName.nameBroker(1)))) {
            topic.produceBatch(connection, 0, RawTopic.createBatch("before"));
            cluster.killNodes(NodeName.nameController(1));

            MetadataResponseData metadata = connection.call(new MetadataRequestData().setTopics(null), 12);
            assertThat(metadata.topics()
                            .find(topic.name())
                            .partitions()
                            .getFirst()
                            .leaderId())
                    .isEqualTo(1);
            assertThat(connection
                            .<InitProducerIdResponseData>call(
                                    new InitProducerIdRequestData().setTransactionalId(null), 4)
                            .errorCode())
                    .isZero();
            assertThat(topic.produceBatch(connection, 0, RawTopic.createBatch("after")))
                    .isEqualTo(1);

            CreateTopicsRequestData create = new CreateTopicsRequestData();
            create.topics()
                    .add(new CreateTopicsRequestData.CreatableTopic()
                            .setName("new")
                            .setNumPartitions(1)
                            .setReplicationFactor((short) 3));
            assertThat(connection
                            .<CreateTopicsResponseData>call(create, 7)
                            .topics()
                            .find("new")
                            .errorCode())
                    .isEqualTo(Errors.REQUEST_TIMED_OUT.code());
            DeleteTopicsResponseData deletion =
                    connection.call(new DeleteTopicsRequestData().setTopicNames(List.of(topic.name())), 5);
            assertThat(deletion.responses().find(topic.name()).errorCode()).isEqualTo(Errors.REQUEST_TIMED_OUT.code());
        }
        assertThat(clients.getOperatorClient()
                        .sendRequest(new OperatorRequest.DescribeCluster())
                        .controllerReachable())
                .isFalse();
    }

    @Test
    void recoversAPartitionThatLostEveryCopyOfItsTail() throws Exception {
        TestClients clients = cluster.useLocalAcknowledgements().start();
        clients.createTopic(new NewTopic(PARTITION.topic(), 1, (short) 3));
        clients.produceValues(PARTITION, VALUES);
        clients.flushTopic(PARTITION.topic());
        cluster.refuseTailObjects();
        clients.produceValues(PARTITION, List.of("lost"));
        String[] command = {
            "partition", "recover", "--topic", PARTITION.topic(), "--partition", "0", "--json", "--accept-data-loss"
        };
        cluster.runCommand(command).requireExitCode(1);

        cluster.eraseNodes(cluster.listNodes(NodeName.Kind.BROKER));
        cluster.getStoreFaults().setRules();
        cluster.startNodes();
        Conditions.waitUntil(
                "the partition is read-only",
                () -> clients.describePartition(PARTITION).readOnly());
        cluster.runCommand(Arrays.copyOf(command, command.length - 1)).requireExitCode(2);
        long gapEndOffset = cluster.runCommand(command)
                .requireSuccess()
                .parseJson()
                .get("gapEndOffset")
                .asLong();

        assertThat(gapEndOffset).isEqualTo(VALUES.size() + RemoteLog.MIN_RESERVED_OFFSET_COUNT);
        assertThat(clients.produceValues(PARTITION, List.of("resumed"))).containsExactly(gapEndOffset);
        assertThat(clients.readValues(PARTITION))
                .isEqualTo(Stream.concat(VALUES.stream(), Stream.of("resumed")).toList());
    }

    @Test
    void recoversAllReadOnlyPartitionsOfATopicOrTheCluster() throws Exception {
        TestClients clients = cluster.useLocalAcknowledgements().start();
        List<TopicPartition> partitions =
                List.of(PARTITION, new TopicPartition(PARTITION.topic(), 1), new TopicPartition("other", 0));
        clients.createTopic(new NewTopic(PARTITION.topic(), 2, (short) 3));
        clients.createTopic(new NewTopic("other", 1, (short) 3));
        cluster.refuseTailObjects();
        for (TopicPartition partition : partitions) {
            clients.produceValues(partition, List.of("lost"));
        }
        assertThat(recoverPartitions("--all").requireSuccess().parseJson()).isEmpty();

        cluster.eraseNodes(cluster.listNodes(NodeName.Kind.BROKER));
        cluster.getStoreFaults().setRules();
        cluster.startNodes();
        for (TopicPartition partition : partitions) {
            Conditions.waitUntil(
                    partition + " is read-only",
                    () -> clients.describePartition(partition).readOnly());
        }
        recoverPartitions("--topic", "other").requireExitCode(2);
        recoverPartitions("--all", "--partition", "0").requireExitCode(2);
        recoverPartitions("--all", "--topic", "unknown").requireExitCode(1);

        assertThat(recoverPartitions("--all", "--topic", "other")
                        .requireSuccess()
                        .parseJson()
                        .findValuesAsText("topic"))
                .containsExactly("other");
        assertThat(recoverPartitions("--all").requireSuccess().parseJson().findValuesAsText("topic"))
                .containsExactly(PARTITION.topic(), PARTITION.topic());
        for (TopicPartition partition : partitions) {
            assertThat(clients.produceValues(partition, List.of("resumed")))
                    .containsExactly(RemoteLog.MIN_RESERVED_OFFSET_COUNT);
        }
    }

    private CommandResult recoverPartitions(String... options) throws Exception {
        return cluster.runCommand(
                Stream.concat(Stream.of("partition", "recover", "--accept-data-loss", "--json"), Stream.of(options))
                        .toArray(String[]::new));
    }

    @Test
    void refusesASecondBrokerOnTheSameDataDirectory() throws Exception {
        cluster.setBrokerCount(1).start();
        NodeConfig config = NodeConfig.load(
                cluster.getDirectory().getNode(NodeName.nameBroker(1)).getConfigFile());
        assertThatThrownBy(() -> BrokerProcess.start(config))
                .hasMessageContaining("Another node is using data.directory");
    }

    private static void reassignPartition(Admin admin, List<Integer> replicas) throws Exception {
        admin.alterPartitionReassignments(Map.of(PARTITION, Optional.of(new NewPartitionReassignment(replicas))))
                .all()
                .get();
    }

    private static void cancelReassignment(Admin admin) throws Exception {
        admin.alterPartitionReassignments(Map.of(PARTITION, Optional.empty()))
                .all()
                .get();
    }

    private static FetchResponseData.PartitionData fetchFromRack(
            RawConnection connection, RawTopic topic, String rack, int leaderEpoch) throws Exception {
        var request = topic.createFetch(0, 0).setRackId(rack);
        request.topics().getFirst().partitions().getFirst().setCurrentLeaderEpoch(leaderEpoch);
        return RawTopic.listPartitions(connection.call(request, 11)).getFirst();
    }
}
