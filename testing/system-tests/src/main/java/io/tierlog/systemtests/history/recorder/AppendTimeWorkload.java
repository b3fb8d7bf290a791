package io.tierlog.systemtests.history.recorder;

import io.tierlog.systemtests.history.event.Event;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Writes to a partition with {@code LogAppendTime}, and reads its timestamps after the load. Each call occupies its thread. */
final class AppendTimeWorkload {
    static final String CLIENT_ID = "append-time";

    private final RecorderContext context;
    private final TopicPartition partition;

    AppendTimeWorkload(RecorderContext context, String namePrefix) {
        this.context = context;
        partition = new TopicPartition(describeTopic(namePrefix).name(), 0);
    }

    static NewTopic describeTopic(String namePrefix) {
        return new NewTopic(namePrefix + "-" + CLIENT_ID, 1, (short) 3)
                .configs(Map.of(
                        "message.timestamp.type", "LogAppendTime", "segment.ms", "5000", "local.retention.ms", "1000"));
    }

    TopicPartition getPartition() {
        return partition;
    }

    void writeRecords() throws InterruptedException {
        Map<String, Object> properties = context.createClientProperties(CLIENT_ID);
        try (var producer = new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer())) {
            while (context.isLoadRunning()) {
                producer.send(new ProducerRecord<>(partition.topic(), 0, 0L, null, ""), (metadata, error) -> {
                    if (error == null && metadata.hasOffset()) {
                        context.writeEvent(new Event.AppendTimeSend(
                                context.getTimeNanos(), metadata.offset(), metadata.timestamp()));
                    }
                });
                Thread.sleep(20);
            }
        }
    }

    void readTimestamps() {
        Map<String, Object> properties = context.createClientProperties(CLIENT_ID);
        properties.put("auto.offset.reset", "earliest");
        try (var consumer = new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(partition));
            long endOffset = consumer.endOffsets(List.of(partition)).getOrDefault(partition, 0L);
            BooleanSupplier hasTimedOut = context.startTimer(RecorderContext.COMPLETION_TIMEOUT);
            while (consumer.position(partition) < endOffset && !hasTimedOut.getAsBoolean()) {
                for (var record : consumer.poll(Duration.ofMillis(200))) {
                    context.writeEvent(new Event.AppendTimeRead(record.offset(), record.timestamp()));
                }
            }
        }
    }
}
