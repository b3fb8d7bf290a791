package io.tierlog.controller.standby;

import io.netty.buffer.ByteBufUtil;
import io.tierlog.common.Backoff;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.controller.bucket.BucketMarker;
import io.tierlog.controller.bucket.BucketMonitor;
import io.tierlog.controller.bucket.MetadataBucket;
import io.tierlog.controller.bucket.StreamFence;
import io.tierlog.controller.restore.MetadataLoader;
import io.tierlog.controller.restore.RetryingStore;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.objectformat.MetadataListing;
import io.tierlog.objectformat.SnapshotId;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.runtime.system.SystemEnvironment;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** The bucket of the site from which a promotion takes over. Blocking. */
public final class OldBucket {
    /** A region that is down may not even refuse connections. */
    private static final Duration FIRST_CALL_TIMEOUT = Duration.ofSeconds(10);

    /** The old active controller halts at its next listing, and publishes no stream afterwards. */
    private static final Duration HALT_DELAY = BucketMonitor.LISTING_INTERVAL.multipliedBy(2);

    private OldBucket() {}

    /** Returns the settings that the replicated marker of {@code image} has, or none. */
    public static SortedMap<String, String> readLocation(ObjectStore replicaStore, MetadataImage image)
            throws IOException, InterruptedException {
        UUID bucketId = image.bucketId();
        if (bucketId == null) {
            return new TreeMap<>();
        }
        String key = MetadataListing.formatMarkerKey(image.clusterId(), bucketId);
        return new ReplicaBucket(replicaStore)
                .readIfIntact(
                        key,
                        reader -> reader.readObject(
                                key, response -> BucketMarker.decodeObject(ByteBufUtil.getBytes(response), key)))
                .map(BucketMarker::storeSettings)
                .orElseGet(TreeMap::new);
    }

    /**
     * Halts the old controllers with a generation claim, and seals the streams of the old brokers. It can be repeated.
     *
     * @param sourceGeneration that of the metadata from which the promotion starts
     * @throws IOException with the reason why the old site is not fenced
     */
    public static void fenceSite(ObjectStore oldStore, ObjectStore replicaStore, UUID clusterId, int sourceGeneration)
            throws IOException, InterruptedException {
        MetadataBucket bucket = new MetadataBucket(oldStore);
        List<SnapshotId> snapshots = listMetadata(bucket, clusterId).snapshots();
        if (snapshots.isEmpty()) {
            throw new IOException("it holds no metadata of clusterId=" + clusterId);
        }
        int oldGeneration = snapshots.getLast().generation();
        requireSeparateBuckets(oldStore, replicaStore, clusterId);
        // The claim is replicated too, and one above the promoted generation would halt the new site.
        if (oldGeneration >= sourceGeneration + SitePromotion.GENERATION_DISTANCE) {
            throw new IOException("it holds generation=%d, which has replaced generation=%d of the replica"
                    .formatted(oldGeneration, sourceGeneration));
        }
        RetryingStore.retryCall(() -> bucket.writeClaim(clusterId, oldGeneration + 1));
        Thread.sleep(HALT_DELAY);
        sealStreams(oldStore, MetadataLoader.loadArrivedImage(oldStore, clusterId, null, new TreeMap<>()));
    }

    private static MetadataListing listMetadata(MetadataBucket bucket, UUID clusterId)
            throws IOException, InterruptedException {
        try {
            return bucket.listCluster(clusterId).get(FIRST_CALL_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException e) {
            throw new IOException("it has not answered within %d s".formatted(FIRST_CALL_TIMEOUT.toSeconds()), e);
        } catch (ExecutionException e) {
            throw new IOException(Futures.unwrapCause(e).getMessage(), e);
        }
    }

    /** The old address may lead to the replica by now, for example after a change of a DNS record. */
    private static void requireSeparateBuckets(ObjectStore oldStore, ObjectStore replicaStore, UUID clusterId)
            throws IOException, InterruptedException {
        String key = MetadataListing.formatPrefix(clusterId) + "identity_" + UUID.randomUUID();
        RetryingStore.retryCall(() -> new MetadataBucket(replicaStore).putEmptyObject(key));
        try {
            if (RetryingStore.retryCall(() -> oldStore.findObjectSize(key)).isPresent()) {
                throw new IOException("that address leads to the replica itself");
            }
        } finally {
            RetryingStore.retryCall(() -> replicaStore.deleteObjects(List.of(key)));
        }
    }

    private static void sealStreams(ObjectStore store, MetadataImage image) throws IOException {
        try (SystemEnvironment system = SystemEnvironment.create()) {
            EventLoop loop = system.getEnvironment().threads().createEventLoop("fence");
            ReplicaBucket.applyToAll(
                    image.tail().streams().values().stream()
                            .filter(stream -> !stream.hasSeal())
                            .toList(),
                    stream -> RetryingStore.retryCall(() -> StreamFence.sealStream(
                            loop,
                            store,
                            () -> Backoff.createForStoreCalls(new SplittableRandom()),
                            image.clusterId(),
                            stream)));
        }
    }
}
