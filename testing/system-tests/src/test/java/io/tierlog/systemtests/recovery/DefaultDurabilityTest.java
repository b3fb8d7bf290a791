package io.tierlog.systemtests.recovery;

import static io.tierlog.systemtests.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.server.operator.ClusterDescription.PartitionEntry;
import io.tierlog.systemtests.harness.CommittedReader;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** With the default settings and under load, every broker's disk is erased or replaced by an earlier copy. */
class DefaultDurabilityTest {
    private static final List<TopicPartition> PARTITIONS = IntStream.range(0, 3)
            .mapToObj(index -> new TopicPartition("events", index))
            .toList();
    private static final List<String> TRANSACTION_TOPICS = List.of("debits", "credits");
    private static final Map<String, String> TRANSACTIONAL = Map.of("transactional.id", "transfers");

    private record Position(int partitionIndex, long offset) {}

    private record Observation(Position position, String value) {}

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1);

    private final Collection<Observation> acknowledgedRecords = new ConcurrentLinkedQueue<>();
    private final Collection<Observation> consumedRecords = new ConcurrentLinkedQueue<>();
    private final Collection<String> committedTransactions = new ConcurrentLinkedQueue<>();
    private final AtomicInteger sentCount = new AtomicInteger();
    private volatile boolean loadStopped;
    private TestClients clients;

    @ParameterizedTest(name = "rollsBack={0}, erasesControllers={1}")
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void keepsRecordsTransactionsAndOffsets(boolean rollsBack, boolean erasesControllers) throws Exception {
        clients = cluster.start();
        clients.createTopic(new NewTopic("events", PARTITIONS.size(), (short) 3));
        for (String topic : TRANSACTION_TOPICS) {
            clients.createTopic(new NewTopic(topic, 1, (short) 3));
        }
        NodeName[] brokers = cluster.listNodes(NodeName.Kind.BROKER);
        var producer = clients.createProducer(Map.of());
        var transactionalProducer = clients.createProducer(TRANSACTIONAL);
        ExecutorService executor = Executors.newCachedThreadPool();
        try {
            transactionalProducer.initTransactions();
            Future<?> writes = executor.submit(() -> sendRecords(producer));
            Future<?> reads = executor.submit(this::consumeRecords);
            // It ends with an exception when its producer is closed.
            executor.execute(() -> commitTransactions(transactionalProducer));
            waitForProgress();
            if (rollsBack) {
                copyDisks(brokers);
                waitForProgress();
            }

            cluster.eraseNodes(brokers);
            loadStopped = true;
            transactionalProducer.close(Duration.ZERO);
            writes.get();
            reads.get();
            if (rollsBack) {
                for (NodeName broker : brokers) {
                    Files.move(getCopyDirectory(broker), getDataDirectory(broker));
                }
            }
            if (erasesControllers) {
                cluster.eraseNodes(cluster.listNodes(NodeName.Kind.CONTROLLER));
                RecoveryData.restoreCluster(cluster).requireSuccess();
            }
            cluster.startNodes();
            recoverPartitions();

            // The flush also completes the retries of the batches that were in flight.
            producer.flush();
        } finally {
            loadStopped = true;
            producer.close(Duration.ZERO);
            transactionalProducer.close(Duration.ZERO);
            executor.shutdownNow();
        }

        verifyRecords();
        verifyTransactions();
    }

    private void sendRecords(KafkaProducer<String, String> producer) {
        while (!loadStopped) {
            int index = sentCount.getAndIncrement();
            String value = "event-" + index;
            producer.send(new ProducerRecord<>("events", index % PARTITIONS.size(), null, value), (metadata, error) -> {
                if (error == null) {
                    acknowledgedRecords.add(
                            new Observation(new Position(metadata.partition(), metadata.offset()), value));
                }
            });
            LockSupport.parkNanos(1_000_000);
        }
    }

    private void consumeRecords() {
        try (var consumer = clients.createConsumer(Map.of())) {
            consumer.assign(PARTITIONS);
            consumer.seekToBeginning(PARTITIONS);
            while (!loadStopped) {
                consumer.poll(Duration.ofMillis(100))
                        .forEach(record -> consumedRecords.add(
                                new Observation(new Position(record.partition(), record.offset()), record.value())));
            }
        }
    }

    private void commitTransactions(KafkaProducer<String, String> producer) {
        for (int index = 0; !loadStopped; index++) {
            commitTransaction(producer, "transfer-" + index);
        }
    }

    private void commitTransaction(KafkaProducer<String, String> producer, String value) {
        producer.beginTransaction();
        TRANSACTION_TOPICS.forEach(topic -> producer.send(new ProducerRecord<>(topic, value)));
        producer.flush();
        producer.commitTransaction();
        committedTransactions.add(value);
    }

    private void waitForProgress() throws Exception {
        int recordCount = sentCount.get() + 1_500;
        int transactionCount = committedTransactions.size() + 5;
        waitUntil(
                "recordCount=%d and transactionCount=%d are reached".formatted(recordCount, transactionCount),
                () -> acknowledgedRecords.size() >= recordCount
                        && consumedRecords.size() >= recordCount
                        && committedTransactions.size() >= transactionCount);
    }

    private void copyDisks(NodeName[] brokers) throws Exception {
        cluster.pauseNodes(brokers);
        for (NodeName broker : brokers) {
            // A deletion that began before the pause can fail an attempt.
            waitUntil("the disk of " + broker + " is copied", () -> {
                Utils.delete(getCopyDirectory(broker).toFile());
                Path source = getDataDirectory(broker);
                try (Stream<Path> paths = Files.walk(source)) {
                    for (Path path : paths.toList()) {
                        Files.copy(path, getCopyDirectory(broker).resolve(source.relativize(path)));
                    }
                }
                return true;
            });
        }
        cluster.resumeNodes(brokers);
    }

    private Path getDataDirectory(NodeName broker) {
        return cluster.getDirectory().getNode(broker).getDataDirectory();
    }

    private Path getCopyDirectory(NodeName broker) {
        return getDataDirectory(broker).resolveSibling("earlier-data");
    }

    /** A partition without records since the copy resumes by itself. */
    private void recoverPartitions() throws Exception {
        waitUntil(
                "every partition has a leader, and those of events are read-only",
                () -> listPartitions().allMatch(partition -> partition.leaderId() >= 0)
                        && clients.describePartition(PARTITIONS.getFirst()).readOnly());
        cluster.runCommand("partition", "recover", "--all", "--accept-data-loss")
                .requireSuccess();
    }

    private Stream<PartitionEntry> listPartitions() throws IOException, InterruptedException {
        return clients.fetchStatus().topics().stream()
                .flatMap(topic -> topic.partitions().stream())
                .map(partition -> partition.metadata());
    }

    private void verifyRecords() throws Exception {
        Map<Position, String> valuesByPosition = new HashMap<>();
        for (TopicPartition partition : PARTITIONS) {
            clients.produceValues(partition, List.of("last-of-" + partition));
            clients.readPartition(partition)
                    .forEach(record ->
                            valuesByPosition.put(new Position(record.partition(), record.offset()), record.value()));
        }
        assertThat(valuesByPosition.values()).doesNotHaveDuplicates();
        // A retry of a batch that is older than the producer's last five has no offset.
        assertThat(acknowledgedRecords)
                .as("acknowledged records that are lost")
                .filteredOn(record -> record.position().offset() >= 0
                        ? !record.value().equals(valuesByPosition.get(record.position()))
                        : !valuesByPosition.containsValue(record.value()))
                .isEmpty();
        assertThat(consumedRecords)
                .as("consumed records whose offsets have another record")
                .filteredOn(record ->
                        !record.value().equals(valuesByPosition.getOrDefault(record.position(), record.value())))
                .isEmpty();
    }

    private void verifyTransactions() throws Exception {
        try (var producer = clients.createProducer(TRANSACTIONAL)) {
            producer.initTransactions();
            commitTransaction(producer, "last");
        }
        List<String> debits = readCommittedValues("debits");
        assertThat(debits).containsAll(committedTransactions).doesNotHaveDuplicates();
        assertThat(readCommittedValues("credits")).isEqualTo(debits);
    }

    private List<String> readCommittedValues(String topic) throws Exception {
        try (CommittedReader reader = new CommittedReader(clients, topic)) {
            waitUntil(
                    "topic=%s shows the last transaction".formatted(topic),
                    () -> reader.readToEnd().contains("last"));
            return reader.readToEnd();
        }
    }
}
