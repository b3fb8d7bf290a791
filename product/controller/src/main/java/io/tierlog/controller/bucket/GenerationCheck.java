package io.tierlog.controller.bucket;

import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.common.io.Timer;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.objectformat.MetadataListing;
import io.tierlog.objectformat.SnapshotId;
import io.tierlog.objectstore.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stops a controller from changing a bucket that is not the cluster's, or the cluster's after a restore has replaced this
 * quorum or after the quorum has lost entries. Owned by the loop of one leadership.
 */
final class GenerationCheck {
    private static final Duration LISTING_TIMEOUT = Duration.ofSeconds(1);

    private final EventLoop loop;
    private final MetadataBucket bucket;
    private final BucketJobs.Host host;
    private final UUID proposedBucketId;
    private boolean markerSeen;
    private boolean isMarkerCurrent;

    /** {@code proposedBucketId} is a new id, which is used if the image has none. */
    GenerationCheck(EventLoop loop, ObjectStore store, BucketJobs.Host host, UUID proposedBucketId) {
        this.loop = loop;
        this.bucket = new MetadataBucket(store);
        this.host = host;
        this.isMarkerCurrent = store.describeLocation().isEmpty();
        this.proposedBucketId = proposedBucketId;
    }

    /**
     * Lists the cluster's metadata, and passes the listing on if the bucket is the cluster's. If it shows that this quorum
     * has been replaced by a restore or has lost entries, the controller halts.
     */
    void checkGeneration(Consumer<MetadataListing> onCurrent, Consumer<Throwable> onFailure) {
        checkListing(bucket.listCluster(host.getImage().clusterId()), onCurrent, onFailure);
    }

    /**
     * As {@link #checkGeneration}, for the work that starts and elections wait for: beside a slow listing, it reads single keys.
     * {@code onCurrent} may therefore get only one snapshot, and no probe.
     */
    void checkGenerationPromptly(Consumer<MetadataListing> onCurrent, Consumer<Throwable> onFailure) {
        MetadataImage image = host.getImage();
        CompletableFuture<MetadataListing> result = new CompletableFuture<>();
        Timer timer = loop.schedule(LISTING_TIMEOUT, () -> {
            UUID bucketId = image.bucketId();
            if (bucketId != null) {
                // If these reads fail, the listing decides.
                bucket.readWithoutListing(image.clusterId(), image.generation(), bucketId)
                        .thenAccept(listing -> listing.ifPresent(result::complete));
            }
        });
        Futures.forwardOutcome(bucket.listCluster(image.clusterId()), result);
        loop.handleCompletion(result, _ -> timer.cancel(), _ -> timer.cancel());
        checkListing(result, onCurrent, onFailure);
    }

    private void checkListing(
            CompletableFuture<MetadataListing> pendingListing,
            Consumer<MetadataListing> onCurrent,
            Consumer<Throwable> onFailure) {
        // A listing that began before the marker was committed can lack it.
        UUID bucketId = host.getImage().bucketId();
        loop.handleCompletion(
                pendingListing,
                listing -> {
                    MetadataImage image = host.getImage();
                    SnapshotId newest = listing.snapshots().isEmpty()
                            ? null
                            : listing.snapshots().getLast();
                    if (listing.generation() > image.generation()) {
                        host.haltForClaim(listing.generation());
                    } else if (newest != null
                            && newest.generation() == image.generation()
                            && newest.index() > image.position().index()) {
                        haltForLostEntry(newest.index());
                    } else if (bucketId != null && listing.bucketIds().contains(bucketId)) {
                        markerSeen = true;
                        refreshMarker(bucketId);
                        onCurrent.accept(listing);
                    } else {
                        writeMarker(bucketId, listing, () -> checkGeneration(onCurrent, onFailure), onFailure);
                    }
                },
                onFailure);
    }

    /** Halts because the bucket has an entry at {@code index} that the metadata log lacks. */
    void haltForLostEntry(long index) {
        long endIndex = host.getImage().position().index();
        // A replaced leader sees its successor's objects too, but it cannot commit.
        host.confirmLeadership(() -> host.haltController(
                "the bucket holds a snapshot or an increment at index=%d, which the metadata log (index=%d) lacks. The controllers have lost committed metadata: start them from their current disks, or run 'tierlog restore'"
                        .formatted(index, endIndex)));
    }

    /** The marker may be from a release without its content, or from before a change of the bucket's address. */
    private void refreshMarker(UUID bucketId) {
        if (!isMarkerCurrent) {
            isMarkerCurrent = true;
            loop.handleCompletion(
                    bucket.writeMarker(host.getImage().clusterId(), bucketId), _ -> {}, _ -> isMarkerCurrent = false);
        }
    }

    /** Marks the bucket for a new generation, or writes a marker again that was deleted during this leadership. */
    private void writeMarker(
            @Nullable UUID bucketId, MetadataListing listing, Runnable onCommit, Consumer<Throwable> onFailure) {
        MetadataImage image = host.getImage();
        if (bucketId != null && !markerSeen) {
            onFailure.accept(new IOException(MetadataListing.describeMissingMarker(image.clusterId(), bucketId)));
        } else if (bucketId == null && !hasClusterHistory(listing, image)) {
            onFailure.accept(new IOException(
                    "store.bucket is not the bucket of clusterId=%s: it lacks the metadata of generation=%d. Check store.bucket and store.endpoint"
                            .formatted(image.clusterId(), image.generation())));
        } else {
            isMarkerCurrent = true;
            UUID markerId = Objects.requireNonNullElse(bucketId, proposedBucketId);
            loop.handleCompletion(
                    bucket.writeMarker(image.clusterId(), markerId),
                    _ -> host.proposeDecision(entry -> entry.identifyBucket(markerId), onCommit),
                    onFailure);
        }
    }

    /** A restored cluster has its claim in the bucket, and one that uploaded segments with 0.1.0 has snapshots. */
    private static boolean hasClusterHistory(MetadataListing listing, MetadataImage image) {
        return listing.generation() == image.generation()
                && (!listing.snapshots().isEmpty()
                        || image.topics().values().stream()
                                .flatMap(topic -> topic.partitions().stream())
                                .allMatch(partition -> partition
                                                .remoteLog()
                                                .pages()
                                                .isEmpty()
                                        && partition.remoteLog().segments().isEmpty()));
    }
}
