package io.tierlog.metadata.decision;

import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.CompactionConfig;
import io.tierlog.metadata.CompactionState;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.PageReference;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.StableOffsets;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.rpc.ControllerRequest;
import org.apache.kafka.common.protocol.Errors;

/** Checks a leader's compaction against the controller's settings, time and chain, because the leader's may be late. */
final class CompactionDecisions {
    private final PendingEntry entry;

    CompactionDecisions(PendingEntry entry) {
        this.entry = entry;
    }

    void replaceSegments(ControllerRequest.ReplaceSegments request) {
        PartitionId partitionId = request.partitionId();
        RemoteSegment segment = request.segment();
        PageReference page = request.page();
        RemoteLog log = entry.requirePartition(partitionId).remoteLog();
        if (log.segments().contains(segment)
                || (page != null
                        && log.pages().stream().anyMatch(known -> known.pageId().equals(page.pageId())))) {
            return;
        }
        entry.requireLeaderEpoch(partitionId, segment.uploaderEpoch());
        UploadDecisions.requireReplacementCount(partitionId, log, request.replacementCount());
        UploadDecisions.requireOpenUpload(partitionId, log, segment.toUpload());
        CompactionConfig config = requireRemovable(partitionId, log, segment.endOffset(), request.expiredEndOffset());
        long ageMs = entry.getImage().clusterTimeMs() - segment.commitTimeMs();
        if (ageMs < config.minLagMs()) {
            throw new RequestException(
                    Errors.POLICY_VIOLATION,
                    "min.compaction.lag.ms=%d of partition %s exceeds ageMs=%d"
                            .formatted(config.minLagMs(), partitionId, ageMs));
        }
        PageReference replacedPage = log.pages().stream()
                .filter(known -> known.pageId().equals(request.replacedPageId()))
                .findFirst()
                .orElse(null);
        if (page == null && segment.isCompacted() && fitsRecentEntries(log, segment)) {
            entry.addRecord(new MetadataRecord.SegmentsReplaced(partitionId, segment, null));
        } else if (page != null
                && segment.isCompacted()
                && replacedPage != null
                && fitsPage(log, segment, page, replacedPage)) {
            UploadDecisions.requireOpenUpload(partitionId, log, page.toUpload());
            entry.addRecord(new MetadataRecord.SegmentsReplaced(
                    partitionId,
                    segment,
                    page.withExpiredBytes(Math.min(replacedPage.expiredBytes(), page.sizeBytes()))));
        } else {
            throw new RequestException(
                    Errors.INVALID_REQUEST, "%s does not fit the entries of the remote chain".formatted(request));
        }
    }

    void advanceCompaction(ControllerRequest.AdvanceCompaction request) {
        PartitionId partitionId = request.partitionId();
        RemoteLog log =
                entry.requireLeaderEpoch(partitionId, request.leaderEpoch()).remoteLog();
        UploadDecisions.requireReplacementCount(partitionId, log, request.replacementCount());
        long cleanEndOffset = log.getCompaction().cleanEndOffset();
        CompactionState.PassProgress progress = request.progress();
        if (request.cleanEndOffset() != cleanEndOffset
                || progress.comparedEndOffset() > cleanEndOffset
                || progress.windowEndOffset() < cleanEndOffset
                || progress.windowEndOffset() > log.endOffset()) {
            throw new RequestException(
                    Errors.INVALID_REQUEST,
                    "%s does not fit cleanEndOffset=%d and endOffset=%d"
                            .formatted(request, cleanEndOffset, log.endOffset()));
        }
        if (!progress.equals(log.getCompaction().progress())) {
            entry.addRecord(new MetadataRecord.CompactionAdvanced(partitionId, progress));
        }
    }

    void completeCompaction(ControllerRequest.CompleteCompaction request) {
        PartitionId partitionId = request.partitionId();
        RemoteLog log =
                entry.requireLeaderEpoch(partitionId, request.leaderEpoch()).remoteLog();
        UploadDecisions.requireReplacementCount(partitionId, log, request.replacementCount());
        CompactionState state = log.getCompaction();
        long cleanEndOffset = request.cleanEndOffset();
        if (cleanEndOffset < state.cleanEndOffset() || cleanEndOffset > log.endOffset()) {
            throw new RequestException(
                    Errors.INVALID_REQUEST,
                    "cleanEndOffset=%d of partition %s is outside [%d, %d]"
                            .formatted(cleanEndOffset, partitionId, state.cleanEndOffset(), log.endOffset()));
        }
        boolean advances = cleanEndOffset > state.cleanEndOffset();
        if (advances
                || state.progress() != null
                || state.tombstoneRanges().stream()
                        .anyMatch(range -> range.endOffset() <= request.expiredEndOffset())) {
            entry.addRecord(new MetadataRecord.CompactionCompleted(
                    partitionId,
                    cleanEndOffset,
                    request.expiredEndOffset(),
                    advances && request.hasNewTombstones(),
                    Math.max(
                            entry.getImage().clusterTimeMs(),
                            entry.getInputs().currentTimeMs().getAsLong())));
        }
    }

    private CompactionConfig requireRemovable(
            PartitionId partitionId, RemoteLog log, long endOffset, long expiredEndOffset) {
        Topic topic = entry.requireTopic(partitionId.topicId());
        CompactionConfig config = topic.config().compaction();
        if (config == null) {
            throw new RequestException(
                    Errors.POLICY_VIOLATION,
                    "cleanup.policy of partition %s does not include compact".formatted(partitionId));
        }
        long limitOffset =
                Math.min(StableOffsets.findLastStableOffset(log), topic.computeRemovableEndOffset(partitionId.index()));
        if (endOffset > limitOffset) {
            throw new RequestException(
                    Errors.POLICY_VIOLATION,
                    "Partition %s must keep its records from offset=%d on, which is below endOffset=%d"
                            .formatted(partitionId, limitOffset, endOffset));
        }
        if (expiredEndOffset
                > log.getCompaction()
                        .findExpiredEndOffset(entry.getImage().clusterTimeMs(), config.deleteRetentionMs())) {
            throw new RequestException(
                    Errors.POLICY_VIOLATION,
                    "delete.retention.ms=%d of partition %s has not passed for the tombstones below expiredEndOffset=%d"
                            .formatted(config.deleteRetentionMs(), partitionId, expiredEndOffset));
        }
        return config;
    }

    private static boolean fitsRecentEntries(RemoteLog log, RemoteSegment segment) {
        return log.segments().stream().anyMatch(known -> known.startOffset() == segment.startOffset())
                && endsWithRecentEntry(log, segment);
    }

    /** A range that starts in the last page may continue in the recent entries, because pages are sealed during a pass. */
    private static boolean fitsPage(
            RemoteLog log, RemoteSegment segment, PageReference page, PageReference replacedPage) {
        // No deletion would ever cover an entry that has expired before its commit.
        return segment.endOffset() > log.getRetainedStartOffset()
                && page.startOffset() == replacedPage.startOffset()
                && page.startOffset() <= segment.startOffset()
                && segment.startOffset() < replacedPage.endOffset()
                && page.endOffset() == Math.max(replacedPage.endOffset(), segment.endOffset())
                && (segment.endOffset() <= replacedPage.endOffset()
                        || (replacedPage.equals(log.pages().getLast()) && endsWithRecentEntry(log, segment)));
    }

    private static boolean endsWithRecentEntry(RemoteLog log, RemoteSegment segment) {
        return log.segments().stream()
                .anyMatch(known ->
                        known.endOffset() == segment.endOffset() && known.commitTimeMs() == segment.commitTimeMs());
    }
}
