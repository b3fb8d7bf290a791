package io.tierlog.controller.bucket;

import io.tierlog.common.Backoff;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Timer;
import io.tierlog.common.io.Worker;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.TailStream;
import io.tierlog.objectformat.MetadataListing;
import io.tierlog.objectformat.SnapshotId;
import io.tierlog.objectstore.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the image to the bucket, one snapshot at a time, and prunes older ones. The pause between two snapshots depends
 * on what has changed, and grows with their size, which bounds the bandwidth.
 *
 * <p>A change is published once two snapshots have it and both have been read back. Only then does it authorize a
 * deletion or a write above a gap, so a restore can use the older one if the newer one is damaged.
 */
final class SnapshotPublisher {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotPublisher.class);

    /** How soon a change must reach the bucket, in ascending order. */
    private enum Priority {
        NONE,
        /** A restore finds it by itself, or does not need it. */
        PERIODIC,
        /** It hides records or queues deletions. These changes never cease in a large cluster. */
        RETENTION,
        /** An operator made it, or a partition waits for it. */
        IMMEDIATE
    }

    private static final Duration ENTRY_POLL_INTERVAL = Duration.ofMillis(50);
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
    /** The highest priority of the changes that no snapshot has. */
    private Priority priority = Priority.NONE;

    /** The highest priority of the changes that only the newest snapshot has; periodic ones need no second. */
    private Priority repeatPriority = Priority.NONE;

    private @Nullable Timer timer;

    /** Whether a snapshot is in progress or waits for its retry. */
    private boolean publishing;

    private long publishingSinceNanos;

    /** The latest snapshots of this leadership that have been read back, oldest first. */
    private final Deque<SnapshotId> verifiedSnapshots = new ArrayDeque<>();

    /** The index of the last change that a flush waits for. */
    private long requiredIndex;

    private final NavigableMap<Long, CompletableFuture<Void>> waitersByIndex = new TreeMap<>();
    private @Nullable String failure;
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

    void start() {
        requiredIndex = host.getImage().position().index();
        priority = Priority.IMMEDIATE;
        publishSnapshot();
    }

    /** Returns the index up to which this leadership has published the metadata; below every queued deletion's if none. */
    long getPublishedIndex() {
        return verifiedSnapshots.size() < MetadataListing.REDUNDANT_SNAPSHOT_COUNT
                ? Long.MIN_VALUE
                : verifiedSnapshots.getFirst().index();
    }

    List<SnapshotId> getVerifiedSnapshots() {
        return List.copyOf(verifiedSnapshots);
    }

    long getLastSizeBytes() {
        return lastSizeBytes;
    }

    /** Returns whether a snapshot has been in progress for {@code duration}, with its retries. */
    boolean isPublishingFor(Duration duration) {
        return publishing && clock.getMonotonicNanos() - publishingSinceNanos >= duration.toNanos();
    }

    /** Returns why the last snapshot failed, or null. */
    @Nullable
    String getFailure() {
        return failure;
    }

    /** Completes once the changes so far that a restore needs are published, and fails if a snapshot fails before. */
    CompletableFuture<Void> awaitRequiredChanges() {
        if (getPublishedIndex() >= requiredIndex) {
            return CompletableFuture.allOf();
        }
        return failure != null
                ? CompletableFuture.failedFuture(new IOException(failure))
                : waitersByIndex.computeIfAbsent(requiredIndex, _ -> new CompletableFuture<>());
    }

    /** Publishes the metadata again, because a snapshot that was read back has {@code damage} now. */
    void replaceSnapshots(Throwable damage) {
        LOG.error("A metadata snapshot in the bucket is damaged or missing, and is replaced: {}", damage.toString());
        metrics.failureCount().increment();
        verifiedSnapshots.clear();
        raisePriority(Priority.IMMEDIATE);
    }

    void handleRecords(List<MetadataRecord> records) {
        long nextDeletionId = host.getImage().deletionQueue().nextDeletionId();
        Priority newPriority = nextDeletionId == lastSeenNextDeletionId ? Priority.NONE : Priority.RETENTION;
        lastSeenNextDeletionId = nextDeletionId;
        for (MetadataRecord record : records) {
            newPriority = Collections.max(List.of(newPriority, classifyRecord(record)));
        }
        if (newPriority == Priority.IMMEDIATE) {
            requiredIndex = host.getImage().position().index();
        }
        raisePriority(newPriority);
    }

    private void raisePriority(Priority newPriority) {
        if (newPriority.compareTo(priority) > 0) {
            priority = newPriority;
            scheduleSnapshot();
        }
    }

    private void publishSnapshot() {
        if (!verifiedSnapshots.isEmpty()
                && verifiedSnapshots.getLast().index()
                        == host.getImage().position().index()) {
            // The second snapshot needs another key, so it waits for the next entry, at the latest that of the cluster
            // time.
            timer = loop.schedule(ENTRY_POLL_INTERVAL, this::publishSnapshot);
            return;
        }
        if (!publishing) {
            publishing = true;
            publishingSinceNanos = clock.getMonotonicNanos();
        }
        generationCheck.checkGenerationPromptly(this::writeSnapshot, this::retrySnapshot);
    }

    private void writeSnapshot(MetadataListing listing) {
        MetadataImage image = host.getImage();
        SnapshotId id = SnapshotId.fromImage(image);
        Priority writtenPriority = priority;
        priority = Priority.NONE;
        lastSeenNextDeletionId = image.deletionQueue().nextDeletionId();
        loop.handleCompletion(
                worker.submit(() -> SnapshotId.encodeSnapshot(image))
                        .thenCompose(content -> new MetadataBucket(store).writeAndReadBack(id.formatKey(), content)),
                sizeBytes -> {
                    metrics.snapshotCount().increment();
                    lastSizeBytes = sizeBytes;
                    lastPublishNanos = clock.getMonotonicNanos();
                    failure = null;
                    backoff.reset();
                    repeatPriority = writtenPriority == Priority.PERIODIC ? Priority.NONE : writtenPriority;
                    recordVerifiedSnapshot(id);
                    pruneSnapshots(listing);
                    publishing = false;
                    scheduleSnapshot();
                },
                error -> {
                    raisePriority(writtenPriority);
                    retrySnapshot(error);
                });
    }

    private void recordVerifiedSnapshot(SnapshotId id) {
        verifiedSnapshots.addLast(id);
        if (verifiedSnapshots.size() > MetadataListing.REDUNDANT_SNAPSHOT_COUNT) {
            verifiedSnapshots.removeFirst();
        }
        long publishedIndex = getPublishedIndex();
        if (host.getImage().unpublishedGaps().values().stream().anyMatch(gap -> gap.index() <= publishedIndex)) {
            host.proposeDecision(entry -> entry.confirmSnapshot(publishedIndex), () -> {});
        }
        while (!waitersByIndex.isEmpty() && waitersByIndex.firstKey() <= publishedIndex) {
            waitersByIndex.pollFirstEntry().getValue().complete(null);
        }
    }

    /** Deletes the oldest snapshots, except {@link #verifiedSnapshots}. The next snapshot repeats a deletion that fails. */
    private void pruneSnapshots(MetadataListing listing) {
        List<SnapshotId> older = listing.snapshots().stream()
                .filter(id -> !verifiedSnapshots.contains(id))
                .toList();
        int obsoleteCount = Math.min(
                older.size() + verifiedSnapshots.size() - config.retainedSnapshotCount(),
                ObjectDeleter.MAX_KEYS_PER_CALL);
        if (obsoleteCount > 0) {
            store.deleteObjects(older.stream()
                            .limit(obsoleteCount)
                            .map(SnapshotId::formatKey)
                            .toList())
                    .whenComplete((failedKeys, error) -> {
                        if (error != null || !failedKeys.isEmpty()) {
                            metrics.failureCount().increment();
                            LOG.warn(
                                    "Cannot delete old metadata snapshots; the next snapshot retries: {}",
                                    error != null ? error.toString() : failedKeys);
                        }
                    });
        }
    }

    private void retrySnapshot(Throwable error) {
        metrics.failureCount().increment();
        LOG.warn("Cannot copy the metadata snapshot to the bucket; retrying: {}", error.toString());
        failure = "Cannot write the metadata snapshot: " + error.getMessage();
        List.copyOf(waitersByIndex.values()).forEach(waiter -> waiter.completeExceptionally(new IOException(failure)));
        waitersByIndex.clear();
        loop.schedule(backoff.computeNextDelay(), this::publishSnapshot);
    }

    private void scheduleSnapshot() {
        Priority duePriority = Collections.max(List.of(priority, repeatPriority));
        if (publishing || duePriority == Priority.NONE) {
            return;
        }
        if (timer != null) {
            timer.cancel();
        }
        long pauseMs = config.snapshotInterval().toMillis();
        if (duePriority == Priority.IMMEDIATE) {
            pauseMs = Math.min(pauseMs, 100 + 1000 * lastSizeBytes / IMMEDIATE_BYTES_PER_SECOND);
        } else if (duePriority == Priority.RETENTION) {
            pauseMs = Math.min(pauseMs, 1000 + 1000 * lastSizeBytes / RETENTION_BYTES_PER_SECOND);
        }
        long elapsedNanos = clock.getMonotonicNanos() - lastPublishNanos;
        timer = loop.schedule(
                Math.max(0, TimeUnit.MILLISECONDS.toNanos(pauseMs) - elapsedNanos), this::publishSnapshot);
    }

    private static Priority classifyRecord(MetadataRecord record) {
        return switch (record) {
            case MetadataRecord.ActionAudited audited ->
                audited.action().denied() ? Priority.PERIODIC : Priority.RETENTION;
            case MetadataRecord.ClusterTimeAdvanced _ -> Priority.NONE;
            case MetadataRecord.ProducerIdsAllocated _,
                    MetadataRecord.UploadBegun _,
                    MetadataRecord.UploadAborted _,
                    MetadataRecord.DeletionsDeferred _,
                    MetadataRecord.SegmentCommitted _,
                    MetadataRecord.PageCommitted _,
                    MetadataRecord.SegmentsReplaced _,
                    MetadataRecord.CompactionAdvanced _,
                    MetadataRecord.CompactionCompleted _,
                    MetadataRecord.GapPublished _,
                    MetadataRecord.AuditObjectWritten _,
                    MetadataRecord.TailEndsConfirmed _,
                    MetadataRecord.TailStreamRemoved _,
                    MetadataRecord.OffsetsReserved _,
                    MetadataRecord.CommittedLogsAdvanced _,
                    MetadataRecord.ReleasesChanged _,
                    MetadataRecord.DeletionsConfirmed _ -> Priority.PERIODIC;
            // A restore takes the replicas that may hold the tail from the snapshot.
            case MetadataRecord.LogStartAdvanced _,
                    MetadataRecord.HiddenRangesChanged _,
                    MetadataRecord.ProducersSaved _,
                    MetadataRecord.BrokerChanged _,
                    MetadataRecord.PartitionChanged _ -> Priority.RETENTION;
            case MetadataRecord.TailStreamTrimmed _, MetadataRecord.ObjectChecked _ -> Priority.RETENTION;
            case MetadataRecord.TailStreamChanged(TailStream stream) ->
                stream.status() == TailStream.Status.OPEN ? Priority.IMMEDIATE : Priority.PERIODIC;
            default -> Priority.IMMEDIATE;
        };
    }
}
