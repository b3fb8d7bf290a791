package io.tierlog.controller.bucket;

import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.objectstore.ObjectStore;
import java.util.function.Consumer;

/** Stops a quorum from changing the bucket after a restore has replaced it, or after it has lost entries. */
final class GenerationCheck {
    private final EventLoop loop;
    private final MetadataBucket bucket;
    private final BucketJobs.Host host;

    GenerationCheck(EventLoop loop, ObjectStore store, BucketJobs.Host host) {
        this.loop = loop;
        this.bucket = new MetadataBucket(store);
        this.host = host;
    }

    /**
     * Lists the cluster's metadata, and passes the listing on unless it shows that this quorum has been replaced by a
     * restore or has lost entries; in these cases the controller halts.
     */
    void checkGeneration(Consumer<MetadataBucket.ClusterListing> onCurrent, Consumer<Throwable> onFailure) {
        loop.handleCompletion(
                bucket.listCluster(host.getImage().clusterId()),
                listing -> {
                    MetadataImage image = host.getImage();
                    MetadataBucket.SnapshotId newest = listing.snapshots().isEmpty()
                            ? null
                            : listing.snapshots().getLast();
                    if (listing.generation() > image.generation()) {
                        host.haltController(
                                "a restore has claimed generation=%d in the bucket, and this quorum has generation=%d. Erase its data directory to join the restored quorum"
                                        .formatted(listing.generation(), image.generation()));
                    } else if (newest != null
                            && newest.generation() == image.generation()
                            && newest.index() > image.position().index()) {
                        // A replaced leader sees its successor's snapshots too, but it cannot commit.
                        host.confirmLeadership(() -> host.haltController(
                                "the bucket holds a snapshot at index=%d, and the metadata log ends at index=%d. The controllers have lost committed metadata: start them from their current disks, or run 'tierlog restore'"
                                        .formatted(
                                                newest.index(), image.position().index())));
                    } else {
                        onCurrent.accept(listing);
                    }
                },
                onFailure);
    }
}
