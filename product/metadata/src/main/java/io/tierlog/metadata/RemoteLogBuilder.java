package io.tierlog.metadata;

import io.tierlog.common.EpochStart;
import io.tierlog.common.LogPosition;
import io.tierlog.common.OffsetRange;
import io.tierlog.metadata.PendingDeletion.PageEntries;
import io.tierlog.metadata.PendingDeletion.Reason;
import io.tierlog.metadata.PendingDeletion.SingleObject;
import io.tierlog.metadata.PendingDeletion.Target;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Changes one {@link RemoteLog}. Every object that leaves it is passed to {@code deletionSink}. */
final class RemoteLogBuilder extends RemoteLogComponents {
    private final BiConsumer<Target, Reason> deletionSink;
    private long retainedStartOffset;

    RemoteLogBuilder(RemoteLog log, BiConsumer<Target, Reason> deletionSink) {
        super(log);
        this.deletionSink = deletionSink;
        lostEndOffset = log.findLostEndOffset();
        retainedStartOffset = log.getRetainedStartOffset();
    }

    @Override
    public RemoteLog buildRemoteLog() {
        detachedSegments = removeElements(detachedSegments, segment -> segment.startOffset() < endOffset);
        damagedRanges = removeElements(damagedRanges, range -> range.endOffset() <= retainedStartOffset);
        queueDeferredDeletions(deletion -> findEndOffset(deletion) <= Math.min(retainedStartOffset, endOffset));
        return super.buildRemoteLog();
    }

    void saveProducers(SavedProducers producers) {
        savedProducers = producers;
    }

    void recordCheck(OffsetRange offsets, boolean isDamaged) {
        damagedRanges = DamagedRanges.updateRanges(damagedRanges, offsets, isDamaged);
    }

    void addDetachedSegments(List<RemoteSegment> addedSegments) {
        detachedSegments = Stream.concat(detachedSegments.stream(), addedSegments.stream())
                .distinct()
                .sorted(Comparator.comparingLong(RemoteSegment::startOffset))
                .toList();
    }

    void deferDeletions(List<DeferredDeletion> deletions) {
        deferredDeletions = Stream.concat(deferredDeletions.stream(), deletions.stream())
                .distinct()
                .toList();
    }

    void reserveOffsets(long newReservedEndOffset) {
        reservedEndOffset = newReservedEndOffset;
    }

    void beginUpload(OpenUpload upload) {
        openUploads = appendElement(openUploads, upload);
    }

    void abortUploads(Predicate<OpenUpload> isAborted) {
        openUploads.stream()
                .filter(isAborted)
                .forEach(upload -> deletionSink.accept(new SingleObject(upload), Reason.ABORTED));
        openUploads = removeElements(openUploads, isAborted);
    }

    void commitSegment(RemoteSegment segment) {
        requireChainEnd(segment.startOffset());
        openUploads = removeElements(openUploads, segment.toUpload()::equals);
        segments = appendElement(segments, segment);
        deferredDeletions = removeElements(
                deferredDeletions,
                deletion -> deletion.isForFailedPut()
                        ? deletion.expiryTimeMs() < segment.commitTimeMs()
                        : deletion.object().equals(segment.toUpload()));
        extendChain(new LogPosition(segment.dataEpoch(), segment.endOffset()));
    }

    void skipUploads(LogPosition end) {
        boolean extendsGap =
                !gaps.isEmpty() && gaps.getLast().endOffset() == endOffset && endOffset <= supersededOffset;
        long startOffset = extendsGap ? gaps.getLast().startOffset() : endOffset;
        gaps = appendElement(
                extendsGap ? gaps.subList(0, gaps.size() - 1) : gaps, new OffsetRange(startOffset, end.endOffset()));
        // A restored snapshot may lack the record that made these offsets obsolete; they must not count as lost.
        supersededOffset = Math.max(supersededOffset, end.endOffset());
        extendChain(end);
    }

    void supersedeRecords(long offset) {
        supersededOffset = offset;
    }

    private void extendChain(LogPosition end) {
        if (epochs.isEmpty() || epochs.getLast().epoch() < end.epoch()) {
            epochs = appendElement(epochs, new EpochStart(end.epoch(), endOffset));
        }
        endOffset = end.endOffset();
        if (savedProducers != null && savedProducers.endOffset() < endOffset) {
            savedProducers = null;
        }
        abortUploads(upload -> upload.kind() == OpenUpload.Kind.SEGMENT && upload.startOffset() < endOffset);
        // DeleteRecords may have moved the log start offset past this segment already.
        removeEntriesBelow(retainedStartOffset, Reason.EXPIRED);
    }

    void commitPage(PageReference page, boolean replacesLastPage) {
        openUploads = removeElements(openUploads, page.toUpload()::equals);
        if (replacesLastPage) {
            deletionSink.accept(new SingleObject(pages.getLast().toUpload()), Reason.PAGE_REPLACED);
            pages = pages.subList(0, pages.size() - 1);
        }
        pages = appendElement(pages, page);
        segments = removeElements(segments, segment -> segment.endOffset() <= page.endOffset());
    }

    void setHiddenRanges(long newStartOffset, List<HiddenRange> ranges) {
        long newRetainedOffset =
                ranges.isEmpty() ? newStartOffset : ranges.getFirst().startOffset();
        removeEntriesBelow(newRetainedOffset, Reason.EXPIRED);
        boolean removesRecords = newRetainedOffset > retainedStartOffset;
        retainedStartOffset = newRetainedOffset;
        // The end of such an object may be far below its bound, so it is deleted with its first record.
        queueDeferredDeletions(deletion -> removesRecords
                && deletion.endOffset() == DeferredDeletion.UNKNOWN_END_OFFSET
                && deletion.object().startOffset() < retainedStartOffset
                && isRedundant(deletion));
        if (newStartOffset < logStartOffset) {
            undeletedEndOffset = Math.max(undeletedEndOffset, logStartOffset);
        }
        logStartOffset = newStartOffset;
        hiddenRanges = ranges;
    }

    void advanceLogStart(long newStartOffset, long expiredPageBytes) {
        setHiddenRanges(newStartOffset, List.of());
        if (!pages.isEmpty()
                && pages.getFirst().startOffset() < newStartOffset
                && expiredPageBytes > pages.getFirst().expiredBytes()) {
            List<PageReference> newPages = new ArrayList<>(pages);
            newPages.set(
                    0,
                    pages.getFirst()
                            .withExpiredBytes(
                                    Math.min(expiredPageBytes, pages.getFirst().sizeBytes())));
            pages = List.copyOf(newPages);
        }
    }

    void replaceSegments(RemoteSegment segment, @Nullable PageReference page) {
        Predicate<RemoteSegment> isReplaced =
                known -> known.startOffset() >= segment.startOffset() && known.endOffset() <= segment.endOffset();
        segments.stream().filter(isReplaced).map(RemoteSegment::toUpload).forEach(object -> {
            deletionSink.accept(new SingleObject(object), Reason.COMPACTED);
            queueDeferredDeletions(deletion -> deletion.object().equals(object));
        });
        queueDeferredDeletions(deletion -> deletion.object().startOffset() < segment.endOffset()
                && segment.startOffset() < findEndOffset(deletion)
                && isRedundant(deletion));
        segments = removeElements(segments, isReplaced);
        openUploads = removeElements(openUploads, segment.toUpload()::equals);
        if (page == null) {
            segments = Stream.concat(segments.stream(), Stream.of(segment))
                    .sorted(Comparator.comparingLong(RemoteSegment::startOffset))
                    .toList();
        } else {
            PageReference replacedPage = pages.stream()
                    .filter(known -> known.startOffset() == page.startOffset())
                    .findFirst()
                    .orElseThrow();
            deletionSink.accept(
                    new PageEntries(replacedPage, segment.startOffset(), segment.endOffset()), Reason.COMPACTED);
            deletionSink.accept(new SingleObject(replacedPage.toUpload()), Reason.COMPACTED);
            pages = pages.stream()
                    .map(known -> known.equals(replacedPage) ? page : known)
                    .toList();
            openUploads = removeElements(openUploads, page.toUpload()::equals);
        }
        compaction =
                Objects.requireNonNullElse(compaction, CompactionState.NONE).withReplacement(segment);
    }

    void advanceCompaction(CompactionState.PassProgress progress) {
        compaction =
                Objects.requireNonNullElse(compaction, CompactionState.NONE).withProgress(progress);
    }

    void completeCompaction(MetadataRecord.CompactionCompleted pass) {
        compaction =
                Objects.requireNonNullElse(compaction, CompactionState.NONE).withCompletedPass(pass);
    }

    void recordGap(OffsetRange gap, boolean isHole, boolean skipsTailObjects) {
        requireChainEnd(gap.startOffset());
        if (isHole) {
            holeEndOffset = gap.endOffset();
        }
        if (isHole || skipsTailObjects) {
            lostUploadEndOffset = gap.endOffset();
        }
        if (savedProducers != null && savedProducers.endOffset() > gap.startOffset()) {
            savedProducers = new SavedProducers(gap.startOffset(), savedProducers.snapshot());
        }
        lostEndOffset = gap.endOffset();
        gaps = appendElement(gaps, gap);
        endOffset = gap.endOffset();
        // The checkpoint may be among the lost records.
        supersededOffset = 0;
    }

    void replacePlaceholder(List<RemoteSegment> entries) {
        deferredDeletions = removeElements(
                deferredDeletions,
                deletion -> !deletion.isForFailedPut()
                        && deletion.object().equals(entries.getFirst().toUpload()));
        segments = segments.stream()
                .flatMap(segment -> segment.startOffset() == entries.getFirst().startOffset()
                        ? entries.stream()
                        : Stream.of(segment))
                .toList();
        removeEntriesBelow(retainedStartOffset, Reason.EXPIRED);
    }

    void discardObject(OffsetRange offsets) {
        recordCheck(offsets, false);
        gaps = Stream.concat(gaps.stream(), Stream.of(offsets))
                .sorted(Comparator.comparingLong(OffsetRange::startOffset))
                .toList();
        recordLostObject(offsets.endOffset());
    }

    void deleteAllObjects() {
        abortUploads(_ -> true);
        removeEntriesBelow(Long.MAX_VALUE, Reason.TOPIC_DELETED);
        detachedSegments.forEach(
                segment -> deletionSink.accept(new SingleObject(segment.toUpload()), Reason.TOPIC_DELETED));
        queueDeferredDeletions(_ -> true);
    }

    /** Returns an upper bound of the object's end. One without a footer ends with its leader epoch, since no segment spans two. */
    private long findEndOffset(DeferredDeletion deletion) {
        return deletion.endOffset() != DeferredDeletion.UNKNOWN_END_OFFSET
                ? deletion.endOffset()
                : epochs.stream()
                        .mapToLong(EpochStart::startOffset)
                        .filter(offset -> offset > deletion.object().startOffset())
                        .findFirst()
                        .orElse(DeferredDeletion.UNKNOWN_END_OFFSET);
    }

    /** Returns whether the chain has passed a detached object, and lacks none of the retained records that it may have. */
    private boolean isRedundant(DeferredDeletion deletion) {
        long startOffset = deletion.object().startOffset();
        boolean isPassed = deletion.endOffset() == DeferredDeletion.UNKNOWN_END_OFFSET
                ? startOffset < endOffset
                : deletion.endOffset() <= endOffset;
        Stream<OffsetRange> placeholders = segments.stream()
                .filter(segment -> !segment.hasFooter())
                .map(segment -> new OffsetRange(segment.startOffset(), segment.endOffset()));
        return !deletion.isForFailedPut()
                && isPassed
                && Stream.concat(Stream.concat(gaps.stream(), damagedRanges.stream()), placeholders)
                        .noneMatch(range -> range.startOffset() < findEndOffset(deletion)
                                && Math.max(startOffset, retainedStartOffset) < range.endOffset());
    }

    private void queueDeferredDeletions(Predicate<DeferredDeletion> isDue) {
        deferredDeletions.stream()
                .filter(isDue)
                .forEach(deletion -> deletionSink.accept(new SingleObject(deletion.object()), Reason.DEFERRED));
        deferredDeletions = removeElements(deferredDeletions, isDue);
    }

    /** Removes what lies wholly below {@code offset}. Page entries up to {@code retainedStartOffset} were queued before. */
    private void removeEntriesBelow(long offset, Reason reason) {
        for (PageReference page : pages) {
            if (page.startOffset() < offset && retainedStartOffset < offset) {
                deletionSink.accept(new PageEntries(page, retainedStartOffset, offset), reason);
            }
            if (page.endOffset() <= offset) {
                deletionSink.accept(new SingleObject(page.toUpload()), reason);
            }
        }
        for (RemoteSegment segment : segments) {
            if (segment.endOffset() <= offset) {
                deletionSink.accept(new SingleObject(segment.toUpload()), reason);
            }
        }
        pages = removeElements(pages, page -> page.endOffset() <= offset);
        segments = removeElements(segments, segment -> segment.endOffset() <= offset);
        gaps = removeElements(gaps, gap -> gap.endOffset() <= offset);
        int firstIndex = 0;
        while (firstIndex + 1 < epochs.size() && epochs.get(firstIndex + 1).startOffset() <= offset) {
            firstIndex++;
        }
        if (firstIndex > 0) {
            epochs = List.copyOf(epochs.subList(firstIndex, epochs.size()));
        }
    }

    private void requireChainEnd(long startOffset) {
        if (startOffset != endOffset) {
            throw new IllegalStateException(
                    "Cannot extend the remote chain: startOffset=%d differs from remoteEndOffset=%d"
                            .formatted(startOffset, endOffset));
        }
    }

    private static <T> List<T> appendElement(List<T> list, T element) {
        return Stream.concat(list.stream(), Stream.of(element)).toList();
    }

    /** Returns {@code list} itself if no element matches. */
    private static <T> List<T> removeElements(List<T> list, Predicate<T> isRemoved) {
        return list.stream().anyMatch(isRemoved)
                ? list.stream().filter(isRemoved.negate()).toList()
                : list;
    }
}
