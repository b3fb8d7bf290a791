package io.tierlog.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.common.Endpoint;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many consumers that wait for the same records, on brokers with 1 GiB. Broker 1 leads every partition. */
class ConsumerFanOutTest {
    private static final int FETCH_VERSION = 17;
    private static final int MAX_WAIT_MS = 100_000;

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster().setControllerCount(1);

    private static TestClients clients;
    private static Endpoint leader;

    @BeforeAll
    static void startCluster() throws Exception {
        clients = CLUSTER.start();
        leader = CLUSTER.getLayout().getAddress(NodeName.nameBroker(1));
    }

    @AfterEach
    void verifyThatTheLeaderRunsAndHoldsNoBuffer() throws Exception {
        assertThat(CLUSTER.getDirectory().getNode(NodeName.nameBroker(1)).isRunning())
                .isTrue();
        Conditions.waitUntil(
                "the fetch buffers are released",
                () -> clients
                        .getOperatorClient()
                        .sendRequest(leader, new OperatorRequest.DescribeBroker())
                        .metrics()
                        .entrySet()
                        .stream()
                        .anyMatch(metric -> metric.getKey().endsWith("fetch_buffer_bytes") && metric.getValue() == 0));
    }

    @Test
    void answers500WaitingFetchesAfterOneWriteOf1MbToEachOf16Partitions() throws Exception {
        RawTopic topic = RawTopic.create(clients, 16, Map.of());
        List<String> values = IntStream.range(0, 16)
                .mapToObj(index -> createValue(index, 1_000_000))
                .toList();
        ProduceRequestData produce = topic.createProduce(0, RawTopic.createBatch(values.getFirst()));
        for (int index = 1; index < values.size(); index++) {
            produce.topicData()
                    .iterator()
                    .next()
                    .partitionData()
                    .add(new ProduceRequestData.PartitionProduceData()
                            .setIndex(index)
                            .setRecords(RawTopic.createBatch(values.get(index))));
        }
        List<RawConnection> consumers = new ArrayList<>();
        try (RawConnection producer = new RawConnection(leader)) {
            while (consumers.size() < 500) {
                consumers.add(new RawConnection(leader));
                consumers
                        .getLast()
                        .sendRequest(
                                topic.createFetch(0, IntStream.range(0, 16).toArray())
                                        .setMinBytes(16_000_000)
                                        .setMaxWaitMs(MAX_WAIT_MS),
                                FETCH_VERSION);
            }

            producer.call(produce, 13);

            for (RawConnection consumer : consumers) {
                Conditions.waitUntil("the response begins", () -> consumer.getAvailableBytes() > 0);
            }
            // The responses are 8 GB together, so most of them stay unread and keep their buffers until the end.
            for (int index = 0; index < consumers.size(); index += 25) {
                assertThat(RawTopic.listPartitions(consumers.get(index).receiveResponse()))
                        .filteredOn(partition -> partition.records().sizeInBytes() > 0)
                        .isNotEmpty()
                        .allMatch(partition ->
                                RawTopic.readValues(partition).equals(List.of(values.get(partition.partitionIndex()))));
            }
        } finally {
            for (RawConnection consumer : consumers) {
                consumer.close();
            }
        }
    }

    @Test
    void deliversOne16MbRecordTo250StockConsumers() throws Exception {
        TopicPartition partition = new TopicPartition(
                RawTopic.create(clients, 1, Map.of("max.message.bytes", "16777216"))
                        .name(),
                0);
        String value = createValue(0, 16_000_000);
        clients.produceValues(partition, List.of("first"));
        Deque<KafkaConsumer<String, String>> consumers = new ArrayDeque<>();
        try (var producer = clients.createProducer(Map.of("max.request.size", 16 << 20))) {
            while (consumers.size() < 250) {
                consumers.add(clients.createConsumer(
                        Map.of("fetch.max.wait.ms", MAX_WAIT_MS, "request.timeout.ms", 2 * MAX_WAIT_MS)));
                consumers.getLast().assign(List.of(partition));
                consumers.getLast().seek(partition, 0);
                // The poll that returns a record also sends the next fetch.
                assertThat(pollValue(consumers.getLast())).isEqualTo("first");
            }

            producer.send(new ProducerRecord<>(partition.topic(), value)).get();

            while (!consumers.isEmpty()) {
                assertThat(value.equals(pollValue(consumers.getFirst()))).isTrue();
                consumers.removeFirst().close(CloseOptions.timeout(Duration.ZERO));
            }
        } finally {
            consumers.forEach(consumer -> consumer.close(CloseOptions.timeout(Duration.ZERO)));
        }
    }

    @ParameterizedTest(name = "evicted={0}")
    @ValueSource(booleans = {false, true})
    void deliversOne16MbRecordOutsideTheTailCacheTo100Consumers(boolean evicted) throws Exception {
        RawTopic topic = RawTopic.create(
                clients,
                1,
                Map.of("max.message.bytes", "16777216", "local.retention.ms", evicted ? "1000" : "3600000"));
        MemoryRecords batch = RawTopic.createBatch(createValue(0, 16_000_000));
        try (RawConnection producer = new RawConnection(leader)) {
            // The later batches exceed the tail cache.
            for (int count = 0; count < (evicted ? 1 : 7); count++) {
                topic.produceBatch(producer, 0, batch);
            }
        }
        if (evicted) {
            clients.flushAndEvict(topic.name());
        }
        // Only a few responses are read at a time, which bounds this JVM's heap and makes the others wait in the
        // broker.
        Semaphore readers = new Semaphore(4);
        Callable<Long> consumer = () -> {
            try (RawConnection connection = new RawConnection(leader)) {
                while (true) {
                    connection.sendRequest(topic.createFetch(0, 0).setMaxWaitMs(500), FETCH_VERSION);
                    Conditions.waitUntil("the response begins", () -> connection.getAvailableBytes() > 0);
                    readers.acquire();
                    try {
                        var partition = RawTopic.listPartitions(connection.receiveResponse())
                                .getFirst();
                        assertThat(partition.errorCode()).isZero();
                        var received = ((MemoryRecords) partition.records()).firstBatch();
                        if (received != null) {
                            received.ensureValid();
                            return received.checksum();
                        }
                    } finally {
                        readers.release();
                    }
                }
            }
        };

        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Long> checksum : threads.invokeAll(
                    Collections.nCopies(100, consumer), Conditions.TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
                assertThat(checksum.get()).isEqualTo(batch.firstBatch().checksum());
            }
        }
    }

    @Test
    void deliversEveryRecordInOrderTo2000LiveConsumers() throws Exception {
        int partitionCount = 4;
        RawTopic topic = RawTopic.create(clients, partitionCount, Map.of());
        // The sizes lie on both sides of the one from which responses share a buffer.
        List<String> values = IntStream.range(0, 40)
                .mapToObj(index -> createValue(index, index % 5 == 0 ? 20_000 : 200))
                .toList();
        CountDownLatch subscribed = new CountDownLatch(2000);
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
                RawConnection producer = new RawConnection(leader)) {
            List<Future<?>> consumers = new ArrayList<>();
            while (consumers.size() < 2000) {
                RawConnection connection = CLUSTER.addResource(new RawConnection(leader));
                consumers.add(threads.submit(() -> {
                    consumeValues(connection, topic, partitionCount, values, subscribed);
                    return null;
                }));
            }
            assertThat(subscribed.await(Conditions.TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                    .isTrue();

            for (String value : values) {
                for (int index = 0; index < partitionCount; index++) {
                    topic.produceBatch(producer, index, RawTopic.createBatch(index + value));
                }
            }

            for (Future<?> consumer : consumers) {
                consumer.get();
            }
        }
    }

    /** Reads with an incremental fetch session, and checks the checksum, the offset and the value of each record. */
    private static void consumeValues(
            RawConnection connection,
            RawTopic topic,
            int partitionCount,
            List<String> values,
            CountDownLatch subscribed)
            throws IOException {
        FetchRequestData request = topic.createFetch(
                        0, IntStream.range(0, partitionCount).toArray())
                .setSessionEpoch(0);
        int[] offsets = new int[partitionCount];
        int sessionId =
                connection.<FetchResponseData>call(request, FETCH_VERSION).sessionId();
        subscribed.countDown();
        for (int epoch = 1; IntStream.of(offsets).sum() < partitionCount * values.size(); epoch++) {
            request.topics()
                    .getFirst()
                    .partitions()
                    .forEach(partition -> partition.setFetchOffset(offsets[partition.partition()]));
            FetchResponseData response = connection.call(
                    request.setSessionId(sessionId).setSessionEpoch(epoch).setMaxWaitMs(MAX_WAIT_MS), FETCH_VERSION);
            assertThat(response.errorCode()).isZero();
            for (FetchResponseData.PartitionData partition : RawTopic.listPartitions(response)) {
                assertThat(partition.errorCode()).isZero();
                int index = partition.partitionIndex();
                for (var batch : ((MemoryRecords) partition.records()).batches()) {
                    batch.ensureValid();
                    assertThat(batch.baseOffset()).isEqualTo(offsets[index]);
                    assertThat(Utils.utf8(batch.iterator().next().value()))
                            .isEqualTo(index + values.get(offsets[index]++));
                }
            }
        }
    }

    private static String pollValue(KafkaConsumer<String, String> consumer) {
        return consumer.poll(Conditions.TIMEOUT).iterator().next().value();
    }

    private static String createValue(int seed, int length) {
        byte[] bytes = new byte[length / 2];
        new Random(seed).nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }
}
