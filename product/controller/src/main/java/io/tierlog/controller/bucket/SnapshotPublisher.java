package io.tierlog.controller.bucket;

import io.netty.buffer.Unpooled;
import io.tierlog.common.Backoff;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.common.io.Timer;
import io.tierlog.common.io.Worker;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.TailStream;
import io.tierlog.metadata.wire.ControllerMessage;
import io.tierlog.objectformat.IncrementId;
import io.tierlog.objectformat.IncrementListing;
import io.tierlog.objectformat.MetadataIncrement;
import io.tierlog.objectformat.MetadataListing;
import io.tierlog.objectformat.SnapshotId;
import io.tierlog.objectstore.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the metadata log to the bucket in increments, whose pauses depend on what has changed, and rarely writes a snapshot beside
 * them. Owned by the loop of one leadership.
 *
 * <p>A change is published once a restore reaches it from each of two snapshots, through increments that have two copies. All are
 * read back. Only then does it authorize a deletion or a write above a gap, so any one of these objects may be damaged.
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
    private static final Duration IMMEDIATE_PAUSE = Duration.ofMillis(100);
    private static final Duration RETENTION_PAUSE = Duration.ofSeconds(1);

    private static final Duration LISTING_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration SNAPSHOT_RETRY_DELAY = Duration.ofSeconds(5);

    /** Bounds the listing of a new active controller and the reads of a restore, whatever the size of a snapshot is. */
    private static final int MAX_INCREMENTS_PER_SNAPSHOT = 500;

    /** The bytes of a snapshot that cost about as much as the requests for one increment. */
    private static final long INCREMENT_OVERHEAD_BYTES = 16 << 10;

    /** An hour of the cluster time's entries. A new active controller needs every unpublished entry in its history. */
    private static final int MAX_UNPUBLISHED_ENTRY_COUNT = 7_200;

    private final Clock clock;
    private final BucketConfig config;
    private final EventLoop loop;
    private final MetadataBucket bucket;
    private final SnapshotWriter snapshotWriter;
    private final BucketMetrics metrics;
    private final BucketJobs.Host host;
    private final GenerationCheck generationCheck;
    private final Worker worker;
    private final Backoff backoff;
    /** The highest priority of the changes that no increment has. */
    private Priority priority = Priority.NONE;

    private long unpublishedBytes;
    private int unpublishedEntryCount;
    private @Nullable Timer timer;

    /** Whether a step that the published index depends on is in progress or waits for its retry. */
    private boolean publishing;

    private long publishingSinceNanos;
    private boolean hasListedIncrements;

    /** The increments that continue the older snapshot, in order. */
    private final Deque<IncrementId> increments = new ArrayDeque<>();

    private long bytesSinceSnapshot;
    private long lastSnapshotNanos;

    /** The index of the last change that a flush waits for. */
    private long requiredIndex;

    private long urgentIndex;
    private long segmentIndex;

    private final NavigableMap<Long, CompletableFuture<Void>> waitersByIndex = new TreeMap<>();
    private @Nullable String failure;
    private long lastSeenNextDeletionId;
    private @Nullable String snapshotFailure;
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
        this.bucket = new MetadataBucket(store);
        this.snapshotWriter = new SnapshotWriter(config, loop, worker, store, metrics);
        this.metrics = metrics;
        this.host = host;
        this.generationCheck = generationCheck;
        this.worker = worker;
        this.backoff = backoff;
    }

    void start() {
        requiredIndex = host.getImage().position().index();
        urgentIndex = requiredIndex;
        segmentIndex = requiredIndex;
        priority = Priority.IMMEDIATE;
        lastSnapshotNanos = clock.getMonotonicNanos();
        publishChanges();
    }

    /** Returns the index up to which the metadata is published; below every queued deletion's while that is unknown. */
    long getPublishedIndex() {
        long snapshotIndex = snapshotWriter.getRedundantIndex();
        return increments.isEmpty()
                ? snapshotIndex
                : Math.max(snapshotIndex, increments.getLast().endIndex());
    }

    /** Returns the index of the last change that is published within about a second. */
    long getUrgentIndex() {
        return urgentIndex;
    }

    /** Returns an index that includes the last commit of a segment, and is published within the snapshot interval. */
    long getSegmentIndex() {
        return segmentIndex;
    }

    List<SnapshotId> getSnapshots() {
        return snapshotWriter.getSnapshots();
    }

    List<IncrementId> getIncrements() {
        return List.copyOf(increments);
    }

    /** Returns the keys of the increments on which the published index depends. */
    List<String> listIncrementKeys() {
        return increments.stream().flatMap(id -> id.formatKeys().stream()).toList();
    }

    long getLastSizeBytes() {
        return snapshotWriter.getLastSizeBytes();
    }

    /** Returns whether a step of the publication has been in progress for {@code duration}, with its retries. */
    boolean isPublishingFor(Duration duration) {
        return publishing && clock.getMonotonicNanos() - publishingSinceNanos >= duration.toNanos();
    }

    /** Returns why the last increment or the last snapshot failed, or null. */
    @Nullable
    String getFailure() {
        return failure != null ? failure : snapshotFailure;
    }

    /** Completes once the changes so far that a restore needs are published, and fails if a write fails before. */
    CompletableFuture<Void> awaitRequiredChanges() {
        if (getPublishedIndex() >= requiredIndex) {
            return CompletableFuture.allOf();
        }
        return failure != null
                ? CompletableFuture.failedFuture(new IOException(failure))
                : waitersByIndex.computeIfAbsent(requiredIndex, _ -> new CompletableFuture<>());
    }

    /** Publishes the metadata again, because a snapshot or an increment has {@code damage} now. */
    void replaceSnapshots(Throwable damage) {
        LOG.error(
                "A metadata snapshot or increment in the bucket is damaged or missing, and is replaced: {}",
                damage.toString());
        metrics.failureCount().increment();
        snapshotWriter.setSnapshots(List.of());
        increments.clear();
        raisePriority(Priority.IMMEDIATE);
    }

    /** Notes a committed entry, which takes {@code sizeBytes} of the history. */
    void handleRecords(List<MetadataRecord> records, int sizeBytes) {
        long nextDeletionId = host.getImage().deletionQueue().nextDeletionId();
        Priority newPriority = nextDeletionId == lastSeenNextDeletionId ? Priority.NONE : Priority.RETENTION;
        lastSeenNextDeletionId = nextDeletionId;
        for (MetadataRecord record : records) {
            newPriority = Collections.max(List.of(newPriority, classifyRecord(record)));
            if (record instanceof MetadataRecord.SegmentCommitted) {
                segmentIndex = host.getImage().position().index();
            }
        }
        if (newPriority == Priority.IMMEDIATE) {
            requiredIndex = host.getImage().position().index();
        }
        if (newPriority.compareTo(Priority.RETENTION) >= 0) {
            urgentIndex = host.getImage().position().index();
        }
        unpublishedBytes += sizeBytes;
        if (newPriority != Priority.NONE && unpublishedBytes > host.getHistoryCapacityBytes() / 4) {
            // Entries that have left the history can be published only by snapshots.
            newPriority = Priority.IMMEDIATE;
        }
        raisePriority(newPriority);
        if (++unpublishedEntryCount > MAX_UNPUBLISHED_ENTRY_COUNT) {
            raisePriority(Priority.PERIODIC);
        }
    }

    private void raisePriority(Priority newPriority) {
        if (newPriority.compareTo(priority) > 0) {
            priority = newPriority;
            scheduleStep();
        }
    }

    private void publishChanges() {
        if (!publishing) {
            publishing = true;
            publishingSinceNanos = clock.getMonotonicNanos();
        }
        generationCheck.checkGenerationPromptly(
                hasListedIncrements ? this::writeNextObject : this::listIncrements, this::retryStep);
    }

    private void listIncrements(MetadataListing listing) {
        UUID clusterId = host.getImage().clusterId();
        List<SnapshotId> snapshots = listing.listUsableSnapshots();
        CompletableFuture<IncrementListing> result = new CompletableFuture<>();
        // The pointer only exposes a metadata log that has lost entries; continuing the increments needs both listings.
        // If it cannot be read, the listing decides.
        Timer pointerTimer = loop.schedule(
                snapshots.size() < MetadataListing.REDUNDANT_SNAPSHOT_COUNT ? Duration.ZERO : LISTING_TIMEOUT,
                () -> bucket.readIncrementPointer(clusterId).thenAccept(result::complete));
        Futures.forwardOutcome(
                bucket.listIncrements(clusterId, snapshots.isEmpty() ? null : snapshots.getLast()), result);
        loop.handleCompletion(result, _ -> pointerTimer.cancel(), _ -> pointerTimer.cancel());
        loop.handleCompletion(result, listed -> continueIncrements(listing, listed), this::retryStep);
    }

    /** Takes over what earlier leaderships have published, so that a failover waits for one increment and no snapshot. */
    private void continueIncrements(MetadataListing listing, IncrementListing listed) {
        int generation = host.getImage().generation();
        IncrementId last = listed.findLast(generation);
        if (last != null && !host.containsEntry(last.endIndex(), last.leadershipId())) {
            generationCheck.haltForLostEntry(last.endIndex());
            return;
        }
        hasListedIncrements = true;
        List<SnapshotId> snapshots = listing.listUsableSnapshots().reversed();
        // Only the key of an increment proves that the snapshots before it are of this metadata log.
        if (last != null
                && snapshots.size() == MetadataListing.REDUNDANT_SNAPSHOT_COUNT
                && snapshots.getFirst().generation() == generation
                && snapshots.getLast().index() <= last.endIndex()) {
            snapshotWriter.setSnapshots(snapshots);
            // The last increment may never have been read back, so its entries are written again.
            increments.addAll(listed.filterComplete()
                    .filterIncrements(id -> id.endIndex() <= last.baseIndex())
                    .findChain(generation, snapshots.getFirst().index()));
        }
        writeNextObject(listing);
    }

    private void writeNextObject(MetadataListing listing) {
        MetadataImage image = host.getImage();
        long baseIndex = getPublishedIndex();
        List<byte[]> frames = host.listDeltaFrames(baseIndex);
        if (frames != null && !frames.isEmpty()) {
            writeIncrement(image, baseIndex, frames, listing);
        } else if (snapshotWriter.isWriting()
                || getSnapshots().contains(SnapshotId.fromImage(image))
                || frames != null) {
            // Each object needs another key, so it waits for the next entry, at the latest that of the cluster time.
            loop.schedule(ENTRY_POLL_INTERVAL, () -> awaitEntry(image));
        } else {
            writeSnapshot(image, listing, this::finishStep, this::retryStep);
        }
    }

    private void awaitEntry(MetadataImage image) {
        if (snapshotWriter.isWriting() || host.getImage().position().equals(image.position())) {
            loop.schedule(ENTRY_POLL_INTERVAL, () -> awaitEntry(image));
        } else {
            publishChanges();
        }
    }

    private void writeIncrement(MetadataImage image, long baseIndex, List<byte[]> frames, MetadataListing listing) {
        IncrementId id = new IncrementId(
                image.clusterId(),
                image.generation(),
                baseIndex,
                image.position().index(),
                host.getLeadershipId());
        Priority writtenPriority = priority;
        priority = Priority.NONE;
        unpublishedBytes = 0;
        unpublishedEntryCount = 0;
        loop.handleCompletion(
                worker.submit(() -> encodeIncrement(id, frames, image.featureLevel()))
                        .thenCompose(content -> CompletableFuture.allOf(id.formatKeys().stream()
                                        .map(key -> bucket.writeAndReadBack(key, content))
                                        .toArray(CompletableFuture<?>[]::new))
                                .thenApply(_ -> content.length)),
                sizeBytes -> {
                    metrics.incrementCount().increment();
                    // Damage may have withdrawn the base meanwhile.
                    if (getPublishedIndex() >= baseIndex) {
                        increments.addLast(id);
                        bytesSinceSnapshot += sizeBytes + INCREMENT_OVERHEAD_BYTES;
                        if (isSnapshotDue()) {
                            writeSnapshot(image, listing, this::completeWaiters, this::reportSnapshotFailure);
                        }
                    }
                    finishStep();
                },
                error -> {
                    raisePriority(writtenPriority);
                    retryStep(error);
                });
    }

    private static byte[] encodeIncrement(IncrementId id, List<byte[]> frames, int featureLevel) throws IOException {
        List<MetadataIncrement.Entry> entries = new ArrayList<>();
        for (byte[] frame : frames) {
            var delta = (ControllerMessage.Delta) ControllerMessage.CODEC.decodeFrame(Unpooled.wrappedBuffer(frame));
            entries.add(new MetadataIncrement.Entry(
                    delta.entry().baseIndex(), delta.position(), delta.entry().records()));
        }
        return new MetadataIncrement(id, entries).encodeObject(featureLevel);
    }

    /** A snapshot costs at most as much as the increments before it, unless they are too many. */
    private boolean isSnapshotDue() {
        SnapshotId newest = getSnapshots().getLast();
        long incrementCount =
                increments.stream().filter(id -> !id.precedes(newest)).count();
        boolean hasPaused = clock.getMonotonicNanos() - lastSnapshotNanos
                >= config.snapshotInterval().toNanos();
        return !snapshotWriter.isWriting()
                && incrementCount > 0
                && (snapshotFailure != null
                        ? hasPaused
                        : incrementCount >= MAX_INCREMENTS_PER_SNAPSHOT
                                || (hasPaused && bytesSinceSnapshot >= snapshotWriter.getLastSizeBytes()));
    }

    private void writeSnapshot(
            MetadataImage image, MetadataListing listing, Runnable onWritten, Consumer<Throwable> onFailure) {
        long writtenBytes = bytesSinceSnapshot;
        lastSnapshotNanos = clock.getMonotonicNanos();
        snapshotWriter.writeSnapshot(
                image,
                listing,
                () -> {
                    snapshotFailure = null;
                    bytesSinceSnapshot -= writtenBytes;
                    increments.removeIf(id -> id.precedes(getSnapshots().getFirst()));
                    onWritten.run();
                },
                onFailure);
    }

    /** The next snapshot follows an increment, so one is scheduled. */
    private void reportSnapshotFailure(Throwable error) {
        snapshotFailure = recordFailure(error);
        lastSnapshotNanos = clock.getMonotonicNanos()
                - config.snapshotInterval().minus(SNAPSHOT_RETRY_DELAY).toNanos();
        loop.schedule(SNAPSHOT_RETRY_DELAY, () -> raisePriority(Priority.RETENTION));
    }

    private void finishStep() {
        lastPublishNanos = clock.getMonotonicNanos();
        failure = null;
        backoff.reset();
        completeWaiters();
        publishing = false;
        scheduleStep();
    }

    private void completeWaiters() {
        long publishedIndex = getPublishedIndex();
        if (host.getImage().unpublishedGaps().values().stream().anyMatch(gap -> gap.index() <= publishedIndex)) {
            host.proposeDecision(entry -> entry.confirmSnapshot(publishedIndex), () -> {});
        }
        while (!waitersByIndex.isEmpty() && waitersByIndex.firstKey() <= publishedIndex) {
            waitersByIndex.pollFirstEntry().getValue().complete(null);
        }
    }

    private void retryStep(Throwable error) {
        failure = recordFailure(error);
        List.copyOf(waitersByIndex.values()).forEach(waiter -> waiter.completeExceptionally(new IOException(failure)));
        waitersByIndex.clear();
        loop.schedule(backoff.computeNextDelay(), this::publishChanges);
    }

    /** Counts and logs {@code error}, and returns its description. */
    private String recordFailure(Throwable error) {
        metrics.failureCount().increment();
        LOG.warn("Cannot copy the metadata to the bucket; retrying: {}", error.toString());
        return "Cannot write the metadata snapshot or its increments: " + error.getMessage();
    }

    private void scheduleStep() {
        if (publishing || priority == Priority.NONE) {
            return;
        }
        if (timer != null) {
            timer.cancel();
        }
        Duration pause = switch (priority) {
            case IMMEDIATE -> IMMEDIATE_PAUSE;
            case RETENTION -> RETENTION_PAUSE;
            case PERIODIC, NONE -> config.snapshotInterval();
        };
        long elapsedNanos = clock.getMonotonicNanos() - lastPublishNanos;
        timer = loop.schedule(Math.max(0, pause.toNanos() - elapsedNanos), this::publishChanges);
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
                    MetadataRecord.IsrMemberChanged _,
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
