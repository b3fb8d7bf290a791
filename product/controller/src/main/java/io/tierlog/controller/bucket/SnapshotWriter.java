package io.tierlog.controller.bucket;

import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Worker;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.objectformat.MetadataListing;
import io.tierlog.objectformat.SnapshotId;
import io.tierlog.objectstore.ObjectStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes and verifies snapshots, and deletes the snapshots and increments that they replace. Owned by the loop of one leadership. */
final class SnapshotWriter {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotWriter.class);

    private final BucketConfig config;
    private final EventLoop loop;
    private final Worker worker;
    private final ObjectStore store;
    private final BucketMetrics metrics;

    /** The latest snapshots that count as intact, oldest first. */
    private final Deque<SnapshotId> snapshots = new ArrayDeque<>();

    private long lastSizeBytes;
    private boolean isWriting;

    SnapshotWriter(BucketConfig config, EventLoop loop, Worker worker, ObjectStore store, BucketMetrics metrics) {
        this.config = config;
        this.loop = loop;
        this.worker = worker;
        this.store = store;
        this.metrics = metrics;
    }

    /** Returns at most {@link MetadataListing#REDUNDANT_SNAPSHOT_COUNT} snapshots, oldest first. */
    List<SnapshotId> getSnapshots() {
        return List.copyOf(snapshots);
    }

    void setSnapshots(List<SnapshotId> newSnapshots) {
        snapshots.clear();
        snapshots.addAll(newSnapshots);
    }

    /** Returns the index that all redundant snapshots have reached, or {@link Long#MIN_VALUE} if they are too few. */
    long getRedundantIndex() {
        return snapshots.size() < MetadataListing.REDUNDANT_SNAPSHOT_COUNT
                ? Long.MIN_VALUE
                : snapshots.getFirst().index();
    }

    /** Returns the size of the last snapshot of this leadership, or 0. */
    long getLastSizeBytes() {
        return lastSizeBytes;
    }

    boolean isWriting() {
        return isWriting;
    }

    /** Writes {@code image}, which is later than every snapshot so far. {@code listing} is from the preceding generation check. */
    void writeSnapshot(
            MetadataImage image, MetadataListing listing, Runnable onWritten, Consumer<Throwable> onFailure) {
        SnapshotId id = SnapshotId.fromImage(image);
        isWriting = true;
        loop.handleCompletion(
                worker.submit(() -> SnapshotId.encodeSnapshot(image))
                        .thenCompose(content -> new MetadataBucket(store).writeAndReadBack(id.formatKey(), content)),
                sizeBytes -> {
                    metrics.snapshotCount().increment();
                    isWriting = false;
                    lastSizeBytes = sizeBytes;
                    snapshots.addLast(id);
                    if (snapshots.size() > MetadataListing.REDUNDANT_SNAPSHOT_COUNT) {
                        snapshots.removeFirst();
                    }
                    pruneSnapshots(listing);
                    pruneIncrements();
                    onWritten.run();
                },
                error -> {
                    isWriting = false;
                    onFailure.accept(error);
                });
    }

    /** Deletes the oldest snapshots, except {@link #snapshots}. */
    private void pruneSnapshots(MetadataListing listing) {
        List<SnapshotId> older = listing.snapshots().stream()
                .filter(id -> !snapshots.contains(id))
                .toList();
        deleteObjects(older.stream()
                .limit(Math.max(0, older.size() + snapshots.size() - config.retainedSnapshotCount()))
                .map(SnapshotId::formatKey)
                .toList());
    }

    private void pruneIncrements() {
        if (snapshots.size() == MetadataListing.REDUNDANT_SNAPSHOT_COUNT) {
            SnapshotId oldest = snapshots.getFirst();
            loop.handleCompletion(
                    new MetadataBucket(store).listIncrements(oldest.clusterId(), null),
                    listing -> deleteObjects(
                            listing.filterIncrements(id -> id.precedes(oldest)).keysById().values().stream()
                                    .flatMap(List::stream)
                                    .toList()),
                    this::reportFailedDeletion);
        }
    }

    private void deleteObjects(List<String> keys) {
        keys.stream()
                .gather(Gatherers.windowFixed(ObjectDeleter.MAX_KEYS_PER_CALL))
                .forEach(batch -> store.deleteObjects(batch).whenComplete((failedKeys, error) -> {
                    if (error != null || !failedKeys.isEmpty()) {
                        reportFailedDeletion(error != null ? error : failedKeys);
                    }
                }));
    }

    private void reportFailedDeletion(Object cause) {
        metrics.failureCount().increment();
        LOG.warn("Cannot delete old metadata snapshots or increments; the next snapshot retries: {}", cause.toString());
    }
}
