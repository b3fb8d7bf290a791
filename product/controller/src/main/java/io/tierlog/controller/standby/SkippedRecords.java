package io.tierlog.controller.standby;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.PageReference;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.objectformat.Chunk;
import io.tierlog.objectformat.SegmentFooter;
import io.tierlog.objectformat.TailKey;
import io.tierlog.objectformat.TailSection;
import io.tierlog.objectstore.ObjectStore.ObjectSummary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.apache.kafka.common.record.internal.RecordBatch;

/** The records of one topic that the bucket holds inside gaps, such as those that have arrived after a promotion. Blocking. */
public final class SkippedRecords {
    private static final long READ_AHEAD_BYTES = 32 << 20;

    /** Receives batches in offset order within each object, and objects in the order of their start offsets, compacted ones last. */
    public interface BatchVisitor {
        void visitBatch(RecordBatch batch) throws IOException;
    }

    private interface BatchReader {
        List<RecordBatch> readBatches() throws IOException, InterruptedException;
    }

    /** A chunk of a segment, or a section of a tail object. */
    private record Source(OffsetRange offsets, boolean compacted, int sizeBytes, BatchReader reader) {}

    private final ReplicaBucket bucket;
    private final MetadataImage image;
    private final SortedMap<PartitionId, List<Source>> sourcesByPartition = new TreeMap<>();
    private final List<Source> sources = new ArrayList<>();
    private final Map<Source, List<RecordBatch>> batchesBySource = new HashMap<>();

    /** Searches the segments and the tail objects of earlier generations. A topic that {@code image} lacks is one gap. */
    public SkippedRecords(ReplicaBucket bucket, MetadataImage image, UUID topicId, IntPredicate partitionFilter)
            throws IOException, InterruptedException {
        this.bucket = bucket;
        this.image = image;
        Predicate<PartitionId> isSelected =
                partitionId -> partitionId.topicId().equals(topicId) && partitionFilter.test(partitionId.index());
        addSegments(topicId, isSelected);
        addTailObjects(isSelected);
        for (List<Source> partitionSources : sourcesByPartition.values()) {
            partitionSources.sort(Comparator.comparing(Source::compacted)
                    .thenComparingLong(source -> source.offsets().startOffset()));
            sources.addAll(partitionSources);
        }
    }

    public Set<PartitionId> getPartitionIds() {
        return sourcesByPartition.keySet();
    }

    public boolean isSkipped(PartitionId partitionId, long offset) {
        return isSkipped(partitionId, new OffsetRange(offset, offset + 1));
    }

    /** Objects overlap, so a batch can be visited several times. A compacted batch can also have records outside the gaps. */
    public void visitBatches(PartitionId partitionId, BatchVisitor visitor) throws IOException, InterruptedException {
        for (Source source : sourcesByPartition.getOrDefault(partitionId, List.of())) {
            for (RecordBatch batch : readSource(source)) {
                if (isSkipped(partitionId, new OffsetRange(batch.baseOffset(), batch.nextOffset()))) {
                    visitor.visitBatch(batch);
                }
            }
        }
    }

    /** A section is often a single batch, so a read also fetches the following sources, of later partitions too. */
    private List<RecordBatch> readSource(Source source) throws IOException {
        if (!batchesBySource.containsKey(source)) {
            List<Source> window = new ArrayList<>();
            long windowBytes = 0;
            for (int index = sources.indexOf(source);
                    index < sources.size() && windowBytes < READ_AHEAD_BYTES;
                    index++) {
                window.add(sources.get(index));
                windowBytes += sources.get(index).sizeBytes();
            }
            batchesBySource.clear();
            ReplicaBucket.applyToAll(
                            window, next -> Map.entry(next, next.reader().readBatches()))
                    .forEach(read -> batchesBySource.put(read.getKey(), read.getValue()));
        }
        return Objects.requireNonNull(batchesBySource.get(source));
    }

    /** An object that is not in the chain can start below a gap, so the footer decides. */
    private void addSegments(UUID topicId, Predicate<PartitionId> isSelected) throws IOException, InterruptedException {
        List<ObjectSummary> objects = bucket
                .listSegments(
                        image.clusterId(),
                        topicId.toString(),
                        key -> isSelected.test(key.partitionId())
                                && PartitionState.getGeneration(key.upload().uploaderEpoch()) < image.generation()
                                && mayReachGap(key.partitionId(), key.upload().startOffset()))
                .values()
                .stream()
                .flatMap(List::stream)
                .toList();
        for (SegmentFooter footer : ReplicaBucket.applyToAll(objects, bucket::readFooter).stream()
                .flatMap(Optional::stream)
                .toList()) {
            for (Chunk chunk : footer.chunks()) {
                addSource(
                        footer.identity().partitionId(),
                        new Source(
                                new OffsetRange(chunk.startOffset(), chunk.endOffset()),
                                footer.dataEpoch() == RemoteSegment.COMPACTED_EPOCH,
                                chunk.block().sizeBytes(),
                                () -> bucket.readBatches(footer, chunk)));
            }
        }
    }

    private void addTailObjects(Predicate<PartitionId> isSelected) throws IOException, InterruptedException {
        List<ObjectSummary> objects =
                bucket.listObjects(TailKey.formatClusterPrefix(image.clusterId()), null, object -> {
                    TailKey key = TailKey.parseKey(object.key());
                    return key != null
                            && object.sizeBytes() > 0
                            && key.streamId() < image.tail().getFirstIdOfGeneration();
                });
        for (List<TailSection> sections : ReplicaBucket.applyToAll(
                objects,
                object -> bucket.readTailIndex(object).stream()
                        .flatMap(index -> index.sections().stream())
                        .filter(section -> isSelected.test(section.extent().partitionId()))
                        .toList())) {
            sections.forEach(section -> addSource(
                    section.extent().partitionId(),
                    new Source(
                            section.extent().getOffsets(),
                            false,
                            section.sizeBytes(),
                            () -> bucket.readBatches(section))));
        }
    }

    private void addSource(PartitionId partitionId, Source source) {
        if (isSkipped(partitionId, source.offsets())) {
            sourcesByPartition
                    .computeIfAbsent(partitionId, _ -> new ArrayList<>())
                    .add(source);
        }
    }

    /** Returns false if the page or the segment that has {@code startOffset} neither spans a gap nor ends at one. */
    private boolean mayReachGap(PartitionId partitionId, long startOffset) {
        Partition partition = image.getPartition(partitionId);
        if (partition == null) {
            return true;
        }
        RemoteLog log = partition.remoteLog();
        return LongStream.concat(
                        log.pages().stream().mapToLong(PageReference::endOffset),
                        log.segments().stream().mapToLong(RemoteSegment::endOffset))
                .filter(endOffset -> endOffset > startOffset)
                .limit(1)
                .allMatch(endOffset -> isSkipped(partitionId, new OffsetRange(startOffset, endOffset + 1)));
    }

    private boolean isSkipped(PartitionId partitionId, OffsetRange offsets) {
        Partition partition = image.getPartition(partitionId);
        return partition == null || partition.remoteLog().gaps().stream().anyMatch(offsets::overlapsRange);
    }
}
