package io.tierlog.tiering.tail;

import io.tierlog.common.PartitionId;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.TailExtent;
import io.tierlog.metadata.TailStream;
import io.tierlog.objectformat.TailKey;
import io.tierlog.objectformat.TailSection;
import io.tierlog.objectstore.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds the sections of a partition in the sealed streams. As many partitions of a recovery as fit into {@code memoryBytes} share one
 * read of the indexes, which are dropped soon afterwards. Owned by {@code loop}; its package-private methods are thread-safe.
 */
final class TailCatalog {
    private static final int PARALLEL_READ_COUNT = 32;
    private static final Duration EXPIRATION = Duration.ofSeconds(30);

    /** The estimated heap size of a {@link TailSection} with its extent. */
    private static final int SECTION_HEAP_BYTES = 168;

    /** The sections of one stream, for the selected partitions. */
    private static final class StreamIndex {
        /** The sections below these offsets were redundant when the stream was sealed. */
        final Map<PartitionId, Long> startOffsets = new HashMap<>();

        final Map<PartitionId, List<TailSection>> sections = new HashMap<>();
        final CompletableFuture<Void> loading = new CompletableFuture<>();
        long useCount;
    }

    private final int brokerId;
    private final EventLoop loop;
    private final ObjectStore store;
    private final TailReads reads;
    private final long maxSectionCount;
    private final Map<Long, StreamIndex> indexesByStreamId = new HashMap<>();
    private final Set<PartitionId> queuedPartitions = new LinkedHashSet<>();
    private Set<PartitionId> selectedPartitions = Set.of();

    TailCatalog(int brokerId, EventLoop loop, ObjectStore store, TailReads reads, long memoryBytes) {
        this.brokerId = brokerId;
        this.loop = loop;
        this.store = store;
        this.reads = reads;
        this.maxSectionCount = memoryBytes / SECTION_HEAP_BYTES;
    }

    /** Announces a call of {@link #listSections}; those calls follow in the same order. */
    void enqueuePartition(PartitionId partitionId) {
        loop.execute(() -> queuedPartitions.add(partitionId));
    }

    /** Returns the readable sections of a partition that this broker recovers, in the order of their start offsets. */
    CompletableFuture<List<TailSection>> listSections(MetadataImage image, PartitionId partitionId) {
        return Futures.startOn(loop, () -> {
            queuedPartitions.remove(partitionId);
            if (indexesByStreamId.isEmpty() || !selectedPartitions.contains(partitionId)) {
                indexesByStreamId.clear();
                selectedPartitions = selectPartitions(image, partitionId);
            }
            List<StreamIndex> indexes = image.tail().streams().values().stream()
                    .filter(stream -> stream.extents().stream()
                            .anyMatch(extent -> extent.partitionId().equals(partitionId)))
                    .map(stream -> loadIndex(image, stream, partitionId))
                    .toList();
            return CompletableFuture.allOf(
                            indexes.stream().map(index -> index.loading).toArray(CompletableFuture<?>[]::new))
                    .thenApply(_ -> indexes.stream()
                            .flatMap(index -> index.sections.getOrDefault(partitionId, List.of()).stream())
                            .sorted(Comparator.comparingLong(
                                    section -> section.extent().startOffset()))
                            .toList());
        });
    }

    /** Makes the next replay read the indexes again, including those that were unreadable. */
    void discardIndexes() {
        loop.execute(indexesByStreamId::clear);
    }

    /** Returns all partitions that this broker may recover if their sections fit, or else {@code firstId} and its successors in the queue. */
    private Set<PartitionId> selectPartitions(MetadataImage image, PartitionId firstId) {
        Map<PartitionId, Long> sectionCounts = estimateSectionCounts(image);
        Set<PartitionId> selected = new HashSet<>(Set.of(firstId));
        if (sectionCounts.values().stream().mapToLong(Long::longValue).sum() <= maxSectionCount) {
            selected.addAll(sectionCounts.keySet());
            return selected;
        }
        long sectionCount = sectionCounts.getOrDefault(firstId, 0L);
        for (PartitionId partitionId : queuedPartitions) {
            sectionCount += sectionCounts.getOrDefault(partitionId, 0L);
            if (sectionCount > maxSectionCount) {
                break;
            }
            selected.add(partitionId);
        }
        return selected;
    }

    /** Covers this broker's partitions without a writable leader. Each has about one section per object, and at most one per offset. */
    private Map<PartitionId, Long> estimateSectionCounts(MetadataImage image) {
        Map<PartitionId, Long> sectionCounts = new HashMap<>();
        for (TailStream stream : image.tail().streams().values()) {
            for (TailExtent extent : stream.extents()) {
                Partition partition = image.getPartition(extent.partitionId());
                if (partition != null
                        && !partition.state().hasWritableLeader()
                        && partition.state().replicas().contains(brokerId)) {
                    long objectCount = stream.endSequence() - stream.trimSequence();
                    long offsetCount = extent.end().endOffset() - extent.startOffset();
                    sectionCounts.merge(extent.partitionId(), Math.min(objectCount, offsetCount), Long::sum);
                }
            }
        }
        return sectionCounts;
    }

    private StreamIndex loadIndex(MetadataImage image, TailStream stream, PartitionId partitionId) {
        StreamIndex cached = indexesByStreamId.get(stream.streamId());
        StreamIndex index = cached != null && cached.sections.containsKey(partitionId) ? cached : new StreamIndex();
        long useCount = ++index.useCount;
        if (useCount == 1) {
            for (TailExtent extent : stream.extents()) {
                if (selectedPartitions.contains(extent.partitionId())) {
                    index.sections.put(extent.partitionId(), new ArrayList<>());
                    index.startOffsets.merge(extent.partitionId(), extent.startOffset(), Math::min);
                }
            }
            indexesByStreamId.put(stream.streamId(), index);
            Futures.forwardOutcome(
                    readPages(new TailKey(image.clusterId(), stream, stream.trimSequence()), null, stream, index),
                    index.loading);
        }
        loop.handleCompletion(
                index.loading,
                _ -> loop.schedule(EXPIRATION, () -> {
                    if (index.useCount == useCount) {
                        indexesByStreamId.remove(stream.streamId(), index);
                    }
                }),
                _ -> indexesByStreamId.remove(stream.streamId(), index));
        return index;
    }

    private CompletableFuture<Void> readPages(
            TailKey firstKey, @Nullable String continuationToken, TailStream stream, StreamIndex index) {
        return Futures.retryOperation(
                        loop,
                        reads.retryPolicy().createBackoff(),
                        () -> store.listObjectsAfter(
                                firstKey.formatStreamPrefix(), firstKey.formatPreviousKey(), continuationToken),
                        _ -> true)
                .thenCompose(page -> {
                    Iterator<ObjectStore.ObjectSummary> objects = page.objects().stream()
                            .filter(object -> object.sizeBytes() > 0
                                    && TailKey.parseSequence(object.key()) >= stream.trimSequence())
                            .iterator();
                    CompletableFuture<?>[] readers = new CompletableFuture<?>[PARALLEL_READ_COUNT];
                    Arrays.setAll(readers, _ -> readObjects(objects, index));
                    return CompletableFuture.allOf(readers)
                            .thenCompose(_ -> page.continuationToken() == null
                                    ? CompletableFuture.allOf()
                                    : readPages(firstKey, page.continuationToken(), stream, index));
                });
    }

    private CompletableFuture<Void> readObjects(Iterator<ObjectStore.ObjectSummary> objects, StreamIndex index) {
        if (!objects.hasNext()) {
            return CompletableFuture.allOf();
        }
        return reads.readSections(loop, objects.next()).thenCompose(sections -> {
            for (TailSection section : sections) {
                TailExtent extent = section.extent();
                List<TailSection> partitionSections = index.sections.get(extent.partitionId());
                if (partitionSections != null
                        && extent.end().endOffset() > index.startOffsets.getOrDefault(extent.partitionId(), 0L)) {
                    partitionSections.add(section);
                }
            }
            return readObjects(objects, index);
        });
    }
}
