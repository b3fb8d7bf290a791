package io.tierlog.metadata.decision;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.DamagedRanges;
import io.tierlog.metadata.DeferredDeletion;
import io.tierlog.metadata.Link;
import io.tierlog.metadata.MetadataLimits;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.OpenUpload;
import io.tierlog.metadata.PageReference;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.TopicLink;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.metadata.rpc.ControllerRequest.AdvanceLogStart;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Changes of the remote chain. A leader repeats a request whose outcome is unknown, so any request may also arrive late
 * and twice. An object that is committed or aborted is therefore never opened again.
 */
final class UploadDecisions {
    /** How long after its failure a PUT may take effect. The deletion of an aborted upload is repeated for as long. */
    private static final Duration MAX_PUT_DELAY = Duration.ofHours(6);

    private final PendingEntry entry;

    UploadDecisions(PendingEntry entry) {
        this.entry = entry;
    }

    void beginUpload(PartitionId partitionId, OpenUpload upload, long replacementCount) {
        boolean isSegment = upload.kind() == OpenUpload.Kind.SEGMENT;
        RemoteLog log = (isSegment
                        ? entry.requireUploader(partitionId, upload.uploaderEpoch())
                        : entry.requireLeaderEpoch(partitionId, upload.uploaderEpoch()))
                .remoteLog();
        List<OpenUpload> knownUploads = Stream.of(
                        log.openUploads().stream(),
                        log.segments().stream().map(RemoteSegment::toUpload),
                        log.pages().stream().map(PageReference::toUpload))
                .flatMap(stream -> stream)
                .filter(known -> known.objectId().equals(upload.objectId()))
                .toList();
        if (knownUploads.contains(upload)) {
            return;
        }
        if (!knownUploads.isEmpty()
                || entry.getImage().deletionQueue().abortedObjectIds().contains(upload.objectId())) {
            throw createError(
                    "objectId=%s of partition %s has been used before".formatted(upload.objectId(), partitionId));
        }
        if (upload.kind() == OpenUpload.Kind.COMPACTED_SEGMENT) {
            // The count refuses a late duplicate, whose object may be committed inside a page.
            requireReplacementCount(partitionId, log, replacementCount);
        }
        if (isSegment && upload.startOffset() < log.endOffset()) {
            throw createError("startOffset=%d is below remoteEndOffset=%d of partition %s"
                    .formatted(upload.startOffset(), log.endOffset(), partitionId));
        }
        if (log.openUploads().size() >= MetadataLimits.MAX_OPEN_UPLOADS_PER_PARTITION) {
            throw new RequestException(
                    Errors.POLICY_VIOLATION,
                    "Partition %s has reached the limit of %d open uploads"
                            .formatted(partitionId, MetadataLimits.MAX_OPEN_UPLOADS_PER_PARTITION));
        }
        if (isSegment && log.segments().size() >= MetadataLimits.MAX_RECENT_SEGMENTS_PER_PARTITION) {
            throw new RequestException(
                    Errors.POLICY_VIOLATION,
                    "Partition %s has reached the limit of %d segments outside manifest pages"
                            .formatted(partitionId, MetadataLimits.MAX_RECENT_SEGMENTS_PER_PARTITION));
        }
        entry.addRecord(new MetadataRecord.UploadBegun(partitionId, upload));
    }

    void abortUpload(PartitionId partitionId, UUID objectId) {
        Partition partition = entry.getImage().getPartition(partitionId);
        if (partition != null
                && partition.remoteLog().openUploads().stream()
                        .anyMatch(upload -> upload.objectId().equals(objectId))) {
            entry.addRecord(new MetadataRecord.UploadAborted(partitionId, objectId));
        }
    }

    /** At the limit the report is refused, so that the upload is aborted and repeated under a new key. */
    void recordFailedPut(PartitionId partitionId, RemoteSegment segment) {
        long timeMs = entry.getCurrentTimeMs();
        List<OpenUpload> knownObjects = entry.requirePartition(partitionId).remoteLog().deferredDeletions().stream()
                .filter(deletion -> deletion.isForFailedPut() && deletion.expiryTimeMs() >= timeMs)
                .map(DeferredDeletion::object)
                .toList();
        if (knownObjects.contains(segment.toUpload())) {
            return;
        }
        if (knownObjects.size() >= MetadataLimits.MAX_FAILED_PUTS_PER_PARTITION) {
            throw new RequestException(
                    Errors.POLICY_VIOLATION,
                    "Partition %s has reached the limit of %d objects with a failed PUT"
                            .formatted(partitionId, MetadataLimits.MAX_FAILED_PUTS_PER_PARTITION));
        }
        entry.addRecord(new MetadataRecord.DeletionsDeferred(
                partitionId,
                List.of(new DeferredDeletion(
                        segment.toUpload(), segment.endOffset(), timeMs + MAX_PUT_DELAY.toMillis()))));
    }

    void recordObjectCheck(ControllerRequest.ReportObjectCheck check) {
        RemoteLog log = entry.requirePartition(check.partitionId()).remoteLog();
        OffsetRange offsets = check.offsets();
        if (offsets.startOffset() < 0
                || offsets.startOffset() >= offsets.endOffset()
                || offsets.endOffset() > log.endOffset()) {
            throw createError("%s does not fit remoteEndOffset=%d".formatted(check, log.endOffset()));
        }
        if (!DamagedRanges.updateRanges(log.damagedRanges(), offsets, check.damaged())
                .equals(log.damagedRanges())) {
            entry.addRecord(new MetadataRecord.ObjectChecked(check.partitionId(), offsets, check.damaged()));
        }
    }

    void commitSegment(PartitionId partitionId, RemoteSegment segment) {
        RemoteLog log = entry.requirePartition(partitionId).remoteLog();
        if (log.segments().stream().anyMatch(known -> known.equals(segment.withCommitTime(known.commitTimeMs())))) {
            return;
        }
        entry.requireUploader(partitionId, segment.uploaderEpoch());
        long firstRecentOffset = log.segments().isEmpty()
                ? log.endOffset()
                : log.segments().getFirst().startOffset();
        if (segment.startOffset() < firstRecentOffset
                && segment.endOffset() <= firstRecentOffset
                && !entry.getImage().deletionQueue().abortedObjectIds().contains(segment.segmentId())) {
            // The entry has moved into a page or has expired since its commit.
            return;
        }
        requireOpenUpload(partitionId, log, segment.toUpload());
        if (!continuesChain(log, segment)) {
            throw createError(
                    "The segment [%d, %d) with dataEpoch=%d and uploaderEpoch=%d does not continue the remote chain of partition %s, which ends at %s"
                            .formatted(
                                    segment.startOffset(),
                                    segment.endOffset(),
                                    segment.dataEpoch(),
                                    segment.uploaderEpoch(),
                                    partitionId,
                                    log.getEndPosition()));
        }
        entry.addRecord(new MetadataRecord.SegmentCommitted(
                partitionId, segment.withCommitTime(computeCommitTimeMs(log, findAgeOriginMs(partitionId, segment)))));
        if (log.hasDamage(segment.startOffset(), segment.endOffset())) {
            // The upload replaces a damaged detached segment.
            entry.addRecord(new MetadataRecord.ObjectChecked(
                    partitionId, new OffsetRange(segment.startOffset(), segment.endOffset()), false));
        }
    }

    /**
     * With the time of the last tick, the next tick would count time from before the commit as the segment's age. The
     * times never decrease along a chain, because a page expires by the time of its last entry.
     */
    long computeCommitTimeMs(RemoteLog log) {
        return computeCommitTimeMs(log, entry.getCurrentTimeMs());
    }

    private static long computeCommitTimeMs(RemoteLog log, long timeMs) {
        if (!log.segments().isEmpty()) {
            return Math.max(timeMs, log.segments().getLast().commitTimeMs());
        }
        return log.pages().isEmpty()
                ? timeMs
                : Math.max(timeMs, log.pages().getLast().lastCommitTimeMs());
    }

    /** Returns the current time, or the newest timestamp of a segment that a link with {@link Link#ageFromTimestamps} has copied. */
    private long findAgeOriginMs(PartitionId partitionId, RemoteSegment segment) {
        TopicLink link = entry.requireTopic(partitionId.topicId()).link();
        boolean usesTimestamp = link != null
                && segment.maxTimestamp() > 0
                && link.isImported(partitionId.index(), segment.endOffset())
                && entry.getImage().requireLink(link.linkName()).ageFromTimestamps();
        return usesTimestamp ? Math.min(segment.maxTimestamp(), entry.getCurrentTimeMs()) : entry.getCurrentTimeMs();
    }

    static boolean continuesChain(RemoteLog log, RemoteSegment segment) {
        return !segment.isCompacted()
                && segment.startOffset() == log.endOffset()
                && segment.endOffset() > segment.startOffset()
                && segment.dataEpoch() >= log.getEndPosition().epoch()
                && segment.dataEpoch() <= segment.uploaderEpoch();
    }

    void commitPage(PartitionId partitionId, PageReference page, @Nullable UUID replacedPageId, long replacementCount) {
        RemoteLog log = entry.requirePartition(partitionId).remoteLog();
        if (log.pages().stream().anyMatch(known -> known.equals(page.withExpiredBytes(known.expiredBytes())))) {
            return;
        }
        entry.requireLeaderEpoch(partitionId, page.uploaderEpoch());
        requireOpenUpload(partitionId, log, page.toUpload());
        requireReplacementCount(partitionId, log, replacementCount);
        PageReference replacedPage = replacedPageId == null || log.pages().isEmpty()
                ? null
                : log.pages().getLast();
        if (replacedPageId != null
                && (replacedPage == null || !replacedPage.pageId().equals(replacedPageId))) {
            throw createError(
                    "replacedPageId=%s is not the last page of partition %s".formatted(replacedPageId, partitionId));
        }
        if (!coversOldestEntries(page, replacedPage, log.segments())) {
            throw createError(
                    "The page [%d, %d) with segmentCount=%d and sizeBytes=%d does not match the oldest recent entries of partition %s"
                            .formatted(
                                    page.startOffset(),
                                    page.endOffset(),
                                    page.segmentCount(),
                                    page.sizeBytes(),
                                    partitionId));
        }
        entry.addRecord(new MetadataRecord.PageCommitted(
                partitionId,
                page.withExpiredBytes(replacedPage == null ? 0 : replacedPage.expiredBytes()),
                replacedPage != null));
    }

    void validateLogStart(AdvanceLogStart request) {
        RemoteLog log = entry.requireLeaderEpoch(request.partitionId(), request.leaderEpoch())
                .remoteLog();
        long offset = request.logStartOffset();
        if (offset > log.endOffset()) {
            // Only a writable leader has the current high watermark, which bounds the offset.
            entry.requireWritableLeader(request.partitionId(), request.leaderEpoch());
            if (offset - log.endOffset() > PartitionState.OFFSET_CEILING_DISTANCE) {
                throw new RequestException(
                        Errors.OFFSET_OUT_OF_RANGE,
                        "logStartOffset=%d is above every offset that partition %s can have assigned"
                                .formatted(offset, request.partitionId()));
            }
        }
    }

    void skipUploads(ControllerRequest.SkipUploads request) {
        RemoteLog log = entry.requireWritableLeader(request.partitionId(), request.leaderEpoch())
                .remoteLog();
        long endOffset = request.end().endOffset();
        if (request.startOffset() != log.endOffset()
                || endOffset <= log.endOffset()
                || request.end().epoch() > request.leaderEpoch()
                || endOffset > log.getObsoleteEndOffset()) {
            throw createError("%s does not fit remoteEndOffset=%d and obsoleteEndOffset=%d"
                    .formatted(request, log.endOffset(), log.getObsoleteEndOffset()));
        }
        entry.addRecord(new MetadataRecord.UploadsSkipped(request.partitionId(), request.end()));
    }

    void supersedeRecords(ControllerRequest.SupersedeRecords request) {
        RemoteLog log = entry.requireWritableLeader(request.partitionId(), request.leaderEpoch())
                .remoteLog();
        if (!entry.requireTopic(request.partitionId().topicId()).getPolicy().internal()) {
            throw createError("Partition %s has no checkpoints".formatted(request.partitionId()));
        }
        if (request.offset() > log.supersededOffset()) {
            entry.addRecord(new MetadataRecord.RecordsSuperseded(request.partitionId(), request.offset()));
        }
    }

    private static boolean coversOldestEntries(
            PageReference page, @Nullable PageReference replacedPage, List<RemoteSegment> segments) {
        int addedCount = page.segmentCount() - (replacedPage == null ? 0 : replacedPage.segmentCount());
        if (addedCount < 1 || addedCount > segments.size()) {
            return false;
        }
        List<RemoteSegment> addedSegments = segments.subList(0, addedCount);
        long sizeBytes =
                addedSegments.stream().mapToLong(RemoteSegment::sizeBytes).sum()
                        + (replacedPage == null ? 0 : replacedPage.sizeBytes());
        long startOffset = replacedPage == null ? addedSegments.getFirst().startOffset() : replacedPage.startOffset();
        return page.startOffset() == startOffset
                && page.endOffset() == addedSegments.getLast().endOffset()
                && page.sizeBytes() == sizeBytes;
    }

    static void requireReplacementCount(PartitionId partitionId, RemoteLog log, long replacementCount) {
        if (replacementCount != log.getCompaction().replacementCount()) {
            throw createError("replacementCount=%d differs from the current replacementCount=%d of partition %s"
                    .formatted(replacementCount, log.getCompaction().replacementCount(), partitionId));
        }
    }

    static void requireOpenUpload(PartitionId partitionId, RemoteLog log, OpenUpload upload) {
        if (!log.openUploads().contains(upload)) {
            throw createError("%s of partition %s is not open".formatted(upload, partitionId));
        }
    }

    private static RequestException createError(String message) {
        return new RequestException(Errors.INVALID_REQUEST, message);
    }
}
