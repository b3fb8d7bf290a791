package io.tierlog.controller.bucket;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.PendingDeletion;
import io.tierlog.metadata.PendingDeletion.PageEntries;
import io.tierlog.objectformat.FooterSearch;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.objectstore.ObjectListings;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.ObjectStore.ObjectSummary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the segments that deletions cover when their manifest page is missing. The keys of a partition have no common
 * prefix, so the deletions of one batch share a listing of the cluster's objects. Thread-safe.
 */
final class MissingPageSearch {
    private static final Logger LOG = LoggerFactory.getLogger(MissingPageSearch.class);

    private final ObjectStore store;
    private final UUID clusterId;
    private final Map<PartitionId, List<PageEntries>> entriesByPartition = new HashMap<>();
    private @Nullable CompletableFuture<List<ObjectSummary>> listing;

    MissingPageSearch(ObjectStore store, UUID clusterId, List<PendingDeletion> deletions) {
        this.store = store;
        this.clusterId = clusterId;
        for (PendingDeletion deletion : deletions) {
            if (deletion.target() instanceof PageEntries entries) {
                entriesByPartition
                        .computeIfAbsent(deletion.partitionId(), _ -> new ArrayList<>())
                        .add(entries);
            }
        }
    }

    /** Returns the keys of the segments of {@code entries}, the target of {@code deletion}. Fails if a listing shows the page. */
    CompletableFuture<List<String>> findSegmentKeys(PendingDeletion deletion, PageEntries entries, String pageKey) {
        return store.listObjects(pageKey, null).thenCompose(page -> {
            if (!page.objects().isEmpty()) {
                return CompletableFuture.failedFuture(
                        new IOException("The store lists key=%s, but reported it as missing".formatted(pageKey)));
            }
            return listSegmentKeys(deletion, entries, pageKey);
        });
    }

    /** Like {@link #findSegmentKeys}, also for a page that exists. */
    CompletableFuture<List<String>> listSegmentKeys(PendingDeletion deletion, PageEntries entries, String pageKey) {
        if (deletion.reason() == PendingDeletion.Reason.COMPACTED) {
            // Their offsets are still in the chain, so a listing cannot tell the replaced segments from their
            // replacements.
            LOG.warn(
                    "The manifest page {} is missing or corrupt; any replaced segments that it listed stay in the bucket",
                    pageKey);
            return CompletableFuture.completedFuture(List.<String>of());
        }
        LOG.warn("The manifest page {} is missing or corrupt; listing the bucket to find its segments", pageKey);
        return listCandidates().thenCompose(objects -> selectRemovedKeys(objects, deletion.partitionId(), entries));
    }

    private synchronized CompletableFuture<List<ObjectSummary>> listCandidates() {
        if (listing == null) {
            listing = ObjectListings.listObjects(store, ObjectKeys.formatClusterPrefix(clusterId), object -> {
                ObjectKeys.ParsedKey key = ObjectKeys.parseKey(object.key());
                return key != null
                        && entriesByPartition.getOrDefault(key.partitionId(), List.of()).stream()
                                .anyMatch(entries -> entries.mayIncludeObject(key.upload()));
            });
        }
        return listing;
    }

    /** If a part of the page remains in the chain, only its footer shows whether a segment ends in that part. */
    private CompletableFuture<List<String>> selectRemovedKeys(
            List<ObjectSummary> objects, PartitionId partitionId, PageEntries entries) {
        List<String> keys = new ArrayList<>();
        CompletableFuture<Void> reads = CompletableFuture.allOf();
        for (ObjectSummary object : objects) {
            ObjectKeys.ParsedKey key = Objects.requireNonNull(ObjectKeys.parseKey(object.key()));
            if (!key.partitionId().equals(partitionId) || !entries.mayIncludeObject(key.upload())) {
                continue;
            }
            if (entries.page().endOffset() <= entries.throughOffset()) {
                keys.add(object.key());
            } else {
                reads = reads.thenCompose(
                                _ -> FooterSearch.readFooter(new StoreReader(store), object.key(), object.sizeBytes()))
                        .thenAccept(footer -> {
                            if (entries.includesSegment(footer.createEntry(0))) {
                                keys.add(object.key());
                            }
                        });
            }
        }
        return reads.thenApply(_ -> keys);
    }
}
