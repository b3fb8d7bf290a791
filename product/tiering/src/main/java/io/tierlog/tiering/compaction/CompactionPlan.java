package io.tierlog.tiering.compaction;

import io.tierlog.metadata.CompactionConfig;
import io.tierlog.metadata.CompactionState;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.TopicConfig;
import io.tierlog.tiering.retention.RemoteRetention;
import java.util.List;
import java.util.Objects;

/**
 * What the next pass of a partition covers, and when it is due.
 *
 * @param entries the first entries of the chain, which may be rewritten now, without those that an interrupted pass has finished
 * @param expiredEndOffset tombstones below it are removed
 * @param dueTimeMs the cluster time from which a pass is, or may be, due; {@link Long#MAX_VALUE} if that needs a change
 * @param leavesBacklog whether further dirty entries may be rewritten now
 */
record CompactionPlan(
        CompactionState state,
        List<RemoteSegment> entries,
        long expiredEndOffset,
        long dueTimeMs,
        boolean leavesBacklog) {
    private static final long MAX_SMALL_PASS_BYTES = 16 << 20;

    /** Plans a pass over the {@code chainEntries} that end at or below {@code limitOffset}, with at most {@code maxDirtyCount} small dirty ones. */
    static CompactionPlan createPlan(
            TopicConfig topic,
            CompactionState state,
            List<RemoteSegment> chainEntries,
            long limitOffset,
            int maxDirtyCount,
            long nowMs) {
        CompactionConfig config = Objects.requireNonNull(topic.compaction());
        List<RemoteSegment> removable = chainEntries.stream()
                .takeWhile(entry -> entry.endOffset() <= limitOffset)
                .toList();
        List<RemoteSegment> entries = removable.stream()
                .takeWhile(entry -> nowMs - entry.commitTimeMs() >= config.minLagMs())
                .toList();
        long dueTimeMs = entries.size() == removable.size()
                ? Long.MAX_VALUE
                : addDuration(removable.get(entries.size()).commitTimeMs(), config.minLagMs());
        if (entries.size() < chainEntries.size()
                && chainEntries.get(entries.size()).startOffset() < state.cleanEndOffset()) {
            // A tombstone is clean only after a pass over all records before it.
            return new CompactionPlan(state, List.of(), 0, dueTimeMs, false);
        }
        long expiredEndOffset = state.findExpiredEndOffset(nowMs, config.deleteRetentionMs());
        CompactionState.PassProgress progress = state.progress();
        if (progress != null) {
            // The compared entries are not read again, so the pass may not cover more than the interrupted one.
            List<RemoteSegment> remaining = entries.stream()
                    .filter(entry -> entry.endOffset() > progress.comparedEndOffset()
                            && entry.endOffset() <= progress.windowEndOffset())
                    .toList();
            return new CompactionPlan(
                    state, remaining, Math.min(expiredEndOffset, progress.expiredEndOffset()), nowMs, true);
        }
        if (!state.tombstoneRanges().isEmpty()) {
            dueTimeMs = Math.min(
                    dueTimeMs,
                    addDuration(state.tombstoneRanges().getFirst().cleanTimeMs(), config.deleteRetentionMs()));
        }
        List<RemoteSegment> dirty = entries.stream()
                .filter(entry -> entry.endOffset() > state.cleanEndOffset())
                .toList();
        if (!dirty.isEmpty()) {
            long firstTimeMs = dirty.getFirst().commitTimeMs();
            // A compacted object among the dirty entries is the work of a pass that was interrupted, or ended at its
            // memory limit.
            if (dirty.stream().anyMatch(RemoteSegment::isCompacted)
                    || sumBytes(dirty) >= config.minDirtyRatio() * sumBytes(entries)) {
                dueTimeMs = Math.min(dueTimeMs, firstTimeMs);
            } else if (config.maxLagMs() != Long.MAX_VALUE) {
                // A record may have spent segment.ms of its lag in the open segment.
                dueTimeMs = Math.min(
                        dueTimeMs, addDuration(firstTimeMs, Math.max(0, config.maxLagMs() - topic.segmentMs())));
            }
        }
        List<RemoteSegment> passEntries = limitSmallEntries(entries, Math.max(0, dirty.size() - maxDirtyCount));
        return new CompactionPlan(state, passEntries, expiredEndOffset, dueTimeMs, passEntries.size() < entries.size());
    }

    /**
     * A pass takes four sequential GETs for each dirty entry, and a leader change discards it. So a backlog of small entries is
     * divided among several passes, as long as rewriting the clean entries in each of them is cheap.
     */
    private static List<RemoteSegment> limitSmallEntries(List<RemoteSegment> entries, int excessCount) {
        List<RemoteSegment> firstEntries = entries.subList(0, entries.size() - excessCount);
        return sumBytes(firstEntries) <= MAX_SMALL_PASS_BYTES ? firstEntries : entries;
    }

    private static long sumBytes(List<RemoteSegment> entries) {
        return entries.stream().mapToLong(RemoteSegment::sizeBytes).sum();
    }

    private static long addDuration(long timeMs, long durationMs) {
        return RemoteRetention.computeExpiryTimeMs(timeMs, durationMs);
    }
}
