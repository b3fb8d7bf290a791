package io.tierlog.cli.client;

import io.tierlog.cli.support.ClientCommand;
import io.tierlog.cli.support.CommandException;
import io.tierlog.cli.support.FailureMessages;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "produce", description = "Write each line of stdin as one record, with acks=all.")
@SuppressWarnings("NullAway.Init")
public final class ProduceCommand extends ClientCommand {

    @Option(names = "--topic", required = true, paramLabel = "NAME", description = "The topic.")
    String topic;

    @Option(
            names = "--partition",
            paramLabel = "N",
            description = "Write to this partition. Default: chosen by the key.")
    @Nullable
    Integer partitionIndex;

    @Option(
            names = "--key-separator",
            paramLabel = "TEXT",
            description = "Each line is the key, TEXT and the value; blank lines are skipped. Default: no key.")
    @Nullable
    String keySeparator;

    private final AtomicLong acknowledgedCount = new AtomicLong();
    private final AtomicReference<String> firstFailure = new AtomicReference<>();

    @Override
    protected void runCommand() throws Exception {
        checkUsage(keySeparator == null || !keySeparator.isEmpty(), "--key-separator must not be empty");
        try (Admin admin = createAdmin()) {
            PartitionOffsets.listPartitions(admin, topic, partitionIndex);
        }
        LineReader input = new LineReader(System.in);
        try (var producer =
                new KafkaProducer<>(createClientProperties(), new ByteArraySerializer(), new ByteArraySerializer())) {
            String line;
            for (long lineNumber = 1; firstFailure.get() == null && (line = input.readLine()) != null; lineNumber++) {
                sendLine(producer, line, lineNumber);
            }
        }
        if (firstFailure.get() != null) {
            throw new CommandException(
                    "%s (%d records were acknowledged)".formatted(firstFailure.get(), acknowledgedCount.get()));
        }
        printResult(
                Map.of("recordCount", acknowledgedCount.get()),
                "Wrote %d record%s to %s"
                        .formatted(acknowledgedCount.get(), acknowledgedCount.get() == 1 ? "" : "s", topic));
    }

    private void sendLine(KafkaProducer<byte[], byte[]> producer, String line, long lineNumber) {
        byte[] key = null;
        String value = line;
        if (keySeparator != null) {

            String rawSeparator = LineReader.convertToRaw(keySeparator, StandardCharsets.UTF_8);
            int separatorIndex = line.indexOf(rawSeparator);
            if (separatorIndex < 0 && line.isBlank()) {
                return;
            }
            if (separatorIndex < 0) {
                firstFailure.compareAndSet(
                        null, "Line %d lacks the key separator '%s'".formatted(lineNumber, keySeparator));
                return;
            }
            key = line.substring(0, separatorIndex).getBytes(LineReader.RAW_BYTES);
            value = line.substring(separatorIndex + rawSeparator.length());
        }
        producer.send(
                new ProducerRecord<>(topic, partitionIndex, key, value.getBytes(LineReader.RAW_BYTES)),
                (_, failure) -> {
                    if (failure == null) {
                        acknowledgedCount.incrementAndGet();
                    } else {
                        firstFailure.compareAndSet(
                                null,
                                "Line %d failed: %s".formatted(lineNumber, FailureMessages.describeFailure(failure)));
                    }
                });
    }
}
