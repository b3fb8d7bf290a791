package io.tierlog.tiering.retention;

import io.tierlog.common.Backoff;
import io.tierlog.common.PartitionId;
import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.tiering.context.TieringInputs;
import io.tierlog.tiering.health.RetryPolicy;
import io.tierlog.tiering.read.ColdReads;
import io.tierlog.tiering.read.SavedProducerCodec;

/**
 * Applies {@code retention.ms} and {@code retention.bytes} to one partition in one leader epoch, by advancing the log
 * start offset to a segment boundary. Owned by the shard's event loop.
 */
public final class RemoteRetention {
    private final ControllerClient controller;
    private final RetryPolicy retryPolicy;
    private final TieringInputs replica;
    private final int leaderEpoch;
    private final LoadedPage loadedPage;
    private final Backoff backoff;
    private boolean requestPending;

    public RemoteRetention(
            ControllerClient controller,
            RetryPolicy retryPolicy,
            ColdReads coldReads,
            TieringInputs replica,
            int leaderEpoch) {
        this.controller = controller;
        this.retryPolicy = retryPolicy;
        this.replica = replica;
        this.leaderEpoch = leaderEpoch;
        this.loadedPage = new LoadedPage(retryPolicy, coldReads, replica);
        this.backoff = retryPolicy.createBackoff();
    }

    /** Returns when data committed at {@code commitTimeMs} expires; {@link Long#MAX_VALUE} for never. */
    public static long computeExpiryTimeMs(long commitTimeMs, long retentionMs) {
        return retentionMs < 0 || retentionMs > Long.MAX_VALUE - commitTimeMs
                ? Long.MAX_VALUE
                : commitTimeMs + retentionMs;
    }

    /** Requests what is due, and returns the cluster time of the next expiry or {@link Long#MAX_VALUE}. */
    public long evaluateState(long backlogBytes) {
        if (requestPending
                || replica.getTopic().isDeleted()
                || !replica.getTopic().getPolicy().appliesRetention()) {
            return Long.MAX_VALUE;
        }
        RetentionScan scan =
                new RetentionScan(replica, replica.getTopic().config(), backlogBytes, loadedPage::findEntries);
        scan.scanChain();
        if (scan.passedAllPages) {
            loadedPage.discardEntries();
        }
        if (scan.logStartOffset > replica.getRemoteLog().logStartOffset()) {
            requestExpiry(scan);
        }
        return scan.nextExpiryTimeMs;
    }

    private void requestExpiry(RetentionScan scan) {
        requestPending = true;
        EventLoop loop = replica.getEventLoop();
        PartitionId partitionId = replica.getPartitionId();
        RemoteLog remoteLog = replica.getRemoteLog();
        loop.handleCompletion(
                SavedProducerCodec.encodeProducers(replica.getLog(), remoteLog, scan.logStartOffset)
                        .thenCompose(producers -> controller.sendRequest(new ControllerRequest.ExpireSegments(
                                new ControllerRequest.AdvanceLogStart(
                                        partitionId,
                                        leaderEpoch,
                                        scan.logStartOffset,
                                        scan.expiredPageBytes,
                                        producers.orElse(null)),
                                scan.lastCommitTimeMs,
                                remoteLog.endOffset(),
                                scan.committedBacklogBytes))),
                _ -> {
                    backoff.reset();
                    finishRequest();
                },
                error -> {
                    retryPolicy.recordFailure("Retention", replica.getPartitionId(), error);
                    loop.schedule(backoff.computeNextDelay(), this::finishRequest);
                });
    }

    private void finishRequest() {
        requestPending = false;
        replica.requestEvaluation();
    }
}
