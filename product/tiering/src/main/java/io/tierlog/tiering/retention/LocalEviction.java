package io.tierlog.tiering.retention;

import io.tierlog.common.EpochStart;
import io.tierlog.metadata.PageReference;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.TopicConfig;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LocalSegment;
import io.tierlog.tiering.context.RemoteChain;
import io.tierlog.tiering.context.TieringInputs;
import io.tierlog.tiering.health.RetryPolicy;
import io.tierlog.tiering.read.ColdReads;
import io.tierlog.tiering.segment.SegmentCloser;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the local segments of one replica that are safe in the store. Owned by the shard's event loop. Segments are
 * compared with their committed entries as soon as both exist, so that eviction during a store outage needs no page.
 */
public final class LocalEviction {
    private static final Logger LOG = LoggerFactory.getLogger(LocalEviction.class);

    private final TieringInputs replica;
    private final LocalLog log;
    private final SegmentCloser closer;
    private final LastCopyGuard lastCopyGuard;
    private final LoadedPage loadedPage;
    private final LongAdder evictedBytes;

    /** A local segment as it was compared, the committed entry that holds its last record, and a limit of all earlier timestamps. */
    private record Match(
            long endOffset, long sizeBytes, long checksum, RemoteSegment entry, long precedingMaxTimestamp) {
        boolean describesSegment(LocalSegment segment) {
            return segment.getEndOffset() == endOffset
                    && segment.getSizeBytes() == sizeBytes
                    && segment.getChecksum() == checksum;
        }
    }

    /** One match for each of the first local segments. */
    private final ArrayDeque<Match> matches = new ArrayDeque<>();

    private long matchedBytes;
    private long mismatchedOffset = -1;

    public LocalEviction(
            LastCopyGuard lastCopyGuard,
            RetryPolicy retryPolicy,
            ColdReads coldReads,
            TieringInputs replica,
            SegmentCloser closer,
            LongAdder evictedBytes) {
        this.closer = closer;
        this.replica = replica;
        this.log = replica.getLog();
        this.lastCopyGuard = lastCopyGuard;
        this.loadedPage = new LoadedPage(retryPolicy, coldReads, replica);
        this.evictedBytes = evictedBytes;
    }

    /** Closes and evicts what is due, and returns the cluster time of the next eviction or {@link Long#MAX_VALUE}. */
    public long evaluateState() {
        evictExpiredSegments();
        discardStaleEntries();
        matchSegments();
        boolean keepsLocalCopy = replica.getTopic().getPolicy().keepsLocalCopy();
        TopicConfig config = replica.getTopic().config();
        long hiddenEndOffset = replica.getTopic().isDeleted()
                ? Long.MAX_VALUE
                : replica.getRemoteLog().logStartOffset();
        // No follower can copy a damaged segment, and none is repaired after its upload.
        long mandatoryEndOffset =
                Math.max(keepsLocalCopy ? 0 : replica.getRemoteLog().getRetainedStartOffset(), findDamageEndOffset());
        while (!matches.isEmpty()) {
            Match match = matches.getFirst();
            if (keepsLocalCopy && match.endOffset() > mandatoryEndOffset) {
                break;
            }
            RemoteSegment entry = match.entry();
            long expiryTimeMs = RemoteRetention.computeExpiryTimeMs(entry.commitTimeMs(), config.localRetentionMs());
            boolean due = match.endOffset() <= Math.max(mandatoryEndOffset, hiddenEndOffset)
                    || log.getTransactions().requiresEviction()
                    || expiryTimeMs <= replica.getImage().clusterTimeMs()
                    || (config.localRetentionBytes() >= 0
                            && log.getSizeBytes() - match.sizeBytes() >= config.localRetentionBytes());
            if (!due) {
                return expiryTimeMs;
            }
            if (match.endOffset() > mandatoryEndOffset && lastCopyGuard.isObjectDamaged(entry)) {
                // The local segment may be the only intact copy, so it serves its records until the repair or a lack of
                // space.
                return replica.getImage().clusterTimeMs() + 1;
            }
            if (evictOldestSegment() == 0) {
                // A truncation or reset is pending; the next image retries.
                return replica.getImage().clusterTimeMs() + 1;
            }
        }
        return Long.MAX_VALUE;
    }

    /** Returns an offset below which no record is at or after {@code timestamp}, so that a search of local records needs no page. */
    public long findSearchStartOffset(long timestamp) {
        discardStaleEntries();
        return log.getPrecedingMaxTimestamp() < timestamp
                        || (!matches.isEmpty() && matches.getFirst().precedingMaxTimestamp() < timestamp)
                ? log.getStartOffset()
                : 0;
    }

    /** Returns the commit time of the oldest segment that may be evicted early, or {@link Long#MAX_VALUE}. */
    public long getOldestCommitTimeMs() {
        if (replica.getTopic().getPolicy().keepsLocalCopy()) {
            return Long.MAX_VALUE;
        }
        if (matches.isEmpty()) {
            // Such a segment is the last candidate, because its records are unreadable afterwards.
            return findSegmentOfDamagedPage() == null ? Long.MAX_VALUE : Long.MAX_VALUE - 1;
        }
        return matches.getFirst().entry().commitTimeMs();
    }

    /** Evicts the first local segment if the remote chain holds its records, and returns the bytes freed. */
    public long evictOldestSegment() {
        discardStaleEntries();
        if (matches.isEmpty()) {
            LocalSegment unmatched = findSegmentOfDamagedPage();
            return unmatched != null && lastCopyGuard.retainSegment(unmatched) ? deleteSegment(unmatched) : 0;
        }
        LocalSegment segment = log.getSegments().getFirst();
        if (!matches.getFirst().describesSegment(segment)) {
            discardAllEntries();
            return 0;
        }
        if (lastCopyGuard.isObjectDamaged(matches.getFirst().entry())
                && !isObsolete(segment)
                && !lastCopyGuard.retainSegment(segment)) {
            return 0;
        }
        long freedBytes = deleteSegment(segment);
        discardStaleEntries();
        return freedBytes;
    }

    /** Returns the bytes of the local segments that end above the remote end offset. */
    public long computeBacklogBytes() {
        discardStaleEntries();
        long remoteEndOffset = replica.getRemoteLog().endOffset();
        List<LocalSegment> segments = log.getSegments();
        long backlogBytes = log.getSizeBytes() - matchedBytes;
        for (int index = matches.size();
                index < segments.size() && segments.get(index).getEndOffset() <= remoteEndOffset;
                index++) {
            backlogBytes -= segments.get(index).getSizeBytes();
        }
        return backlogBytes;
    }

    /** The entries of expired and compacted segments are gone, so the high watermark must prove that the segments have not diverged. */
    private void evictExpiredSegments() {
        RemoteLog remoteLog = replica.getRemoteLog();
        long limitOffset = Math.min(remoteLog.endOffset(), log.getHighWatermark());
        while (!log.getSegments().isEmpty()) {
            LocalSegment segment = log.getSegments().getFirst();
            boolean complete = segment.isClosed() || segment.getEndOffset() == remoteLog.endOffset();
            if (segment.getEndOffset() > limitOffset || !complete) {
                return;
            }
            boolean unread = isObsolete(segment)
                    || (isCompacted(segment, remoteLog)
                            && (!remoteLog.hasDamage(segment.getStartOffset(), segment.getEndOffset())
                                    || lastCopyGuard.retainSegment(segment)));
            if (!unread || deleteSegment(segment) == 0) {
                return;
            }
        }
    }

    /** Returns the first local segment if it is committed and a damaged page lists it. It would block the eviction of all later ones. */
    private @Nullable LocalSegment findSegmentOfDamagedPage() {
        if (log.getSegments().isEmpty()) {
            return null;
        }
        LocalSegment segment = log.getSegments().getFirst();
        PageReference page = replica.getChain().findPage(segment.getEndOffset() - 1);
        return page != null
                        && loadedPage.isDamaged(page)
                        && segment.isClosed()
                        && segment.getEndOffset() <= log.getHighWatermark()
                ? segment
                : null;
    }

    private boolean isObsolete(LocalSegment segment) {
        RemoteLog remoteLog = replica.getRemoteLog();
        Partition partition = replica.getImage().getPartition(replica.getPartitionId());
        long obsoleteEndOffset = partition == null
                ? remoteLog.logStartOffset()
                : Math.min(remoteLog.getObsoleteEndOffset(), partition.findObsoleteEndOffset(log.getLastEpoch()));
        return segment.getEndOffset() <= obsoleteEndOffset;
    }

    /** Compaction has not read the records that a recovery skipped or replaced, of which a late disk may hold the last copy. */
    private static boolean isCompacted(LocalSegment segment, RemoteLog remoteLog) {
        long startOffset = segment.getStartOffset();
        long endOffset = segment.getEndOffset();
        return endOffset <= remoteLog.getCompaction().compactedEndOffset()
                && remoteLog.gaps().stream()
                        .noneMatch(gap -> startOffset < gap.endOffset() && endOffset > gap.startOffset())
                && EpochStart.findOtherEpoch(remoteLog.epochs(), segment.getEpoch(), startOffset, endOffset)
                        == EpochStart.NO_DIVERGENCE;
    }

    private long deleteSegment(LocalSegment segment) {
        closer.closeSegmentBelow(segment.getEndOffset());
        long sizeBytes = log.getSizeBytes();
        log.deleteSegmentsBelow(segment.getEndOffset());
        long freedBytes = sizeBytes - log.getSizeBytes();
        evictedBytes.add(freedBytes);
        return freedBytes;
    }

    /** Discards the matches of segments that eviction, a truncation or a reset has removed. */
    private void discardStaleEntries() {
        while (!matches.isEmpty() && matches.getFirst().endOffset() <= log.getStartOffset()) {
            matchedBytes -= matches.removeFirst().sizeBytes();
        }
        int matchedCount = matches.size();
        List<LocalSegment> segments = log.getSegments();
        if (matchedCount > 0
                && (segments.size() < matchedCount
                        || !matches.getLast().describesSegment(segments.get(matchedCount - 1)))) {
            discardAllEntries();
        }
    }

    private void discardAllEntries() {
        matches.clear();
        matchedBytes = 0;
    }

    private void matchSegments() {
        RemoteChain chain = replica.getChain();
        List<LocalSegment> segments = log.getSegments();
        while (matches.size() < segments.size()) {
            LocalSegment segment = segments.get(matches.size());
            if (segment.getEndOffset() > chain.remoteLog().endOffset()) {
                break;
            }
            long lastOffset = segment.getEndOffset() - 1;
            PageReference page = chain.findPage(lastOffset);
            List<RemoteSegment> entries = page == null ? chain.remoteLog().segments() : loadedPage.findEntries(page);
            RemoteSegment entry = entries == null ? null : RemoteChain.findEntry(entries, lastOffset);
            if (entries == null
                    || entry == null
                    || entry.isCompacted()
                    || !(RemoteChain.isSameSegment(segment, entry) || acceptMismatch(segment, entry))) {
                return;
            }
            long precedingMaxTimestamp = computePrecedingMaxTimestamp(chain, entries, segment);
            matches.add(new Match(
                    segment.getEndOffset(),
                    segment.getSizeBytes(),
                    segment.getChecksum(),
                    entry,
                    precedingMaxTimestamp));
            matchedBytes += segment.getSizeBytes();
        }
        loadedPage.discardEntries();
        if (!matches.isEmpty()) {
            closer.closeSegmentBelow(matches.getLast().endOffset());
        }
    }

    /** Returns a limit of the timestamps below the next unmatched {@code segment}, whose last offset is in {@code entries}. */
    private long computePrecedingMaxTimestamp(RemoteChain chain, List<RemoteSegment> entries, LocalSegment segment) {
        if (!matches.isEmpty()) {
            LocalSegment previous = log.getSegments().get(matches.size() - 1);
            return Math.max(matches.getLast().precedingMaxTimestamp(), previous.getMaxTimestamp());
        }
        return LongStream.concat(
                        chain.remoteLog().pages().stream()
                                .filter(page -> page.endOffset() < segment.getEndOffset())
                                .mapToLong(PageReference::maxTimestamp),
                        entries.stream()
                                .filter(entry -> entry.startOffset() < segment.getStartOffset())
                                .mapToLong(RemoteSegment::maxTimestamp))
                .max()
                .orElse(Long.MIN_VALUE);
    }

    /**
     * Returns whether {@code segment} may be evicted although it differs from {@code entry}. A replica that is behind or has
     * diverged is expected to differ. A closed, committed segment is not, and would block the eviction of all later ones.
     * The chain holds its records if it has the segment's last offset in the same epoch, because one leader wrote both.
     */
    private boolean acceptMismatch(LocalSegment segment, RemoteSegment entry) {
        if (!segment.isClosed() || segment.getEndOffset() >= log.getHighWatermark()) {
            return false;
        }
        boolean inChain = entry.startOffset() < segment.getEndOffset() && entry.dataEpoch() == segment.getEpoch();
        if (mismatchedOffset < segment.getStartOffset()) {
            mismatchedOffset = segment.getStartOffset();
            LOG.error(
                    "The local segment [{}, {}) of partition={} with epoch={} and checksum={} differs from {}; {}",
                    segment.getStartOffset(),
                    segment.getEndOffset(),
                    replica.getPartitionId(),
                    segment.getEpoch(),
                    segment.getChecksum(),
                    entry,
                    inChain
                            ? "it is evicted as usual, because the bucket holds its offsets in the same epoch"
                            : "it is kept");
        }
        return inChain;
    }

    private long findDamageEndOffset() {
        List<LocalSegment> segments = log.getSegments();
        for (int index = matches.size() - 1; index >= 0; index--) {
            if (segments.get(index).isDamaged()) {
                return segments.get(index).getEndOffset();
            }
        }
        return -1;
    }
}
