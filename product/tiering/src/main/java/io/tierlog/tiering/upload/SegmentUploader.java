package io.tierlog.tiering.upload;

import io.tierlog.common.Backoff;
import io.tierlog.common.RequestException;
import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.OpenUpload;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LocalSegment;
import io.tierlog.tiering.context.TieringInputs;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Uploads the committed, closed segments of one partition in one leader epoch, several at a time, and commits them in
 * order. Owned by the shard's event loop. A segment counts as committed only when the image has it, never on a response.
 */
final class SegmentUploader {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentUploader.class);

    /** The segments in progress, below the controller's limit of 64 open uploads. The rest of a backlog costs nothing. */
    private static final int MAX_WINDOW_SIZE = 48;

    /** One segment between the remote end offset and its commit. */
    private static final class PendingSegment {
        final long startOffset;
        final long endOffset;
        final Backoff backoff;

        @Nullable
        ObjectUpload upload;

        @Nullable
        RemoteSegment uploadedEntry;

        boolean waitingForRestart;
        boolean commitSent;

        PendingSegment(LocalSegment segment, Backoff backoff) {
            this.startOffset = segment.getStartOffset();
            this.endOffset = segment.getEndOffset();
            this.backoff = backoff;
        }
    }

    private final UploadResources resources;
    private final UploadClient client;
    private final TieringInputs replica;
    private final int leaderEpoch;
    private final ArrayDeque<PendingSegment> window = new ArrayDeque<>();
    private final Backoff commitBackoff;
    private boolean commitsPaused;
    private long misalignedOffset = -1;

    SegmentUploader(UploadResources resources, UploadClient client, TieringInputs replica, int leaderEpoch) {
        this.resources = resources;
        this.client = client;
        this.replica = replica;
        this.leaderEpoch = leaderEpoch;
        this.commitBackoff = client.createBackoff();
    }

    void evaluateState() {
        while (!window.isEmpty()
                && window.getFirst().endOffset <= replica.getRemoteLog().endOffset()) {
            cancelUpload(window.removeFirst());
            commitBackoff.reset();
        }
        extendWindow();
        boolean predecessorsUploaded = true;
        for (PendingSegment pending : window) {
            if (pending.upload == null && !pending.waitingForRestart) {
                startUpload(pending);
            }
            RemoteSegment entry = pending.uploadedEntry;
            predecessorsUploaded = predecessorsUploaded && entry != null;
            if (entry != null && predecessorsUploaded && !pending.commitSent && !commitsPaused) {
                sendCommit(pending, entry);
            }
        }
    }

    boolean ownsObject(OpenUpload descriptor) {
        return window.stream()
                .anyMatch(pending ->
                        pending.upload != null && pending.upload.getDescriptor().equals(descriptor));
    }

    void stopUploads() {
        window.forEach(SegmentUploader::cancelUpload);
        window.clear();
    }

    private void extendWindow() {
        LocalLog log = replica.getLog();
        while (window.size() < MAX_WINDOW_SIZE) {
            long offset = window.isEmpty() ? replica.getRemoteLog().endOffset() : window.getLast().endOffset;
            LocalSegment segment = log.findSegment(offset);
            if (segment == null || !isFinal(segment)) {
                return;
            }
            if (segment.getStartOffset() != offset) {
                if (misalignedOffset != offset) {
                    misalignedOffset = offset;
                    LOG.error(
                            "Cannot upload partition={}: remoteEndOffset={} lies inside the segment at startOffset={}",
                            replica.getPartitionId(),
                            offset,
                            segment.getStartOffset());
                }
                return;
            }
            if (mayFollowMissingMarker(offset)) {
                return;
            }
            window.add(new PendingSegment(segment, client.createBackoff()));
        }
    }

    /** A recovery keeps an object above a hole, and aborts the transactions whose markers are in that hole. */
    private boolean mayFollowMissingMarker(long offset) {
        return replica.getTopic().config().remoteAckEnabled()
                && Math.min(offset, replica.getLog().getTransactions().getMarkerEndOffset())
                        > Math.max(
                                replica.getLog().getStoredEndOffset(),
                                replica.getImage().findStoredEndOffset(replica.getPartitionId()));
    }

    /**
     * Returns whether every future leader has this segment with the same end. An uncommitted epoch marker proves no end: a
     * replica with more records of the segment's epoch may still be elected.
     */
    boolean isFinal(LocalSegment segment) {
        long highWatermark = replica.getLog().getHighWatermark();
        return segment.isClosed()
                && (segment.getEndOffset() < highWatermark
                        || (segment.getEndOffset() == highWatermark
                                && (segment.getEpoch() == leaderEpoch || replica.isEpochMarkerCommitted())));
    }

    private void startUpload(PendingSegment pending) {
        LocalSegment segment = replica.getLog().findSegment(pending.startOffset);
        if (segment == null || segment.isDamaged()) {
            scheduleRestart(pending);
            return;
        }
        ObjectUpload upload = client.createUpload(replica, OpenUpload.Kind.SEGMENT, leaderEpoch, pending.startOffset);
        pending.upload = upload;
        EventLoop loop = replica.getEventLoop();
        loop.handleCompletion(
                resources.slots.runWithPermit(
                        loop,
                        replica.getPartitionId(),
                        resources.computeSlotCount(segment.getSizeBytes()),
                        () -> upload.beginUpload()
                                .thenCompose(_ ->
                                        SegmentTransfer.transferSegment(resources, replica, upload, segment, null))),
                entry -> {
                    resources.segmentCount.increment();
                    resources.batchBytes.add(entry.sizeBytes());
                    resources.objectBytes.add(entry.objectSizeBytes());
                    pending.uploadedEntry = entry;
                    replica.requestEvaluation();
                },
                error -> restartUpload(pending, error));
    }

    private void restartUpload(PendingSegment pending, Throwable error) {
        if (!window.contains(pending)) {
            return;
        }
        // UploadClient has logged a refused request, at a limited rate.
        if (!(error instanceof RequestException)) {
            LOG.warn(
                    "The upload of partition={}, startOffset={} restarts under a new key: {}",
                    replica.getPartitionId(),
                    pending.startOffset,
                    error.toString());
        }
        resources.restartCount.increment();
        cancelUpload(pending);
        scheduleRestart(pending);
    }

    private void scheduleRestart(PendingSegment pending) {
        pending.upload = null;
        pending.uploadedEntry = null;
        pending.waitingForRestart = true;
        replica.getEventLoop().schedule(pending.backoff.computeNextDelay(), () -> {
            pending.waitingForRestart = false;
            replica.requestEvaluation();
        });
    }

    /** Commits are pipelined. One that overtakes its predecessor is rejected and sent again; its object is kept. */
    private void sendCommit(PendingSegment pending, RemoteSegment entry) {
        pending.commitSent = true;
        replica.getEventLoop()
                .handleCompletion(
                        client.sendRequest(
                                replica.getPartitionId(),
                                new ControllerRequest.CommitSegment(replica.getPartitionId(), entry)),
                        _ -> {},
                        error -> {
                            pending.commitSent = false;
                            if (error instanceof RequestException && isAborted(entry)) {
                                restartUpload(pending, error);
                            }
                            pauseCommits();
                        });
    }

    private boolean isAborted(RemoteSegment entry) {
        RemoteLog remoteLog = replica.getRemoteLog();
        return remoteLog.endOffset() < entry.endOffset()
                && remoteLog.openUploads().stream()
                        .noneMatch(open -> open.objectId().equals(entry.segmentId()));
    }

    private void pauseCommits() {
        if (!commitsPaused) {
            commitsPaused = true;
            replica.getEventLoop().schedule(commitBackoff.computeNextDelay(), () -> {
                commitsPaused = false;
                replica.requestEvaluation();
            });
        }
    }

    private static void cancelUpload(PendingSegment pending) {
        if (pending.upload != null) {
            pending.upload.cancelUpload();
        }
    }
}
