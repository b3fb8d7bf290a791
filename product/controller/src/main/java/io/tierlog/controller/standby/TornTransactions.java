package io.tierlog.controller.standby;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.common.transaction.OpenTransaction;
import io.tierlog.controller.restore.MetadataLoader;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.PageReference;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.Topic;
import io.tierlog.objectformat.Chunk;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.objectformat.SegmentFooter;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.ObjectStore.ObjectSummary;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Finds what is visible of the transactions that a promotion may have torn. The list of a transaction's partitions can be lost too, so
 * that is every transaction which has committed since the replica was last complete, or is open at a gap. It reads the bucket after the recovery.
 */
public final class TornTransactions {
    /** Covers the difference between two nodes' clocks, and between the markers of one transaction. */
    private static final Duration TIME_MARGIN = Duration.ofSeconds(10);

    /**
     * The surviving parts of one producer's transactions.
     *
     * @param transactionalId null if the coordinator's records are lost too
     * @param offsets by partition name, a range with all of its records in doubt
     * @param groups the consumer groups whose offsets they may have committed
     */
    public record Producer(
            long producerId,
            @Nullable String transactionalId,
            SortedMap<String, OffsetRange> offsets,
            SortedSet<String> groups) {}

    private final ReplicaBucket bucket;
    private final MetadataImage image;
    private final long minTimestampMs;
    private final List<PartitionSurvey> partitions;
    private final Map<Long, String> transactionalIds = new ConcurrentHashMap<>();
    private final Map<Long, Producer> producers = new ConcurrentSkipListMap<>();

    private TornTransactions(ObjectStore store, MetadataImage image, PromotionRecord promotion) {
        this.bucket = new ReplicaBucket(store);
        this.image = image;
        this.minTimestampMs = promotion.lossTimeMs() - TIME_MARGIN.toMillis();
        this.partitions = promotion.lossless() ? List.of() : promotion.partitions();
    }

    /** Searches the partitions outside the offsets topic. Blocking. */
    public static TornTransactions scanTopics(ObjectStore store, PromotionRecord promotion)
            throws IOException, InterruptedException {
        TornTransactions transactions = new TornTransactions(
                store, MetadataLoader.loadImage(store, promotion.clusterId(), new TreeMap<>()), promotion);
        ReplicaBucket.applyToAll(transactions.listPartitions(false), partition -> {
            transactions.scanRecords(partition);
            return partition;
        });
        return transactions;
    }

    /** Passes each recent segment of the offsets topic to its own visitor, on several threads. Blocking. */
    public void scanCoordinatorLogs(Supplier<SkippedRecords.BatchVisitor> visitorFactory)
            throws IOException, InterruptedException {
        List<PartitionSurvey> offsetsPartitions = listPartitions(true);
        if (offsetsPartitions.isEmpty()) {
            return;
        }
        // A checkpoint may have removed the segments from their chains, but deletion is off.
        Map<PartitionId, List<ObjectSummary>> objects = bucket.listSegments(
                image.clusterId(),
                offsetsPartitions.getFirst().partitionId().topicId().toString(),
                _ -> true);
        ReplicaBucket.applyToAll(offsetsPartitions, partition -> {
            scanCoordinatorLog(partition, objects.getOrDefault(partition.partitionId(), List.of()), visitorFactory);
            return partition;
        });
    }

    public void addTransactionalId(long producerId, String transactionalId) {
        transactionalIds.put(producerId, transactionalId);
    }

    /** Notes that a transaction has staged offsets of {@code groupId} at {@code timestampMs}. */
    public void addGroup(long producerId, String groupId, long timestampMs) {
        if (timestampMs >= minTimestampMs) {
            getProducer(producerId).groups().add(groupId);
        }
    }

    public List<Producer> listProducers() {
        return producers.values().stream()
                .map(producer -> new Producer(
                        producer.producerId(),
                        transactionalIds.get(producer.producerId()),
                        producer.offsets(),
                        producer.groups()))
                .toList();
    }

    private List<PartitionSurvey> listPartitions(boolean isOffsetsTopic) {
        return partitions.stream()
                .filter(partition -> partition.topic().equals(Topic.OFFSETS_TOPIC_NAME) == isOffsetsTopic)
                .toList();
    }

    private void scanRecords(PartitionSurvey partition) throws IOException, InterruptedException {
        Partition current = image.getPartition(partition.partitionId());
        if (current == null) {
            return;
        }
        List<RemoteSegment> entries = new ArrayList<>(current.remoteLog().segments());
        for (PageReference page : current.remoteLog().pages()) {
            if (page.maxTimestamp() >= minTimestampMs) {
                entries.addAll(bucket.readPage(image.clusterId(), partition.partitionId(), page)
                        .orElse(List.of()));
            }
        }
        for (RemoteSegment entry : entries) {
            boolean isLast = entry.endOffset() == partition.endOffset();
            if (isLast || (entry.startOffset() < partition.endOffset() && entry.maxTimestamp() >= minTimestampMs)) {
                String key = ObjectKeys.formatSegmentKey(image.clusterId(), partition.partitionId(), entry);
                Optional<SegmentFooter> footer = bucket.readFooter(new ObjectSummary(key, entry.objectSizeBytes()));
                if (footer.isPresent()) {
                    scanSegment(partition.formatName(), footer.get());
                    if (isLast) {
                        addOpenTransactions(partition, footer.get());
                    }
                }
            }
        }
    }

    /** A coordinator that has their decision commits them above the gap. */
    private void addOpenTransactions(PartitionSurvey partition, SegmentFooter footer) {
        for (OpenTransaction transaction : footer.transactions().open()) {
            addOffsets(
                    transaction.producerId(),
                    partition.formatName(),
                    new OffsetRange(transaction.firstOffset(), partition.endOffset()));
        }
    }

    /** Reads backwards, from each commit marker in doubt to the start of its transaction. */
    private void scanSegment(String partitionName, SegmentFooter footer) throws IOException, InterruptedException {
        Set<Long> producerIdsInDoubt = new HashSet<>();
        for (Chunk chunk : footer.chunks().reversed()) {
            if (chunk.maxTimestamp() < minTimestampMs && producerIdsInDoubt.isEmpty()) {
                continue;
            }
            for (RecordBatch batch : bucket.readBatches(footer, chunk).reversed()) {
                if (batch.isControlBatch()) {
                    boolean isCommit =
                            ControlRecordType.parse(batch.iterator().next().key()) == ControlRecordType.COMMIT;
                    if (isCommit && batch.maxTimestamp() >= minTimestampMs) {
                        producerIdsInDoubt.add(batch.producerId());
                    } else {
                        producerIdsInDoubt.remove(batch.producerId());
                    }
                } else if (batch.isTransactional() && producerIdsInDoubt.contains(batch.producerId())) {
                    addOffsets(
                            batch.producerId(), partitionName, new OffsetRange(batch.baseOffset(), batch.nextOffset()));
                }
            }
        }
        for (OpenTransaction transaction : footer.transactions().committed()) {
            if (producerIdsInDoubt.contains(transaction.producerId())) {
                addOffsets(
                        transaction.producerId(),
                        partitionName,
                        new OffsetRange(
                                transaction.firstOffset(), footer.identity().startOffset()));
            }
        }
    }

    /** The timestamps of this log are those of its brokers, so the first older segment ends the search. */
    private void scanCoordinatorLog(
            PartitionSurvey partition,
            List<ObjectSummary> objects,
            Supplier<SkippedRecords.BatchVisitor> visitorFactory)
            throws IOException, InterruptedException {
        ToLongFunction<ObjectSummary> startOffset = object -> Objects.requireNonNull(ObjectKeys.parseKey(object.key()))
                .upload()
                .startOffset();
        for (ObjectSummary object : objects.stream()
                .filter(object -> startOffset.applyAsLong(object) < partition.endOffset())
                .sorted(Comparator.comparingLong(startOffset).reversed())
                .toList()) {
            SegmentFooter footer = bucket.readFooter(object).orElse(null);
            if (footer == null) {
                continue;
            }
            if (footer.createEntry(0).maxTimestamp() < minTimestampMs) {
                return;
            }
            SkippedRecords.BatchVisitor visitor = visitorFactory.get();
            for (Chunk chunk : footer.chunks()) {
                for (RecordBatch batch : bucket.readBatches(footer, chunk)) {
                    visitor.visitBatch(batch);
                }
            }
        }
    }

    private void addOffsets(long producerId, String partitionName, OffsetRange offsets) {
        getProducer(producerId)
                .offsets()
                .merge(
                        partitionName,
                        offsets,
                        (first, second) -> new OffsetRange(
                                Math.min(first.startOffset(), second.startOffset()),
                                Math.max(first.endOffset(), second.endOffset())));
    }

    private Producer getProducer(long producerId) {
        return producers.computeIfAbsent(
                producerId,
                _ -> new Producer(producerId, null, new ConcurrentSkipListMap<>(), new ConcurrentSkipListSet<>()));
    }
}
