package io.tierlog.metadata.decision;

import io.tierlog.common.LogPosition;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.DeferredDeletion;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.OpenUpload;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides when {@link RemoteLog#detachedSegments} join the chain. A hole below them is usually an upload that was in
 * flight, which a replica repeats. They are therefore attached only when it is known that no replica will.
 */
final class DetachedSegments {
    private final PendingEntry entry;
    private final UploadDecisions uploads;

    DetachedSegments(PendingEntry entry, UploadDecisions uploads) {
        this.entry = entry;
        this.uploads = uploads;
    }

    void attachEvictedSegments(ControllerRequest.AttachSegments request) {
        PartitionId partitionId = request.partitionId();
        RemoteLog log =
                entry.requireLeaderEpoch(partitionId, request.leaderEpoch()).remoteLog();
        // Such a topic evicts only obsolete records, whose upload may have been skipped after the restored snapshot.
        boolean evictsOnlyObsoleteRecords =
                entry.requireTopic(partitionId.topicId()).getPolicy().keepsLocalCopy();
        while (log.endOffset() < request.localStartOffset()) {
            RemoteSegment next = findNextSegment(log);
            if (next != null && next.startOffset() == log.endOffset()) {
                commitSegment(partitionId, next);
            } else {
                RemoteSegment placeholder = createPlaceholder(log, request);
                if ((evictsOnlyObsoleteRecords || placeholder.endOffset() <= log.getObsoleteEndOffset())
                        && !hasObjectAtEnd(log)) {
                    entry.addRecord(new MetadataRecord.UploadsSkipped(
                            partitionId, new LogPosition(placeholder.dataEpoch(), placeholder.endOffset())));
                } else {
                    commitSegment(partitionId, placeholder);
                }
            }
            log = getRemoteLog(partitionId);
        }
    }

    /** Commits the intact detached segments that continue the chain without a hole, and returns whether there was one. */
    boolean attachContiguousSegments(PartitionId partitionId) {
        long initialEndOffset = getRemoteLog(partitionId).endOffset();
        RemoteSegment next;
        while ((next = findNextSegment(getRemoteLog(partitionId))) != null
                && next.startOffset() == getRemoteLog(partitionId).endOffset()
                && !getRemoteLog(partitionId).hasDamage(next.startOffset(), next.endOffset())) {
            commitSegment(partitionId, next);
        }
        return getRemoteLog(partitionId).endOffset() > initialEndOffset;
    }

    /** Returns the exclusive end of the chain after {@link #attachAllSegments}. */
    static long findEndOffset(RemoteLog log) {
        return log.detachedSegments().stream()
                .filter(RemoteSegment::hasFooter)
                .mapToLong(RemoteSegment::endOffset)
                .reduce(log.endOffset(), Math::max);
    }

    /**
     * Returns the end of the detached segments if one of them has damaged records, or else {@link LogPosition#EMPTY}. Its footer and
     * its successors still prove what was committed.
     */
    static LogPosition findEndAboveDamage(RemoteLog log) {
        return !log.hasDamage(log.endOffset(), Long.MAX_VALUE)
                ? LogPosition.EMPTY
                : log.detachedSegments().stream()
                        .filter(RemoteSegment::hasFooter)
                        .map(segment -> new LogPosition(segment.dataEpoch(), segment.endOffset()))
                        .max(Comparator.naturalOrder())
                        .orElse(LogPosition.EMPTY);
    }

    /** Returns the offsets below {@link #findEndOffset} that neither the chain nor a readable detached segment has. */
    static List<OffsetRange> listHoles(RemoteLog log) {
        List<OffsetRange> holes = new ArrayList<>();
        long endOffset = log.endOffset();
        for (RemoteSegment segment : log.detachedSegments()) {
            if (segment.hasFooter()) {
                if (endOffset < segment.startOffset()) {
                    holes.add(new OffsetRange(endOffset, segment.startOffset()));
                }
                endOffset = Math.max(endOffset, segment.endOffset());
            }
        }
        return holes;
    }

    /** Returns up to where a recovery uploads a log that ends at {@code logEndOffset}: not into a longer detached segment. */
    static long findUploadEndOffset(RemoteLog log, long logEndOffset) {
        return log.detachedSegments().stream()
                .filter(segment -> segment.hasFooter() && segment.endOffset() > logEndOffset)
                .mapToLong(RemoteSegment::startOffset)
                .reduce(logEndOffset, Math::min);
    }

    /** Commits every readable detached segment, and records the holes between them as gaps. Only a recovery may do this. */
    void attachAllSegments(PartitionId partitionId) {
        RemoteSegment next;
        while ((next = findNextSegment(getRemoteLog(partitionId))) != null) {
            long endOffset = getRemoteLog(partitionId).endOffset();
            if (endOffset < next.startOffset()) {
                entry.addRecord(new MetadataRecord.GapRecorded(
                        partitionId, new OffsetRange(endOffset, next.startOffset()), true));
            }
            commitSegment(partitionId, next);
        }
    }

    /** Puts an object that has returned into the chain. If its placeholder covered several objects, the rest gets a new one. */
    void replacePlaceholder(PartitionId partitionId, RemoteSegment segment) {
        Partition partition = entry.getImage().getPartition(partitionId);
        if (partition == null
                || entry.getImage().deletionQueue().abortedObjectIds().contains(segment.segmentId())) {
            return;
        }
        RemoteLog log = partition.remoteLog();
        for (RemoteSegment placeholder : log.segments()) {
            if (!placeholder.hasFooter()
                    && !log.isDiscarded(placeholder)
                    && placeholder.startOffset() == segment.startOffset()
                    && placeholder.endOffset() >= segment.endOffset()) {
                List<RemoteSegment> entries = new ArrayList<>(List.of(segment));
                if (segment.endOffset() < placeholder.endOffset()) {
                    entries.add(RemoteSegment.createPlaceholder(
                            createUnknownObject(placeholder.uploaderEpoch(), segment.endOffset()),
                            placeholder.endOffset(),
                            placeholder.dataEpoch()));
                }
                entry.addRecord(new MetadataRecord.PlaceholderReplaced(
                        partitionId,
                        entries.stream()
                                .map(added -> added.withCommitTime(placeholder.commitTimeMs()))
                                .toList()));
            }
        }
    }

    void keepAbortedSegments(PartitionId partitionId, List<RemoteSegment> segments) {
        Set<OpenUpload> uploadsToKeep = Set.copyOf(AbortedUploads.listWithheldUploads(entry.getImage(), partitionId));
        List<RemoteSegment> keptSegments = segments.stream()
                .filter(segment -> uploadsToKeep.contains(segment.toUpload()))
                .toList();
        if (!keptSegments.isEmpty()) {
            createDetachRecords(partitionId, getRemoteLog(partitionId), keptSegments)
                    .forEach(entry::addRecord);
        }
    }

    /** Detaches {@code segments}. Those that never join the chain, because another copy does, are deleted with their offsets. */
    static List<MetadataRecord> createDetachRecords(
            PartitionId partitionId, RemoteLog log, List<RemoteSegment> segments) {
        Set<UUID> committedIds =
                log.segments().stream().map(RemoteSegment::segmentId).collect(Collectors.toSet());
        return List.of(
                new MetadataRecord.SegmentsDetached(partitionId, segments),
                new MetadataRecord.DeletionsDeferred(
                        partitionId,
                        segments.stream()
                                .filter(segment -> !committedIds.contains(segment.segmentId()))
                                .map(DeferredDeletion::fromDetachedSegment)
                                .toList()));
    }

    private RemoteLog getRemoteLog(PartitionId partitionId) {
        return entry.requirePartition(partitionId).remoteLog();
    }

    private void commitSegment(PartitionId partitionId, RemoteSegment segment) {
        long commitTimeMs = uploads.computeCommitTimeMs(getRemoteLog(partitionId));
        entry.addRecord(new MetadataRecord.SegmentCommitted(partitionId, segment.withCommitTime(commitTimeMs)));
    }

    private static boolean hasObjectAtEnd(RemoteLog log) {
        return log.detachedSegments().stream().anyMatch(segment -> segment.startOffset() == log.endOffset());
    }

    private static @Nullable RemoteSegment findNextSegment(RemoteLog log) {
        return log.detachedSegments().stream()
                .filter(segment -> segment.hasFooter()
                        && segment.dataEpoch() >= log.getEndPosition().epoch())
                .findFirst()
                .orElse(null);
    }

    /** The placeholder names the damaged object if there is one. It ends at the next object, damaged or not. */
    private RemoteSegment createPlaceholder(RemoteLog log, ControllerRequest.AttachSegments request) {

        OpenUpload object = log.detachedSegments().stream()
                .filter(segment -> segment.startOffset() == log.endOffset())
                .map(RemoteSegment::toUpload)
                .findFirst()
                .orElseGet(() -> createUnknownObject(request.leaderEpoch(), log.endOffset()));
        long endOffset = log.detachedSegments().stream()
                .mapToLong(RemoteSegment::startOffset)
                .filter(offset -> offset > log.endOffset())
                .reduce(request.localStartOffset(), Math::min);
        return RemoteSegment.createPlaceholder(
                object, endOffset, Math.max(0, log.getEndPosition().epoch()));
    }

    private OpenUpload createUnknownObject(int uploaderEpoch, long startOffset) {
        RandomGenerator random = entry.getInputs().random();
        return new OpenUpload(
                OpenUpload.Kind.SEGMENT, new UUID(random.nextLong(), random.nextLong()), uploaderEpoch, startOffset);
    }
}
