package io.tierlog.cli.standby;

import io.tierlog.cli.support.TextTable;
import io.tierlog.common.OffsetRange;
import io.tierlog.controller.standby.PartitionSurvey;
import io.tierlog.controller.standby.PromotionRecord;
import io.tierlog.controller.standby.TornTransactions;
import io.tierlog.metadata.PartitionState;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@code standby promote}.
 *
 * @param fenceFailure why the old site is not fenced, or null
 * @param complete whether the replica was proven to have all that the fenced old bucket has
 * @param lossless see {@link PromotionRecord#lossless}
 * @param lossTimeMs see {@link PromotionRecord#lossTimeMs}
 */
record PromotionReport(
        UUID clusterId,
        int generation,
        boolean fenced,
        @Nullable String fenceFailure,
        boolean complete,
        boolean lossless,
        long lossTimeMs,
        List<PartitionSurvey> partitions,
        List<UUID> unknownTopicIds,
        List<TornTransactions.Producer> tornTransactions) {

    /** Returns {@code planned} with the gaps that its recovery has recorded. They are larger if a tail object was deleted meanwhile. */
    static PartitionSurvey applyGaps(PartitionSurvey planned, List<OffsetRange> gaps) {
        long resumeOffset = planned.endOffset() + PartitionState.OFFSET_CEILING_DISTANCE;
        long endOffset = gaps.stream()
                .filter(gap -> gap.endOffset() == resumeOffset)
                .mapToLong(OffsetRange::startOffset)
                .reduce(planned.endOffset(), Math::min);
        List<OffsetRange> lostRanges = Stream.concat(
                        planned.lostRanges().stream(),
                        gaps.stream().filter(gap -> gap.startOffset() >= planned.replayStartOffset()))
                .filter(range -> range.endOffset() <= endOffset)
                .toList();
        return planned.withLoss(endOffset, OffsetRange.mergeRanges(lostRanges), planned.knownEndOffset());
    }

    String formatText() {
        List<String> lines = new ArrayList<>(List.of(LossReport.formatText(partitions)));
        if (complete && !lossless) {
            lines.add("Topics with remote.ack.enable=false also lose what had not reached the old bucket.");
        } else if (!complete) {
            lines.add("Whatever the old site has accepted from the offsets under KEPT BELOW on is lost too%s."
                    .formatted(
                            lossTimeMs == 0
                                    ? ""
                                    : ". Apart from the offsets above, the replica has what reached the old bucket before "
                                            + Instant.ofEpochMilli(lossTimeMs)));
            lines.add("'tierlog standby export' prints the lost records that the replica has or still gets.");
        }
        unknownTopicIds.forEach(topicId -> lines.add(
                "Warning: the replica has records, but no metadata, of the topic with the id %s. Export them by that id."
                        .formatted(topicId)));
        if (!tornTransactions.isEmpty()) {
            TextTable table = new TextTable("TRANSACTIONAL ID", "PRODUCER ID", "PARTITION OR GROUP", "OFFSETS");
            for (TornTransactions.Producer producer : tornTransactions) {
                producer.offsets()
                        .forEach((partition, offsets) -> table.addRow(
                                producer.transactionalId(),
                                producer.producerId(),
                                partition,
                                LossReport.formatRanges(List.of(offsets))));
                producer.groups()
                        .forEach(group -> table.addRow(
                                producer.transactionalId(), producer.producerId(), "group " + group, null));
            }
            lines.add("\nThese transactions may be torn: their other parts can be lost.\n" + table);
        }
        lines.add("Promoted cluster %s as generation %d. Its partitions accept writes, above a gap of 2^40 offsets."
                .formatted(clusterId, generation));
        lines.add(fenced ? "The old site is fenced. Stop its nodes all the same." : """
                The old site is NOT fenced: %s.
                It accepts writes again if it returns, and no consumer of this site gets them. Keep its nodes stopped and its clients away.
                Run this command again when its bucket is reachable.""".formatted(fenceFailure));
        lines.add("""
                Next:
                1. Point the clients to this site, and restart transactional producers.
                2. Stop the replication from the old bucket%s.
                3. Run 'tierlog verify', then 'tierlog enable-deletion'.""".formatted(complete ? "" : " once it has delivered the rest, and that of deletions at once"));
        return String.join("\n", lines);
    }
}
