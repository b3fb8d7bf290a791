package io.tierlog.controller.restore;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.OpenUpload;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PendingDeletion;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.objectformat.BlockCodec;
import io.tierlog.objectformat.FooterSearch;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.objectformat.SegmentCheck;
import io.tierlog.objectformat.SegmentFooter;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.ObjectStore.ObjectPage;
import io.tierlog.objectstore.ObjectStore.ObjectSummary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Finds and verifies the segment objects that were uploaded after a snapshot. Blocking. */
final class SegmentSearch {
    private static final int THREAD_COUNT = 32;

    /**
     * What the bucket holds beyond the snapshot.
     *
     * @param segments also the damaged ones, and those of partitions that the snapshot lacks
     * @param damageByKey the objects that failed verification, with the reason
     * @param foreignObjectCount the segments of partitions that the snapshot neither has nor has queued for deletion
     * @param missingKeys those of {@link #listCommittedKeys} that the bucket lacks
     */
    record Findings(
            Map<PartitionId, List<RemoteSegment>> segments,
            SortedMap<String, String> damageByKey,
            long foreignObjectCount,
            SortedSet<String> missingKeys) {}

    private final RetryingStore store;
    private final MetadataImage snapshot;
    private final BlockCodec codec = new BlockCodec(new UnpooledByteBufAllocator(false));
    private final Set<PartitionId> deletedPartitions;
    private final Map<PartitionId, List<RemoteSegment>> segments = new TreeMap<>();
    private final SortedMap<String, String> damageByKey = new ConcurrentSkipListMap<>();
    private final Set<String> unlistedKeys = ConcurrentHashMap.newKeySet();
    private final LongAdder foreignObjectCount = new LongAdder();

    SegmentSearch(ObjectStore store, MetadataImage snapshot) {
        this.store = new RetryingStore(store);
        this.snapshot = snapshot;
        unlistedKeys.addAll(listCommittedKeys(snapshot));
        this.deletedPartitions = snapshot.deletionQueue().deletions().values().stream()
                .map(PendingDeletion::partitionId)
                .collect(Collectors.toSet());
    }

    /** Fails if the store does, because a segment that is skipped would silently shorten its partition. */
    Findings findSegments() throws IOException, InterruptedException {
        try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
            List<Callable<Boolean>> searches = ObjectKeys.listHashPrefixes(snapshot.clusterId()).stream()
                    .<Callable<Boolean>>map(prefix -> () -> searchPrefix(prefix))
                    .toList();
            for (Future<Boolean> search : executor.invokeAll(searches)) {
                search.get();
            }
        } catch (ExecutionException e) {
            throw new IOException("Cannot search the bucket for segments: " + e.getMessage(), e);
        }
        segments.forEach(this::removeReplacedDamage);
        return new Findings(segments, damageByKey, foreignObjectCount.sum(), new TreeSet<>(unlistedKeys));
    }

    /** Returns the keys of the pages and of the recent segments that {@code image} serves. */
    static Set<String> listCommittedKeys(MetadataImage image) {
        Set<String> keys = new HashSet<>();
        image.forEachPartition((partitionId, partition) -> {
            RemoteLog log = partition.remoteLog();
            log.pages().forEach(page -> keys.add(ObjectKeys.formatPageKey(image.clusterId(), partitionId, page)));
            log.segments().stream()
                    .filter(entry -> entry.hasFooter() && !log.isDiscarded(entry))
                    .forEach(entry -> keys.add(ObjectKeys.formatSegmentKey(image.clusterId(), partitionId, entry)));
        });
        return keys;
    }

    /** Returns whether an entry that {@link #findSegments} has returned failed verification. */
    boolean isDamaged(PartitionId partitionId, RemoteSegment entry) {
        return damageByKey.containsKey(ObjectKeys.formatSegmentKey(snapshot.clusterId(), partitionId, entry));
    }

    private boolean searchPrefix(String prefix) throws IOException, InterruptedException {
        String continuationToken = null;
        do {
            ObjectPage page = store.listObjects(prefix, continuationToken);
            for (ObjectSummary object : page.objects()) {
                inspectObject(object);
            }
            continuationToken = page.continuationToken();
        } while (continuationToken != null);
        return true;
    }

    private void inspectObject(ObjectSummary object) throws IOException, InterruptedException {
        unlistedKeys.remove(object.key());
        ObjectKeys.ParsedKey parsed = ObjectKeys.parseKey(object.key());
        if (parsed == null || parsed.upload().kind() != OpenUpload.Kind.SEGMENT) {
            return;
        }

        Partition partition = snapshot.getPartition(parsed.partitionId());
        if (partition == null && deletedPartitions.contains(parsed.partitionId())) {
            return;
        }
        if (partition == null) {
            foreignObjectCount.increment();
        }
        if (partition == null
                || (parsed.upload().startOffset() >= partition.remoteLog().endOffset()
                        && !isAborted(parsed.upload()))) {
            addSegment(parsed.partitionId(), verifyObject(object, parsed.upload()));
        }
    }

    /** A controller of the old generation may still be deleting what the snapshot records as aborted. */
    private boolean isAborted(OpenUpload upload) {
        return snapshot.deletionQueue().abortedObjectIds().contains(upload.objectId());
    }

    /** Returns the entry of the object, also if it is damaged; without a readable footer, that is an empty placeholder. */
    private RemoteSegment verifyObject(ObjectSummary object, OpenUpload upload)
            throws IOException, InterruptedException {
        RemoteSegment entry = RemoteSegment.createPlaceholder(upload, upload.startOffset(), 0);
        try {
            SegmentFooter footer =
                    RetryingStore.awaitResult(FooterSearch.readFooter(store, object.key(), object.sizeBytes()));
            entry = footer.createEntry(0);
            RetryingStore.awaitResult(SegmentCheck.checkContents(store, codec, footer));
        } catch (CorruptDataException e) {
            damageByKey.put(object.key(), String.valueOf(e.getMessage()));
        }
        return entry;
    }

    private synchronized void addSegment(PartitionId partitionId, RemoteSegment entry) {
        segments.computeIfAbsent(partitionId, _ -> new ArrayList<>()).add(entry);
    }

    /** Removes the damaged objects of which the bucket has an intact copy, from a repeated upload. */
    private void removeReplacedDamage(PartitionId partitionId, List<RemoteSegment> entries) {
        Predicate<RemoteSegment> isDamaged = entry -> isDamaged(partitionId, entry);
        Set<Long> intactOffsets = entries.stream()
                .filter(isDamaged.negate())
                .map(RemoteSegment::startOffset)
                .collect(Collectors.toSet());
        entries.removeIf(isDamaged.and(entry -> intactOffsets.contains(entry.startOffset())));
        // The listings run in parallel, so the order of arrival differs between runs.
        entries.sort(Comparator.comparing(RemoteSegment::segmentId));
    }
}
