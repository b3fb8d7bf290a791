package io.tierlog.controller.restore;

import io.netty.buffer.ByteBufUtil;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.controller.bucket.MetadataBucket;
import io.tierlog.controller.bucket.StoreReader;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.objectformat.IncrementId;
import io.tierlog.objectformat.IncrementListing;
import io.tierlog.objectformat.MetadataIncrement;
import io.tierlog.objectformat.SnapshotId;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.ObjectStoreException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Loads the latest image that a bucket's snapshots and increments yield. Blocking; each call is repeated a few times. */
public final class MetadataLoader {
    private static final int CONCURRENT_READ_COUNT = 32;
    private static final int MAX_LISTING_COUNT = 5;

    private final ObjectStore store;
    private final MetadataBucket bucket;
    private final Map<String, String> damageByKey;

    private MetadataLoader(ObjectStore store, Map<String, String> damageByKey) {
        this.store = store;
        this.bucket = new MetadataBucket(store);
        this.damageByKey = damageByKey;
    }

    /**
     * Returns an image with every change that anything has relied on, and adds the damaged objects that it has passed over to {@code
     * damageByKey}.
     */
    public static MetadataImage loadImage(ObjectStore store, UUID clusterId, Map<String, String> damageByKey)
            throws IOException, InterruptedException {
        MetadataLoader loader = new MetadataLoader(store, damageByKey);
        for (SnapshotId id : RetryingStore.retryCall(() -> loader.bucket.listCluster(clusterId))
                .listUsableSnapshots()) {
            MetadataImage snapshot;
            try {
                snapshot = RetryingStore.retryCall(() -> loader.bucket.loadSnapshot(id));
            } catch (CorruptDataException e) {
                damageByKey.put(id.formatKey(), String.valueOf(e.getMessage()));
                continue;
            }
            return loader.applyIncrements(snapshot);
        }
        throw new IOException(
                damageByKey.isEmpty()
                        ? "The bucket holds no metadata snapshot of clusterId=" + clusterId
                        : "The newest metadata snapshots are damaged: %s. Put the originals back, or delete them and the objects under %s to use an older snapshot, which may refer to deleted objects"
                                .formatted(damageByKey, IncrementId.formatPrefix(clusterId)));
    }

    /**
     * Returns the latest image that the objects in a replica of the bucket yield so far. It may refer to deleted objects.
     *
     * @param previous an earlier result or null. It is continued if possible, and the result never precedes it
     */
    public static MetadataImage loadArrivedImage(
            ObjectStore store, UUID clusterId, @Nullable MetadataImage previous, Map<String, String> damageByKey)
            throws IOException, InterruptedException {
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                return new MetadataLoader(store, damageByKey).advanceImage(clusterId, previous);
            } catch (ObjectStoreException e) {
                // A deletion can arrive between the listing and the read.
                if (e.getReason() != ObjectStoreException.Reason.NOT_FOUND || attemptCount == MAX_LISTING_COUNT) {
                    throw e;
                }
            }
        }
    }

    private MetadataImage advanceImage(UUID clusterId, @Nullable MetadataImage previous)
            throws IOException, InterruptedException {
        List<SnapshotId> snapshots =
                RetryingStore.retryCall(() -> bucket.listCluster(clusterId)).snapshots();
        MetadataImage image = previous == null ? null : applyChain(previous, listIncrements(previous));
        for (SnapshotId id : snapshots.reversed()) {
            if (image != null
                    && id.formatKey().compareTo(SnapshotId.fromImage(image).formatKey()) <= 0) {
                break;
            }
            try {
                MetadataImage snapshot = RetryingStore.retryCall(() -> bucket.loadSnapshot(id));
                return applyChain(snapshot, listIncrements(snapshot));
            } catch (CorruptDataException e) {
                damageByKey.put(id.formatKey(), String.valueOf(e.getMessage()));
            }
        }
        if (image == null) {
            throw new IOException("The bucket holds no intact metadata snapshot of clusterId=%s (damaged objects: %s)"
                    .formatted(clusterId, damageByKey));
        }
        return image;
    }

    private IncrementListing listIncrements(MetadataImage image) throws IOException, InterruptedException {
        return RetryingStore.retryCall(() -> bucket.listIncrements(image.clusterId(), SnapshotId.fromImage(image)));
    }

    /** Applies the intact increments of {@code listing} as far as they continue {@code snapshot}. */
    private MetadataImage applyChain(MetadataImage snapshot, IncrementListing listing)
            throws IOException, InterruptedException {
        IncrementListing readable = listing;
        MetadataImage image = snapshot;
        while (true) {
            List<IncrementId> window = readable
                    .findChain(image.generation(), image.position().index())
                    .stream()
                    .limit(CONCURRENT_READ_COUNT)
                    .toList();
            if (window.isEmpty()) {
                break;
            }
            List<CompletableFuture<MetadataIncrement>> reads = window.stream()
                    .map(id -> readCopy(listing.listKeys(id).getFirst()))
                    .toList();
            for (int index = 0; index < window.size(); index++) {
                IncrementId id = window.get(index);
                MetadataIncrement increment = awaitIncrement(reads.get(index), listing.listKeys(id));
                if (increment == null) {
                    readable = readable.filterIncrements(other -> !other.equals(id));
                    break;
                }
                image = increment.applyEntries(image);
            }
        }
        return image;
    }

    private MetadataImage applyIncrements(MetadataImage snapshot) throws IOException, InterruptedException {
        IncrementListing listing = listIncrements(snapshot);
        MetadataImage image = applyChain(snapshot, listing);
        if (listing.hasPublishedEntriesAfter(
                image.generation(), image.position().index())) {
            throw new IOException(
                    "Both copies of the metadata increment after index=%d are missing or damaged (damaged objects: %s). Put the originals back, or delete the later objects under %s to use the metadata up to that index, which may refer to deleted objects"
                            .formatted(
                                    image.position().index(),
                                    damageByKey,
                                    IncrementId.formatPrefix(image.clusterId())));
        }
        return image;
    }

    /** Returns the result of {@code firstRead} or else the first intact one of {@code keys}, or null if all are damaged. */
    private @Nullable MetadataIncrement awaitIncrement(
            CompletableFuture<MetadataIncrement> firstRead, List<String> keys)
            throws IOException, InterruptedException {
        if (firstRead.handle((_, error) -> error == null).join()) {
            return firstRead.resultNow();
        }
        for (String key : keys) {
            try {
                return RetryingStore.retryCall(() -> readCopy(key));
            } catch (CorruptDataException e) {
                damageByKey.put(key, String.valueOf(e.getMessage()));
            }
        }
        return null;
    }

    private CompletableFuture<MetadataIncrement> readCopy(String key) {
        return new StoreReader(store)
                .readObject(key, response -> MetadataIncrement.decodeObject(ByteBufUtil.getBytes(response), key));
    }
}
