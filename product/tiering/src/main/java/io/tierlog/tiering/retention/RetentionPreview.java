package io.tierlog.tiering.retention;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.common.io.Futures;
import io.tierlog.metadata.CompactionConfig;
import io.tierlog.metadata.PageReference;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.RetentionLimits;
import io.tierlog.metadata.TopicConfig;
import io.tierlog.tiering.context.TieringInputs;
import io.tierlog.tiering.read.ColdReads;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What retention would delete from one partition now, under other settings.
 *
 * @param offsets from the current log start offset to the new one; empty if nothing would be deleted
 * @param sizeBytes the size of the deleted segments, as produced
 * @param compactedEndOffset the offset below which compaction may remove records that the current settings keep, or 0
 * @param expiringEndOffset the offset below which records may expire once the committed ones are uploaded, or 0
 */
public record RetentionPreview(
        PartitionId partitionId, OffsetRange offsets, long sizeBytes, long compactedEndOffset, long expiringEndOffset) {
    /** Runs the scan of {@link RemoteRetention} with {@code config}. Called and completed on the replica's event loop. */
    public static CompletableFuture<RetentionPreview> computePreview(
            ColdReads coldReads, TieringInputs replica, TopicConfig config, LongSupplier backlogBytes) {
        return scanChain(coldReads, replica, config, backlogBytes, new HashMap<>());
    }

    /** Repeats the scan with each page that it needs, since the chain may change while a page loads. */
    private static CompletableFuture<RetentionPreview> scanChain(
            ColdReads coldReads,
            TieringInputs replica,
            TopicConfig config,
            LongSupplier backlogBytes,
            Map<UUID, List<RemoteSegment>> loadedPages) {
        if (replica.isClosed()) {
            return CompletableFuture.failedFuture(
                    new IOException("partition=%s has no replica here any more".formatted(replica.getPartitionId())));
        }
        RetentionScan scan =
                new RetentionScan(replica, config, backlogBytes.getAsLong(), page -> loadedPages.get(page.pageId()));
        if (replica.getTopic().getPolicy().appliesRetention()) {
            scan.scanChain();
        }
        long startOffset = replica.getRemoteLog().logStartOffset();
        PageReference firstPage = replica.getChain().findPage(startOffset);
        long sizeBytes = scan.newlyExpiredBytes;
        PageReference missingPage = scan.missingPage;
        if (firstPage != null
                && firstPage.startOffset() < startOffset
                && firstPage.endOffset() <= scan.logStartOffset) {
            // The page's expiredBytes omits what DeleteRecords has removed, so only its entries tell what is already
            // gone.
            missingPage = loadedPages.containsKey(firstPage.pageId()) ? missingPage : firstPage;
            sizeBytes -= loadedPages.getOrDefault(firstPage.pageId(), List.of()).stream()
                    .filter(entry -> entry.endOffset() <= startOffset)
                    .mapToLong(RemoteSegment::sizeBytes)
                    .sum();
        }
        PageReference page = missingPage;
        if (page == null) {
            TopicConfig currentConfig = replica.getTopic().config();
            long removableEndOffset = Math.min(
                    replica.getLog().getHighWatermark(),
                    replica.getTopic().findHoldOffset(replica.getPartitionId().index()));
            return CompletableFuture.completedFuture(new RetentionPreview(
                    replica.getPartitionId(),
                    new OffsetRange(startOffset, scan.logStartOffset),
                    sizeBytes,
                    compactsEarlier(config.compaction(), currentConfig.compaction()) ? removableEndOffset : 0,
                    removableEndOffset > replica.getRemoteLog().endOffset()
                                    && expiresBacklog(config, currentConfig, backlogBytes.getAsLong())
                            ? removableEndOffset
                            : 0));
        }
        return Futures.completeOn(replica.getEventLoop(), coldReads.loadPage(replica.getChain(), page))
                .thenCompose(entries -> {
                    loadedPages.put(page.pageId(), entries);
                    return scanChain(coldReads, replica, config, backlogBytes, loadedPages);
                });
    }

    private static boolean compactsEarlier(@Nullable CompactionConfig proposed, @Nullable CompactionConfig current) {
        return proposed != null
                && (current == null
                        || proposed.minLagMs() < current.minLagMs()
                        || proposed.maxLagMs() < current.maxLagMs()
                        || proposed.minDirtyRatio() < current.minDirtyRatio()
                        || proposed.deleteRetentionMs() < current.deleteRetentionMs());
    }

    /** Returns whether {@code proposed} may remove records before {@code current} would have closed their segment. */
    private static boolean expiresBacklog(TopicConfig proposed, TopicConfig current, long backlogBytes) {
        RetentionLimits limits = RetentionLimits.fromConfig(proposed);
        return limits.isLowerThan(RetentionLimits.fromConfig(current))
                && limits.allowsRemoval(current.segmentMs(), backlogBytes);
    }
}
