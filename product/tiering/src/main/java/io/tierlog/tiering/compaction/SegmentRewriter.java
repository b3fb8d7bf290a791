package io.tierlog.tiering.compaction;

import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.TopicConfig;
import io.tierlog.tiering.context.RemoteChain;
import io.tierlog.tiering.context.TieringInputs;
import io.tierlog.tiering.upload.CompactedUploads;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the marked segments of one pass, in offset order, by compacted objects of up to {@code segment.bytes}. A segment
 * without marks stays unless it can be merged with another. Owned by the shard's event loop.
 */
final class SegmentRewriter {
    /**
     * An object expires with its newest record, so merged records differ in age by at most this part of that record's age. That bounds the
     * extension of any retention, also of one that is set later.
     */
    private static final int RETENTION_INTERVAL_COUNT = 8;

    private final CompactionResources resources;
    private final CompactedUploads uploads;
    private final SourceReader reader;
    private final TieringInputs replica;
    private final long expiredEndOffset;
    private final List<SourceSegment> group = new ArrayList<>();
    private long groupBytes;
    private long replacementCount;
    private long finishedEndOffset;

    /** The first entry of the group that keeps a record. */
    private @Nullable RemoteSegment oldestSurvivor;

    SegmentRewriter(
            CompactionResources resources,
            CompactedUploads uploads,
            SourceReader reader,
            TieringInputs replica,
            CompactionPlan plan) {
        this.resources = resources;
        this.uploads = uploads;
        this.reader = reader;
        this.replica = replica;
        this.expiredEndOffset = plan.expiredEndOffset();
        this.replacementCount = plan.state().replacementCount();
    }

    long getReplacementCount() {
        return replacementCount;
    }

    /** Returns the offset below which no added segment has a marked record any more. */
    long getFinishedEndOffset() {
        return finishedEndOffset;
    }

    /** Adds the next segment, whose marks are final. It rewrites the preceding ones if it cannot join them. */
    CompletableFuture<?> addSegment(SourceSegment source) {
        long sizeBytes = source.estimateRemainingBytes();
        CompletableFuture<?> rewrite =
                group.isEmpty() || canJoinGroup(source.entry, sizeBytes) ? CompletableFuture.allOf() : rewriteGroup();
        return rewrite.thenRun(() -> {
            if (group.isEmpty()) {
                finishedEndOffset = source.entry.startOffset();
            }
            group.add(source);
            groupBytes += sizeBytes;
            if (oldestSurvivor == null && !source.isWhollyRemoved()) {
                oldestSurvivor = source.entry;
            }
        });
    }

    /** Rewrites the segments that have been added and not yet rewritten. */
    CompletableFuture<?> rewriteGroup() {
        List<SourceSegment> sources = group.stream()
                .filter(source -> !CompactionLimits.isPurged(replica, source.entry))
                .toList();
        group.clear();
        groupBytes = 0;
        oldestSurvivor = null;
        if (sources.isEmpty()
                || (sources.size() == 1 && sources.getFirst().removedRecords.isEmpty())) {
            return CompletableFuture.allOf();
        }
        return uploads.replaceSegments(
                        sources.getFirst().entry.startOffset(),
                        identity -> new CompactedContent(resources, reader, replica.getChain(), sources, identity),
                        replacementCount,
                        expiredEndOffset)
                .thenAccept(entry -> {
                    replacementCount++;
                    resources.writtenBytes.add(entry.objectSizeBytes());
                    sources.forEach(source -> resources.removedRecordCount.add(source.removedRecords.cardinality()));
                });
    }

    private boolean canJoinGroup(RemoteSegment entry, long sizeBytes) {
        TopicConfig config = replica.getTopic().config();
        RemoteChain chain = replica.getChain();
        RemoteSegment firstEntry = group.getFirst().entry;
        long ageMs = replica.getImage().clusterTimeMs() - entry.commitTimeMs();
        long intervalMs = Long.highestOneBit(Math.max(1, ageMs / RETENTION_INTERVAL_COUNT));
        return entry.startOffset() == group.getLast().entry.endOffset()
                && groupBytes + sizeBytes <= config.segmentBytes()
                // Each interval lies inside one of every larger size, so repeated merges cannot move a record from one
                // to the next.
                && (oldestSurvivor == null
                        || entry.commitTimeMs() / intervalMs == oldestSurvivor.commitTimeMs() / intervalMs)
                && Objects.equals(chain.findPage(firstEntry.startOffset()), chain.findPage(entry.startOffset()));
    }
}
