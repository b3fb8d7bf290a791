package io.tierlog.systemtests.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.common.OffsetRange;
import io.tierlog.metadata.ReadAhead;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;

/** Producers and consumers that report their responses to a {@link RecordHistory}. */
final class RecordingClients {
    /** Makes a client leave a paused broker soon, and retry indefinitely. */
    private static final Map<String, Object> COMMON_PROPERTIES = Map.of(
            "request.timeout.ms", 3000,
            "socket.connection.setup.timeout.ms", 2000,
            "reconnect.backoff.max.ms", 200,
            "retry.backoff.max.ms", 200);

    private final TestCluster cluster;
    private final ClusterView view;
    private final RecordHistory history;

    RecordingClients(TestCluster cluster, ClusterView view, RecordHistory history) {
        this.cluster = cluster;
        this.view = view;
        this.history = history;
    }

    KafkaProducer<String, String> createProducer(Map<String, ?> overrides) throws IOException {
        Map<String, Object> properties = new HashMap<>(COMMON_PROPERTIES);
        properties.putAll(
                Map.of("delivery.timeout.ms", Integer.MAX_VALUE, "max.block.ms", Conditions.TIMEOUT.toMillis()));
        properties.putAll(overrides);
        KafkaProducer<String, String> producer = cluster.getClients().createProducer(properties);
        cluster.addResource(() -> producer.close(Duration.ZERO));
        return producer;
    }

    /** Returns a consumer that is assigned to the keys of {@code offsets} and positioned at its values. */
    KafkaConsumer<String, String> createConsumer(Map<TopicPartition, Long> offsets) throws IOException {
        Map<String, Object> properties = new HashMap<>(COMMON_PROPERTIES);
        properties.putAll(Map.of("fetch.max.wait.ms", 100, "max.poll.records", 5000));
        KafkaConsumer<String, String> consumer = cluster.getClients().createConsumer(properties);
        consumer.assign(offsets.keySet());
        offsets.forEach(consumer::seek);
        return consumer;
    }

    List<String> createValues(int count) {
        return Stream.generate(history::createValue).limit(count).toList();
    }

    void produceRecords(TopicPartition partition, int count) throws Exception {
        produceRecords(List.of(partition), count);
    }

    /** Writes {@code count} records to each partition with a new producer, and waits for their acknowledgements. */
    void produceRecords(List<TopicPartition> partitions, int count) throws Exception {
        KafkaProducer<String, String> producer = createProducer(Map.of());
        produceRecords(producer, partitions, count);
        producer.close();
    }

    void produceRecords(KafkaProducer<String, String> producer, List<TopicPartition> partitions, int count)
            throws Exception {
        produceRecords(producer, partitions, count, RecordHistory::getTimestamp);
    }

    void produceRecords(
            KafkaProducer<String, String> producer,
            List<TopicPartition> partitions,
            int count,
            ToLongFunction<String> timestamps)
            throws Exception {
        Map<String, Future<RecordMetadata>> sends = new LinkedHashMap<>();
        for (TopicPartition partition : partitions) {
            for (String value : createValues(count)) {
                sends.put(
                        value,
                        producer.send(new ProducerRecord<>(
                                partition.topic(), partition.partition(), timestamps.applyAsLong(value), null, value)));
            }
        }
        for (var send : sends.entrySet()) {
            RecordMetadata metadata = send.getValue().get(Conditions.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
            history.observeRecord(
                    new TopicPartition(metadata.topic(), metadata.partition()), metadata.offset(), send.getKey());
        }
    }

    /** Starts a producer whose step writes {@code count} records to each partition. */
    BackgroundTask startProducer(List<TopicPartition> partitions, int count) throws IOException {
        KafkaProducer<String, String> producer = createProducer(Map.of());
        return startTask(() -> produceRecords(producer, partitions, count));
    }

    /** Starts a consumer at offset 0 whose step is one poll. */
    BackgroundTask startConsumer(List<TopicPartition> partitions) throws IOException {
        Map<TopicPartition, Long> positions = createPositions(partitions, 0);
        KafkaConsumer<String, String> consumer = createConsumer(positions);
        return cluster.addResource(new BackgroundTask(Duration.ZERO, () -> pollRecords(consumer, positions), consumer));
    }

    BackgroundTask startTask(BackgroundTask.Step step) {
        return cluster.addResource(new BackgroundTask(Duration.ofMillis(20), step, () -> {}));
    }

    /** Reads every known record at or after {@code startOffsets} with a new consumer. */
    void readRecords(Map<TopicPartition, Long> startOffsets) throws Exception {
        Map<TopicPartition, Long> positions = new HashMap<>(startOffsets);
        try (KafkaConsumer<String, String> consumer = createConsumer(positions)) {
            readRecords(consumer, positions);
        }
    }

    /** Polls until {@code positions} have passed the records that were known at the call. */
    void readRecords(KafkaConsumer<String, String> consumer, Map<TopicPartition, Long> positions) {
        Map<TopicPartition, Long> endOffsets =
                positions.keySet().stream().collect(Collectors.toMap(partition -> partition, history::getEndOffset));
        long progressNanos = System.nanoTime();
        while (endOffsets.entrySet().stream().anyMatch(end -> positions.get(end.getKey()) < end.getValue())) {
            Map<TopicPartition, Long> previousPositions = Map.copyOf(positions);
            pollRecords(consumer, positions);
            // New records in a finished partition must not hide that another one is stalled.
            if (previousPositions.entrySet().stream()
                    .anyMatch(previous -> previous.getValue()
                            < Math.min(positions.get(previous.getKey()), endOffsets.get(previous.getKey())))) {
                progressNanos = System.nanoTime();
            } else if (System.nanoTime() - progressNanos > Conditions.TIMEOUT.toNanos()) {
                throw new AssertionError("positions=%s stay below endOffsets=%s".formatted(positions, endOffsets));
            }
        }
        history.assertConsistent();
    }

    /** Polls once, checks that no offset is repeated or skipped outside a reported gap or skip, and advances {@code positions}. */
    void pollRecords(KafkaConsumer<String, String> consumer, Map<TopicPartition, Long> positions) {
        for (ConsumerRecord<String, String> received : consumer.poll(Duration.ofMillis(100))) {
            TopicPartition partition = new TopicPartition(received.topic(), received.partition());
            long position = positions.put(partition, received.offset() + 1);
            if (received.offset() != position) {
                assertGapReported(partition, new OffsetRange(position, received.offset()));
            }
            history.observeRecord(partition, received.offset(), received.value());
        }
    }

    /** Checks that a successful response continues at {@code offset}, and returns the next offset to fetch. */
    long observeResponse(TopicPartition partition, long offset, PartitionData response) {
        long position = offset;
        for (RecordBatch batch : RawClient.listBatches(response)) {
            batch.ensureValid();
            assertThat(position).as("position in %s", partition).isBetween(batch.baseOffset(), batch.lastOffset());
            batch.forEach(
                    received -> history.observeRecord(partition, received.offset(), Utils.utf8(received.value())));
            position = batch.nextOffset();
        }
        return position;
    }

    /** Sends one batch with {@code acks=all}, and returns the error, which must be retriable or none. */
    Errors sendBatch(NodeName broker, TopicPartition partition, int recordCount) throws IOException {
        List<String> values = createValues(recordCount);
        var response =
                view.createRawClient(broker).produceBatch(partition, RawClient.ACKS_ALL, RawClient.createBatch(values));
        if (RawClient.checkSuccessOrRetriable(response.errorCode())) {
            observeBatch(partition, response.baseOffset(), values);
        }
        return Errors.forCode(response.errorCode());
    }

    void observeBatch(TopicPartition partition, long baseOffset, List<String> values) {
        for (int index = 0; index < values.size(); index++) {
            history.observeRecord(partition, baseOffset + index, values.get(index));
        }
    }

    static Map<TopicPartition, Long> createPositions(List<TopicPartition> partitions, long offset) {
        return new HashMap<>(partitions.stream().collect(Collectors.toMap(partition -> partition, _ -> offset)));
    }

    private void assertGapReported(TopicPartition partition, OffsetRange skippedOffsets) {
        try {
            var description = view.describePartition(partition);
            Long knownOffset = history.findNextOffset(partition, skippedOffsets.startOffset());
            // Only the last target is reported. An earlier skip lacks no more of its margin than the records that were
            // not stored.
            long minSkipCount = ReadAhead.MARGIN - history.getValueCount();
            boolean isSkip = skippedOffsets.endOffset() == description.skipTarget()
                    || (skippedOffsets.endOffset() < description.skipTarget()
                            && skippedOffsets.endOffset() - skippedOffsets.startOffset() >= minSkipCount);
            if (isSkip && (knownOffset == null || knownOffset >= skippedOffsets.endOffset())) {
                return;
            }
            assertThat(description.gaps()).as("reported gaps of %s", partition).contains(skippedOffsets);
        } catch (IOException failure) {
            throw new AssertionError("A consumer of %s skipped %s".formatted(partition, skippedOffsets), failure);
        }
    }
}
