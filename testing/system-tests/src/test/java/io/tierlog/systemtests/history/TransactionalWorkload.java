package io.tierlog.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.OffsetRange;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.history.TransactionHistory.Position;
import io.tierlog.systemtests.history.TransactionHistory.Transaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits, aborts and abandons transactions, and reads them with {@code read_committed}, into a {@link TransactionHistory}. */
final class TransactionalWorkload implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TransactionalWorkload.class);
    private static final List<String> PRODUCER_NAMES = List.of("transactional-0", "transactional-1");
    private static final Duration TRANSACTION_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration MAX_ABORT_DELAY = Duration.ofSeconds(30);

    private final TestClients clients;
    private final String topic;
    private final List<TopicPartition> partitions;
    private final TransactionHistory history = new TransactionHistory();
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final List<Future<?>> tasks = new ArrayList<>();
    private final KafkaConsumer<String, String> liveConsumer;
    private volatile boolean running = true;

    TransactionalWorkload(TestClients clients, String topic, long seed) throws Exception {
        this.clients = clients;
        this.topic = topic;
        this.partitions = IntStream.range(0, 3)
                .mapToObj(index -> new TopicPartition(topic, index))
                .toList();
        clients.createTopic(new NewTopic(topic, partitions.size(), (short) 3)
                .configs(Map.of("segment.ms", "1000", "local.retention.ms", "1000")));
        this.liveConsumer = createConsumer(Map.of("client.rack", "rack-1"));
        Random seeds = new Random(seed);
        for (String name : PRODUCER_NAMES) {
            Random random = new Random(seeds.nextLong());
            tasks.add(executor.submit(() -> repeatProducers(name, random)));
        }
        tasks.add(executor.submit(() -> {
            while (running) {
                pollRecords("live", liveConsumer);
            }
        }));
    }

    /** Ends the workload on the recovered cluster, and checks its history. The producers leave their last transactions open. */
    void checkHistory(boolean hasLostTail) throws Exception {
        running = false;
        for (Future<?> task : tasks) {
            task.get();
        }
        try (liveConsumer;
                var uncommittedConsumer = clients.createConsumer(Map.of())) {
            Conditions.waitUntil(
                    "no transaction is open",
                    TRANSACTION_TIMEOUT.plus(MAX_ABORT_DELAY),
                    () -> liveConsumer.endOffsets(partitions).equals(uncommittedConsumer.endOffsets(partitions)));
            readToEnd("live", liveConsumer);
        }
        clients.flushAndEvict(topic);
        try (var coldConsumer = createConsumer(Map.of())) {
            readToEnd("cold", coldConsumer);
        }
        List<List<OffsetRange>> gaps = new ArrayList<>();
        for (TopicPartition partition : partitions) {
            gaps.add(clients.describePartition(partition).gaps());
        }
        var losses = new TransactionHistory.Losses(
                hasLostTail,
                (position, lastOffset) -> gaps.get(position.partition()).stream()
                        .anyMatch(gap -> gap.startOffset() <= lastOffset && position.offset() < gap.endOffset()));
        System.out.printf(
                "Transactions: %d committed, %d aborted%n", history.countCommits(), history.countAbortsWithRecords());
        assertThat(history.findViolations(List.of("live", "cold"), fetchGroupOffsets(), losses))
                .isEmpty();
        assertThat(history.countCommits()).isPositive();
        assertThat(history.countAbortsWithRecords()).isPositive();
    }

    @Override
    public void close() {
        running = false;
        executor.shutdownNow();
    }

    /** Each instance fences the previous one, whose transaction may be open. */
    private boolean repeatProducers(String name, Random random) throws InterruptedException {
        while (running) {
            KafkaProducer<String, String> producer = clients.createProducer(Map.of(
                    "transactional.id", name,
                    "transaction.timeout.ms", (int) TRANSACTION_TIMEOUT.toMillis(),
                    "request.timeout.ms", 5_000,
                    "delivery.timeout.ms", 20_000,
                    "max.block.ms", 20_000));
            try {
                producer.initTransactions();
                runTransactions(producer, name, random);
            } catch (KafkaException | ExecutionException failure) {
                LOG.info("Restarting transactionalId={} after {}", name, failure.toString());
                Thread.sleep(200);
            } finally {
                producer.close(Duration.ZERO);
            }
        }
        return true;
    }

    private void runTransactions(KafkaProducer<String, String> producer, String name, Random random)
            throws InterruptedException, ExecutionException {
        Transaction transaction = null;
        while (true) {
            transaction = writeTransaction(producer, name, transaction);
            Thread.sleep(random.nextInt(random.nextInt(20) == 0 ? 1_500 : 60));
            if (!running || random.nextInt(40) == 0) {
                return;
            }
            if (random.nextInt(3) == 0) {
                producer.abortTransaction();
            } else {
                history.requestCommit(transaction);
                producer.commitTransaction();
                history.acknowledgeCommit(transaction);
            }
        }
    }

    @SuppressWarnings(
            "removal") // The producer belongs to no consumer, from which it could obtain the group's metadata.
    private Transaction writeTransaction(
            KafkaProducer<String, String> producer, String name, @Nullable Transaction predecessor)
            throws InterruptedException, ExecutionException {
        Transaction transaction = history.beginTransaction(name, predecessor);
        producer.beginTransaction();
        List<Future<RecordMetadata>> sends = partitions.stream()
                .map(partition -> producer.send(
                        new ProducerRecord<>(topic, partition.partition(), null, Integer.toString(transaction.id))))
                .toList();
        for (Future<RecordMetadata> send : sends) {
            RecordMetadata metadata = send.get();
            history.acknowledgeWrite(transaction, new Position(metadata.partition(), metadata.offset()));
        }
        producer.sendOffsetsToTransaction(
                Map.of(partitions.getFirst(), new OffsetAndMetadata(transaction.id)), new ConsumerGroupMetadata(name));
        return transaction;
    }

    private KafkaConsumer<String, String> createConsumer(Map<String, String> overrides) {
        Map<String, Object> properties = new HashMap<>(overrides);
        // With a reset policy the consumer continues after a lost tail.
        properties.putAll(Map.of(
                "isolation.level", "read_committed", "auto.offset.reset", "earliest", "request.timeout.ms", 5_000));
        KafkaConsumer<String, String> consumer = clients.createConsumer(properties);
        consumer.assign(partitions);
        return consumer;
    }

    private void readToEnd(String readerName, KafkaConsumer<String, String> consumer) throws Exception {
        Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions);
        Conditions.waitUntil("reader=%s has reached %s".formatted(readerName, endOffsets), () -> {
            while (pollRecords(readerName, consumer)) {
                // Each response covers one segment.
            }
            return partitions.stream().allMatch(partition -> consumer.position(partition) >= endOffsets.get(partition));
        });
    }

    /** Returns whether there was a record. */
    private boolean pollRecords(String readerName, KafkaConsumer<String, String> consumer) {
        var records = consumer.poll(Duration.ofMillis(200));
        records.forEach(record -> history.addRead(
                readerName, new Position(record.partition(), record.offset()), Integer.parseInt(record.value())));
        return !records.isEmpty();
    }

    /** A consumer's request waits until no transaction has staged an offset. */
    private Map<String, Long> fetchGroupOffsets() {
        Map<String, Long> groupOffsets = new HashMap<>();
        for (String name : PRODUCER_NAMES) {
            try (var consumer = clients.createConsumer(Map.of("group.id", name))) {
                OffsetAndMetadata committed =
                        consumer.committed(Set.of(partitions.getFirst())).get(partitions.getFirst());
                if (committed != null) {
                    groupOffsets.put(name, committed.offset());
                }
            }
        }
        return groupOffsets;
    }
}
