package io.tierlog.systemtests.history.recorder;

import io.tierlog.systemtests.history.event.Event;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Commits, aborts and abandons transactions, and reads them with {@code read_committed}. One partition is compacted; its keys
 * are unique, so compaction may remove only aborted records and markers. Each call occupies its thread.
 */
final class TransactionalWorkload {
    private static final Duration TRANSACTION_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration MAX_ABORT_DELAY = Duration.ofSeconds(30);
    private static final String VERSION_1_SUFFIX = "-transactional-v1";

    private final RecorderContext context;
    private final List<String> producerNames;
    private final List<TopicPartition> partitions;
    private final CompletableFuture<Map<TopicPartition, Long>> finalEndOffsets = new CompletableFuture<>();
    private int nextTransactionId;

    TransactionalWorkload(RecorderContext context, String namePrefix) {
        this.context = context;
        producerNames = List.of(
                namePrefix + "-transactional-0", namePrefix + "-transactional-1", namePrefix + VERSION_1_SUFFIX);
        partitions = describeTopics(namePrefix).stream()
                .flatMap(topic -> IntStream.range(0, topic.numPartitions())
                        .mapToObj(index -> new TopicPartition(topic.name(), index)))
                .toList();
    }

    static List<NewTopic> describeTopics(String namePrefix) {
        String name = namePrefix + "-transactional";
        NewTopic compactedTopic = CompactedWorkload.describeTopic(name);
        Map<String, String> compactedSettings = new HashMap<>(compactedTopic.configs());
        compactedSettings.put("local.retention.ms", "1000");
        return List.of(
                new NewTopic(name, 3, (short) 3).configs(Map.of("segment.ms", "1000", "local.retention.ms", "1000")),
                compactedTopic.configs(compactedSettings));
    }

    List<TopicPartition> getPartitions() {
        return partitions;
    }

    /** Returns the transactional ids, which are also the ids of the groups whose offsets the transactions send. */
    List<String> getProducerNames() {
        return producerNames;
    }

    /** Each instance fences the previous one, whose transaction may be open. The last transaction stays open. */
    void repeatProducers(String name) throws InterruptedException {
        RandomGenerator random = context.createRandom(name);
        Map<String, Object> properties = context.createClientProperties(name);
        properties.putAll(Map.of(
                "transactional.id",
                name,
                "transaction.timeout.ms",
                (int) TRANSACTION_TIMEOUT.toMillis(),
                "delivery.timeout.ms",
                20_000,
                "max.block.ms",
                20_000));
        while (context.isLoadRunning()) {
            var producer = new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer());
            try {
                if (name.endsWith(VERSION_1_SUFFIX)) {
                    selectTransactionVersion1(producer);
                }
                producer.initTransactions();
                runTransactions(producer, name, random);
            } catch (KafkaException | ExecutionException failure) {
                context.writeEvent(new Event.TransactionFailure(
                        name, context.getTimeNanos(), RecorderContext.describeFailure(failure)));
                Thread.sleep(200);
            } finally {
                producer.close(Duration.ZERO);
            }
        }
    }

    /** Reads every partition to its final end offset. */
    void readTransactions(String client, Map<String, ?> overrides) {
        boolean reachedEnd = false;
        BooleanSupplier hasStalled = context.startTimer(RecorderContext.COMPLETION_TIMEOUT);
        try (var consumer = createConsumer(client, overrides)) {
            consumer.assign(partitions);
            while (!reachedEnd && !(finalEndOffsets.isDone() && hasStalled.getAsBoolean())) {
                long startNanos = context.getTimeNanos();
                try {
                    for (var record : consumer.poll(Duration.ofMillis(200))) {
                        hasStalled = context.startTimer(RecorderContext.COMPLETION_TIMEOUT);
                        context.writeEvent(new Event.TransactionRead(
                                client,
                                context.getTimeNanos(),
                                partitions.indexOf(new TopicPartition(record.topic(), record.partition())),
                                record.offset(),
                                Integer.parseInt(record.value())));
                    }
                    reachedEnd = finalEndOffsets.isDone()
                            && finalEndOffsets.join().entrySet().stream()
                                    .allMatch(entry -> consumer.position(entry.getKey()) >= entry.getValue());
                } catch (KafkaException failure) {
                    context.writeFailedPoll(client, startNanos, failure);
                }
            }
        }
        context.writeEvent(new Event.TransactionReadEnd(client, context.getTimeNanos(), reachedEnd));
    }

    /** Waits for the aborts of the last transactions, and then reads everything from the bucket. */
    void finishWorkload() throws InterruptedException, ExecutionException {
        try (Admin admin = Admin.create(context.createClientProperties("transaction-admin"))) {
            boolean allClosed =
                    waitForLatestOffsets(admin, OffsetSpec.latest(), TRANSACTION_TIMEOUT.plus(MAX_ABORT_DELAY));
            finalEndOffsets.complete(listOffsets(admin, OffsetSpec.latest(), IsolationLevel.READ_COMMITTED));
            boolean allEvicted =
                    waitForLatestOffsets(admin, OffsetSpec.earliestLocal(), RecorderContext.COMPLETION_TIMEOUT);
            readTransactions(Event.TransactionEvent.FINAL_CLIENT, Map.of());
            context.writeEvent(
                    new Event.TransactionsEnd(context.getTimeNanos(), allClosed, allEvicted, fetchGroupOffsets()));
        }
    }

    void cancelReads() {
        finalEndOffsets.complete(Map.of());
    }

    /** Keeps the protocol before KIP-890. The client has no setting for it, but ignores the features of an older epoch. */
    private static void selectTransactionVersion1(KafkaProducer<?, ?> producer) {
        try {
            Field managerField = KafkaProducer.class.getDeclaredField("transactionManager");
            Field epochField = managerField.getType().getDeclaredField("latestFinalizedFeaturesEpoch");
            managerField.setAccessible(true);
            epochField.setAccessible(true);
            epochField.setLong(managerField.get(producer), Long.MAX_VALUE);
        } catch (ReflectiveOperationException failure) {
            throw new LinkageError("This version of KafkaProducer has other fields", failure);
        }
    }

    private void runTransactions(KafkaProducer<String, String> producer, String name, RandomGenerator random)
            throws InterruptedException, ExecutionException {
        int transactionId = Event.NONE;
        while (true) {
            transactionId = startTransaction(name, transactionId);
            writeTransaction(producer, name, transactionId);
            Thread.sleep(random.nextInt(random.nextInt(20) == 0 ? 1_500 : 60));
            if (!context.isLoadRunning() || random.nextInt(40) == 0) {
                return;
            }
            if (random.nextInt(3) == 0) {
                producer.abortTransaction();
            } else {
                context.writeEvent(new Event.TransactionCommitRequest(transactionId));
                producer.commitTransaction();
                context.writeEvent(new Event.TransactionCommit(name, context.getTimeNanos(), transactionId));
            }
        }
    }

    private synchronized int startTransaction(String name, int predecessorId) {
        context.writeEvent(new Event.TransactionStart(name, nextTransactionId, predecessorId));
        return nextTransactionId++;
    }

    // The producer belongs to no consumer, from which it could obtain the group's metadata.
    @SuppressWarnings("removal")
    private void writeTransaction(KafkaProducer<String, String> producer, String name, int transactionId)
            throws InterruptedException, ExecutionException {
        producer.beginTransaction();
        String text = Integer.toString(transactionId);
        List<Future<RecordMetadata>> sends = partitions.stream()
                .map(partition ->
                        producer.send(new ProducerRecord<>(partition.topic(), partition.partition(), text, text)))
                .toList();
        for (int index = 0; index < sends.size(); index++) {
            context.writeEvent(new Event.TransactionWrite(
                    transactionId, index, sends.get(index).get().offset()));
        }
        producer.sendOffsetsToTransaction(
                Map.of(partitions.getFirst(), new OffsetAndMetadata(transactionId)), new ConsumerGroupMetadata(name));
    }

    private KafkaConsumer<String, String> createConsumer(String client, Map<String, ?> overrides) {
        Map<String, Object> properties = context.createClientProperties(client);
        // With a reset policy the consumer continues after a lost tail.
        properties.putAll(Map.of("isolation.level", "read_committed", "auto.offset.reset", "earliest"));
        properties.putAll(overrides);
        return new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer());
    }

    /** Returns whether the {@code read_committed} offsets of {@code spec} have reached the high watermarks within {@code timeout}. */
    private boolean waitForLatestOffsets(Admin admin, OffsetSpec spec, Duration timeout)
            throws InterruptedException, ExecutionException {
        BooleanSupplier hasTimedOut = context.startTimer(timeout);
        while (!listOffsets(admin, spec, IsolationLevel.READ_COMMITTED)
                .equals(listOffsets(admin, OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED))) {
            if (hasTimedOut.getAsBoolean()) {
                return false;
            }
            Thread.sleep(100);
        }
        return true;
    }

    private Map<TopicPartition, Long> listOffsets(Admin admin, OffsetSpec spec, IsolationLevel isolationLevel)
            throws InterruptedException, ExecutionException {
        var specs = partitions.stream().collect(Collectors.toMap(partition -> partition, _ -> spec));
        return admin.listOffsets(specs, new ListOffsetsOptions(isolationLevel)).all().get().entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().offset()));
    }

    /** A consumer's request waits until no transaction has staged an offset. */
    private Map<String, Long> fetchGroupOffsets() {
        Map<String, Long> groupOffsets = new HashMap<>();
        for (String name : producerNames) {
            try (var consumer = createConsumer(name, Map.of("group.id", name))) {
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
