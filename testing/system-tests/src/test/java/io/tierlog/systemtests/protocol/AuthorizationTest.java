package io.tierlog.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.server.operator.OperatorClient;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.systemtests.harness.SecuredCluster;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.EOFException;
import java.lang.reflect.RecordComponent;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import javax.net.ssl.SSLException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.Struct;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;
import org.apache.kafka.common.quota.ClientQuotaFilter;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Sends every version of every advertised request type, built from its schema, so that a new type is covered without a change here. */
class AuthorizationTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster().setControllerCount(1);

    private static final String AUTHORIZATION_ERROR = "(?i)errorCode=(29|30|31|53)\\b";
    private static final Set<ApiKeys> LOGIN_KEYS =
            EnumSet.of(ApiKeys.API_VERSIONS, ApiKeys.SASL_HANDSHAKE, ApiKeys.SASL_AUTHENTICATE);
    /** These answer any user, and omit what it may not describe. */
    private static final Set<ApiKeys> FILTERED_KEYS =
            EnumSet.of(ApiKeys.DESCRIBE_CLUSTER, ApiKeys.LIST_GROUPS, ApiKeys.LIST_TRANSACTIONS);

    private static SecuredCluster secured;
    private static List<ApiKeys> advertisedKeys;
    private static ApiVersionsResponseData.ApiVersionCollection advertisedVersions;

    /** The name of a topic with one record, and of a group with one offset. */
    private RawTopic topic;

    @BeforeAll
    static void startCluster() throws Exception {
        secured = SecuredCluster.start(CLUSTER);
        try (RawConnection connection = secured.openConnection()) {
            advertisedVersions = connection
                    .<ApiVersionsResponseData>call(new ApiVersionsRequestData(), 0)
                    .apiKeys();
            advertisedKeys = advertisedVersions.stream()
                    .map(api -> ApiKeys.forId(api.apiKey()))
                    .filter(apiKey -> !LOGIN_KEYS.contains(apiKey))
                    .toList();
        }
    }

    @BeforeEach
    void createTopicAndGroup() throws Exception {
        topic = RawTopic.create(secured.clients(), 1, Map.of());
        TopicPartition partition = new TopicPartition(topic.name(), 0);
        secured.clients().produceValues(partition, List.of("confidential"));
        secured.clients()
                .getAdmin()
                .alterConsumerGroupOffsets(topic.name(), Map.of(partition, new OffsetAndMetadata(1, "confidential")))
                .all()
                .get();
    }

    @Test
    void closesTheConnectionOfEveryRequestBeforeALogin() throws Exception {
        List<Object> expectedState = describeState();
        for (ApiKeys apiKey : advertisedKeys) {
            for (boolean failsLogin : List.of(false, true)) {
                try (RawConnection connection = secured.openConnection()) {
                    if (failsLogin) {
                        assertThat(SecuredCluster.logIn(connection, SecuredCluster.SUPER_USER_NAME, "wrong"))
                                .isEqualTo(Errors.SASL_AUTHENTICATION_FAILED);
                    }
                    short version = advertisedVersions.find(apiKey.id).maxVersion();
                    assertThatThrownBy(() -> connection.call(createRequest(apiKey, version), version))
                            .as(apiKey.name)
                            .isInstanceOfAny(EOFException.class, SocketException.class, SSLException.class);
                }
            }
        }
        Map<String, String> settings = secured.createSettings("", "");
        settings.put("security.protocol", "SSL");
        OperatorClient client = new OperatorClient(CLUSTER.getBootstrapServers(), settings);
        for (OperatorRequest<?> request : createOperatorRequests()) {
            assertThatThrownBy(() -> client.sendRequest(request)).hasMessageContaining("closed the connection");
        }
        assertThat(describeState()).isEqualTo(expectedState);
    }

    @Test
    void refusesEveryRequestOfAUserWithoutPermission() throws Exception {
        TestClients user = secured.createUser("outsider");
        secured.allowOperation("outsider", AclOperation.READ, ResourceType.TOPIC, "other");
        List<Object> expectedState = describeState();
        try (RawConnection connection = secured.openSession("outsider")) {
            for (ApiKeys apiKey : advertisedKeys) {
                for (short version = apiKey.oldestVersion();
                        version <= advertisedVersions.find(apiKey.id).maxVersion();
                        version++) {
                    ApiMessage request = createRequest(apiKey, version);
                    var response = assertThat(connection.call(request, version).toString())
                            .as("%s version=%d", apiKey, version);
                    response.doesNotContain("confidential");
                    // DescribeLogDirs has no error code before version 3.
                    if (FILTERED_KEYS.contains(apiKey) || (apiKey == ApiKeys.DESCRIBE_LOG_DIRS && version < 3)) {
                        response.doesNotContain(topic.name());
                    } else {
                        response.containsPattern(AUTHORIZATION_ERROR);
                    }
                }
            }
            assertThat(connection
                            .call(new MetadataRequestData().setTopics(null), 12)
                            .toString())
                    .doesNotContain(topic.name());
        }
        assertThat(user.getAdmin().listGroups().all().get()).isEmpty();
        for (OperatorRequest<?> request : createOperatorRequests()) {
            assertThatThrownBy(() -> user.getOperatorClient().sendRequest(request))
                    .hasMessageContaining("principal=User:outsider lacks the permission");
        }
        assertThat(describeState()).isEqualTo(expectedState);
    }

    @Test
    void protectsTheOffsetsOfATopicFromAUserOfTheGroup() throws Exception {
        var admin = secured.createUser("member").getAdmin();
        secured.allowOperation("member", AclOperation.ALL, ResourceType.GROUP, topic.name());
        List<Object> expectedState = describeState();
        TopicPartition partition = new TopicPartition(topic.name(), 0);
        try (var consumer = secured.createClients(secured.createSettings("member", SecuredCluster.PASSWORD))
                .createConsumer(Map.of("group.id", topic.name()))) {
            assertThatThrownBy(() -> consumer.commitSync(Map.of(partition, new OffsetAndMetadata(0))))
                    .hasMessageContaining("Not authorized to access topics");
            assertThatThrownBy(() -> consumer.committed(Set.of(partition)))
                    .hasMessageContaining("Not authorized to access topics");
        }
        assertThat(admin.listConsumerGroupOffsets(topic.name())
                        .partitionsToOffsetAndMetadata()
                        .get())
                .isEmpty();
        assertThatThrownBy(admin.deleteConsumerGroupOffsets(topic.name(), Set.of(partition))
                        .all()::get)
                .hasMessageContaining("TopicAuthorizationException");
        assertThat(describeState()).isEqualTo(expectedState);
    }

    @Test
    void requiresWriteOnTheTransactionalId() throws Exception {
        TestClients user = secured.createUser("writer");
        secured.allowOperation("writer", AclOperation.WRITE, ResourceType.TOPIC, topic.name());
        secured.allowOperation("writer", AclOperation.WRITE, ResourceType.TRANSACTIONAL_ID, "own");
        try (var producer = user.createProducer(Map.of("transactional.id", "own"));
                RawConnection connection = secured.openSession("writer")) {
            producer.initTransactions();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>(topic.name(), "permitted")).get();
            producer.commitTransaction();
            assertThat(connection
                            .call(new InitProducerIdRequestData().setTransactionalId("other"), 4)
                            .toString())
                    .contains("errorCode=53");
            assertThat(connection
                            .call(
                                    topic.createProduce(0, RawTopic.createBatch("refused"))
                                            .setTransactionalId("other"),
                                    12)
                            .toString())
                    .contains("errorCode=53");
        }
    }
    /** Fails for a request type without a rule, and shows that the refusals above are not caused by the requests' form. */
    @Test
    void refusesNoRequestOfASuperUser() throws Exception {
        try (RawConnection connection = secured.openSession(SecuredCluster.SUPER_USER_NAME)) {
            for (ApiKeys apiKey : advertisedKeys) {
                short version = advertisedVersions.find(apiKey.id).maxVersion();
                assertThat(connection
                                .call(createRequest(apiKey, version), version)
                                .toString())
                        .as(apiKey.name)
                        .doesNotContainPattern(AUTHORIZATION_ERROR);
            }
        }
    }

    private List<Object> describeState() throws Exception {
        var admin = secured.clients().getAdmin();
        return List.of(
                admin.listTopics().names().get(),
                admin.describeTopics(List.of(topic.name()))
                        .allTopicNames()
                        .get()
                        .get(topic.name())
                        .partitions()
                        .size(),
                admin.describeConfigs(List.of(new ConfigResource(ConfigResource.Type.TOPIC, topic.name())))
                        .all()
                        .get(),
                secured.clients().readValues(new TopicPartition(topic.name(), 0)),
                admin.listConsumerGroupOffsets(topic.name())
                        .partitionsToOffsetAndMetadata()
                        .get(),
                Set.copyOf(admin.describeAcls(AclBindingFilter.ANY).values().get()),
                admin.describeUserScramCredentials().users().get(),
                admin.describeClientQuotas(ClientQuotaFilter.all()).entities().get());
    }

    private List<OperatorRequest<?>> createOperatorRequests() throws ReflectiveOperationException {
        Map<Class<?>, Object> values = Map.of(
                String.class,
                topic.name(),
                int.class,
                0,
                long.class,
                0L,
                boolean.class,
                false,
                UUID.class,
                new UUID(0, 1),
                Map.class,
                Map.of());
        List<OperatorRequest<?>> requests = new ArrayList<>();
        for (Class<?> type : OperatorRequest.class.getPermittedSubclasses()) {
            Class<?>[] parameterTypes = Arrays.stream(type.getRecordComponents())
                    .map(RecordComponent::getType)
                    .toArray(Class<?>[]::new);
            requests.add((OperatorRequest<?>) type.getConstructor(parameterTypes)
                    .newInstance(Arrays.stream(parameterTypes).map(values::get).toArray()));
        }
        return requests;
    }

    private ApiMessage createRequest(ApiKeys apiKey, short version) {
        Struct body = createStruct(apiKey.messageType.requestSchemas()[version]);
        ByteBuffer encoded = ByteBuffer.allocate(body.sizeOf());
        body.writeTo(encoded);
        ApiMessage request = apiKey.messageType.newRequest();
        request.read(new ByteBufferAccessor(encoded.flip()), version);
        return request;
    }

    private Struct createStruct(Schema schema) {
        Struct struct = new Struct(schema);
        for (BoundField field : schema.fields()) {
            struct.set(
                    field,
                    switch (field.def.name) {
                        case "transactional_id" -> field.def.type.isNullable() ? null : topic.name();
                        case "acks" -> (Object) (short) 1;
                        case "state_filters", "producer_id_filters" -> new Object[0];
                        case "endpoint_type" -> (Object) (byte) 1;
                        // A topic, a literal pattern, all operations, deny, and SCRAM-SHA-512.
                        case "resource_type", "resource_type_filter", "operation", "permission_type" ->
                            (Object) (byte) 2;
                        case "resource_pattern_type", "pattern_type_filter" -> (Object) (byte) 3;
                        case "topic_id" -> schema.get("name") == null ? topic.topicId() : Uuid.ZERO_UUID;
                        default -> createValue(field.def.type);
                    });
        }
        return struct;
    }

    private Object createValue(Type type) {
        if (type instanceof TaggedFields) {
            return new TreeMap<Integer, Object>();
        }
        if (type instanceof Schema schema) {
            return createStruct(schema);
        }
        if (type.isArray()) {
            return new Object[] {createValue(type.arrayElementType().orElseThrow())};
        }
        return switch (type.toString().replace("COMPACT_", "").replace("NULLABLE_", "")) {
            case "BOOLEAN" -> false;
            case "INT8" -> (byte) 0;
            case "INT16" -> (short) 0;
            case "INT32" -> 0;
            case "INT64" -> 0L;
            case "FLOAT64" -> 1.0;
            case "UUID" -> topic.topicId();
            case "STRING" -> topic.name();
            case "BYTES" -> ByteBuffer.allocate(1);
            case "RECORDS" -> RawTopic.createBatch("intruder");
            default -> throw new IllegalArgumentException("No value for type=" + type);
        };
    }
}
