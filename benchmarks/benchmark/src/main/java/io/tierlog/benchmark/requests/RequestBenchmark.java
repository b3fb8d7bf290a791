package io.tierlog.benchmark.requests;

import io.tierlog.common.config.ClusterSecret;
import io.tierlog.runtime.security.ClientSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicListing;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Sends the largest request of every advertised type to broker 1 of an empty cluster, first while one topic has nearly all
 * the partitions that a cluster can have, and then while each is a topic of its own. Meanwhile a stock producer and a stock
 * consumer use another topic, which has partitions on every shard.
 */
public final class RequestBenchmark {
    /** The {@code deletion.delay.ms} of the cluster. A deletion and its purge are measured separately. */
    public static final Duration DELETION_DELAY = Duration.ofSeconds(25);

    private static final String PROBE_TOPIC = "probe";
    private static final int PROBE_PARTITION_COUNT = 64;
    private static final Duration WARM_UP = Duration.ofSeconds(10);

    /** The effects of a request can follow its response, so a measurement ends only after this long without a delay. */
    private static final Duration QUIET_PERIOD = Duration.ofMillis(300);

    private static final Duration QUIET_PERIOD_AFTER_TOPIC_CHANGE = Duration.ofSeconds(15);
    private static final Duration QUIET_PERIOD_AFTER_TRANSACTION = Duration.ofSeconds(3);
    private static final Duration PURGE_TIMEOUT = Duration.ofMinutes(10);
    private static final int TRANSACTION_TIMEOUT_MS = 600_000;
    private static final long QUIET_DELAY_MS = 50;
    private static final int MAX_QUIET_PERIOD_COUNT = 4;

    /** Types whose small requests can select everything that the cluster has. */
    private static final Set<ApiKeys> SCANNING_TYPES = Set.of(
            ApiKeys.METADATA,
            ApiKeys.DESCRIBE_TOPIC_PARTITIONS,
            ApiKeys.DESCRIBE_LOG_DIRS,
            ApiKeys.ELECT_LEADERS,
            ApiKeys.LIST_PARTITION_REASSIGNMENTS,
            ApiKeys.LIST_GROUPS,
            ApiKeys.LIST_TRANSACTIONS,
            ApiKeys.OFFSET_FETCH,
            ApiKeys.CONSUMER_GROUP_DESCRIBE,
            ApiKeys.DESCRIBE_ACLS,
            ApiKeys.DESCRIBE_CLIENT_QUOTAS,
            ApiKeys.DESCRIBE_USER_SCRAM_CREDENTIALS);

    /** Types that add to a transaction. They are also sent in one, which is then described and committed. */
    private static final Set<ApiKeys> TRANSACTIONAL_TYPES =
            Set.of(ApiKeys.PRODUCE, ApiKeys.ADD_PARTITIONS_TO_TXN, ApiKeys.TXN_OFFSET_COMMIT);

    /** The longest write and read of the other client during one request; {@code outcome} counts the error codes. */
    public record Result(String name, long durationMs, long writeDelayMs, long readDelayMs, String outcome) {}

    @FunctionalInterface
    private interface Action {
        void run() throws IOException, InterruptedException, ExecutionException;
    }

    private final int port;
    private final String password;
    private final int elementCount;
    private final Predicate<String> nameFilter;
    private final Consumer<Result> resultListener;
    private final List<DelayProbe> probes = new ArrayList<>();

    /** Creates a benchmark that sends the requests that {@code nameFilter} accepts, and those that create and delete topics. */
    public RequestBenchmark(
            int port,
            String password,
            int elementCount,
            Predicate<String> nameFilter,
            Consumer<Result> resultListener) {
        this.port = port;
        this.password = password;
        this.elementCount = elementCount;
        this.nameFilter = nameFilter;
        this.resultListener = resultListener;
    }

    public void measureRequests() throws IOException, InterruptedException, ExecutionException {
        Map<String, Object> settings =
                new HashMap<>(ClientSettings.createForUser(ClusterSecret.NODE_USER_NAME, password));
        settings.putAll(Map.of("bootstrap.servers", "127.0.0.1:" + port, "security.protocol", "SASL_PLAINTEXT"));
        Map<String, Object> producerSettings = new HashMap<>(settings);
        producerSettings.put("linger.ms", 0);
        List<TopicPartition> partitions = IntStream.range(0, PROBE_PARTITION_COUNT)
                .mapToObj(index -> new TopicPartition(PROBE_TOPIC, index))
                .toList();
        try (Admin admin = Admin.create(settings);
                var producer =
                        new KafkaProducer<>(producerSettings, new ByteArraySerializer(), new ByteArraySerializer());
                var consumer =
                        new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            createTopic(admin, PROBE_TOPIC, PROBE_PARTITION_COUNT);
            consumer.assign(partitions);
            try (DelayProbe writes = new DelayProbe(() -> writeRecords(producer, partitions));
                    DelayProbe reads = new DelayProbe(() -> consumer.beginningOffsets(partitions))) {
                probes.addAll(List.of(writes, reads));
                measurePhases(admin);
            }
        }
    }

    private void measurePhases(Admin admin) throws IOException, InterruptedException, ExecutionException {
        List<ApiKeys> types = listTypes();
        findLocalGroups();
        Thread.sleep(WARM_UP);
        resultListener.accept(measureAction("No request", QUIET_PERIOD, () -> Thread.sleep(WARM_UP)));
        resultListener.accept(measureAction(
                "CreateTopics with %d partitions".formatted(elementCount),
                QUIET_PERIOD_AFTER_TOPIC_CHANGE,
                () -> createTopic(admin, RequestEncoder.WIDE_TOPIC, elementCount)));
        measureShapes(admin, types.stream().flatMap(type -> listShapes(type, true)));
        resultListener.accept(measureAction(
                "DeleteTopics with %d partitions".formatted(elementCount),
                QUIET_PERIOD_AFTER_TOPIC_CHANGE,
                () -> admin.deleteTopics(List.of(RequestEncoder.WIDE_TOPIC))
                        .all()
                        .get()));
        measurePurge(admin);

        measureTopicChange(ApiKeys.CREATE_TOPICS);
        measureShapes(
                admin,
                types.stream()
                        .filter(type -> type != ApiKeys.CREATE_TOPICS && type != ApiKeys.DELETE_TOPICS)
                        .flatMap(type -> listShapes(type, false))
                        .filter(shape -> shape.path().size() <= 1));
        measureTopicChange(ApiKeys.DELETE_TOPICS);
        // The controller purges 1,000 topics every 10 s, so the first rounds stand for all.
        resultListener.accept(measureAction("Purge of topics", QUIET_PERIOD, () -> Thread.sleep(DELETION_DELAY)));
    }

    /** Deleted partitions count toward the cluster's limit until their purge, so a validated creation shows its end. */
    private void measurePurge(Admin admin) throws IOException, InterruptedException, ExecutionException {
        List<NewTopic> topics = List.of(new NewTopic("validated", elementCount, (short) 1));
        long deadlineNanos = System.nanoTime() + PURGE_TIMEOUT.toNanos();
        resultListener.accept(measureAction(
                "Purge of %d partitions".formatted(elementCount), QUIET_PERIOD_AFTER_TOPIC_CHANGE, () -> {
                    Thread.sleep(DELETION_DELAY.minus(QUIET_PERIOD_AFTER_TOPIC_CHANGE));
                    while (true) {
                        try {
                            admin.createTopics(topics, new CreateTopicsOptions().validateOnly(true))
                                    .all()
                                    .get();
                            return;
                        } catch (ExecutionException e) {
                            if (!(e.getCause() instanceof PolicyViolationException)
                                    || System.nanoTime() - deadlineNanos > 0) {
                                throw e;
                            }
                            Thread.sleep(Duration.ofSeconds(1));
                        }
                    }
                }));
    }

    private Stream<RequestShape> listShapes(ApiKeys type, boolean includesEqualKeys) {
        List<RequestShape> shapes = new ArrayList<>(RequestShape.listShapes(type, elementCount, false));
        if (includesEqualKeys) {
            shapes.addAll(RequestShape.listShapes(type, elementCount, true));
        }
        if (SCANNING_TYPES.contains(type)) {
            shapes.add(new RequestShape(type, List.of(), 0, false));
        }
        return shapes.stream();
    }

    private void measureTopicChange(ApiKeys type) throws IOException, InterruptedException, ExecutionException {
        RequestShape shape = new RequestShape(type, List.of("topics"), elementCount, false);
        measureRequest(
                shape.toString(),
                shape.apiKey(),
                new RequestEncoder(shape, Map.of(), "", null).encodeFrame(),
                QUIET_PERIOD_AFTER_TOPIC_CHANGE);
    }

    private void measureShapes(Admin admin, Stream<RequestShape> shapes)
            throws IOException, InterruptedException, ExecutionException {
        Map<String, Uuid> topicIds = admin.listTopics().listings().get().stream()
                .collect(Collectors.toMap(TopicListing::name, TopicListing::topicId));
        List<String> groupIds = findLocalGroups();
        for (RequestShape shape : shapes.filter(candidate -> nameFilter.test(candidate.toString()))
                .toList()) {
            // A group has one protocol, and accepts offsets from outside only while it has no member.
            String groupId = groupIds.get(
                    shape.apiKey().name.startsWith("Offset")
                            ? 0
                            : shape.apiKey().name.startsWith("Consumer") ? 1 : 2);
            if (shape.apiKey() == ApiKeys.PRODUCE || !TRANSACTIONAL_TYPES.contains(shape.apiKey())) {
                measureRequest(
                        shape.toString(),
                        shape.apiKey(),
                        new RequestEncoder(shape, topicIds, groupId, null).encodeFrame(),
                        QUIET_PERIOD);
            }
            if (TRANSACTIONAL_TYPES.contains(shape.apiKey())) {
                measureTransaction(shape, topicIds, groupIds.getFirst());
            }
        }
    }

    /** {@code localId} is the group id and the transactional id, whose coordinator is broker 1. */
    private void measureTransaction(RequestShape shape, Map<String, Uuid> topicIds, String localId)
            throws IOException, InterruptedException, ExecutionException {
        InitProducerIdResponseData producer;
        try (RequestConnection connection = new RequestConnection(port, password)) {
            do {
                producer = (InitProducerIdResponseData) connection.callBroker(new InitProducerIdRequestData()
                        .setTransactionalId(localId)
                        .setTransactionTimeoutMs(TRANSACTION_TIMEOUT_MS));
            } while (producer.errorCode() == Errors.CONCURRENT_TRANSACTIONS.code());
        }
        Errors.forCode(producer.errorCode()).maybeThrow();
        var transaction = new RequestEncoder.Transaction(localId, producer.producerId(), producer.producerEpoch());
        measureRequest(
                shape + " in a transaction",
                shape.apiKey(),
                new RequestEncoder(shape, topicIds, localId, transaction).encodeFrame(),
                QUIET_PERIOD);
        if (!shape.equalKeys()) {
            measureMessage(
                    "DescribeTransactions after " + shape,
                    new DescribeTransactionsRequestData().setTransactionalIds(List.of(localId)),
                    QUIET_PERIOD);
            measureMessage(
                    "EndTxn after " + shape,
                    new EndTxnRequestData()
                            .setTransactionalId(localId)
                            .setProducerId(producer.producerId())
                            .setProducerEpoch(producer.producerEpoch())
                            .setCommitted(true),
                    QUIET_PERIOD_AFTER_TRANSACTION);
        }
    }

    private void measureMessage(String name, ApiMessage request, Duration quietPeriod)
            throws IOException, InterruptedException, ExecutionException {
        measureRequest(name, ApiKeys.forId(request.apiKey()), RequestConnection.encodeFrame(request), quietPeriod);
    }

    private void measureRequest(String name, ApiKeys type, byte[] frame, Duration quietPeriod)
            throws IOException, InterruptedException, ExecutionException {
        List<byte[]> responses = new ArrayList<>();
        try (RequestConnection connection = new RequestConnection(port, password)) {
            Result result = measureAction(name, quietPeriod, () -> {
                try {
                    responses.add(connection.exchangeFrame(frame));
                } catch (IOException _) {
                    // That is how a broker refuses a request past a limit.
                }
            });
            String outcome = responses.isEmpty()
                    ? "connection closed"
                    : RequestConnection.countErrors(type, responses.getFirst()).toString();
            resultListener.accept(new Result(
                    result.name(), result.durationMs(), result.writeDelayMs(), result.readDelayMs(), outcome));
        }
    }

    private Result measureAction(String name, Duration quietPeriod, Action action)
            throws IOException, InterruptedException, ExecutionException {
        probes.forEach(DelayProbe::takeMaxDelayMs);
        long startNanos = System.nanoTime();
        action.run();
        long durationMs = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
        long writeDelayMs = 0;
        long readDelayMs = 0;
        for (int periodCount = 0; periodCount < MAX_QUIET_PERIOD_COUNT; periodCount++) {
            Thread.sleep(quietPeriod);
            long recentWriteMs = probes.getFirst().takeMaxDelayMs();
            long recentReadMs = probes.getLast().takeMaxDelayMs();
            writeDelayMs = Math.max(writeDelayMs, recentWriteMs);
            readDelayMs = Math.max(readDelayMs, recentReadMs);
            if (Math.max(recentWriteMs, recentReadMs) < QUIET_DELAY_MS) {
                break;
            }
        }
        return new Result(name, durationMs, writeDelayMs, readDelayMs, "");
    }

    /** Returns the advertised types, those that create something first and those that delete it last. */
    private List<ApiKeys> listTypes() throws IOException {
        try (RequestConnection connection = new RequestConnection(port, password)) {
            var response = (ApiVersionsResponseData) connection.callBroker(new ApiVersionsRequestData()
                    .setClientSoftwareName("benchmark")
                    .setClientSoftwareVersion("1"));
            return response.apiKeys().stream()
                    .map(api -> ApiKeys.forId(api.apiKey()))
                    .sorted(Comparator.comparing((ApiKeys type) -> type.name.contains("Delete"))
                            .thenComparing(type -> !type.name.matches("Create.*|Alter.*")))
                    .toList();
        }
    }

    /** Returns ids of groups that broker 1 coordinates. The first call creates the offsets topic. */
    private List<String> findLocalGroups() throws IOException {
        try (RequestConnection connection = new RequestConnection(port, password)) {
            var response = (FindCoordinatorResponseData) connection.callBroker(new FindCoordinatorRequestData()
                    .setCoordinatorKeys(IntStream.range(0, 100)
                            .mapToObj(index -> "local-" + index)
                            .toList()));
            return response.coordinators().stream()
                    .filter(coordinator -> coordinator.nodeId() == 1)
                    .map(FindCoordinatorResponseData.Coordinator::key)
                    .toList();
        }
    }

    private static void createTopic(Admin admin, String name, int partitionCount)
            throws InterruptedException, ExecutionException {
        admin.createTopics(List.of(new NewTopic(name, partitionCount, (short) 3)))
                .all()
                .get();
    }

    private static int writeRecords(KafkaProducer<byte[], byte[]> producer, List<TopicPartition> partitions)
            throws InterruptedException, ExecutionException {
        for (var acknowledgement : partitions.stream()
                .map(partition -> producer.send(
                        new ProducerRecord<>(partition.topic(), partition.partition(), null, new byte[10])))
                .toList()) {
            acknowledgement.get();
        }
        return partitions.size();
    }
}
