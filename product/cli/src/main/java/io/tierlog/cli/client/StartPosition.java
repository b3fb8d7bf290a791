package io.tierlog.cli.client;

import io.tierlog.cli.support.CommandException;
import io.tierlog.cli.support.Timestamps;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/** A position in each partition: {@code offset} if it is not null, otherwise the answer of ListOffsets for {@code timestamp}. */
record StartPosition(long timestamp, @Nullable Long offset) {
    static final String SYNTAX = "earliest, latest, an offset, or " + Timestamps.SYNTAX;

    static StartPosition parsePosition(String text) {
        if (text.equalsIgnoreCase("earliest")) {
            return new StartPosition(ListOffsetsRequest.EARLIEST_TIMESTAMP, null);
        }
        if (text.equalsIgnoreCase("latest")) {
            return new StartPosition(ListOffsetsRequest.LATEST_TIMESTAMP, null);
        }
        if (text.matches("\\d{1,18}")) {
            return new StartPosition(ListOffsetsRequest.EARLIEST_TIMESTAMP, Long.valueOf(text));
        }
        long timestampMs = Timestamps.parseTimestampMs(text)
                .orElseThrow(() -> new CommandLine.TypeConversionException("'" + text + "' is not " + SYNTAX));
        return new StartPosition(timestampMs, null);
    }

    /**
     * A time after the last record selects the end of the partition. An offset outside the partition is an error.
     *
     * @param endOffsets read before this call, so that a record that arrives in between is not skipped
     */
    Map<TopicPartition, Long> resolveOffsets(OffsetLookup lookup, Map<TopicPartition, Long> endOffsets)
            throws ExecutionException, InterruptedException {
        Map<TopicPartition, Long> offsets = lookup.listProvenOffsets(endOffsets.keySet(), timestamp);
        endOffsets.forEach(offsets::putIfAbsent);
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

    /** Like {@link #resolveOffsets}, for the end of a range: no result exceeds {@code endOffsets}, and any offset is valid. */
    Map<TopicPartition, Long> resolveEndOffsets(OffsetLookup lookup, Map<TopicPartition, Long> endOffsets)
            throws ExecutionException, InterruptedException {
        Map<TopicPartition, Long> offsets = offset == null ? resolveOffsets(lookup, endOffsets) : new HashMap<>();
        endOffsets.forEach((partition, endOffset) ->
                offsets.merge(partition, offset == null ? endOffset : Math.min(offset, endOffset), Math::min));
        return offsets;
    }

    static final class Converter implements CommandLine.ITypeConverter<StartPosition> {
        @Override
        public StartPosition convert(String text) {
            return parsePosition(text);
        }
    }
}
