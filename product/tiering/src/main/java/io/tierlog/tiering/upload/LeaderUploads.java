package io.tierlog.tiering.upload;

import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.OpenUpload;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.tiering.context.TieringInputs;
import io.tierlog.tiering.health.RetryPolicy;
import io.tierlog.tiering.read.ColdReads;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;

/**
 * Everything that the leader of one partition writes to the store in one epoch. Owned by the shard's event loop. An open
 * upload of this epoch on which nothing works is aborted: that covers failed transfers, rejected pages, and a delayed
 * duplicate of a {@link ControllerRequest.BeginUpload}.
 */
public final class LeaderUploads {
    private static final Duration REQUEST_RETRY_DELAY = Duration.ofSeconds(1);

    private final UploadClient client;
    private final TieringInputs replica;
    private final int leaderEpoch;
    private final SegmentUploader segmentUploader;
    private final UploadSkipper skipper;
    private final PageSealer pageSealer;
    private final CompactedUploads compactedUploads;
    private final Set<UUID> abortingObjectIds = new HashSet<>();
    private boolean attachingSegments;

    public LeaderUploads(
            UploadResources resources,
            UploadClient client,
            RetryPolicy retryPolicy,
            ColdReads coldReads,
            TieringInputs replica,
            int leaderEpoch) {
        this.client = client;
        this.replica = replica;
        this.leaderEpoch = leaderEpoch;
        this.segmentUploader = new SegmentUploader(resources, client, replica, leaderEpoch);
        this.skipper = new UploadSkipper(client, replica, leaderEpoch, segmentUploader::isFinal);
        this.pageSealer = new PageSealer(resources, client, retryPolicy, coldReads, replica, leaderEpoch);
        this.compactedUploads = new CompactedUploads(resources, client, coldReads, replica, leaderEpoch);
    }

    public CompactedUploads getCompactedUploads() {
        return compactedUploads;
    }

    /** Starts whatever the current log and metadata allow. Obsolete segments are not uploaded if {@code uploadsDelayed}. */
    public void evaluateState(boolean uploadsDelayed) {
        skipper.evaluateState(uploadsDelayed);
        attachEvictedSegments();
        segmentUploader.evaluateState();
        pageSealer.evaluateState();
        for (OpenUpload upload : replica.getRemoteLog().openUploads()) {
            if (upload.uploaderEpoch() == leaderEpoch
                    && !segmentUploader.ownsObject(upload)
                    && !pageSealer.ownsObject(upload)
                    && !compactedUploads.ownsObject(upload)
                    && abortingObjectIds.add(upload.objectId())) {
                sendRequest(
                        new ControllerRequest.AbortUpload(replica.getPartitionId(), upload.objectId()),
                        () -> abortingObjectIds.remove(upload.objectId()));
            }
        }
    }

    /** Cancels all uploads. The epoch change aborts them in the metadata log. No further call is allowed. */
    public void stopUploads() {
        segmentUploader.stopUploads();
        pageSealer.stopUploads();
        compactedUploads.stopUploads();
    }

    /** A restore ends the chain at a missing or unreadable object, whose segment this log may have evicted. */
    private void attachEvictedSegments() {
        long localStartOffset = replica.getLog().getStartOffset();
        if (localStartOffset > replica.getRemoteLog().endOffset() && !attachingSegments) {
            attachingSegments = true;
            sendRequest(
                    new ControllerRequest.AttachSegments(replica.getPartitionId(), leaderEpoch, localStartOffset),
                    () -> attachingSegments = false);
        }
    }

    /** Whatever the outcome, runs {@code allowRepetition} after a delay and evaluates the state again. */
    private void sendRequest(ControllerRequest<?> request, Runnable allowRepetition) {
        EventLoop loop = replica.getEventLoop();
        Runnable finishAttempt = () -> loop.schedule(REQUEST_RETRY_DELAY, () -> {
            allowRepetition.run();
            replica.requestEvaluation();
        });
        loop.handleCompletion(
                client.sendRequest(replica.getPartitionId(), request),
                _ -> finishAttempt.run(),
                _ -> finishAttempt.run());
    }
}
