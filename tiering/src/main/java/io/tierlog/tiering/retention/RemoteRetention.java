package io.tierlog.tiering.retention;

import io.tierlog.common.Backoff;
import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.PageReference;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.TopicConfig;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.storage.LocalSegment;
import io.tierlog.storage.ReplicaLog;
import io.tierlog.tiering.read.ColdReads;
import io.tierlog.tiering.resource.ReplicaContext;
import io.tierlog.tiering.resource.TieringContext;
import java.util.List;

/**
 * Applies {@code retention.ms} and {@code retention.bytes} to one partition in one leader epoch, by advancing the log
 * start offset to a segment boundary. Owned by the shard's event loop.
 */
public final class RemoteRetention {
    private final TieringContext context;
    private final ReplicaContext replica;
    private final int leaderEpoch;
    private final LoadedPage loadedPage;
    private final Backoff backoff;
    private boolean requestPending;

    public RemoteRetention(TieringContext context, ColdReads coldReads, ReplicaContext replica, int leaderEpoch) {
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
        if (requestPending || replica.getTopic().isInternal()) {
            return Long.MAX_VALUE;
        }
        RetentionScan scan = new RetentionScan(backlogBytes);
        scan.scanChain();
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

    /** One pass from the front of the chain to the first segment that must stay. */
    private final class RetentionScan {
        private final TopicConfig config = replica.getTopic().config();
        private final RemoteLog remoteLog = replica.getRemoteLog();

        /** The committed bytes from the scan's position on; computed only under a size limit. */
        private long remainingBytes;

        long logStartOffset = remoteLog.logStartOffset();
        long expiredPageBytes = -1;
        long nextExpiryTimeMs = Long.MAX_VALUE;

        RetentionScan(long backlogBytes) {
            if (config.retentionBytes() >= 0) {
                remainingBytes = backlogBytes
                        - computeUncommittedBytes()
                        + remoteLog.pages().stream()
                                .mapToLong(PageReference::sizeBytes)
                                .sum()
                        + remoteLog.segments().stream()
                                .mapToLong(RemoteSegment::sizeBytes)
                                .sum();
            }
        }

        void scanChain() {
            for (PageReference page : remoteLog.pages()) {
                if (!skipExpired(page.endOffset(), page.sizeBytes(), page.lastCommitTimeMs())) {
                    scanPage(page);
                    return;
                }
            }
            loadedPage.discardEntries();
            scanEntries(remoteLog.segments());
        }

        private void scanPage(PageReference page) {
            nextExpiryTimeMs = computeExpiryTimeMs(page.firstCommitTimeMs(), config.retentionMs());
            boolean exceedsSize =
                    config.retentionBytes() >= 0 && remainingBytes - page.expiredBytes() > config.retentionBytes();
            if (!exceedsSize && nextExpiryTimeMs > replica.getImage().clusterTimeMs()) {
                return;
            }
            nextExpiryTimeMs = Long.MAX_VALUE;
            List<RemoteSegment> entries = loadedPage.findEntries(page);
            if (entries != null) {
                long pageStartBytes = remainingBytes;
                scanEntries(entries);
                expiredPageBytes = pageStartBytes - remainingBytes;
            }
        }

        private void scanEntries(List<RemoteSegment> entries) {
            for (RemoteSegment entry : entries) {
                if (!skipExpired(entry.endOffset(), entry.sizeBytes(), entry.commitTimeMs())) {
                    nextExpiryTimeMs = computeExpiryTimeMs(entry.commitTimeMs(), config.retentionMs());
                    return;
                }
            }
        }

        /** Moves the scan past a page or a segment if all of it has expired, and returns whether it has. */
        private boolean skipExpired(long endOffset, long sizeBytes, long commitTimeMs) {
            boolean expired = endOffset <= logStartOffset
                    || computeExpiryTimeMs(commitTimeMs, config.retentionMs())
                            <= replica.getImage().clusterTimeMs()
                    || (config.retentionBytes() >= 0 && remainingBytes - sizeBytes >= config.retentionBytes());
            if (expired) {
                logStartOffset = Math.max(logStartOffset, endOffset);
                remainingBytes -= sizeBytes;
            }
            return expired;
        }

        /** Counts a segment that the high watermark cuts as wholly uncommitted, so that nothing expires too early. */
        private long computeUncommittedBytes() {
            ReplicaLog log = replica.getLog();
            long committedEndOffset = Math.max(log.getHighWatermark(), remoteLog.endOffset());
            long sizeBytes = 0;
            for (LocalSegment segment : log.getSegments().reversed()) {
                if (segment.getEndOffset() <= committedEndOffset) {
                    break;
                }
                sizeBytes += segment.getSizeBytes();
            }
            return sizeBytes;
        }
    }
}
