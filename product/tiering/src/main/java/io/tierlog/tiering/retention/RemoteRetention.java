package io.tierlog.tiering.retention;

import io.tierlog.common.Backoff;
import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.tiering.context.TieringContext;
import io.tierlog.tiering.context.TieringInputs;
import io.tierlog.tiering.read.ColdReads;

/**
 * Applies {@code retention.ms} and {@code retention.bytes} to one partition in one leader epoch, by advancing the log
 * start offset to a segment boundary. Owned by the shard's event loop.
 */
public final class RemoteRetention {
    private final TieringContext context;
    private final TieringInputs replica;
    private final int leaderEpoch;
    private final LoadedPage loadedPage;
    private final Backoff backoff;
    private boolean requestPending;

    public RemoteRetention(TieringContext context, ColdReads coldReads, TieringInputs replica, int leaderEpoch) {
        this.context = context;
        this.replica = replica;
        this.leaderEpoch = leaderEpoch;
        this.loadedPage = new LoadedPage(context, coldReads, replica);
        this.backoff = context.createBackoff();
    }

    /** Returns when data committed at {@code commitTimeMs} expires; {@link Long#MAX_VALUE} for never. */
    static long computeExpiryTimeMs(long commitTimeMs, long retentionMs) {
        return retentionMs < 0 || retentionMs > Long.MAX_VALUE - commitTimeMs
                ? Long.MAX_VALUE
                : commitTimeMs + retentionMs;
    }

    /** Requests what is due, and returns the cluster time of the next expiry or {@link Long#MAX_VALUE}. */
    public long evaluateState(long backlogBytes) {
        if (requestPending || !replica.getTopic().getPolicy().appliesRetention()) {
            return Long.MAX_VALUE;
        }
        RetentionScan scan =
                new RetentionScan(replica, replica.getTopic().config(), backlogBytes, loadedPage::findEntries);
        scan.scanChain();
        if (scan.passedAllPages) {
            loadedPage.discardEntries();
        }
        if (scan.logStartOffset > replica.getRemoteLog().logStartOffset()) {
            advanceLogStart(scan.logStartOffset, scan.expiredPageBytes);
        }
        return scan.nextExpiryTimeMs;
    }

    private void advanceLogStart(long logStartOffset, long expiredPageBytes) {
        requestPending = true;
        EventLoop loop = replica.getEventLoop();
        loop.handleCompletion(
                context.controller()
                        .sendRequest(new ControllerRequest.AdvanceLogStart(
                                replica.getPartitionId(), leaderEpoch, logStartOffset, expiredPageBytes)),
                _ -> {
                    backoff.reset();
                    finishRequest();
                },
                _ -> loop.schedule(backoff.computeNextDelay(), this::finishRequest));
    }

    private void finishRequest() {
        requestPending = false;
        replica.requestEvaluation();
    }
}
