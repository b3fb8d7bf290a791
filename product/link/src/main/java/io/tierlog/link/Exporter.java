package io.tierlog.link;

import io.tierlog.common.TopicIds;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.metadata.Link;
import io.tierlog.metadata.Topic;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;

/** Copies the committed records of reversing topics to the source. {@link #copyPartitions} runs on a thread of its own. */
final class Exporter {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);
    private static final Duration PROBLEM_RETRY_DELAY = Duration.ofSeconds(30);
    private static final int MAX_BATCH_BYTES = 512 << 10;
    /** For the fetches from all brokers together. */
    private static final int MAX_FETCH_BYTES = 16 << 20;

    private static final int MAX_POLL_RECORD_COUNT = 10_000;

    private final LinkHost host;
    private final Link link;
    private final ClusterClient sourceCluster;
    private final ClusterClient localCluster;
    private volatile Map<TopicPartition, PartitionExport> exports = Map.of();

    Exporter(LinkHost host, Link link, ClusterClient sourceCluster, ClusterClient localCluster) {
        this.host = host;
        this.link = link;
        this.sourceCluster = sourceCluster;
        this.localCluster = localCluster;
    }

    /** Returns null unless this broker copies {@code partition}. */
    @Nullable
    PartitionExport findExport(TopicPartition partition) {
        return exports.get(partition);
    }

    /** Returns a consumer of this cluster's committed records. */
    Consumer<byte[], byte[]> createConsumer(int maxWaitMs) {
        Map<String, Object> settings = new HashMap<>(localCluster.getSettings());
        settings.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
        settings.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
        settings.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
        settings.put(
                ConsumerConfig.FETCH_MAX_BYTES_CONFIG,
                MAX_FETCH_BYTES / host.getImage().brokers().size());
        settings.put(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, maxWaitMs);
        settings.put(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, MAX_POLL_RECORD_COUNT);
        return new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }

    /** Returns when the thread is interrupted, or the topics or a leader change. The next call resumes, also after an exception. */
    void copyPartitions() {
        List<Topic> topics = listTopics();
        Map<TopicPartition, PartitionExport> currentExports = new HashMap<>();
        for (Topic topic : topics) {
            for (TopicPartition partition : LinkHost.listPartitions(List.of(topic))) {
                PartitionExport export = exports.get(partition);
                currentExports.put(
                        partition,
                        export != null && export.getTopic().topicId().equals(topic.topicId())
                                ? export
                                : new PartitionExport(topic, partition.partition()));
            }
        }
        exports = currentExports;
        if (topics.isEmpty()) {
            return;
        }
        try (ClusterConnection source = new ClusterConnection(sourceCluster);
                Consumer<byte[], byte[]> consumer = createConsumer((int) POLL_TIMEOUT.toMillis())) {
            source.setTopics(topics.stream().map(Topic::name).collect(Collectors.toSet()));
            Map<TopicPartition, Long> sourceCounts = fetchSourceCounts();
            if (sourceCounts.isEmpty()) {
                return;
            }
            StoredEnds storedEnds = new StoredEnds(localCluster, sourceCounts.keySet());
            consumer.assign(sourceCounts.keySet());
            sourceCounts
                    .keySet()
                    .forEach(partition -> consumer.seek(
                            partition, getExport(partition).getPosition().offset()));
            long startNanos = System.nanoTime();
            List<UUID> topicIds = topics.stream().map(Topic::topicId).toList();
            while (listTopics().stream().map(Topic::topicId).toList().equals(topicIds)
                    && (sourceCounts.size() == exports.size()
                            || System.nanoTime() - startNanos < PROBLEM_RETRY_DELAY.toNanos())) {
                ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL_TIMEOUT);
                if (!storedEnds.awaitPositions(consumer::position)) {
                    return;
                }
                copyRecords(source, consumer, records, sourceCounts);
            }
        }
    }

    private List<Topic> listTopics() {
        return host.isCoordinator()
                ? host.listTopics(link.name()).stream()
                        .filter(topic -> LinkHost.getLink(topic).isReversing())
                        .toList()
                : List.of();
    }

    private PartitionExport getExport(TopicPartition partition) {
        return Objects.requireNonNull(exports.get(partition));
    }

    /** Returns how many records each partition of the source has got, without those that another producer has written to. */
    private Map<TopicPartition, Long> fetchSourceCounts() {
        Map<TopicPartition, Long> counts = new HashMap<>();
        sourceCluster
                .fetchEndOffsets(exports.keySet(), IsolationLevel.READ_UNCOMMITTED)
                .forEach((partition, endOffset) ->
                        counts.put(partition, endOffset - getExport(partition).getPromotionOffset()));
        List<TopicPartition> unprovenPartitions = counts.entrySet().stream()
                .filter(entry -> entry.getValue()
                        != getExport(entry.getKey()).getPosition().recordCount())
                .map(Map.Entry::getKey)
                .toList();
        var producers = ClusterClient.awaitResult(sourceCluster
                .obtainAdmin()
                .describeProducers(unprovenPartitions)
                .all());
        exports.forEach((partition, export) -> {
            long count = Objects.requireNonNull(counts.get(partition));
            var state = producers.get(partition);
            boolean isProven = state == null
                    || (count > export.getPosition().recordCount()
                            && state.activeProducers().stream()
                                    .anyMatch(producer -> producer.producerId()
                                                    == LinkHost.getLink(export.getTopic())
                                                            .getReversal()
                                                            .producerId()
                                            && producer.lastSequence() == convertToSequence(count - 1)));
            export.setProblem(
                    isProven
                            ? null
                            : "The source ends at offset=%d, which is not where the link's last write ends: it has lost records, or got some from another producer"
                                    .formatted(export.getPromotionOffset() + count));
            if (!isProven) {
                counts.remove(partition);
            }
        });
        return counts;
    }

    /** Copies the records of one poll, except the first ones of a partition that {@code sourceCounts} shows as copied already. */
    private void copyRecords(
            ClusterConnection source,
            Consumer<byte[], byte[]> consumer,
            ConsumerRecords<byte[], byte[]> records,
            Map<TopicPartition, Long> sourceCounts) {
        Map<TopicPartition, ArrayDeque<ConsumerRecord<byte[], byte[]>>> queues = new HashMap<>();
        for (TopicPartition partition : records.partitions()) {
            long copiedCount = Objects.requireNonNull(sourceCounts.get(partition))
                    - getExport(partition).getPosition().recordCount();
            queues.put(
                    partition,
                    records.records(partition).stream()
                            .skip(copiedCount)
                            .collect(Collectors.toCollection(ArrayDeque::new)));
        }
        queues.values().removeIf(ArrayDeque::isEmpty);
        while (!queues.isEmpty()) {
            writeBatches(source, queues, sourceCounts);
            queues.values().removeIf(ArrayDeque::isEmpty);
        }
        for (TopicPartition partition : sourceCounts.keySet()) {
            getExport(partition)
                    .advancePosition(
                            consumer.position(partition),
                            records.records(partition).size());
        }
    }

    /** Writes one batch from each queue, and raises {@code sourceCounts}. */
    private void writeBatches(
            ClusterConnection source,
            Map<TopicPartition, ArrayDeque<ConsumerRecord<byte[], byte[]>>> queues,
            Map<TopicPartition, Long> sourceCounts) {
        Map<Node, Map<String, ProduceRequestData.TopicProduceData>> requests = new HashMap<>();
        Map<Uuid, String> topicNames = new HashMap<>();
        Map<TopicPartition, Long> expectedOffsets = new HashMap<>();
        queues.forEach((partition, queue) -> {
            PartitionExport export = getExport(partition);
            ClusterConnection.Leader leader = source.awaitLeader(partition);
            if (!TopicIds.convertFromKafkaId(leader.topicId())
                    .equals(LinkHost.getLink(export.getTopic()).sourceTopicId())) {
                throw new KafkaException("Topic '%s' was created again in the source".formatted(partition.topic()));
            }
            long count = Objects.requireNonNull(sourceCounts.get(partition));
            int queuedCount = queue.size();
            topicNames.put(leader.topicId(), partition.topic());
            requests.computeIfAbsent(leader.node(), _ -> new HashMap<>())
                    .computeIfAbsent(
                            partition.topic(),
                            name -> new ProduceRequestData.TopicProduceData()
                                    .setName(name)
                                    .setTopicId(leader.topicId()))
                    .partitionData()
                    .add(new ProduceRequestData.PartitionProduceData()
                            .setIndex(partition.partition())
                            .setRecords(takeBatch(export.getTopic(), queue, count)));
            expectedOffsets.put(partition, export.getPromotionOffset() + count);
            sourceCounts.put(partition, count + queuedCount - queue.size());
        });
        List<CompletableFuture<AbstractResponse>> responses = new ArrayList<>();
        requests.forEach((node, topics) -> {
            ProduceRequestData request =
                    new ProduceRequestData().setAcks((short) -1).setTimeoutMs(ClusterClient.TIMEOUT_MS);
            topics.values().forEach(request.topicData()::add);
            source.awaitValue("a connection to " + node, () -> source.prepareNode(node) ? node : null);
            responses.add(source.sendRequest(node, ProduceRequest.builder(request)));
        });
        for (CompletableFuture<AbstractResponse> response : responses) {
            for (var topic :
                    ((ProduceResponse) source.awaitResponse(response)).data().responses()) {
                String name = topic.topicId().equals(Uuid.ZERO_UUID) ? topic.name() : topicNames.get(topic.topicId());
                for (var result : topic.partitionResponses()) {
                    TopicPartition partition = new TopicPartition(name, result.index());
                    if (result.errorCode() != Errors.NONE.code()
                            || !expectedOffsets.remove(partition, result.baseOffset())) {
                        throw new KafkaException(
                                "The write to offset=%d of the source's %s has the result %s at offset=%d"
                                        .formatted(
                                                expectedOffsets.get(partition),
                                                partition,
                                                Errors.forCode(result.errorCode()),
                                                result.baseOffset()));
                    }
                }
            }
        }
    }

    private static MemoryRecords takeBatch(
            Topic topic, ArrayDeque<ConsumerRecord<byte[], byte[]>> queue, long precedingCount) {
        int limitBytes = Math.min(MAX_BATCH_BYTES, topic.config().maxMessageBytes() / 2);
        MemoryRecordsBuilder builder = MemoryRecords.builder(
                ByteBuffer.allocate(RecordBatches.HEADER_BYTES),
                Compression.lz4().build(),
                0,
                LinkHost.getLink(topic).getReversal().producerId(),
                (short) 0,
                convertToSequence(precedingCount),
                false);
        do {
            ConsumerRecord<byte[], byte[]> record = queue.remove();
            builder.append(
                    Math.max(record.timestamp(), RecordBatch.NO_TIMESTAMP),
                    record.key(),
                    record.value(),
                    record.headers().toArray());
        } while (!queue.isEmpty()
                && builder.estimatedBytesWrittenAfter(
                                queue.element().key(),
                                queue.element().value(),
                                queue.element().headers().toArray())
                        <= limitBytes);
        return builder.build();
    }

    private static int convertToSequence(long recordCount) {
        return (int) (recordCount & Integer.MAX_VALUE);
    }
}
