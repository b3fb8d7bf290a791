package io.tierlog.cli.client;

import io.tierlog.cli.support.CommandException;
import io.tierlog.cli.support.Timestamps;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/** A position in each partition: {@code offset} if it is not null, otherwise the offset that {@code spec} selects. */
record StartPosition(OffsetSpec spec, @Nullable Long offset) {
    static final String SYNTAX = "earliest, latest, an offset, or " + Timestamps.SYNTAX;

    static StartPosition parsePosition(String text) {
        if (text.equalsIgnoreCase("earliest")) {
            return new StartPosition(OffsetSpec.earliest(), null);
        }
        if (text.equalsIgnoreCase("latest")) {
            return new StartPosition(OffsetSpec.latest(), null);
        }
        if (text.matches("\\d{1,18}")) {
            return new StartPosition(OffsetSpec.earliest(), Long.valueOf(text));
        }
        long timestampMs = Timestamps.parseTimestampMs(text)
                .orElseThrow(() -> new CommandLine.TypeConversionException("'" + text + "' is not " + SYNTAX));
        return new StartPosition(OffsetSpec.forTimestamp(timestampMs), null);
    }

    /** A time after the last record selects the end of the partition. An offset outside the partition is an error. */
    Map<TopicPartition, Long> resolveOffsets(Admin admin, List<TopicPartition> partitions)
            throws ExecutionException, InterruptedException {
        // The end is read first, so that a record that arrives between the two requests is not skipped.
        Map<TopicPartition, Long> endOffsets = PartitionOffsets.listOffsets(admin, partitions, OffsetSpec.latest());
        Map<TopicPartition, Long> offsets = PartitionOffsets.listOffsets(admin, partitions, spec);
        offsets.replaceAll((partition, selectedOffset) -> {
            long endOffset = Objects.requireNonNull(endOffsets.get(partition));
            if (offset == null) {
                return selectedOffset < 0 ? endOffset : selectedOffset;
            }
            if (offset < selectedOffset || offset > endOffset) {
                throw new CommandException("The offset %d is outside %s, which starts at %d and ends at %d"
                        .formatted(offset, partition, selectedOffset, endOffset));
            }
            return offset;
        });
        return offsets;
    }

    static final class Converter implements CommandLine.ITypeConverter<StartPosition> {
        @Override
        public StartPosition convert(String text) {
            return parsePosition(text);
        }
    }
}
