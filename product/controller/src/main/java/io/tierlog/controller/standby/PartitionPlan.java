package io.tierlog.controller.standby;

import io.tierlog.common.OffsetRange;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.TailExtent;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * How a promotion continues one partition. The restored chain ends at the first hole that tail objects can fill. The recovery replays
 * them from there, attaches the later segments, and replays what follows those.
 *
 * @param chainEndOffset the end of the restored chain
 * @param replayRanges what the recovery takes from tail objects
 * @param lostRanges the offsets below {@code endOffset} that become gaps
 * @param endOffset where the last gap starts
 */
record PartitionPlan(
        ChainSurvey chain,
        long chainEndOffset,
        List<OffsetRange> replayRanges,
        List<OffsetRange> lostRanges,
        long endOffset) {

    /** {@code tailExtents} are in the order of their start offsets. */
    static PartitionPlan planRecovery(RemoteLog log, ChainSurvey chain, List<TailExtent> tailExtents) {
        List<OffsetRange> coveredRanges = OffsetRange.mergeRanges(Stream.concat(
                        log.gaps().stream(),
                        chain.segments().stream()
                                .map(segment -> new OffsetRange(segment.startOffset(), segment.endOffset())))
                .toList());
        long objectEndOffset =
                coveredRanges.stream().mapToLong(OffsetRange::endOffset).reduce(chain.startOffset(), Math::max);
        List<OffsetRange> holes = new OffsetRange(chain.startOffset(), objectEndOffset).subtractRanges(coveredRanges);
        // A recovery can attach neither a gap nor a compacted object.
        long minChainEndOffset = LongStream.concat(
                        log.gaps().stream().mapToLong(OffsetRange::endOffset),
                        chain.segments().stream()
                                .filter(RemoteSegment::isCompacted)
                                .mapToLong(RemoteSegment::endOffset))
                .reduce(0, Math::max);
        long chainEndOffset = holes.stream()
                .mapToLong(OffsetRange::startOffset)
                .filter(offset ->
                        offset >= minChainEndOffset && TailExtent.findContiguousEndOffset(tailExtents, offset) > offset)
                .findFirst()
                .orElse(objectEndOffset);
        long replayEndOffset = TailExtent.findContiguousEndOffset(tailExtents, chainEndOffset);
        long attachedEndOffset = Math.max(replayEndOffset, objectEndOffset);
        long endOffset = TailExtent.findContiguousEndOffset(tailExtents, attachedEndOffset);
        List<OffsetRange> replayRanges = OffsetRange.mergeRanges(List.of(
                new OffsetRange(chainEndOffset, replayEndOffset), new OffsetRange(attachedEndOffset, endOffset)));
        List<OffsetRange> lostRanges = holes.stream()
                .flatMap(hole -> hole.subtractRanges(replayRanges).stream())
                .toList();
        return new PartitionPlan(chain, chainEndOffset, replayRanges, lostRanges, endOffset);
    }

    /** Returns the parts of {@code extent} that the recovery replays. */
    List<TailExtent> selectReplayedRecords(TailExtent extent) {
        return replayRanges.stream()
                .filter(extent.getOffsets()::overlapsRange)
                .map(range -> new TailExtent(
                        extent.partitionId(), Math.max(extent.startOffset(), range.startOffset()), extent.end()))
                .toList();
    }

    /** Returns the parts of {@code offsets} that lie in the gaps of this plan. */
    List<OffsetRange> selectUnservedOffsets(OffsetRange offsets) {
        return offsets.subtractRanges(new OffsetRange(0, endOffset).subtractRanges(lostRanges));
    }
}
