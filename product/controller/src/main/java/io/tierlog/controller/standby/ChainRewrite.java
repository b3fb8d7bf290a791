package io.tierlog.controller.standby;

import io.tierlog.common.EpochStart;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.CompactionState;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.OpenUpload;
import io.tierlog.metadata.PageReference;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RemoteSegment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** The chain with which one partition enters the promoted generation. It lists only objects that the replica has. */
final class ChainRewrite {
    /** The size of the pages that leaders write. */
    private static final int PAGE_ENTRY_COUNT = 2048;

    /**
     * @param detachedSegments those above the end of {@code log}
     * @param replacedObjects the originals of the copies
     */
    record Result(RemoteLog log, List<RemoteSegment> detachedSegments, List<OpenUpload> replacedObjects) {}

    private final MetadataImage image;
    private final PartitionId partitionId;
    private final RemoteLog log;
    private final PartitionPlan plan;
    private final ChainSurvey chain;
    private final boolean expectsDeletions;

    /** With {@code expectsDeletions}, the chain also avoids every object that the old site deletes by itself, except for age. */
    ChainRewrite(MetadataImage image, PartitionId partitionId, PartitionPlan plan, boolean expectsDeletions) {
        this.image = image;
        this.partitionId = partitionId;
        this.log = Objects.requireNonNull(image.getPartition(partitionId)).remoteLog();
        this.plan = plan;
        this.chain = plan.chain();
        this.expectsDeletions = expectsDeletions;
    }

    PartitionId getPartitionId() {
        return partitionId;
    }

    List<RemoteSegment> listSegmentsToCopy() {
        return chain.segments().stream().filter(this::needsCopy).toList();
    }

    /** {@code copies} has the result of {@link ObjectCopier#copySegment} for each of {@link #listSegmentsToCopy}. */
    Result rewriteChain(ObjectCopier copier, Map<RemoteSegment, RemoteSegment> copies)
            throws IOException, InterruptedException {
        List<OpenUpload> replacedObjects = new ArrayList<>();
        List<RemoteSegment> entries = new ArrayList<>();
        List<RemoteSegment> detachedSegments = new ArrayList<>();
        for (RemoteSegment original : chain.segments()) {
            RemoteSegment entry = copies.getOrDefault(original, original);
            if (!entry.equals(original)) {
                replacedObjects.add(original.toUpload());
            }
            (entry.startOffset() < plan.chainEndOffset() ? entries : detachedSegments).add(entry);
        }
        long pagedEndOffset = log.pages().isEmpty() ? 0 : log.pages().getLast().endOffset();
        List<PageReference> pages = new ArrayList<>(log.pages());
        if (expectsDeletions || hasOtherEntries()) {
            List<PageReference> replacedPages = pages.subList(chain.keptPages().size(), pages.size());
            replacedPages.forEach(page -> replacedObjects.add(page.toUpload()));
            replacedPages.clear();
            for (List<RemoteSegment> pageEntries : entries.stream()
                    .filter(entry -> entry.endOffset() <= pagedEndOffset)
                    .gather(Gatherers.windowFixed(PAGE_ENTRY_COUNT))
                    .toList()) {
                pages.add(copier.writePage(partitionId, pageEntries, log.getRetainedStartOffset()));
            }
        }
        return new Result(buildLog(pages, entries, pagedEndOffset), detachedSegments, replacedObjects);
    }

    /** The old site aborts uncommitted uploads, and the metadata may have queued a substitute for deletion. */
    private boolean needsCopy(RemoteSegment entry) {
        if (chain.substituteIds().contains(entry.segmentId())) {
            return expectsDeletions
                    || entry.isCompacted()
                    || entry.startOffset() < log.endOffset()
                    || image.deletionQueue().abortedObjectIds().contains(entry.segmentId());
        }
        return expectsDeletions
                && entry.hasFooter()
                && !log.isDiscarded(entry)
                && !ChainSearch.hasStableSegments(Objects.requireNonNull(image.getTopic(partitionId.topicId())));
    }

    private RemoteLog buildLog(List<PageReference> pages, List<RemoteSegment> entries, long pagedEndOffset) {
        long endOffset = plan.chainEndOffset();
        List<OffsetRange> holes = plan.lostRanges().stream()
                .filter(range -> range.startOffset() < endOffset)
                .toList();
        return log.withChanges(changed -> {
            changed.endOffset = endOffset;
            changed.pages = List.copyOf(pages);
            changed.segments = entries.stream()
                    .filter(entry -> entry.endOffset() > pagedEndOffset)
                    .toList();
            changed.epochs = listEpochs(entries);
            changed.gaps = Stream.concat(log.gaps().stream(), holes.stream())
                    .sorted(Comparator.comparingLong(OffsetRange::startOffset))
                    .toList();
            if (!holes.isEmpty()) {
                changed.recordLostObject(holes.getLast().endOffset());
            }
            if (log.savedProducers() != null && log.savedProducers().endOffset() != endOffset) {
                changed.savedProducers = null;
            }
            if (log.compaction() != null || entries.stream().anyMatch(RemoteSegment::isCompacted)) {
                changed.compaction = hasOtherEntries() ? restartCompaction(entries) : log.compaction();
            }
        });
    }

    /** Returns whether the chain differs from the committed one other than by further segments. */
    private boolean hasOtherEntries() {
        return !chain.missingObjects().isEmpty()
                || chain.segments().stream()
                        .anyMatch(entry ->
                                entry.isCompacted() && chain.substituteIds().contains(entry.segmentId()));
    }

    /** A substitute may have records that a pass had removed, so no offset counts as clean. */
    private CompactionState restartCompaction(List<RemoteSegment> entries) {
        long compactedEndOffset = entries.stream()
                .filter(RemoteSegment::isCompacted)
                .mapToLong(RemoteSegment::endOffset)
                .reduce(0, Math::max);
        return new CompactionState(log.getCompaction().replacementCount(), compactedEndOffset, 0, List.of(), null);
    }

    private List<EpochStart> listEpochs(List<RemoteSegment> entries) {
        List<EpochStart> epochs = new ArrayList<>(log.epochs());
        if (plan.chainEndOffset() < log.endOffset()) {
            epochs.removeIf(epoch -> epoch.startOffset() >= plan.chainEndOffset());
        }
        for (RemoteSegment entry : entries) {
            if (entry.startOffset() >= log.endOffset()
                    && !entry.isCompacted()
                    && (epochs.isEmpty() || epochs.getLast().epoch() < entry.dataEpoch())) {
                epochs.add(new EpochStart(entry.dataEpoch(), entry.startOffset()));
            }
        }
        return List.copyOf(epochs);
    }
}
