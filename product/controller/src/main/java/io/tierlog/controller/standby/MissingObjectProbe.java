package io.tierlog.controller.standby;

import io.tierlog.common.PartitionId;
import io.tierlog.controller.restore.RetryingStore;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.OpenUpload;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.objectstore.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Finds the segments and pages that the metadata in a replica of the bucket has gained, and that have not arrived. It looks up
 * each new object instead of listing the history. Blocking, and not thread-safe.
 */
public final class MissingObjectProbe {
    /** The first search checks the segments that were committed in this time. */
    private static final Duration FIRST_SEARCH_DISTANCE = Duration.ofHours(1);

    private static final int MAX_MISSING_COUNT = 1000;
    private static final int CONCURRENT_READ_COUNT = 32;

    private record Entry(PartitionId partitionId, OpenUpload object, long endOffset) {}

    private final ObjectStore store;
    private MetadataImage checkedImage = MetadataImage.EMPTY;
    private List<Entry> missingEntries = List.of();

    public MissingObjectProbe(ObjectStore store) {
        this.store = store;
    }

    /** Returns the keys of the missing objects. A search ends at about 1,000, and the next one repeats it. */
    public List<String> findMissingKeys(MetadataImage image) throws IOException, InterruptedException {
        Set<Entry> candidates = new LinkedHashSet<>(missingEntries);
        candidates.removeIf(entry -> !isRequired(entry, image));
        image.forEachPartition((partitionId, partition) ->
                candidates.addAll(listNewEntries(partitionId, partition.remoteLog(), image.clusterTimeMs())));
        List<Entry> missing = new ArrayList<>();
        for (List<Entry> window : candidates.stream()
                .gather(Gatherers.windowFixed(CONCURRENT_READ_COUNT))
                .toList()) {
            missing.addAll(RetryingStore.retryCall(() -> filterMissing(window, image)));
            if (missing.size() >= MAX_MISSING_COUNT) {
                return formatKeys(missing, image);
            }
        }
        checkedImage = image;
        missingEntries = missing;
        return formatKeys(missing, image);
    }

    @SuppressWarnings("ReferenceEquality") // Unchanged parts of an image keep their identity.
    private List<Entry> listNewEntries(PartitionId partitionId, RemoteLog log, long clusterTimeMs) {
        if (!checkedImage.isFormatted()) {
            return listSegments(partitionId, log, clusterTimeMs - FIRST_SEARCH_DISTANCE.toMillis())
                    .toList();
        }
        Partition checked = checkedImage.getPartition(partitionId);
        RemoteLog checkedLog = checked == null ? RemoteLog.EMPTY : checked.remoteLog();
        if (checkedLog == log) {
            return List.of();
        }
        Set<Entry> checkedEntries = listEntries(partitionId, checkedLog).collect(Collectors.toSet());
        return listEntries(partitionId, log)
                .filter(entry -> !checkedEntries.contains(entry))
                .toList();
    }

    /** A segment that has left the recent entries is in a page, unless it has expired or was compacted. */
    private static boolean isRequired(Entry entry, MetadataImage image) {
        Partition partition = image.getPartition(entry.partitionId());
        if (partition == null) {
            return false;
        }
        RemoteLog log = partition.remoteLog();
        return listEntries(entry.partitionId(), log).anyMatch(entry::equals)
                || (entry.object().kind() == OpenUpload.Kind.SEGMENT
                        && !log.pages().isEmpty()
                        && entry.endOffset() <= log.pages().getLast().endOffset()
                        && entry.endOffset() > log.getRetainedStartOffset()
                        && entry.endOffset() > log.getCompaction().compactedEndOffset());
    }

    private static Stream<Entry> listEntries(PartitionId partitionId, RemoteLog log) {
        return Stream.concat(
                log.pages().stream().map(page -> new Entry(partitionId, page.toUpload(), page.endOffset())),
                listSegments(partitionId, log, Long.MIN_VALUE));
    }

    private static Stream<Entry> listSegments(PartitionId partitionId, RemoteLog log, long minCommitTimeMs) {
        return log.segments().stream()
                .filter(segment -> segment.commitTimeMs() >= minCommitTimeMs && !log.isDiscarded(segment))
                .map(segment -> new Entry(partitionId, segment.toUpload(), segment.endOffset()));
    }

    private CompletableFuture<List<Entry>> filterMissing(List<Entry> entries, MetadataImage image) {
        List<CompletableFuture<Stream<Entry>>> reads = entries.stream()
                .map(entry -> store.findObjectSize(formatKey(entry, image))
                        .thenApply(sizeBytes -> Stream.of(entry).filter(_ -> sizeBytes.isEmpty())))
                .toList();
        return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ ->
                        reads.stream().flatMap(CompletableFuture::resultNow).toList());
    }

    private static List<String> formatKeys(List<Entry> entries, MetadataImage image) {
        return entries.stream().map(entry -> formatKey(entry, image)).toList();
    }

    private static String formatKey(Entry entry, MetadataImage image) {
        return ObjectKeys.formatKey(image.clusterId(), entry.partitionId(), entry.object());
    }
}
