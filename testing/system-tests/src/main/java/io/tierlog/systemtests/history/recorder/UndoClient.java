package io.tierlog.systemtests.history.recorder;

import io.tierlog.common.RequestException;
import io.tierlog.metadata.AuditEvent;
import io.tierlog.metadata.Hold;
import io.tierlog.server.operator.AuditEvents;
import io.tierlog.server.operator.ClusterDescription;
import io.tierlog.server.operator.OperatorClient;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.systemtests.history.event.Event;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds, deletes, purges and undeletes the records of one new topic after another. A call with an unknown outcome ends its round,
 * because it may take effect at any later time.
 */
final class UndoClient {
    static final String CLIENT_ID = "undo";

    private static final Logger LOG = LoggerFactory.getLogger(UndoClient.class);
    private static final int RECORD_COUNT = 300;
    private static final int PURGED_END_OFFSET = 80;
    private static final int HOLD_OFFSET = 100;
    private static final Duration STEP_INTERVAL = Duration.ofSeconds(2);

    private final RecorderContext context;
    private final String namePrefix;
    private final Map<String, Object> properties;
    private final OperatorClient operator;

    UndoClient(RecorderContext context, String namePrefix) {
        this.context = context;
        this.namePrefix = namePrefix;
        this.properties = context.createClientProperties(CLIENT_ID);
        properties.put("default.api.timeout.ms", (int) RecorderContext.CALL_TIMEOUT.toMillis());
        this.operator = new OperatorClient(String.valueOf(properties.get("bootstrap.servers")), properties);
    }

    void runRounds() throws InterruptedException {
        try (Admin admin = Admin.create(properties)) {
            for (int round = 0; context.isLoadRunning(); round++) {
                try {
                    runRound(admin, new TopicPartition(namePrefix + "-undo-" + round, 0));
                } catch (IOException | ExecutionException | RequestException | KafkaException failure) {
                    LOG.info("The undo client ends round={}: {}", round, failure.toString());
                }
                Thread.sleep(STEP_INTERVAL);
            }
        }
    }

    /** Writes the changes in the audit log to the history. */
    void readAuditLog() throws IOException {
        // Read first: an event leaves the metadata only after its object is in the bucket.
        writeAuditEntries(operator.sendRequest(new OperatorRequest.ReadRecentAuditEvents()));
        String continuationToken = null;
        do {
            var page = operator.sendRequest(new OperatorRequest.ListAuditObjects(0, Long.MAX_VALUE, continuationToken));
            for (String name : page.names()) {
                writeAuditEntries(operator.sendRequest(new OperatorRequest.ReadAuditObject(name)));
            }
            continuationToken = page.continuationToken();
        } while (continuationToken != null);
    }

    private void writeAuditEntries(AuditEvents page) {
        page.events().stream()
                .map(AuditEvent::action)
                .filter(action -> !action.denied())
                .forEach(action -> context.writeEvent(new Event.AuditEntry(action.operation(), action.resource())));
    }

    private void sendAuditedRequest(String topic, OperatorRequest<?> request) throws IOException {
        long startNanos = context.getTimeNanos();
        operator.sendRequest(request);
        context.writeEvent(new Event.AuditedChange(request.getClass().getSimpleName(), topic, startNanos));
    }

    private void runRound(Admin admin, TopicPartition partition)
            throws IOException, ExecutionException, InterruptedException {
        String topic = partition.topic();
        admin.createTopics(List.of(new NewTopic(topic, 1, (short) 3).configs(Map.of("segment.bytes", "65536"))))
                .all()
                .get();
        writeRecords(partition);
        long startNanos = context.getTimeNanos();
        sendAuditedRequest(
                topic,
                new OperatorRequest.CreateHold(
                        topic, new Hold(topic, Integer.toString(HOLD_OFFSET), List.of(), HOLD_OFFSET)));
        Thread.sleep(STEP_INTERVAL);
        attemptHeldRemoval(topic, startNanos, deleteRecords(admin, partition, HOLD_OFFSET + 1));
        attemptHeldRemoval(topic, startNanos, admin.deleteTopics(List.of(topic)).all());
        deleteRecords(admin, partition, PURGED_END_OFFSET).get();
        sendAuditedRequest(topic, new OperatorRequest.PurgeTopic(topic));
        sendAuditedRequest(topic, new OperatorRequest.DeleteHold(topic));
        try {
            deleteRecords(admin, partition, RECORD_COUNT).get();
            admin.deleteTopics(List.of(topic)).all().get();
            Thread.sleep(STEP_INTERVAL);
        } finally {
            // These deletions can be undone whatever their outcome.
            long[] offsets = undeleteAndRead(partition);
            context.writeEvent(new Event.Undelete(
                    topic, startNanos, context.getTimeNanos(), PURGED_END_OFFSET, RECORD_COUNT, offsets));
        }
    }

    /** Returns when the records are in the bucket, so that no loss of disks removes them. */
    private void writeRecords(TopicPartition partition) throws IOException, ExecutionException, InterruptedException {
        try (var producer = new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer())) {
            var results = IntStream.range(0, RECORD_COUNT)
                    .mapToObj(index -> producer.send(new ProducerRecord<>(partition.topic(), formatValue(index))))
                    .toList();
            for (int index = 0; index < RECORD_COUNT; index++) {
                if (results.get(index).get().offset() != index) {
                    throw new IOException("A recovery has moved the offsets of " + partition);
                }
            }
        }
        int leaderId = describePartition(partition).leaderId();
        for (var broker :
                operator.sendRequest(new OperatorRequest.DescribeCluster()).brokers()) {
            if (broker.brokerId() == leaderId) {
                operator.sendRequest(broker.address(), new OperatorRequest.Flush(partition.topic(), false, 5000));
            }
        }
        ClusterDescription.PartitionEntry entry = describePartition(partition);
        if (entry.remoteEndOffset() != RECORD_COUNT || !entry.gaps().isEmpty()) {
            throw new IOException("The flush of %s has failed".formatted(partition));
        }
        operator.sendRequest(new OperatorRequest.ConfirmSnapshot());
    }

    private ClusterDescription.PartitionEntry describePartition(TopicPartition partition) throws IOException {
        return operator.sendRequest(new OperatorRequest.DescribeCluster()).topics().stream()
                .filter(topic -> topic.name().equals(partition.topic()))
                .findFirst()
                .orElseThrow(() -> new IOException("The broker does not know " + partition))
                .partitions()
                .getFirst();
    }

    /** Returns the offsets that have their original values. A late deletion, or a restore, requires another undelete. */
    private long[] undeleteAndRead(TopicPartition partition) throws InterruptedException {
        long[] offsets = new long[0];
        long deadlineNanos = Long.MAX_VALUE;
        while (offsets.length < RECORD_COUNT - PURGED_END_OFFSET && context.getTimeNanos() < deadlineNanos) {
            if (!context.isLoadRunning()) {
                deadlineNanos =
                        Math.min(deadlineNanos, context.getTimeNanos() + RecorderContext.COMPLETION_TIMEOUT.toNanos());
            }
            try {
                operator.sendRequest(new OperatorRequest.UndeleteTopic(partition.topic(), null));
            } catch (IOException | RequestException failure) {
                LOG.info("The undelete of {} failed: {}", partition, failure.toString());
            }
            Thread.sleep(200);
            offsets = readIntactOffsets(partition);
        }
        return offsets;
    }

    private long[] readIntactOffsets(TopicPartition partition) {
        LongStream.Builder offsets = LongStream.builder();
        long deadlineNanos = context.getTimeNanos() + RecorderContext.CALL_TIMEOUT.toNanos();
        try (var consumer = new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(partition));
            consumer.seekToBeginning(List.of(partition));
            while (consumer.position(partition) < RECORD_COUNT && context.getTimeNanos() < deadlineNanos) {
                for (var record : consumer.poll(Duration.ofMillis(200))) {
                    if (record.value().equals(formatValue(record.offset()))) {
                        offsets.add(record.offset());
                    }
                }
            }
        } catch (KafkaException failure) {
            LOG.info("The read of {} failed: {}", partition, failure.toString());
        }
        return offsets.build().toArray();
    }

    private void attemptHeldRemoval(String topic, long holdNanos, KafkaFuture<Void> removal)
            throws ExecutionException, InterruptedException {
        try {
            removal.get();
        } catch (ExecutionException failure) {
            if (!(failure.getCause() instanceof PolicyViolationException)) {
                throw failure;
            }
        }
        context.writeEvent(
                new Event.HeldRemoval(topic, holdNanos, context.getTimeNanos(), !removal.isCompletedExceptionally()));
    }

    private static KafkaFuture<Void> deleteRecords(Admin admin, TopicPartition partition, long endOffset) {
        return admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(endOffset)))
                .all();
    }

    private static String formatValue(long offset) {
        return "%09d ".formatted(offset).repeat(100);
    }
}
