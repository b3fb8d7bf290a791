package io.tierlog.controller.bucket;

import io.tierlog.common.PartitionId;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.io.Futures;
import io.tierlog.metadata.OpenUpload;
import io.tierlog.metadata.PageReference;
import io.tierlog.metadata.PendingDeletion;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.objectformat.ManifestPages;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.ObjectStoreException;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Executes queued deletions on the store, with a bounded number of calls in flight. Thread-safe. */
final class ObjectDeleter {
    static final int MAX_KEYS_PER_CALL = 1000;

    /** One corrupt response does not justify a listing of the whole bucket. */
    private static final int MAX_CORRUPT_READ_COUNT = 4;

    private static final int CONCURRENCY = 8;

    private final ObjectStore store;
    private final UUID clusterId;
    private final BucketMetrics metrics;

    /**
     * The indexes of the page entries that the store has deleted, by the id of each incomplete deletion. A retry sends only
     * the other keys; otherwise a page would need one pass without any per-key error.
     */
    private final Map<Long, BitSet> deletedEntryIndexes = new ConcurrentHashMap<>();

    /** By deletion id, how often its page has failed verification. */
    private final Map<Long, Integer> corruptReadCounts = new ConcurrentHashMap<>();

    ObjectDeleter(ObjectStore store, UUID clusterId, BucketMetrics metrics) {
        this.store = store;
        this.clusterId = clusterId;
        this.metrics = metrics;
    }

    /** Runs up to {@link #MAX_KEYS_PER_CALL} deletions, and returns the cause of each failure by deletion id. */
    CompletableFuture<SortedMap<Long, String>> deleteObjects(List<PendingDeletion> deletions) {
        SortedMap<Long, String> failures = new ConcurrentSkipListMap<>();
        Queue<PendingDeletion> remaining = new ConcurrentLinkedQueue<>(deletions);
        MissingPageSearch search = new MissingPageSearch(store, clusterId, deletions);
        // Multipart uploads are aborted first, because one that completes later would create the object again.
        return CompletableFuture.allOf(IntStream.range(0, CONCURRENCY)
                        .mapToObj(_ -> runPreparations(remaining, search, failures))
                        .toArray(CompletableFuture<?>[]::new))
                .thenCompose(_ -> deleteSingleObjects(deletions, failures))
                .thenApply(_ -> failures);
    }

    /** Takes deletions from {@code remaining} one by one, and does the part of each that cannot be batched. */
    private CompletableFuture<Void> runPreparations(
            Queue<PendingDeletion> remaining, MissingPageSearch search, Map<Long, String> failures) {
        PendingDeletion deletion;
        do {
            deletion = remaining.poll();
        } while (deletion != null
                && deletion.target() instanceof PendingDeletion.SingleObject
                && !deletion.reason().isAborted());
        if (deletion == null) {
            return CompletableFuture.allOf();
        }
        long deletionId = deletion.deletionId();
        CompletableFuture<Void> preparation = switch (deletion.target()) {
            case PendingDeletion.SingleObject(OpenUpload object) ->
                abortMultipartUploads(ObjectKeys.formatKey(clusterId, deletion.partitionId(), object));
            case PendingDeletion.PageEntries entries -> deletePageEntries(deletion, entries, search);
        };
        return preparation
                .handle((_, error) -> error == null || recordFailure(failures, deletionId, error))
                .thenCompose(_ -> runPreparations(remaining, search, failures));
    }

    private CompletableFuture<Void> abortMultipartUploads(String key) {
        return store.listMultipartUploads(key)
                .thenCompose(uploads -> CompletableFuture.allOf(
                        uploads.stream().map(store::abortMultipartUpload).toArray(CompletableFuture<?>[]::new)));
    }

    private CompletableFuture<Void> deletePageEntries(
            PendingDeletion deletion, PendingDeletion.PageEntries entries, MissingPageSearch search) {
        PartitionId partitionId = deletion.partitionId();
        String pageKey = ObjectKeys.formatPageKey(clusterId, partitionId, entries.page());
        return store.getObject(pageKey)
                .thenCompose(content -> deleteRemainingKeys(
                        deletion.deletionId(),
                        decodePage(partitionId, entries.page(), content).stream()
                                .filter(entries::includesSegment)
                                .map(segment -> ObjectKeys.formatSegmentKey(clusterId, partitionId, segment))
                                .toList(),
                        deletedEntryIndexes.computeIfAbsent(deletion.deletionId(), _ -> new BitSet())))
                .exceptionallyCompose(error -> {
                    Throwable cause = Futures.unwrapCause(error);
                    CompletableFuture<List<String>> listedKeys = CompletableFuture.failedFuture(error);
                    if (ObjectStoreException.hasReason(cause, ObjectStoreException.Reason.NOT_FOUND)) {
                        listedKeys = search.findSegmentKeys(deletion, entries, pageKey);
                    } else if (cause instanceof CorruptDataException
                            && corruptReadCounts.merge(deletion.deletionId(), 1, Integer::sum)
                                    >= MAX_CORRUPT_READ_COUNT) {
                        listedKeys = search.listSegmentKeys(deletion, entries, pageKey);
                    }
                    return listedKeys.thenCompose(
                            keys -> deleteRemainingKeys(deletion.deletionId(), keys, new BitSet()));
                });
    }

    private CompletableFuture<Void> deleteRemainingKeys(long deletionId, List<String> keys, BitSet deletedIndexes) {
        CompletableFuture<Void> calls = CompletableFuture.allOf();
        for (List<Integer> indexes : IntStream.range(0, keys.size())
                .filter(index -> !deletedIndexes.get(index))
                .boxed()
                .gather(Gatherers.windowFixed(MAX_KEYS_PER_CALL))
                .toList()) {
            calls = calls.thenCompose(
                            _ -> deleteKeys(indexes.stream().map(keys::get).toList()))
                    .thenAccept(failedKeys -> {
                        Set<String> failedKeySet = new HashSet<>(failedKeys);
                        indexes.forEach(index -> deletedIndexes.set(index, !failedKeySet.contains(keys.get(index))));
                    });
        }
        return calls.thenCompose(_ -> {
            int failedIndex = deletedIndexes.nextClearBit(0);
            if (failedIndex < keys.size()) {
                return CompletableFuture.failedFuture(
                        new IOException("The store did not delete " + keys.get(failedIndex)));
            }
            deletedEntryIndexes.remove(deletionId);
            corruptReadCounts.remove(deletionId);
            return CompletableFuture.allOf();
        });
    }

    private CompletableFuture<?> deleteSingleObjects(List<PendingDeletion> deletions, Map<Long, String> failures) {
        Map<Long, String> keysById = new LinkedHashMap<>();
        for (PendingDeletion deletion : deletions) {
            if (deletion.target() instanceof PendingDeletion.SingleObject(OpenUpload object)) {
                keysById.put(deletion.deletionId(), ObjectKeys.formatKey(clusterId, deletion.partitionId(), object));
            }
        }
        if (keysById.isEmpty()) {
            return CompletableFuture.allOf();
        }
        return deleteKeys(keysById.values().stream().distinct().toList()).handle((failedKeys, error) -> {
            Set<String> failedKeySet = error == null ? new HashSet<>(failedKeys) : Set.of();
            keysById.forEach((deletionId, key) -> {
                if (error != null) {
                    recordFailure(failures, deletionId, error);
                } else if (failedKeySet.contains(key)) {
                    failures.put(deletionId, "The store did not delete " + key);
                }
            });
            return failures;
        });
    }

    private CompletableFuture<List<String>> deleteKeys(List<String> keys) {
        return store.deleteObjects(keys).thenApply(failedKeys -> {
            metrics.deletedObjectCount().add((long) keys.size() - failedKeys.size());
            return failedKeys;
        });
    }

    private static boolean recordFailure(Map<Long, String> failures, long deletionId, Throwable error) {
        failures.put(deletionId, String.valueOf(Futures.unwrapCause(error)));
        return false;
    }

    private static List<RemoteSegment> decodePage(PartitionId partitionId, PageReference page, byte[] content) {
        try {
            return ManifestPages.decodePage(partitionId, page, content);
        } catch (IOException e) {
            throw new CompletionException(e);
        }
    }
}
