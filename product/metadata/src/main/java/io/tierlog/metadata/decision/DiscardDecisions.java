package io.tierlog.metadata.decision;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.TailExtent;
import io.tierlog.metadata.TailStream;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;

/** The requests of {@code partition discard}, with which an operator gives up records that the cluster would wait for or keep. */
final class DiscardDecisions {
    private final PendingEntry entry;
    private final Elections elections;

    DiscardDecisions(PendingEntry entry, Elections elections) {
        this.entry = entry;
        this.elections = elections;
    }

    void discardObject(ControllerRequest.DiscardObject request) {
        PartitionId partitionId = request.partitionId();
        OffsetRange offsets = request.offsets();
        RemoteLog log = entry.requirePartition(partitionId).remoteLog();
        if (log.gaps().contains(offsets)) {
            return;
        }
        if (!mayBeEntry(log, offsets)) {
            throw new RequestException(
                    Errors.INVALID_REQUEST,
                    "No segment object of partition %s has the offsets [%d, %d)"
                            .formatted(partitionId, offsets.startOffset(), offsets.endOffset()));
        }
        HoldDecisions.requireNoHoldBelow(
                entry.requireTopic(partitionId.topicId()), partitionId.index(), offsets.endOffset());
        entry.addRecord(new MetadataRecord.ObjectDiscarded(partitionId, offsets));
        removeFromSealedExtents(partitionId, log);
        Partition partition = entry.requirePartition(partitionId);
        if (partition.state().hasWritableLeader()) {
            // A new leader epoch restarts whatever waits for the object, such as the load of a coordinator.
            PartitionChange change = new PartitionChange(partitionId, partition);
            change.electLeader(partition.state().leaderId());
            elections.completeChange(change);
        }
    }

    /** Otherwise the new gap would keep these streams, like that of a recovery which has skipped their records. */
    private void removeFromSealedExtents(PartitionId partitionId, RemoteLog previousLog) {
        MetadataImage image = entry.getImage();
        for (TailStream stream : image.tail().streams().values()) {
            List<TailExtent> extents = stream.extents().stream()
                    .flatMap(
                            extent -> extent.partitionId().equals(partitionId) && !extent.overlapsLostRange(previousLog)
                                    ? extent.skipDiscardedRecords(image).stream()
                                    : Stream.of(extent))
                    .toList();
            if (stream.trimSequence() < stream.endSequence() && !extents.equals(stream.extents())) {
                entry.addRecord(new MetadataRecord.TailStreamChanged(stream.withSeal(
                        stream.endSequence(), extents, stream.lacksLastObject(), stream.statusTimeMs())));
            }
        }
    }

    ControllerRequest.DiscardedTail discardTail(ControllerRequest.DiscardTail request) {
        RemoteLog log = entry.requirePartition(request.partitionId()).remoteLog();
        List<OffsetRange> ranges = new ArrayList<>();
        List<MetadataRecord> records = new ArrayList<>();
        for (TailStream stream : entry.getImage().tail().streams().values()) {
            if (stream.trimSequence() >= stream.endSequence()) {
                continue;
            }
            List<TailExtent> keptExtents = new ArrayList<>();
            for (TailExtent extent : stream.extents()) {
                // A recovery may still need an extent that ends above the remote chain.
                if (extent.partitionId().equals(request.partitionId())
                        && extent.end().endOffset() <= log.endOffset()
                        && extent.overlapsLostRange(log)) {
                    ranges.addAll(listLostOffsets(extent, log));
                } else {
                    keptExtents.add(extent);
                }
            }
            if (!request.validateOnly() && keptExtents.size() < stream.extents().size()) {
                records.add(new MetadataRecord.TailStreamChanged(stream.withSeal(
                        stream.endSequence(),
                        List.copyOf(keptExtents),
                        stream.lacksLastObject(),
                        stream.statusTimeMs())));
            }
        }
        for (OffsetRange range : ranges) {
            HoldDecisions.requireNoHoldBelow(
                    entry.requireTopic(request.partitionId().topicId()),
                    request.partitionId().index(),
                    range.endOffset());
        }
        records.forEach(entry::addRecord);
        return new ControllerRequest.DiscardedTail(List.copyOf(ranges));
    }

    private static List<OffsetRange> listLostOffsets(TailExtent extent, RemoteLog log) {
        return log.listLostRanges().stream()
                .map(gap -> new OffsetRange(
                        Math.max(gap.startOffset(), extent.startOffset()),
                        Math.min(gap.endOffset(), extent.end().endOffset())))
                .filter(range -> range.startOffset() < range.endOffset())
                .toList();
    }

    /** The controller does not know the entries inside a page. */
    private static boolean mayBeEntry(RemoteLog log, OffsetRange offsets) {
        long startOffset = offsets.startOffset();
        long endOffset = offsets.endOffset();
        return startOffset < endOffset
                && log.gaps().stream().noneMatch(gap -> gap.startOffset() < endOffset && startOffset < gap.endOffset())
                && (log.segments().stream()
                                .anyMatch(segment ->
                                        segment.startOffset() == startOffset && segment.endOffset() == endOffset)
                        || log.pages().stream()
                                .anyMatch(page -> page.startOffset() <= startOffset && endOffset <= page.endOffset()));
    }
}
