package io.tierlog.controller.bucket;

import io.tierlog.common.Backoff;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Timer;
import io.tierlog.common.io.Worker;
import io.tierlog.controller.bucket.MetadataBucket.SnapshotId;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataPosition;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.objectstore.ObjectStore;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the image to the bucket, one snapshot at a time, and prunes older ones. The pause between two snapshots depends
 * on what has changed, and grows with their size, which bounds the bandwidth.
 */
final class SnapshotPublisher {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotPublisher.class);

    /** How soon a change must reach the bucket, in ascending order. */
    private enum Urgency {
        NONE,
        /** A restore finds it by itself, or does not need it. */
        PERIODIC,
        /** It hides records or queues deletions. These changes never cease in a large cluster. */
        RETENTION,
        /** An operator made it, or a partition waits for it. */
        IMMEDIATE
    }

    private static final long RETENTION_BYTES_PER_SECOND = 1 << 20;
    private static final long IMMEDIATE_BYTES_PER_SECOND = 20 << 20;

    private final Clock clock;
    private final BucketConfig config;
    private final EventLoop loop;
    private final ObjectStore store;
    private final BucketMetrics metrics;
    private final BucketJobs.Host host;
    private final GenerationCheck generationCheck;
    private final Worker worker;
    private final Backoff backoff;
    private Urgency urgency = Urgency.NONE;
    private @Nullable Timer timer;

    /** Whether a snapshot is in progress or waits for its retry. */
    private boolean publishing;

    private long publishedIndex = MetadataPosition.NONE.index();
    private long lastSeenNextDeletionId;
    private long lastSizeBytes;
    private long lastPublishNanos;

    SnapshotPublisher(
            Clock clock,
            BucketConfig config,
            EventLoop loop,
            Worker worker,
            ObjectStore store,
            BucketMetrics metrics,
            BucketJobs.Host host,
            GenerationCheck generationCheck,
            Backoff backoff) {
        this.clock = clock;
        this.config = config;
        this.loop = loop;
        this.store = store;
        this.metrics = metrics;
        this.host = host;
        this.generationCheck = generationCheck;
        this.worker = worker;
        this.backoff = backoff;
    }

    /** Returns the index of the newest snapshot that this leadership has written. */
    long getPublishedIndex() {
        return publishedIndex;
    }

    void handleRecords(List<MetadataRecord> records) {
        long nextDeletionId = host.getImage().deletionQueue().nextDeletionId();
        Urgency newUrgency = nextDeletionId == lastSeenNextDeletionId ? Urgency.NONE : Urgency.RETENTION;
        lastSeenNextDeletionId = nextDeletionId;
        for (MetadataRecord record : records) {
            newUrgency = Collections.max(List.of(newUrgency, classifyRecord(record)));
        }
        if (newUrgency.compareTo(urgency) > 0) {
            urgency = newUrgency;
            scheduleSnapshot();
        }
    }

    void publishSnapshot() {
        publishing = true;
        generationCheck.checkGeneration(this::writeSnapshot, this::retrySnapshot);
    }

    private void writeSnapshot(MetadataBucket.ClusterListing listing) {
        MetadataImage image = host.getImage();
        SnapshotId id = SnapshotId.fromImage(image);
        urgency = Urgency.NONE;
        lastSeenNextDeletionId = image.deletionQueue().nextDeletionId();
        loop.handleCompletion(
                worker.submit(() -> MetadataBucket.encodeSnapshot(image))
                        .thenCompose(content -> store.putObject(id.formatKey(), ByteBuffer.wrap(content))
                                .thenApply(_ -> content.length)),
                sizeBytes -> {
                    metrics.snapshotCount().increment();
                    publishedIndex = id.index();
                    lastSizeBytes = sizeBytes;
                    lastPublishNanos = clock.getMonotonicNanos();
                    backoff.reset();
                    if (!image.unpublishedGaps().isEmpty()) {
                        host.proposeDecision(entry -> entry.confirmSnapshot(id.index()), () -> {});
                    }
                    pruneSnapshots(listing, id);
                    publishing = false;
                    scheduleSnapshot();
                },
                this::retrySnapshot);
    }

    /** Deletes the oldest snapshots. The next snapshot repeats a deletion that fails. */
    private void pruneSnapshots(MetadataBucket.ClusterListing listing, SnapshotId newest) {
        List<SnapshotId> older =
                listing.snapshots().stream().filter(id -> !id.equals(newest)).toList();
        int obsoleteCount =
                Math.min(older.size() + 1 - config.retainedSnapshotCount(), ObjectDeleter.MAX_KEYS_PER_CALL);
        if (obsoleteCount > 0) {
            store.deleteObjects(older.stream()
                    .limit(obsoleteCount)
                    .map(SnapshotId::formatKey)
                    .toList());
        }
    }

    private void retrySnapshot(Throwable error) {
        metrics.failureCount().increment();
        LOG.warn("Cannot copy the metadata snapshot to the bucket; retrying: {}", error.toString());
        loop.schedule(backoff.computeNextDelay(), this::publishSnapshot);
    }

    private void scheduleSnapshot() {
        if (publishing || urgency == Urgency.NONE) {
            return;
        }
        if (timer != null) {
            timer.cancel();
        }
        long pauseMs = config.snapshotInterval().toMillis();
        if (urgency == Urgency.IMMEDIATE) {
            pauseMs = Math.min(pauseMs, 100 + 1000 * lastSizeBytes / IMMEDIATE_BYTES_PER_SECOND);
        } else if (urgency == Urgency.RETENTION) {
            pauseMs = Math.min(pauseMs, 1000 + 1000 * lastSizeBytes / RETENTION_BYTES_PER_SECOND);
        }
        long elapsedNanos = clock.getMonotonicNanos() - lastPublishNanos;
        timer = loop.schedule(
                Math.max(0, TimeUnit.MILLISECONDS.toNanos(pauseMs) - elapsedNanos), this::publishSnapshot);
    }

    private static Urgency classifyRecord(MetadataRecord record) {
        return switch (record) {
            case MetadataRecord.ClusterTimeAdvanced _ -> Urgency.NONE;
            case MetadataRecord.ProducerIdsAllocated _,
                    MetadataRecord.UploadBegun _,
                    MetadataRecord.UploadAborted _,
                    MetadataRecord.SegmentCommitted _,
                    MetadataRecord.PageCommitted _,
                    MetadataRecord.GapPublished _,
                    MetadataRecord.CommittedLogsAdvanced _,
                    MetadataRecord.DeletionsConfirmed _ -> Urgency.PERIODIC;
            // A restore takes the replicas that may hold the tail from the snapshot.
            case MetadataRecord.LogStartAdvanced _, MetadataRecord.BrokerChanged _, MetadataRecord.PartitionChanged _ ->
                Urgency.RETENTION;
            default -> Urgency.IMMEDIATE;
        };
    }
}
