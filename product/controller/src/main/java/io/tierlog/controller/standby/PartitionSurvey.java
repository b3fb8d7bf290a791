package io.tierlog.controller.standby;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a promotion would keep of one partition. All end offsets are exclusive.
 *
 * @param replayStartOffset where the restored chain ends, and the recovery continues
 * @param endOffset the end of the last served record. Whatever the old site has accepted from there on is lost
 * @param lostRanges the offsets below {@code endOffset} that no object continues, and that become gaps
 * @param knownEndOffset the end of the records that the replica shows to have existed, and at least {@code endOffset}
 * @param exportableRanges the lost offsets that tail objects beyond a missing one hold
 * @param missingKeys the objects that the replica's metadata lists, but that the replica lacks. Other objects may have their records
 */
public record PartitionSurvey(
        PartitionId partitionId,
        String topic,
        long replayStartOffset,
        long endOffset,
        List<OffsetRange> lostRanges,
        long knownEndOffset,
        List<OffsetRange> exportableRanges,
        List<String> missingKeys) {

    /** Returns all offsets that are known to be lost. */
    public List<OffsetRange> listKnownLosses() {
        return OffsetRange.mergeRanges(
                Stream.concat(lostRanges.stream(), Stream.of(new OffsetRange(endOffset, knownEndOffset)))
                        .toList());
    }

    public String formatName() {
        return topic + "-" + partitionId.index();
    }

    public PartitionSurvey withLoss(long newEndOffset, List<OffsetRange> newLostRanges, long newKnownEndOffset) {
        return new PartitionSurvey(
                partitionId,
                topic,
                replayStartOffset,
                newEndOffset,
                newLostRanges,
                newKnownEndOffset,
                exportableRanges,
                missingKeys);
    }
}
