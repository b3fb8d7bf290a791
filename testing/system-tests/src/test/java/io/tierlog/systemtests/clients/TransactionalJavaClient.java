package io.tierlog.systemtests.clients;

import java.io.IOException;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Runs numbered transactions until stdin has a byte, aborts every third, and prints their number. Each writes the value
 * {@code NUMBER-PARTITION} to three partitions and the offset {@code NUMBER} to a group. The arguments are the bootstrap servers
 * and the name of the topic, the group and the transactional id.
 */
public final class TransactionalJavaClient {
    private TransactionalJavaClient() {}

    public static void main(String[] arguments) throws IOException {
        String name = arguments[1];
        try (var producer = new KafkaProducer<>(
                        Map.<String, Object>of("bootstrap.servers", arguments[0], "transactional.id", name),
                        new StringSerializer(),
                        new StringSerializer());
                var consumer = new KafkaConsumer<>(
                        Map.<String, Object>of("bootstrap.servers", arguments[0], "group.id", name),
                        new StringDeserializer(),
                        new StringDeserializer())) {
            producer.initTransactions();
            int number = 0;
            for (; System.in.available() == 0; number++) {
                producer.beginTransaction();
                for (int partition = 0; partition < 3; partition++) {
                    producer.send(new ProducerRecord<>(name, partition, null, number + "-" + partition));
                }
                producer.sendOffsetsToTransaction(
                        Map.of(new TopicPartition(name, 0), new OffsetAndMetadata(number)), consumer.groupMetadata());
                producer.flush();
                if (number % 3 == 2) {
                    producer.abortTransaction();
                } else {
                    producer.commitTransaction();
                }
            }
            System.out.println(number);
        }
    }
}
