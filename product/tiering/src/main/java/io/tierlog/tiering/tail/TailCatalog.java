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
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds the sections of a partition in the sealed streams. The partitions of a recovery share the indexes, which are read once and
 * dropped soon afterwards. Owned by {@code loop}; {@link #listSections} is thread-safe.
 */
final class TailCatalog {
    private static final int PARALLEL_READ_COUNT = 32;
    private static final Duration EXPIRATION = Duration.ofSeconds(30);

    /** The sections of one stream, for the partitions that were assigned to this broker and had no writable leader. */
    private static final class StreamIndex {
        final Map<PartitionId, List<TailSection>> sections = new HashMap<>();
        final CompletableFuture<Void> loading = new CompletableFuture<>();
        long useCount;
    }

    private final int brokerId;
    private final EventLoop loop;
    private final ObjectStore store;
    private final TailReads reads;
    private final Map<Long, StreamIndex> indexesByStreamId = new HashMap<>();

    TailCatalog(int brokerId, EventLoop loop, ObjectStore store, TailReads reads) {
        this.brokerId = brokerId;
        this.loop = loop;
        this.store = store;
        this.reads = reads;
    }

    /** Returns the readable sections of a partition that this broker recovers, in the order of their start offsets. */
    CompletableFuture<List<TailSection>> listSections(MetadataImage image, PartitionId partitionId) {
        return Futures.startOn(loop, () -> {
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

    /** Makes the next replay read the indexes again, including those that were unreadable. Thread-safe. */
    void discardIndexes() {
        loop.execute(indexesByStreamId::clear);
    }

    private StreamIndex loadIndex(MetadataImage image, TailStream stream, PartitionId partitionId) {
        StreamIndex cached = indexesByStreamId.get(stream.streamId());
        StreamIndex index = cached != null && cached.sections.containsKey(partitionId) ? cached : new StreamIndex();
        long useCount = ++index.useCount;
        if (useCount == 1) {
            for (TailExtent extent : stream.extents()) {
                Partition partition = image.getPartition(extent.partitionId());
                if (partition != null
                        && !partition.state().hasWritableLeader()
                        && partition.state().replicas().contains(brokerId)) {
                    index.sections.put(extent.partitionId(), new ArrayList<>());
                }
            }
            indexesByStreamId.put(stream.streamId(), index);
            Futures.forwardOutcome(
                    readPages(TailKey.formatStreamPrefix(image.clusterId(), stream.streamId()), null, stream, index),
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
            String prefix, @Nullable String continuationToken, TailStream stream, StreamIndex index) {
        return Futures.retryOperation(
                        loop,
                        reads.retryPolicy().createBackoff(),
                        () -> store.listObjects(prefix, continuationToken),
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
                                    : readPages(prefix, page.continuationToken(), stream, index));
                });
    }

    private CompletableFuture<Void> readObjects(Iterator<ObjectStore.ObjectSummary> objects, StreamIndex index) {
        if (!objects.hasNext()) {
            return CompletableFuture.allOf();
        }
        return reads.readSections(loop, objects.next()).thenCompose(sections -> {
            for (TailSection section : sections) {
                List<TailSection> partitionSections =
                        index.sections.get(section.extent().partitionId());
                if (partitionSections != null) {
                    partitionSections.add(section);
                }
            }
            return readObjects(objects, index);
        });
    }
}
