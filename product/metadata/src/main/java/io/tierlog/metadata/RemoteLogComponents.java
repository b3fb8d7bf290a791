package io.tierlog.metadata;

import io.tierlog.common.EpochStart;
import io.tierlog.common.OffsetRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The mutable components of a {@link RemoteLog}, from which every changed copy is built, so that no caller lists the components that it
 * keeps. Owned by one thread.
 */
public class RemoteLogComponents {
    public long logStartOffset;
    public long endOffset;
    public List<PageReference> pages = List.of();
    public List<RemoteSegment> segments = List.of();
    public List<EpochStart> epochs = List.of();
    public List<OffsetRange> gaps = List.of();
    public List<OpenUpload> openUploads = List.of();
    public List<RemoteSegment> detachedSegments = List.of();
    public long supersededOffset;
    public long reservedEndOffset = RemoteLog.NO_RESERVATION;
    public List<HiddenRange> hiddenRanges = List.of();
    public @Nullable CompactionState compaction;
    public long holeEndOffset;
    public List<OffsetRange> damagedRanges = List.of();
    public long undeletedEndOffset;
    public long lostEndOffset;
    public long lostUploadEndOffset;
    public @Nullable SavedProducers savedProducers;
    public List<DeferredDeletion> deferredDeletions = List.of();
    public long firstOffset;

    /** Starts with the components of {@link RemoteLog#EMPTY}. */
    public RemoteLogComponents() {}

    public RemoteLogComponents(RemoteLog log) {
        logStartOffset = log.logStartOffset();
        endOffset = log.endOffset();
        pages = log.pages();
        segments = log.segments();
        epochs = log.epochs();
        gaps = log.gaps();
        openUploads = log.openUploads();
        detachedSegments = log.detachedSegments();
        supersededOffset = log.supersededOffset();
        reservedEndOffset = log.reservedEndOffset();
        hiddenRanges = log.hiddenRanges();
        compaction = log.compaction();
        holeEndOffset = log.holeEndOffset();
        damagedRanges = log.damagedRanges();
        undeletedEndOffset = log.undeletedEndOffset();
        lostEndOffset = log.lostEndOffset();
        lostUploadEndOffset = log.lostUploadEndOffset();
        savedProducers = log.savedProducers();
        deferredDeletions = log.deferredDeletions();
        firstOffset = log.firstOffset();
    }

    /** Makes an empty chain begin at {@code offset}. */
    void startChain(long offset) {
        firstOffset = offset;
        logStartOffset = offset;
        endOffset = offset;
    }

    /** Notes a gap that ends at {@code gapEndOffset} below surviving objects, and whose records had reached the bucket. */
    public void recordLostObject(long gapEndOffset) {
        if (gapEndOffset > supersededOffset) {
            holeEndOffset = Math.max(holeEndOffset, gapEndOffset);
            lostEndOffset = Math.max(lostEndOffset, gapEndOffset);
            lostUploadEndOffset = Math.max(lostUploadEndOffset, gapEndOffset);
        }
    }

    public RemoteLog buildRemoteLog() {
        return new RemoteLog(
                logStartOffset,
                endOffset,
                pages,
                segments,
                epochs,
                gaps,
                openUploads,
                detachedSegments,
                supersededOffset,
                reservedEndOffset,
                hiddenRanges,
                compaction,
                holeEndOffset,
                damagedRanges,
                undeletedEndOffset,
                lostEndOffset,
                lostUploadEndOffset,
                savedProducers,
                deferredDeletions,
                firstOffset);
    }
}
