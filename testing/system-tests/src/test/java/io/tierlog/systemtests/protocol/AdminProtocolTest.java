package io.tierlog.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.metadata.Topic;
import io.tierlog.server.operator.OperatorProtocol;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.EOFException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ShareGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ShareGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Version negotiation, metadata, the administrative requests and the refusals. */
class AdminProtocolTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private static TestClients clients;
    private static Admin admin;

    private RawTopic topic;
    private RawConnection connection;

    @BeforeAll
    static void startCluster() throws Exception {
        clients = CLUSTER.setControllerCount(1).start();
        admin = clients.getAdmin();
    }

    @BeforeEach
    void createTopic() throws Exception {
        topic = RawTopic.create(clients, 3, Map.of("retention.ms", "86400000"));
        connection = CLUSTER.addResource(new RawConnection(CLUSTER.getLayout().getAddress(NodeName.nameBroker(2))));
    }

    @Test
    void advertisesTheMinimumVersionsThatOldClientsProbe() throws Exception {
        ApiVersionsResponseData response = connection.call(new ApiVersionsRequestData(), 0);
        for (ApiKeys apiKey : List.of(
                ApiKeys.PRODUCE,
                ApiKeys.METADATA,
                ApiKeys.FIND_COORDINATOR,
                ApiKeys.INIT_PRODUCER_ID,
                ApiKeys.API_VERSIONS)) {
            assertThat(response.apiKeys().find(apiKey.id).minVersion())
                    .as(apiKey.name)
                    .isZero();
        }
        assertThat(response.apiKeys().find(ApiKeys.PRODUCE.id).maxVersion())
                .isEqualTo(ApiKeys.PRODUCE.latestVersion(false));
        assertThat(response.apiKeys().find(ApiKeys.FETCH.id).minVersion()).isEqualTo((short) 4);
        assertThat(response.apiKeys().find(OperatorProtocol.API_KEY)).isNull();
    }

    @Test
    void answersAFutureApiVersionsRequestInTheOldestSchema() throws Exception {
        connection.sendFrame(HexFormat.of().parseHex("0012" + "0063" + "00000005" + "ffff" + "00"));
        ByteBuffer frame = connection.receiveFrame();
        assertThat(frame.getInt()).isEqualTo(5);
        ApiVersionsResponseData response = new ApiVersionsResponseData(new ByteBufferAccessor(frame), (short) 0);
        assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.UNSUPPORTED_VERSION);
        assertThat(response.apiKeys().find(ApiKeys.API_VERSIONS.id).maxVersion())
                .isEqualTo((short) 5);
    }

    @Test
    void tellsAClientThatExpectsAnotherBrokerToBootstrapAgain() throws Exception {
        ApiVersionsRequestData request = new ApiVersionsRequestData()
                .setClientSoftwareName("test")
                .setClientSoftwareVersion("1")
                .setClusterId(admin.describeCluster().clusterId().get());
        assertThat(connection
                        .<ApiVersionsResponseData>call(request.setNodeId(2), 5)
                        .errorCode())
                .isZero();
        assertThat(connection
                        .<ApiVersionsResponseData>call(request.setNodeId(1), 5)
                        .errorCode())
                .isEqualTo(Errors.REBOOTSTRAP_REQUIRED.code());
    }

    @Test
    void closesTheConnectionAfterAnUnknownRequestType() throws Exception {
        connection.sendFrame(HexFormat.of().parseHex("03e7" + "0000" + "00000005" + "ffff"));
        assertThatThrownBy(connection::receiveFrame).isInstanceOf(EOFException.class);
    }

    @Test
    void describesTopicsInEveryMetadataVersion() throws Exception {
        for (short version : ApiKeys.METADATA.allVersions()) {
            MetadataResponseData response = connection.call(topic.createMetadata(), version);
            assertThat(response.brokers()).extracting(broker -> broker.nodeId()).containsExactly(1, 2, 3);
            assertThat(response.controllerId()).isEqualTo(version == 0 ? -1 : 2);
            assertThat(response.topics().find(topic.name()).partitions())
                    .hasSize(3)
                    .allSatisfy(partition -> {
                        assertThat(partition.leaderId()).isEqualTo(1);
                        assertThat(partition.isrNodes()).containsExactlyInAnyOrder(1, 2, 3);
                        assertThat(partition.leaderEpoch() >= 0).isEqualTo(version >= 7);
                    });
        }
        // Version 0 asks for all topics with an empty list, and kafka-python sends it behind ApiVersions.
        connection.sendRequest(new ApiVersionsRequestData(), 0);
        connection.sendRequest(new MetadataRequestData(), 0);
        assertThat(connection.<ApiVersionsResponseData>receiveResponse().errorCode())
                .isZero();
        assertThat(connection.<MetadataResponseData>receiveResponse().topics().find(topic.name()))
                .isNotNull();
        assertThat(connection
                        .<MetadataResponseData>call(new MetadataRequestData(), 1)
                        .topics())
                .isEmpty();
    }

    @Test
    void reportsUnknownAndInvalidTopicsWithoutCreatingThem() throws Exception {
        for (int attempt = 0; attempt < 2; attempt++) {
            MetadataResponseData unknown =
                    connection.call(new RawTopic("missing", Uuid.ZERO_UUID).createMetadata(), 12);
            assertThat(unknown.topics().find("missing").errorCode())
                    .isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
        }
        MetadataResponseData invalid = connection.call(new RawTopic("a b", Uuid.ZERO_UUID).createMetadata(), 12);
        assertThat(invalid.topics().find("a b").errorCode()).isEqualTo(Errors.INVALID_TOPIC_EXCEPTION.code());
        assertFailure(
                admin.describeTopics(TopicCollection.ofTopicIds(List.of(Uuid.randomUuid())))
                        .allTopicIds(),
                Errors.UNKNOWN_TOPIC_ID,
                "");
        assertThat(admin.describeTopics(TopicCollection.ofTopicIds(List.of(topic.topicId())))
                        .allTopicIds()
                        .get()
                        .get(topic.topicId())
                        .name())
                .isEqualTo(topic.name());
    }

    @Test
    void createsAndDeletesTopicsInEveryVersion() throws Exception {
        Set<Uuid> topicIds = new HashSet<>();
        String name = topic.name() + "-again";
        for (short version = 2; version <= 7; version++) {
            CreateTopicsRequestData create = new CreateTopicsRequestData();
            create.topics()
                    .add(new CreateTopicsRequestData.CreatableTopic()
                            .setName(name)
                            .setNumPartitions(2)
                            .setReplicationFactor((short) -1));
            assertThat(connection
                            .<CreateTopicsResponseData>call(create, version)
                            .topics()
                            .find(name)
                            .errorCode())
                    .isZero();
            assertThat(topicIds.add(describeTopic(name).topicId())).isTrue();
            DeleteTopicsRequestData delete = version == 7
                    ? new DeleteTopicsRequestData()
                            .setTopics(List.of(new DeleteTopicsRequestData.DeleteTopicState()
                                    .setTopicId(describeTopic(name).topicId())))
                    : new DeleteTopicsRequestData().setTopicNames(List.of(name));
            assertThat(connection
                            .<DeleteTopicsResponseData>call(delete, version - 1)
                            .responses()
                            .find(name)
                            .errorCode())
                    .isZero();
            assertThat(admin.listTopics().names().get()).doesNotContain(name);
        }
    }

    @Test
    void refusesInvalidTopicsWithAMessageThatNamesTheValue() throws Exception {
        assertCreationFailure(new NewTopic(topic.name(), 1, (short) 3), Errors.TOPIC_ALREADY_EXISTS, topic.name());
        assertCreationFailure(new NewTopic("a/b", 1, (short) 3), Errors.INVALID_TOPIC_EXCEPTION, "a/b");
        assertCreationFailure(new NewTopic("new", 0, (short) 3), Errors.INVALID_PARTITIONS, "0");
        assertCreationFailure(new NewTopic("new", 1, (short) 4), Errors.INVALID_REPLICATION_FACTOR, "4");
        assertCreationFailure(
                new NewTopic("new", Map.of(1, List.of(1))), Errors.INVALID_REPLICA_ASSIGNMENT, "partition=0");
        assertCreationFailure(new NewTopic("new", Map.of(0, List.of(9))), Errors.INVALID_REPLICA_ASSIGNMENT, "9");
        assertCreationFailure(
                new NewTopic("new", 1, (short) 3).configs(Map.of("colour", "red")), Errors.INVALID_CONFIG, "colour");
        assertCreationFailure(
                new NewTopic("new", 1, (short) 3).configs(Map.of("cleanup.policy", "archive")),
                Errors.INVALID_CONFIG,
                "archive");
        assertCreationFailure(
                new NewTopic(Topic.OFFSETS_TOPIC_NAME, 1, (short) 3), Errors.INVALID_TOPIC_EXCEPTION, "internal");
        assertFailure(admin.deleteTopics(List.of("missing")).all(), Errors.UNKNOWN_TOPIC_OR_PARTITION, "missing");
        assertFailure(
                admin.deleteTopics(List.of(Topic.OFFSETS_TOPIC_NAME)).all(),
                Errors.INVALID_TOPIC_EXCEPTION,
                "internal");

        Config settings = admin.createTopics(
                        List.of(new NewTopic("new", 1, (short) 1)), new CreateTopicsOptions().validateOnly(true))
                .config("new")
                .get();
        assertThat(settings.get("min.insync.replicas").value()).isEqualTo("1");
        assertThat(admin.listTopics().names().get()).doesNotContain("new");
    }

    @Test
    void addsPartitionsAndDescribesThemInPages() throws Exception {
        assertThat(connection
                        .<MetadataResponseData>call(topic.createMetadata(), 12)
                        .topics()
                        .find(topic.name())
                        .partitions())
                .hasSize(3);
        admin.createPartitions(Map.of(topic.name(), NewPartitions.increaseTo(7)))
                .all()
                .get();
        TopicDescription description = admin.describeTopics(
                        List.of(topic.name()), new DescribeTopicsOptions().partitionSizeLimitPerResponse(2))
                .allTopicNames()
                .get()
                .get(topic.name());
        assertThat(description.partitions())
                .extracting(TopicPartitionInfo::partition)
                .containsExactly(0, 1, 2, 3, 4, 5, 6);
        Conditions.waitUntil(
                "the cached metadata has the new partitions",
                () -> connection
                                .<MetadataResponseData>call(topic.createMetadata(), 12)
                                .topics()
                                .find(topic.name())
                                .partitions()
                                .size()
                        == 7);
        assertFailure(
                admin.createPartitions(Map.of(topic.name(), NewPartitions.increaseTo(5)))
                        .all(),
                Errors.INVALID_PARTITIONS,
                "7");
    }

    @Test
    void altersAndDescribesTopicSettings() throws Exception {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic.name());
        String listName = "leader.replication.throttled.replicas";
        alterSetting(resource, AlterConfigOp.OpType.SET, "segment.ms", "60000").get();
        alterSetting(resource, AlterConfigOp.OpType.DELETE, "retention.ms", null)
                .get();
        alterSetting(resource, AlterConfigOp.OpType.APPEND, listName, "0:1,0:2").get();
        alterSetting(resource, AlterConfigOp.OpType.SUBTRACT, listName, "0:1").get();
        assertThat(listExplicitSettings(resource)).isEqualTo(Map.of("segment.ms", "60000", listName, "0:2"));
        assertFailure(
                alterSetting(resource, AlterConfigOp.OpType.SET, "segment.ms", "soon"), Errors.INVALID_CONFIG, "soon");
        assertFailure(
                alterSetting(resource, AlterConfigOp.OpType.APPEND, "segment.ms", "1"),
                Errors.INVALID_CONFIG,
                "not a list");
        assertFailure(
                alterSetting(resource, AlterConfigOp.OpType.APPEND, "cleanup.policy", "archive"),
                Errors.INVALID_CONFIG,
                "archive");

        var replacement = new AlterConfigsRequestData.AlterConfigsResource()
                .setResourceType(resource.type().id())
                .setResourceName(topic.name());
        replacement
                .configs()
                .add(new AlterConfigsRequestData.AlterableConfig()
                        .setName("retention.bytes")
                        .setValue("5000000"));
        AlterConfigsRequestData request = new AlterConfigsRequestData();
        request.resources().add(replacement);
        assertThat(connection
                        .<AlterConfigsResponseData>call(request, 0)
                        .responses()
                        .getFirst()
                        .errorCode())
                .isZero();
        assertThat(listExplicitSettings(resource)).isEqualTo(Map.of("retention.bytes", "5000000"));
    }

    @Test
    void describesBrokerSettingsAndRefusesToChangeThem() throws Exception {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.BROKER, "2");
        Config settings = admin.describeConfigs(List.of(resource)).all().get().get(resource);
        assertThat(settings.get("node.id").value()).isEqualTo("2");
        assertThat(settings.get("log.retention.ms").value())
                .isEqualTo(Long.toString(Duration.ofDays(180).toMillis()));
        assertFailure(
                alterSetting(resource, AlterConfigOp.OpType.SET, "log.retention.ms", "1"),
                Errors.INVALID_CONFIG,
                "log.retention.ms");
        alterSetting(resource, AlterConfigOp.OpType.DELETE, "leader.replication.throttled.rate", null)
                .get();
    }

    @Test
    void deletesRecordsUpToTheHighWatermark() throws Exception {
        TopicPartition partition = new TopicPartition(topic.name(), 0);
        clients.produceValues(partition, List.of("a", "b", "c"));
        assertThat(admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(2)))
                        .lowWatermarks()
                        .get(partition)
                        .get()
                        .lowWatermark())
                .isEqualTo(2);
        assertThat(clients.readValues(partition)).containsExactly("c");
        assertFailure(
                admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(4)))
                        .all(),
                Errors.OFFSET_OUT_OF_RANGE,
                "");
        admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(-1)))
                .all()
                .get();
        assertThat(clients.getOffset(partition, OffsetSpec.earliest())).isEqualTo(3);
    }

    @Test
    void reportsTheLocalSizeOfEachReplica() throws Exception {
        TopicPartition partition = new TopicPartition(topic.name(), 0);
        clients.produceValues(partition, List.of("x".repeat(5000)));
        admin.describeLogDirs(List.of(1, 2, 3))
                .allDescriptions()
                .get()
                .values()
                .forEach(directories -> assertThat(directories.values())
                        .singleElement()
                        .satisfies(directory -> {
                            assertThat(directory.replicaInfos().get(partition).size())
                                    .isBetween(5000L, 5200L);
                            assertThat(directory.usableBytes().orElseThrow()).isPositive();
                        }));
    }

    @Test
    void refusesUnneededAndUncleanElections() throws Exception {
        TopicPartition partition = new TopicPartition(topic.name(), 0);
        assertThat(admin.electLeaders(ElectionType.PREFERRED, Set.of(partition))
                        .partitions()
                        .get()
                        .get(partition)
                        .orElseThrow())
                .isInstanceOf(Errors.ELECTION_NOT_NEEDED.exception().getClass());
        assertFailure(
                admin.electLeaders(ElectionType.UNCLEAN, Set.of(partition)).all(), Errors.POLICY_VIOLATION, "unclean");
    }

    @Test
    void refusesUnadvertisedRequestsWithoutClosingTheConnection() throws Exception {
        ShareGroupHeartbeatResponseData share =
                connection.call(new ShareGroupHeartbeatRequestData().setGroupId("queue"), 1);
        assertThat(Errors.forCode(share.errorCode())).isEqualTo(Errors.UNSUPPORTED_VERSION);
        AddPartitionsToTxnResponseData transaction = connection.call(new AddPartitionsToTxnRequestData(), 4);
        assertThat(Errors.forCode(transaction.errorCode())).isEqualTo(Errors.UNSUPPORTED_VERSION);
    }

    private static TopicDescription describeTopic(String name) throws Exception {
        return admin.describeTopics(List.of(name)).allTopicNames().get().get(name);
    }

    private static KafkaFuture<Void> alterSetting(
            ConfigResource resource, AlterConfigOp.OpType operation, String name, String value) {
        return admin.incrementalAlterConfigs(
                        Map.of(resource, List.of(new AlterConfigOp(new ConfigEntry(name, value), operation))))
                .all();
    }

    private static Map<String, String> listExplicitSettings(ConfigResource resource) throws Exception {
        return admin.describeConfigs(List.of(resource)).all().get().get(resource).entries().stream()
                .filter(entry -> !entry.isDefault())
                .collect(Collectors.toMap(ConfigEntry::name, ConfigEntry::value));
    }

    private static void assertCreationFailure(NewTopic topic, Errors expected, String messagePart) {
        assertFailure(admin.createTopics(List.of(topic)).all(), expected, messagePart);
    }

    private static void assertFailure(KafkaFuture<?> result, Errors expected, String messagePart) {
        assertThatThrownBy(result::get)
                .cause()
                .isInstanceOf(expected.exception().getClass())
                .hasMessageContaining(messagePart);
    }
}
