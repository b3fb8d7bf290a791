package io.tierlog.tiering.retention;

import io.tierlog.metadata.PageReference;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.TopicConfig;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LocalSegment;
import io.tierlog.tiering.context.TieringInputs;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One pass from the front of the chain to the first segment that must stay. It changes nothing. */
final class RetentionScan {
    private final TieringInputs replica;
    private final TopicConfig config;
    private final RemoteLog remoteLog;
    private final long holdOffset;
    private final Function<PageReference, @Nullable List<RemoteSegment>> findEntries;

    /** The committed bytes from the scan's position on; computed only under a size limit. */
    private long remainingBytes;

    /** The page at which the scan stopped because {@code findEntries} did not have it. */
    @Nullable
    PageReference missingPage;

    /** The size of the segments that the new {@code logStartOffset} passes. A page that it passes counts in full. */
    long newlyExpiredBytes;

    /** The commit time of the last segment below the new {@code logStartOffset}. */
    long lastCommitTimeMs;

    /** The committed bytes above the remote end offset; computed only under a size limit. */
    long committedBacklogBytes;

    boolean passedAllPages;
    long logStartOffset;
    long expiredPageBytes = -1;
    long nextExpiryTimeMs = Long.MAX_VALUE;

    RetentionScan(
            TieringInputs replica,
            TopicConfig config,
            long backlogBytes,
            Function<PageReference, @Nullable List<RemoteSegment>> findEntries) {
        this.replica = replica;
        this.config = config;
        this.remoteLog = replica.getRemoteLog();
        this.holdOffset =
                replica.getTopic().findHoldOffset(replica.getPartitionId().index());
        this.findEntries = findEntries;
        this.logStartOffset = remoteLog.logStartOffset();
        if (config.retentionBytes() >= 0) {
            committedBacklogBytes = backlogBytes - computeUncommittedBytes();
            remainingBytes = committedBacklogBytes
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
        passedAllPages = true;
        scanEntries(remoteLog.segments());
    }

    private void scanPage(PageReference page) {
        nextExpiryTimeMs = computeExpiryTimeMs(page.firstCommitTimeMs());
        boolean exceedsSize =
                config.retentionBytes() >= 0 && remainingBytes - page.expiredBytes() > config.retentionBytes();
        if (!exceedsSize && nextExpiryTimeMs > replica.getImage().clusterTimeMs()) {
            return;
        }
        nextExpiryTimeMs = Long.MAX_VALUE;
        List<RemoteSegment> entries = findEntries.apply(page);
        if (entries == null) {
            missingPage = page;
        } else {
            long pageStartBytes = remainingBytes;
            scanEntries(entries);
            expiredPageBytes = pageStartBytes - remainingBytes;
        }
    }

    private void scanEntries(List<RemoteSegment> entries) {
        for (RemoteSegment entry : entries) {
            if (!skipExpired(entry.endOffset(), entry.sizeBytes(), entry.commitTimeMs())) {
                nextExpiryTimeMs =
                        entry.endOffset() > holdOffset ? Long.MAX_VALUE : computeExpiryTimeMs(entry.commitTimeMs());
                return;
            }
        }
    }

    /** Moves the scan past a page or a segment if all of it has expired, and returns whether it has. */
    private boolean skipExpired(long endOffset, long sizeBytes, long commitTimeMs) {
        if (endOffset > Math.max(holdOffset, logStartOffset)) {
            return false;
        }
        boolean expired = endOffset <= logStartOffset
                || computeExpiryTimeMs(commitTimeMs) <= replica.getImage().clusterTimeMs()
                || (config.retentionBytes() >= 0 && remainingBytes - sizeBytes >= config.retentionBytes());
        if (expired) {
            logStartOffset = Math.max(logStartOffset, endOffset);
            lastCommitTimeMs = commitTimeMs;
            remainingBytes -= sizeBytes;
            newlyExpiredBytes += endOffset > remoteLog.logStartOffset() ? sizeBytes : 0;
        }
        return expired;
    }

    /** Counts a segment that the high watermark cuts as wholly uncommitted, so that nothing expires too early. */
    private long computeUncommittedBytes() {
        LocalLog log = replica.getLog();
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

    private long computeExpiryTimeMs(long commitTimeMs) {
        return Math.max(
                RemoteRetention.computeExpiryTimeMs(commitTimeMs, config.retentionMs()),
                replica.getTopic().getMinExpiryTimeMs(config));
    }
}
