package io.tierlog.systemtests.recovery;

import io.tierlog.systemtests.harness.TestClients;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/** An idempotent producer, two transactional ones and a consumer group, which record their requests and results until {@link #close}. */
final class TakeoverWorkload implements AutoCloseable {
    static final String GROUP_ID = "billing";
    static final List<TopicPartition> EVENT_PARTITIONS =
            List.of(new TopicPartition("events", 0), new TopicPartition("events", 1));
    static final List<TopicPartition> LEDGER_PARTITIONS =
            List.of(new TopicPartition("ledger", 0), new TopicPartition("ledger", 1), new TopicPartition("ledger", 2));
    static final List<TopicPartition> PARTITIONS =
            Stream.concat(EVENT_PARTITIONS.stream(), LEDGER_PARTITIONS.stream()).toList();

    record Position(TopicPartition partition, long offset) {
        static Position fromRecord(ConsumerRecord<?, ?> record) {
            return new Position(new TopicPartition(record.topic(), record.partition()), record.offset());
        }
    }

    /** {@code commits} is the client's intention. The outcome of each producer's last transaction is unknown. */
    record Transaction(List<String> values, boolean commits) {}

    /** Every value that an acknowledgement or a read has shown at each position. */
    final Map<Position, Set<String>> valuesByPosition = new ConcurrentHashMap<>();

    final Map<Position, Long> acknowledgementTimesMs = new ConcurrentHashMap<>();
    final Set<Position> attemptedCommits = ConcurrentHashMap.newKeySet();
    final Map<Position, Long> commitTimesMs = new ConcurrentHashMap<>();
    final Queue<Transaction> transactions = new ConcurrentLinkedQueue<>();

    private final AtomicLong nextValue = new AtomicLong();
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final List<Future<?>> tasks = new ArrayList<>();

    TakeoverWorkload(TestClients clients, int replicaCount) throws Exception {
        Map<String, String> settings = Map.of("segment.bytes", "65536");
        clients.createTopic(new NewTopic("events", EVENT_PARTITIONS.size(), (short) replicaCount).configs(settings));
        clients.createTopic(new NewTopic("ledger", LEDGER_PARTITIONS.size(), (short) replicaCount).configs(settings));
        tasks.add(executor.submit(() -> writeEvents(clients)));
        tasks.add(executor.submit(() -> writeTransactions(clients, 1)));
        tasks.add(executor.submit(() -> writeTransactions(clients, 2)));
        tasks.add(executor.submit(() -> consumeEvents(clients)));
    }

    void addObservation(Position position, String value) {
        valuesByPosition
                .computeIfAbsent(position, _ -> ConcurrentHashMap.newKeySet())
                .add(value);
    }

    void writeRecord(TestClients clients, TopicPartition partition) throws Exception {
        String value = createValue();
        addAcknowledgement(
                new Position(
                        partition,
                        clients.produceValues(partition, List.of(value)).getFirst()),
                value);
    }

    /** Fails if a client has ended by itself. */
    @Override
    public void close() {
        List<Future<?>> endedTasks = tasks.stream().filter(Future::isDone).toList();
        tasks.clear();
        executor.shutdownNow();
        executor.close();
        if (!endedTasks.isEmpty()) {
            throw new AssertionError(
                    "A client has failed", endedTasks.getFirst().exceptionNow());
        }
    }

    private Void writeEvents(TestClients clients) throws InterruptedException {
        var producer = clients.createProducer(Map.of());
        try {
            while (true) {
                EVENT_PARTITIONS.forEach(partition -> sendValue(producer, partition, createValue()));
                Thread.sleep(2);
            }
        } finally {
            producer.close(Duration.ZERO);
        }
    }

    private Void writeTransactions(TestClients clients, int producerIndex) throws InterruptedException {
        Random random = new Random(producerIndex);
        var producer = clients.createProducer(Map.of("transactional.id", "writer-" + producerIndex));
        try {
            producer.initTransactions();
            while (true) {
                Transaction transaction = new Transaction(
                        Stream.generate(this::createValue).limit(12).toList(), random.nextInt(3) > 0);
                transactions.add(transaction);
                producer.beginTransaction();
                for (int index = 0; index < transaction.values().size(); index++) {
                    sendValue(
                            producer,
                            LEDGER_PARTITIONS.get(index % LEDGER_PARTITIONS.size()),
                            transaction.values().get(index));
                }
                producer.flush();
                Thread.sleep(random.nextInt(50));
                if (transaction.commits()) {
                    producer.commitTransaction();
                } else {
                    producer.abortTransaction();
                }
            }
        } finally {
            producer.close(Duration.ZERO);
        }
    }

    /** It assigns its partitions, so that the group has no member whose session the new site must wait for. */
    private Void consumeEvents(TestClients clients) {
        var consumer = clients.createConsumer(
                Map.of("group.id", GROUP_ID, "enable.auto.commit", false, "auto.offset.reset", "earliest"));
        try {
            consumer.assign(EVENT_PARTITIONS);
            while (true) {
                var records = consumer.poll(Duration.ofMillis(200));
                records.forEach(record -> addObservation(Position.fromRecord(record), record.value()));
                List<Position> positions = records.nextOffsets().entrySet().stream()
                        .map(next -> new Position(next.getKey(), next.getValue().offset()))
                        .toList();
                attemptedCommits.addAll(positions);
                consumer.commitSync(records.nextOffsets());
                positions.forEach(position -> commitTimesMs.putIfAbsent(position, System.currentTimeMillis()));
            }
        } finally {
            consumer.close(CloseOptions.timeout(Duration.ZERO));
        }
    }

    private void sendValue(KafkaProducer<String, String> producer, TopicPartition partition, String value) {
        producer.send(new ProducerRecord<>(partition.topic(), partition.partition(), null, value), (result, error) -> {
            if (error == null) {
                addAcknowledgement(new Position(partition, result.offset()), value);
            }
        });
    }

    private void addAcknowledgement(Position position, String value) {
        acknowledgementTimesMs.put(position, System.currentTimeMillis());
        addObservation(position, value);
    }

    private String createValue() {
        return nextValue.getAndIncrement() + "-" + "x".repeat(100);
    }
}
