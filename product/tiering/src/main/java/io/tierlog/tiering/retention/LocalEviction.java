package io.tierlog.tiering.retention;

import io.tierlog.metadata.PageReference;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.TopicConfig;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LocalSegment;
import io.tierlog.tiering.context.RemoteChain;
import io.tierlog.tiering.context.TieringContext;
import io.tierlog.tiering.context.TieringInputs;
import io.tierlog.tiering.health.StoreHealth;
import io.tierlog.tiering.read.ColdReads;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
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
    private final StoreHealth storeHealth;
    private final LoadedPage loadedPage;
    private final LongAdder evictedBytes;

    /** The committed entries of the first local segments, one for each. */
    private final ArrayDeque<RemoteSegment> matchedEntries = new ArrayDeque<>();

    private long matchedBytes;
    private long mismatchedOffset = -1;

    public LocalEviction(TieringContext context, ColdReads coldReads, TieringInputs replica, LongAdder evictedBytes) {
        this.replica = replica;
        this.log = replica.getLog();
        this.storeHealth = context.health();
        this.loadedPage = new LoadedPage(context, coldReads, replica);
        this.evictedBytes = evictedBytes;
    }

    /** Closes and evicts what is due, and returns the cluster time of the next eviction or {@link Long#MAX_VALUE}. */
    public long evaluateState() {
        evictExpiredSegments();
        discardStaleEntries();
        matchSegments();
        if (replica.getTopic().getPolicy().keepsLocalCopy()) {
            return Long.MAX_VALUE;
        }
        TopicConfig config = replica.getTopic().config();
        long mandatoryEndOffset = Math.max(replica.getRemoteLog().logStartOffset(), findDamageEndOffset());
        while (!matchedEntries.isEmpty()) {
            RemoteSegment entry = matchedEntries.getFirst();
            long expiryTimeMs = RemoteRetention.computeExpiryTimeMs(entry.commitTimeMs(), config.localRetentionMs());
            boolean due = entry.endOffset() <= mandatoryEndOffset
                    || expiryTimeMs <= replica.getImage().clusterTimeMs()
                    || (config.localRetentionBytes() >= 0
                            && log.getSizeBytes() - entry.sizeBytes() >= config.localRetentionBytes());
            if (!due) {
                return expiryTimeMs;
            }
            if (entry.endOffset() > mandatoryEndOffset && isObjectDamaged(entry)) {
                // The local segment may be the only intact copy, so only a lack of space evicts it before the repair.
                return replica.getImage().clusterTimeMs() + 1;
            }
            if (evictOldestSegment() == 0) {
                // A truncation or reset is pending; the next image retries.
                return replica.getImage().clusterTimeMs() + 1;
            }
        }
        return Long.MAX_VALUE;
    }

    /** Returns the commit time of the oldest segment that may be evicted early, or {@link Long#MAX_VALUE}. */
    public long getOldestCommitTimeMs() {
        return matchedEntries.isEmpty() || replica.getTopic().getPolicy().keepsLocalCopy()
                ? Long.MAX_VALUE
                : matchedEntries.getFirst().commitTimeMs();
    }

    /** Evicts the first local segment if it equals its committed entry, and returns the bytes freed. */
    public long evictOldestSegment() {
        discardStaleEntries();
        if (matchedEntries.isEmpty()) {
            return 0;
        }
        LocalSegment segment = log.getSegments().getFirst();
        if (!RemoteChain.isSameSegment(segment, matchedEntries.getFirst())) {
            discardAllEntries();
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
        for (int index = matchedEntries.size();
                index < segments.size() && segments.get(index).getEndOffset() <= remoteEndOffset;
                index++) {
            backlogBytes -= segments.get(index).getSizeBytes();
        }
        return backlogBytes;
    }

    /** The entries of expired segments are gone, so the high watermark must prove that the segments have not diverged. */
    private void evictExpiredSegments() {
        RemoteLog remoteLog = replica.getRemoteLog();
        long limitOffset =
                Math.min(Math.min(remoteLog.logStartOffset(), remoteLog.endOffset()), log.getHighWatermark());
        while (!log.getSegments().isEmpty()) {
            LocalSegment segment = log.getSegments().getFirst();
            boolean complete = segment.isClosed() || segment.getEndOffset() == remoteLog.endOffset();
            if (segment.getEndOffset() > limitOffset || !complete || deleteSegment(segment) == 0) {
                return;
            }
        }
    }

    private long deleteSegment(LocalSegment segment) {
        if (!segment.isClosed()) {
            log.closeSegment();
        }
        long sizeBytes = log.getSizeBytes();
        log.deleteSegmentsBelow(segment.getEndOffset());
        long freedBytes = sizeBytes - log.getSizeBytes();
        evictedBytes.add(freedBytes);
        return freedBytes;
    }

    /** Forgets the entries of segments that eviction, a truncation or a reset has removed. */
    private void discardStaleEntries() {
        while (!matchedEntries.isEmpty() && matchedEntries.getFirst().endOffset() <= log.getStartOffset()) {
            matchedBytes -= matchedEntries.removeFirst().sizeBytes();
        }
        int matchedCount = matchedEntries.size();
        List<LocalSegment> segments = log.getSegments();
        if (matchedCount > 0
                && (segments.size() < matchedCount
                        || !RemoteChain.isSameSegment(segments.get(matchedCount - 1), matchedEntries.getLast()))) {
            discardAllEntries();
        }
    }

    private void discardAllEntries() {
        matchedEntries.clear();
        matchedBytes = 0;
    }

    private void matchSegments() {
        RemoteChain chain = replica.getChain();
        List<LocalSegment> segments = log.getSegments();
        while (matchedEntries.size() < segments.size()) {
            LocalSegment segment = segments.get(matchedEntries.size());
            if (segment.getEndOffset() > chain.remoteLog().endOffset()) {
                break;
            }
            PageReference page = chain.findPage(segment.getStartOffset());
            List<RemoteSegment> entries = page == null ? chain.remoteLog().segments() : loadedPage.findEntries(page);
            RemoteSegment entry = entries == null ? null : RemoteChain.findEntry(entries, segment.getStartOffset());
            if (entry == null || !RemoteChain.isSameSegment(segment, entry)) {
                reportMismatch(segment, entry);
                return;
            }
            matchedEntries.add(entry);
            matchedBytes += entry.sizeBytes();
        }
        loadedPage.discardEntries();
        if (!segments.isEmpty()
                && matchedEntries.size() == segments.size()
                && !segments.getLast().isClosed()) {
            log.closeSegment();
        }
    }

    /** A replica that is behind or has diverged is expected not to match; a committed, closed segment is not. */
    private void reportMismatch(LocalSegment segment, @Nullable RemoteSegment entry) {
        if (entry != null
                && segment.isClosed()
                && segment.getEndOffset() < log.getHighWatermark()
                && mismatchedOffset != segment.getStartOffset()) {
            mismatchedOffset = segment.getStartOffset();
            LOG.error(
                    "The local segment [{}, {}) of partition={} with checksum={} is kept because it differs from {}",
                    segment.getStartOffset(),
                    segment.getEndOffset(),
                    replica.getPartitionId(),
                    segment.getChecksum(),
                    entry);
        }
    }

    private long findDamageEndOffset() {
        List<LocalSegment> segments = log.getSegments();
        for (int index = matchedEntries.size() - 1; index >= 0; index--) {
            if (segments.get(index).isDamaged()) {
                return segments.get(index).getEndOffset();
            }
        }
        return -1;
    }

    private boolean isObjectDamaged(RemoteSegment entry) {
        List<String> damagedKeys = storeHealth.getDamagedObjects();
        return !damagedKeys.isEmpty() && damagedKeys.contains(replica.getChain().formatSegmentKey(entry));
    }
}
