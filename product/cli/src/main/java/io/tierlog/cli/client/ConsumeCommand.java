package io.tierlog.cli.client;

import io.tierlog.cli.support.ClientCommand;
import io.tierlog.cli.support.CommandException;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "consume", description = "Print a topic's records, from either tier, up to its current end.")
@SuppressWarnings("NullAway.Init")
public final class ConsumeCommand extends ClientCommand {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

    @Mixin
    PartitionSelection selection;

    @Option(
            names = "--from",
            paramLabel = "POSITION",
            converter = StartPosition.Converter.class,
            description = StartPosition.SYNTAX + ". Default: earliest.")
    StartPosition position = StartPosition.parsePosition("earliest");

    @Option(
            names = "--to",
            paramLabel = "POSITION",
            converter = StartPosition.Converter.class,
            description = "Stop before this position, which has the syntax of --from. Default: latest.")
    @Nullable
    StartPosition endPosition;

    @Option(names = "--key", paramLabel = "TEXT", description = "Print only the records with this key, in UTF-8.")
    @Nullable
    String key;

    @Option(
            names = "--group",
            paramLabel = "NAME",
            description = "Start at this group's committed offsets, where it has any, and commit what is read.")
    @Nullable
    String group;

    @Option(names = "--follow", description = "Keep waiting for new records.")
    boolean follow;

    @Option(names = "--max-records", paramLabel = "N", description = "Stop after this many records.")
    long maxRecordCount = Long.MAX_VALUE;

    @Option(names = "--key-separator", paramLabel = "TEXT", description = "Print the key and TEXT before each value.")
    @Nullable
    String keySeparator;

    @Option(names = "--print-positions", description = "Print the partition, offset and timestamp before each record.")
    boolean printPositions;

    @Option(
            names = "--timeout-seconds",
            paramLabel = "N",
            description =
                    "Without --follow, fail if existing records do not arrive for this long. Default: ${DEFAULT-VALUE}.")
    int timeoutSeconds = 120;

    /** The partitions that have reached {@code --from}, or that start at a committed offset. */
    private final Set<TopicPartition> startedPartitions = new HashSet<>();

    @Override
    protected void runCommand() throws Exception {
        checkUsage(maxRecordCount > 0, "--max-records must be positive, but is " + maxRecordCount);
        checkUsage(
                !(follow && isJsonRequested()) || maxRecordCount < Long.MAX_VALUE,
                "--json with --follow needs --max-records, so that the document ends");
        checkUsage(!follow || endPosition == null, "--to cannot be combined with --follow");
        Map<String, Object> properties = createClientProperties();
        properties.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
        // Records that expire during the read must cause an error, not a silent skip.
        properties.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
        // Closing the consumer waits for the fetch in flight.
        properties.putIfAbsent(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, (int) POLL_TIMEOUT.toMillis());
        properties.putIfAbsent(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
        properties.putIfAbsent(ConsumerConfig.METADATA_MAX_AGE_CONFIG, 5000);
        if (group != null) {
            properties.put(ConsumerConfig.GROUP_ID_CONFIG, group);
        }
        try (Admin admin = createAdmin();
                var consumer =
                        new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            List<TopicPartition> partitions = selection.listPartitions(admin);
            consumer.assign(partitions);
            OffsetLookup lookup = new OffsetLookup(admin, createOperatorClient());
            if (group != null && lookup.isBucketReader()) {
                throw new CommandException(
                        "A reader with metadata.source=bucket has no consumer groups; use --from instead of --group");
            }
            OffsetLookup.ReadableEnds readableEnds = lookup.listReadableEnds(partitions, this::printMessage);
            Map<TopicPartition, Long> endOffsets = new LinkedHashMap<>(readableEnds.offsets());
            if (!follow && lookup.isReader()) {
                // On a reader, an open transaction would delay the end until the upload of its marker.
                endOffsets.putAll(consumer.endOffsets(partitions.stream()
                        .filter(partition -> !readableEnds.unprovenPartitions().contains(partition))
                        .toList()));
            }
            Map<TopicPartition, Long> startOffsets = position.resolveOffsets(lookup, endOffsets);
            skipToTimestamp(consumer, position, startOffsets, endOffsets);
            if (follow) {
                endOffsets.replaceAll((_, _) -> Long.MAX_VALUE);
            } else if (endPosition != null) {
                Map<TopicPartition, Long> limitOffsets = endPosition.resolveEndOffsets(lookup, endOffsets);
                skipToTimestamp(consumer, endPosition, limitOffsets, endOffsets);
                endOffsets.putAll(limitOffsets);
            }
            List<TopicPartition> incompletePartitions = listIncompletePartitions(readableEnds, endOffsets);
            startOffsets.forEach(consumer::seek);
            seekToCommits(consumer, partitions);
            // Unlike System.out, this stream reports a closed pipe, which ends the command.
            var output = new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 64 << 10);
            try (var printer = new RecordPrinter(output, beginStreamedResult(), keySeparator, printPositions)) {
                if (printRecords(consumer, endOffsets, printer) < maxRecordCount && !incompletePartitions.isEmpty()) {
                    throw new CommandException(
                            "The output may lack the latest committed records of %s; check 'tierlog status'"
                                    .formatted(incompletePartitions));
                }
            }
        }
    }

    /** Returns the partitions in which the requested range may continue above {@code endOffsets}. */
    private List<TopicPartition> listIncompletePartitions(
            OffsetLookup.ReadableEnds readableEnds, Map<TopicPartition, Long> endOffsets) {
        Long requestedEndOffset = endPosition == null ? null : endPosition.offset();
        return readableEnds.unprovenPartitions().stream()
                .filter(partition -> Objects.equals(
                                endOffsets.get(partition),
                                readableEnds.offsets().get(partition))
                        && !Objects.equals(endOffsets.get(partition), requestedEndOffset))
                .toList();
    }

    /** ListOffsets also matches transaction markers, so this moves {@code offsets} on to the first record at or after a time. */
    private void skipToTimestamp(
            KafkaConsumer<byte[], byte[]> consumer,
            StartPosition target,
            Map<TopicPartition, Long> offsets,
            Map<TopicPartition, Long> endOffsets) {
        if (target.timestamp() < 0) {
            return;
        }
        offsets.forEach(consumer::seek);
        endOffsets.forEach((partition, endOffset) -> offsets.merge(partition, endOffset, Math::max));
        Map<TopicPartition, Long> searchEnds = new HashMap<>(endOffsets);
        long lastProgressNanos = System.nanoTime();
        while (pauseFinishedPartitions(consumer, searchEnds)) {
            for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL_TIMEOUT)) {
                lastProgressNanos = System.nanoTime();
                if (record.timestamp() >= target.timestamp()) {
                    TopicPartition partition = new TopicPartition(record.topic(), record.partition());
                    offsets.merge(partition, record.offset(), Math::min);
                    searchEnds.put(partition, record.offset());
                }
            }
            if (!follow) {
                checkProgress(lastProgressNanos, searchEnds.keySet());
            }
        }
        consumer.resume(offsets.keySet());
    }

    private void seekToCommits(KafkaConsumer<?, ?> consumer, List<TopicPartition> partitions) {
        if (group != null) {
            consumer.committed(Set.copyOf(partitions)).forEach((partition, commit) -> {
                if (commit != null) {
                    consumer.seek(partition, commit);
                    startedPartitions.add(partition);
                }
            });
        }
    }

    private void assignAddedPartitions(KafkaConsumer<?, ?> consumer, Map<TopicPartition, Long> endOffsets) {
        List<TopicPartition> addedPartitions = IntStream.range(
                        endOffsets.size(),
                        consumer.partitionsFor(selection.topic).size())
                .mapToObj(index -> new TopicPartition(selection.topic, index))
                .toList();
        if (!addedPartitions.isEmpty()) {
            addedPartitions.forEach(partition -> endOffsets.put(partition, Long.MAX_VALUE));
            consumer.assign(endOffsets.keySet());
            consumer.seekToBeginning(addedPartitions);
            seekToCommits(consumer, addedPartitions);
        }
    }

    private void checkProgress(long lastProgressNanos, Set<TopicPartition> partitions) {
        if (System.nanoTime() - lastProgressNanos > TimeUnit.SECONDS.toNanos(timeoutSeconds)) {
            throw new CommandException(
                    "No record of %s arrived for %d s; check 'tierlog status', and whether a transaction is open"
                            .formatted(partitions, timeoutSeconds));
        }
    }

    /** Returns the number of printed records. */
    private long printRecords(
            KafkaConsumer<byte[], byte[]> consumer, Map<TopicPartition, Long> endOffsets, RecordPrinter printer)
            throws IOException {
        byte[] keyBytes = key == null ? null : key.getBytes(StandardCharsets.UTF_8);
        long printedCount = 0;
        long lastProgressNanos = System.nanoTime();
        while (printedCount < maxRecordCount && pauseFinishedPartitions(consumer, endOffsets)) {
            Map<TopicPartition, OffsetAndMetadata> commits = new HashMap<>();
            for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL_TIMEOUT)) {
                TopicPartition partition = new TopicPartition(selection.topic, record.partition());
                // With --follow, a partition's first record at or after a time may arrive only after earlier ones.
                if (!follow || position.timestamp() < 0 || record.timestamp() >= position.timestamp()) {
                    startedPartitions.add(partition);
                }
                if (startedPartitions.contains(partition)
                        && printedCount < maxRecordCount
                        && record.offset() < endOffsets.getOrDefault(partition, 0L)) {
                    if (keyBytes == null || Arrays.equals(keyBytes, record.key())) {
                        printer.printRecord(record);
                        printedCount++;
                    }
                    commits.put(partition, new OffsetAndMetadata(record.offset() + 1, record.leaderEpoch(), ""));
                }
            }
            if (!commits.isEmpty()) {
                printer.flushOutput();
                if (group != null) {
                    consumer.commitSync(commits);
                }
                lastProgressNanos = System.nanoTime();
            } else if (!follow) {
                checkProgress(lastProgressNanos, endOffsets.keySet());
            }
            if (follow && selection.partitionIndex == null) {
                assignAddedPartitions(consumer, endOffsets);
            }
        }
        return printedCount;
    }

    /** Removes the partitions that are read to their end from {@code endOffsets}, and returns whether any remains. */
    private static boolean pauseFinishedPartitions(KafkaConsumer<?, ?> consumer, Map<TopicPartition, Long> endOffsets) {
        List<TopicPartition> finishedPartitions = endOffsets.entrySet().stream()
                .filter(entry -> consumer.position(entry.getKey()) >= entry.getValue())
                .map(Map.Entry::getKey)
                .toList();
        consumer.pause(finishedPartitions);
        finishedPartitions.forEach(endOffsets::remove);
        return !endOffsets.isEmpty();
    }
}
