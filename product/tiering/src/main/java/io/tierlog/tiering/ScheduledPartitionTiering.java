package io.tierlog.tiering;

import io.tierlog.common.PartitionId;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.TopicConfig;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LocalSegment;
import io.tierlog.storage.TimestampMatch;
import io.tierlog.tiering.compaction.PartitionCompactor;
import io.tierlog.tiering.context.RemoteChain;
import io.tierlog.tiering.context.RemoteOnlyInputs;
import io.tierlog.tiering.pressure.BacklogAge;
import io.tierlog.tiering.pressure.DiskMonitor;
import io.tierlog.tiering.pressure.WriteThrottle;
import io.tierlog.tiering.read.ColdReadRequest;
import io.tierlog.tiering.read.ColdReadResult;
import io.tierlog.tiering.read.ColdReads;
import io.tierlog.tiering.read.HistoryReader;
import io.tierlog.tiering.read.PeerReader;
import io.tierlog.tiering.read.ReplicaReader;
import io.tierlog.tiering.retention.LocalEviction;
import io.tierlog.tiering.retention.RemoteRetention;
import io.tierlog.tiering.retention.RetentionPreview;
import io.tierlog.tiering.scrub.ReplicaScrubber;
import io.tierlog.tiering.scrub.ScrubbedReplica;
import io.tierlog.tiering.segment.SegmentCloser;
import io.tierlog.tiering.upload.LeaderUploads;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Connects the parts of one replica's tiering. Owned by the shard's event loop. The parts are level-triggered: every event
 * only requests an evaluation, in which each part compares the log with the metadata and starts what is due.
 */
final class ScheduledPartitionTiering implements PartitionTiering, ScrubbedReplica {

    /** The backlog age from which segments with only deleted or superseded records are no longer uploaded. */
    private static final long UPLOAD_DELAY_LIMIT_MS = 5_000;

    /** How often an idle replica checks whether its shard needs the memory of its transactions. */
    private static final long TRANSACTION_CHECK_INTERVAL_MS = 5_000;

    private record Leadership(LeaderUploads uploads, RemoteRetention retention, PartitionCompactor compactor) {}

    private final TieringScheduler shard;
    private final LocalLog log;
    private final Clock clock;
    private final EventLoop loop;
    private final DiskMonitor diskMonitor;
    private final ColdReads coldReads;
    private final PartitionComponents components;
    private final PartitionId partitionId;
    private final ReplicaReader reader;
    private final ReplicaReader remoteReader;
    private final SegmentCloser closer;
    private final LocalEviction eviction;
    private final ReplicaScrubber scrubber;
    private final WriteThrottle throttle;
    private final BacklogAge backlogAge = new BacklogAge();
    private @Nullable Topic topic;
    private RemoteLog remoteLog = RemoteLog.EMPTY;
    private @Nullable Leadership leadership;
    private long reportedBacklogBytes;
    private float isrPressure;

    private boolean logChanged;
    private boolean epochMarkerCommitted;
    private boolean closed;

    ScheduledPartitionTiering(
            TieringScheduler shard,
            LocalLog log,
            PeerReader peers,
            Clock clock,
            EventLoop loop,
            DiskMonitor diskMonitor,
            ColdReads coldReads,
            PartitionComponents components) {
        this.shard = shard;
        this.log = log;
        this.clock = clock;
        this.loop = loop;
        this.diskMonitor = diskMonitor;
        this.coldReads = coldReads;
        this.components = components;
        this.partitionId = log.getPartitionId();

        this.throttle = new WriteThrottle(clock.getMonotonicNanos());
        this.reader = components.createReader(this, peers);
        this.remoteReader = components.createReader(new RemoteOnlyInputs(this), peers);
        this.closer = components.createCloser(this, this::onLogChanged);
        this.eviction = components.createEviction(this, closer);
        this.scrubber = components.createScrubber(this);
    }

    @Override
    public void updateMetadata(Topic newTopic, RemoteLog newRemoteLog) {
        topic = newTopic;
        remoteLog = newRemoteLog;
        closer.onMetadataChanged();
        requestEvaluation();
    }

    @Override
    public void startLeading(int leaderEpoch) {
        stopLeading();
        LeaderUploads uploads = components.createUploads(this, leaderEpoch);
        leadership = new Leadership(
                uploads,
                components.createRetention(this, leaderEpoch),
                components.createCompactor(this, uploads, leaderEpoch));
        requestEvaluation();
    }

    @Override
    public void onEpochMarkerCommitted() {
        epochMarkerCommitted = true;
        onLogChanged();
    }

    @Override
    public boolean isEpochMarkerCommitted() {
        return epochMarkerCommitted;
    }

    @Override
    public void stopLeading() {
        epochMarkerCommitted = false;
        if (leadership != null) {
            leadership.uploads().stopUploads();
            leadership.compactor().stopCompaction();
            closer.stopLeading();
            leadership = null;
            isrPressure = 0;
        }
    }

    @Override
    public void adoptOpenSegment() {
        closer.adoptOpenSegment();
    }

    @Override
    public void prepareAppend(int sizeBytes) {
        closer.prepareAppend(sizeBytes);
    }

    @Override
    public void closeSegmentBelow(long endOffset) {
        closer.closeSegmentBelow(endOffset);
    }

    @Override
    public void requestCloseBelow(long endOffset) {
        closer.requestCloseBelow(endOffset);
    }

    @Override
    public void onLogChanged() {
        if (!logChanged && !closed) {
            logChanged = true;
            shard.evaluateAfterLogChange(this);
        }
    }

    @Override
    public CompletableFuture<ColdReadResult> readBatches(ColdReadRequest request) {
        return reader.readBatches(request);
    }

    @Override
    public CompletableFuture<Optional<TimestampMatch>> findTimestamp(
            long timestamp, long startOffset, long limitOffset) {
        return reader.findTimestamp(
                timestamp, Math.max(startOffset, eviction.findSearchStartOffset(timestamp)), limitOffset);
    }

    @Override
    public CompletableFuture<Optional<TimestampMatch>> findMaxTimestamp(long limitOffset) {
        return reader.findMaxTimestamp(limitOffset);
    }

    @Override
    public HistoryReader getRemoteReader() {
        return remoteReader;
    }

    @Override
    public CompletableFuture<byte[]> readRemoteProducerSnapshot() {
        return reader.readRemoteProducerSnapshot();
    }

    @Override
    public int getWriteDelayMs(float diskPressure, int sizeBytes) {
        isrPressure = diskPressure;
        // Writes raise the backlog even while the high watermark stands still.
        onLogChanged();
        if (diskPressure < DiskMonitor.THROTTLE_PRESSURE
                || !getTopic().getPolicy().throttlesWrites()) {
            throttle.recordUnthrottledWrite(sizeBytes);
            return 0;
        }
        int writeCount = sizeBytes > 0 ? 1 : 0;
        if (diskPressure >= 1) {
            shard.refusedWriteCount.add(writeCount);
            return REFUSE_WRITE;
        }
        int delayMs =
                throttle.computeDelayMs(diskPressure, computeBacklogShare(), sizeBytes, clock.getMonotonicNanos());
        shard.throttledWriteCount.add(delayMs > 0 ? writeCount : 0);
        return delayMs;
    }

    @Override
    public long getBacklogBytes() {
        return closed ? 0 : eviction.computeBacklogBytes();
    }

    @Override
    public long getBacklogAgeMs() {
        return backlogAge.computeAgeNanos(clock.getMonotonicNanos()) / 1_000_000;
    }

    @Override
    public CompletableFuture<OffsetLocation> locateOffset(long offset) {
        LocalSegment segment = log.findSegment(offset);
        OffsetLocation.LocalFile file = segment == null ? null : OffsetLocation.LocalFile.describeSegment(segment);
        RemoteChain chain = getChain();
        return coldReads
                .findEntry(chain, offset)
                .thenApply(entry -> new OffsetLocation(
                        file,
                        entry.filter(found -> found.startOffset() <= offset)
                                .map(found -> OffsetLocation.RemoteObject.describeEntry(chain, found))
                                .orElse(null)));
    }

    @Override
    public CompletableFuture<RetentionPreview> previewRetention(TopicConfig config) {
        return RetentionPreview.computePreview(coldReads, this, config, this::getBacklogBytes);
    }

    @Override
    public ReplicaScrubber getScrubber() {
        return scrubber;
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            stopLeading();
            reportBacklog(0);
            shard.removeReplica(this);
            reader.failPendingReads();
            remoteReader.failPendingReads();
        }
    }

    @Override
    public EventLoop getEventLoop() {
        return loop;
    }

    @Override
    public LocalLog getLog() {
        return log;
    }

    @Override
    public PartitionId getPartitionId() {
        return partitionId;
    }

    @Override
    public Topic getTopic() {
        return Objects.requireNonNull(topic, "updateMetadata has not been called");
    }

    @Override
    public RemoteLog getRemoteLog() {
        return remoteLog;
    }

    @Override
    public MetadataImage getImage() {
        return shard.getImage();
    }

    @Override
    public boolean isClosed() {
        return closed;
    }

    @Override
    public void requestEvaluation() {
        if (!closed) {
            shard.evaluateSoon(this);
        }
    }

    LocalEviction getEviction() {
        return eviction;
    }

    void evaluateState() {
        logChanged = false;
        long nowNanos = clock.getMonotonicNanos();
        long deadlineMs = eviction.evaluateState();
        if (log.getTransactions().isEvictionCandidate()) {
            deadlineMs = Math.min(deadlineMs, getImage().clusterTimeMs() + TRANSACTION_CHECK_INTERVAL_MS);
        }
        reportBacklog(eviction.computeBacklogBytes());
        if (leadership != null) {
            throttle.updateRate(nowNanos);
            if (getTopic().isDeleted() || remoteLog.logStartOffset() >= log.getEndOffset()) {
                // No record of the open segment is visible, so it leaves the disks without waiting for segment.ms.
                closer.closeSegmentBelow(log.getEndOffset());
            }
            if (log.getSegments().size() == 1 && log.getTransactions().requiresEviction()) {
                closer.closeSegmentBelow(log.getEndOffset());
            }
            closer.applyPressure(Math.max(isrPressure, shard.getDiskPressure()), computeBacklogShare() >= 0.5);
            leadership
                    .uploads()
                    .evaluateState(getBacklogAgeMs() >= UPLOAD_DELAY_LIMIT_MS
                            || isrPressure >= DiskMonitor.UPLOAD_PRIORITY_PRESSURE);
            if (remoteLog.getObsoleteEndOffset() > remoteLog.endOffset()) {
                // The backlog's age grows without an event.
                deadlineMs = Math.min(deadlineMs, getImage().clusterTimeMs() + 1);
            }
            deadlineMs = Math.min(deadlineMs, leadership.retention().evaluateState(reportedBacklogBytes));
            deadlineMs = Math.min(deadlineMs, leadership.compactor().evaluateState());
        }
        LocalSegment openSegment = closer.findOpenSegment();
        backlogAge.recordBacklog(
                remoteLog.endOffset(),
                openSegment != null ? openSegment.getStartOffset() : log.getEndOffset(),
                nowNanos);
        shard.setDeadline(this, deadlineMs);
    }

    /** Returns this replica's backlog relative to the broker's mean, at most 1. */
    private double computeBacklogShare() {
        return Math.min(1, reportedBacklogBytes / (double) Math.max(1, diskMonitor.computeMeanBacklogBytes()));
    }

    private void reportBacklog(long backlogBytes) {
        diskMonitor.changeBacklog(reportedBacklogBytes, backlogBytes);
        reportedBacklogBytes = backlogBytes;
    }
}
