package io.tierlog.cli.standby;

import io.tierlog.cli.support.TextTable;
import io.tierlog.common.OffsetRange;
import io.tierlog.controller.standby.PartitionSurvey;
import io.tierlog.metadata.Topic;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The text that shows, for each partition, what a promotion keeps and loses. */
final class LossReport {
    private LossReport() {}

    static String formatText(List<PartitionSurvey> partitions) {
        TextTable table = new TextTable("PARTITION", "KEPT BELOW", "KNOWN TO BE LOST", "EXPORTABLE");
        partitions.forEach(partition -> table.addRow(
                partition.formatName(),
                partition.endOffset(),
                formatRanges(partition.listKnownLosses()),
                formatRanges(partition.exportableRanges())));
        List<OffsetRange> losses = partitions.stream()
                .flatMap(partition -> partition.listKnownLosses().stream())
                .toList();
        return table
                + partitions.stream()
                        .flatMap(partition -> partition.missingKeys().stream())
                        .map("The replica is missing the object %s\n"::formatted)
                        .collect(Collectors.joining())
                + (partitions.stream().anyMatch(LossReport::mayLackCheckpoint)
                        ? "A segment of %s is lost. If it has a checkpoint, groups lose older commits too.\n"
                                .formatted(Topic.OFFSETS_TOPIC_NAME)
                        : "")
                + "%d offsets in %d of %d partitions are known to be lost."
                        .formatted(
                                losses.stream()
                                        .mapToLong(OffsetRange::countOffsets)
                                        .sum(),
                                partitions.stream()
                                        .filter(partition ->
                                                !partition.listKnownLosses().isEmpty())
                                        .count(),
                                partitions.size());
    }

    /** Returns the inclusive bounds of {@code ranges}, or null if there is none. */
    static @Nullable String formatRanges(List<OffsetRange> ranges) {
        return ranges.isEmpty()
                ? null
                : ranges.stream()
                        .map(range -> range.startOffset() + "-" + (range.endOffset() - 1))
                        .collect(Collectors.joining(","));
    }

    private static boolean mayLackCheckpoint(PartitionSurvey partition) {
        return partition.topic().equals(Topic.OFFSETS_TOPIC_NAME)
                && !partition.missingKeys().isEmpty()
                && !partition.listKnownLosses().isEmpty();
    }
}
