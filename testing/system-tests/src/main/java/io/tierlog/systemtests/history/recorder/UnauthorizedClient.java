package io.tierlog.systemtests.history.recorder;

import io.tierlog.systemtests.history.event.Event;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.random.RandomGenerator;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Stock clients of a user who has only Describe on the topics. Without Describe, they would find no leader and never
 * send the requests that must be refused.
 */
final class UnauthorizedClient {
    static final String CLIENT_ID = "unauthorized";

    private static final Duration CALL_INTERVAL = Duration.ofMillis(50);
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

    private final RecorderContext context;
    private final Map<String, Object> properties;

    private interface Operation {
        /** Returns false if the call ended without a result or an error. */
        boolean callOperation() throws ExecutionException, InterruptedException;
    }

    UnauthorizedClient(RecorderContext context, Map<String, String> userProperties) {
        this.context = context;
        properties = context.createClientProperties(CLIENT_ID, userProperties);
    }

    /** Writes to, reads from and trims random partitions until the load ends. */
    void runCalls() throws InterruptedException {
        RandomGenerator random = context.createRandom(CLIENT_ID);
        int callTimeoutMs = (int) RecorderContext.CALL_TIMEOUT.toMillis();
        Map<String, Object> producerProperties = mergeProperties(Map.of(
                "enable.idempotence", false, "retries", 0, "delivery.timeout.ms", callTimeoutMs, "max.block.ms", 2000));
        Map<String, Object> adminProperties = mergeProperties(Map.of("default.api.timeout.ms", callTimeoutMs));
        Map<String, Object> consumerProperties = mergeProperties(Map.of("auto.offset.reset", "earliest"));
        try (var producer =
                        new KafkaProducer<>(producerProperties, new ByteArraySerializer(), new ByteArraySerializer());
                var consumer = new KafkaConsumer<>(
                        consumerProperties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
                Admin admin = Admin.create(adminProperties)) {
            while (context.isLoadRunning()) {
                TopicPartition partition = context.getPartitions()
                        .get(random.nextInt(context.getPartitions().size()));
                recordCall("Produce", partition, () -> {
                    producer.send(new ProducerRecord<>(partition.topic(), partition.partition(), null, new byte[1]))
                            .get();
                    return true;
                });
                recordCall("Fetch", partition, () -> {
                    consumer.assign(List.of(partition));
                    return !consumer.poll(POLL_TIMEOUT).isEmpty();
                });
                recordCall("DeleteRecords", partition, () -> {
                    admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(0)))
                            .all()
                            .get();
                    return true;
                });
                Thread.sleep(CALL_INTERVAL);
            }
        }
    }

    private Map<String, Object> mergeProperties(Map<String, Object> overrides) {
        Map<String, Object> merged = new HashMap<>(properties);
        merged.putAll(overrides);
        return merged;
    }

    private void recordCall(String api, TopicPartition partition, Operation operation) throws InterruptedException {
        long startNanos = context.getTimeNanos();
        Event.Failure failure = null;
        try {
            if (!operation.callOperation()) {
                return;
            }
        } catch (ExecutionException | KafkaException exception) {
            failure = RecorderContext.describeFailure(exception);
        }
        context.writeEvent(new Event.UnauthorizedCall(
                api, context.getPartitionIndex(partition), startNanos, context.getTimeNanos(), failure));
    }
}
