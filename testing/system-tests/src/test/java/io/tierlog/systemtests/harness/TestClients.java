package io.tierlog.systemtests.harness;

import io.tierlog.cli.client.PartitionOffsets;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.cli.support.ClusterFlusher;
import io.tierlog.server.operator.ClusterDescription.PartitionEntry;
import io.tierlog.server.operator.OperatorClient;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.server.status.ClusterStatus;
import io.tierlog.server.status.ClusterStatus.Partition;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Stock clients and common client-side steps for one running cluster. */
public final class TestClients implements AutoCloseable {
    private final Map<String, Object> connectionProperties;
    private final OperatorClient operatorClient;
    private final Admin admin;

    public TestClients(String bootstrapServers) {
        this(bootstrapServers, Map.of());
    }

    public TestClients(String bootstrapServers, Map<String, ?> securityProperties) {
        connectionProperties = new HashMap<>(securityProperties);
        connectionProperties.put("bootstrap.servers", bootstrapServers);
        Map<String, Object> operatorProperties = new HashMap<>(connectionProperties);
        operatorProperties.put("request.timeout.ms", 10_000);
        operatorClient = new OperatorClient(bootstrapServers, operatorProperties);
        admin = Admin.create(connectionProperties);
    }

    /** Returns the shared admin client; do not close it. */
    public Admin getAdmin() {
        return admin;
    }

    public OperatorClient getOperatorClient() {
        return operatorClient;
    }

    /** Returns an idempotent producer with acks=all, unless {@code overrides} say otherwise. */
    public KafkaProducer<String, String> createProducer(Map<String, ?> overrides) {
        Map<String, Object> properties = new HashMap<>(connectionProperties);
        properties.putAll(overrides);
        return new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer());
    }

    /** Returns a consumer with auto.offset.reset=none, unless {@code overrides} say otherwise. */
    public KafkaConsumer<String, String> createConsumer(Map<String, ?> overrides) {
        Map<String, Object> properties = new HashMap<>(connectionProperties);
        properties.put("auto.offset.reset", "none");
        properties.putAll(overrides);
        return new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer());
    }

    /** Creates a topic with three replicas, the smallest segments and one second of local retention. */
    public void createTieredTopic(String topic, int partitionCount) throws Exception {
        createTopic(new NewTopic(topic, partitionCount, (short) 3)
                .configs(Map.of("segment.bytes", "65536", "local.retention.ms", "1000")));
    }

    /** Creates the topic, and waits until each partition has a leader and a full ISR. */
    public void createTopic(NewTopic topic) throws Exception {
        admin.createTopics(List.of(topic)).all().get();
        waitForFullIsr(topic.name());
    }

    /** Writes {@code values} without keys, and returns their acknowledged offsets. */
    public List<Long> produceValues(TopicPartition partition, List<String> values) throws Exception {
        try (var producer = createProducer(Map.of())) {
            var sends = values.stream()
                    .map(value ->
                            producer.send(new ProducerRecord<>(partition.topic(), partition.partition(), null, value)))
                    .toList();
            List<Long> offsets = new ArrayList<>();
            for (var send : sends) {
                offsets.add(send.get().offset());
            }
            return offsets;
        }
    }

    /** Returns the records from the earliest offset to the current latest one. */
    public List<ConsumerRecord<String, String>> readPartition(TopicPartition partition) throws Exception {
        List<ConsumerRecord<String, String>> records = new ArrayList<>();
        long endOffset = getOffset(partition, OffsetSpec.latest());
        try (var consumer = createConsumer(Map.of("fetch.max.wait.ms", 50))) {
            consumer.assign(List.of(partition));
            consumer.seekToBeginning(List.of(partition));
            long deadlineNanos = System.nanoTime() + Conditions.TIMEOUT.toNanos();
            while (consumer.position(partition) < endOffset) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw new AssertionError("Read %s only to offset=%d of endOffset=%d"
                            .formatted(partition, consumer.position(partition), endOffset));
                }
                consumer.poll(Duration.ofMillis(200)).forEach(records::add);
            }
        }
        return records;
    }

    public List<String> readValues(TopicPartition partition) throws Exception {
        return readPartition(partition).stream().map(ConsumerRecord::value).toList();
    }

    public long getOffset(TopicPartition partition, OffsetSpec spec) throws ExecutionException, InterruptedException {
        return PartitionOffsets.listOffsets(admin, List.of(partition), spec).get(partition);
    }

    public ClusterStatus fetchStatus() throws IOException, InterruptedException {
        return ClusterStatus.fetchStatus(operatorClient);
    }

    /** Returns the partition's leader, epoch, ISR and remote range, as the first reachable broker knows them. */
    public PartitionEntry describePartition(TopicPartition partition) throws IOException {
        return operatorClient.sendRequest(new OperatorRequest.DescribeCluster()).topics().stream()
                .filter(topic -> topic.name().equals(partition.topic()))
                .findFirst()
                .orElseThrow()
                .partitions()
                .get(partition.partition());
    }

    /** Waits until the partition has a leader that answers, and returns it. */
    public NodeName findLeader(TopicPartition partition) throws IOException, InterruptedException {
        AtomicInteger leaderId = new AtomicInteger();
        Conditions.waitUntil(partition + " has a leader", () -> {
            Partition state = fetchStatus().listPartitions(partition.topic()).get(partition.partition());
            leaderId.set(state.metadata().leaderId());
            return state.leaderReplica() != null && state.leaderReplica().leader();
        });
        return NodeName.nameBroker(leaderId.get());
    }

    public void waitForFullIsr(String topic) throws IOException, InterruptedException {
        waitForPartitions(
                topic,
                "a leader and a full ISR",
                partition -> partition.leaderReplica() != null
                        && partition
                                .metadata()
                                .isr()
                                .containsAll(partition.metadata().replicas()));
    }

    public void flushTopic(String topic) throws IOException, InterruptedException {
        new ClusterFlusher(operatorClient, topic, false).flushPartitions(Conditions.TIMEOUT);
    }

    /** Flushes a topic with a short local retention, and waits until its leaders have no local record. */
    public void flushAndEvict(String topic) throws IOException, InterruptedException {
        flushTopic(topic);
        waitForPartitions(
                topic,
                "no local record",
                partition -> partition.leaderReplica() != null
                        && partition.leaderReplica().localStartOffset()
                                == partition.leaderReplica().endOffset());
    }

    public void waitForPartitions(String topic, String description, Predicate<Partition> condition)
            throws IOException, InterruptedException {
        Conditions.waitUntil("each partition of " + topic + " has " + description, () -> {
            List<Partition> partitions = fetchStatus().listPartitions(topic);
            if (partitions.isEmpty() || !partitions.stream().allMatch(condition)) {
                // The exception carries the last state into the report of a timeout.
                throw new IllegalStateException("partitions=" + partitions);
            }
            return true;
        });
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }
}
