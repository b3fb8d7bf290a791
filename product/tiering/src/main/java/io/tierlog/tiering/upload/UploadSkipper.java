package io.tierlog.tiering.upload;

import io.tierlog.common.LogPosition;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.storage.LocalSegment;
import io.tierlog.tiering.context.TieringInputs;
import java.time.Duration;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Moves the remote end offset past segments that hold only deleted or superseded records, without uploading them, so that
 * every replica can evict them during a store outage. Owned by the shard's event loop.
 */
final class UploadSkipper {
    private static final Duration REQUEST_INTERVAL = Duration.ofMillis(100);

    /** A healthy store has a checkpoint of the offsets topic in a tail object this long after its commit. */
    private static final Duration CHECKPOINT_UPLOAD_DELAY = Duration.ofSeconds(2);

    private final UploadClient client;
    private final TieringInputs replica;
    private final int leaderEpoch;
    private final Predicate<LocalSegment> isFinal;
    private boolean requestPending;

    UploadSkipper(UploadClient client, TieringInputs replica, int leaderEpoch, Predicate<LocalSegment> isFinal) {
        this.client = client;
        this.replica = replica;
        this.leaderEpoch = leaderEpoch;
        this.isFinal = isFinal;
    }

    /** Requests a skip if one is possible. Obsolete segments are skipped only if {@code uploadsDelayed}. */
    void evaluateState(boolean uploadsDelayed) {
        if (requestPending) {
            return;
        }
        LogPosition obsoleteEnd = uploadsDelayed ? findObsoleteEnd() : null;
        if (obsoleteEnd == null) {
            return;
        }
        requestPending = true;
        long startOffset = replica.getRemoteLog().endOffset();
        if (!replica.getTopic().getPolicy().internal()) {
            requestSkip(startOffset, obsoleteEnd);
        } else if (replica.getImage().hasRemoteAcknowledgements(replica.getTopic())) {
            // A skip makes tail objects redundant, although the bucket may lack the superseding checkpoint.
            finishRequest();
        } else {
            replica.getEventLoop().schedule(CHECKPOINT_UPLOAD_DELAY, () -> requestSkip(startOffset, obsoleteEnd));
        }
    }

    /** Returns the end of the obsolete segments of one epoch that follow the remote end offset, or null if there is none. */
    private @Nullable LogPosition findObsoleteEnd() {
        RemoteLog remoteLog = replica.getRemoteLog();
        LogPosition end = null;
        LocalSegment segment = replica.getLog().findSegment(remoteLog.endOffset());
        while (segment != null
                && segment.getEndOffset() <= remoteLog.getObsoleteEndOffset()
                && isFinal.test(segment)
                && (end == null || end.epoch() == segment.getEpoch())) {
            end = new LogPosition(segment.getEpoch(), segment.getEndOffset());
            segment = replica.getLog().findSegment(end.endOffset());
        }
        return end;
    }

    private void requestSkip(long startOffset, LogPosition end) {
        if (replica.isClosed()) {
            return;
        }
        if (replica.getRemoteLog().endOffset() != startOffset) {
            finishRequest();
            return;
        }
        replica.getEventLoop()
                .handleCompletion(
                        client.sendRequest(
                                replica.getPartitionId(),
                                new ControllerRequest.SkipUploads(
                                        replica.getPartitionId(), leaderEpoch, startOffset, end)),
                        _ -> finishRequest(),
                        _ -> finishRequest());
    }

    /** The delay lets the image show the outcome before the next request. */
    private void finishRequest() {
        replica.getEventLoop().schedule(REQUEST_INTERVAL, () -> {
            requestPending = false;
            replica.requestEvaluation();
        });
    }
}
