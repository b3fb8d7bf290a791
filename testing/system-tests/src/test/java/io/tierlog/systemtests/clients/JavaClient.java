package io.tierlog.systemtests.clients;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Drives the Java client as {@link ClientProgram} describes. It runs on the class path of each tested release, so it may
 * use only the API that they share.
 */
public final class JavaClient {
    private final Map<String, String> options = new HashMap<>();
    private final Map<String, Object> config = new HashMap<>();
    private final String topic;

    private JavaClient(List<String> arguments) {
        arguments.stream().map(argument -> argument.split("=", 2)).forEach(pair -> options.put(pair[0], pair[1]));
        topic = options.get("topic");
        config.putAll(convertConnectionSettings(options));
    }

    public static void main(String[] arguments) throws Exception {
        JavaClient client = new JavaClient(List.of(arguments).subList(1, arguments.length));
        switch (arguments[0]) {
            case "produce" -> client.produceRecords();
            case "consume" -> client.consumeRecords();
            case "group" -> client.consumeInGroup();
            default -> throw new IllegalArgumentException("Unknown command=" + arguments[0]);
        }
    }

    private static Map<String, String> convertConnectionSettings(Map<String, String> options) {
        Map<String, String> settings = new HashMap<>(options);
        settings.keySet().retainAll(List.of("bootstrap.servers", "security.protocol", "sasl.mechanism"));
        if (options.containsKey("ssl.ca.location")) {
            settings.put("ssl.truststore.type", "PEM");
            settings.put("ssl.truststore.location", options.get("ssl.ca.location"));
        }
        if (options.containsKey("sasl.mechanism")) {
            String module =
                    options.get("sasl.mechanism").equals("PLAIN") ? "plain.PlainLoginModule" : "scram.ScramLoginModule";
            settings.put(
                    "sasl.jaas.config",
                    "org.apache.kafka.common.security.%s required username=\"%s\" password=\"%s\";"
                            .formatted(module, options.get("sasl.username"), options.get("sasl.password")));
        }
        return settings;
    }

    private void produceRecords() throws Exception {
        config.put("compression.type", options.get("codec"));
        try (var producer = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
                var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))) {
            var sends = input.lines()
                    .map(line -> line.split(" "))
                    .map(fields -> producer.send(
                            new ProducerRecord<>(topic, null, Long.valueOf(fields[0]), fields[1], fields[2])))
                    .toList();
            for (Future<?> send : sends) {
                send.get();
            }
        }
    }

    private void consumeRecords() {
        config.put("auto.offset.reset", "none");
        try (var consumer = createConsumer()) {
            List<TopicPartition> partitions = consumer.partitionsFor(topic).stream()
                    .map(partition -> new TopicPartition(topic, partition.partition()))
                    .toList();
            consumer.assign(partitions);
            if (options.containsKey("timestamp")) {
                Long timestamp = Long.valueOf(options.get("timestamp"));
                consumer.offsetsForTimes(
                                partitions.stream().collect(Collectors.toMap(Function.identity(), _ -> timestamp)))
                        .forEach((partition, found) -> consumer.seek(partition, found.offset()));
            } else {
                consumer.seekToBeginning(partitions);
            }
            printRecords(consumer);
        }
    }

    private void consumeInGroup() {
        config.put("group.id", options.get("group"));
        config.put("group.protocol", options.get("protocol"));
        config.put("auto.offset.reset", "earliest");
        try (var consumer = createConsumer()) {
            consumer.subscribe(List.of(topic));
            printRecords(consumer);
            consumer.commitSync();
        }
    }

    private KafkaConsumer<String, String> createConsumer() {
        return new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer());
    }

    private void printRecords(KafkaConsumer<String, String> consumer) {
        int remainingCount = Integer.parseInt(options.get("count"));
        while (remainingCount > 0) {
            for (var record : consumer.poll(Duration.ofSeconds(1))) {
                System.out.printf(
                        "%d %d %d %s %s%n",
                        record.partition(), record.offset(), record.timestamp(), record.key(), record.value());
                remainingCount--;
            }
        }
    }
}
