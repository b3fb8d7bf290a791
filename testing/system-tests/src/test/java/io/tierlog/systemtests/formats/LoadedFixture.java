package io.tierlog.systemtests.formats;

import io.tierlog.systemtests.formats.FormatFixture.Event;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The contents of a data set of three brokers and three controllers that stopped under load. Stored archives depend on these values. */
final class LoadedFixture {
    static final Path DIRECTORY = FormatFixture.DIRECTORY.resolveSibling("formats-under-load");
    static final String ACKNOWLEDGEMENTS_FILE = "acknowledgements.json";
    static final int NODE_COUNT = 3;

    /** Each has the records of {@link FormatFixture#createEvents}. From feature level 2 on, the topic has {@code remote.ack.enable}. */
    static final List<TopicPartition> EVENT_PARTITIONS = listPartitions("events", 3);

    /** Has {@link #GAP_RECORD_COUNT} records on each side of a gap. */
    static final TopicPartition GAP_PARTITION = new TopicPartition("gap", 0);

    static final int GAP_RECORD_COUNT = 20;

    /** Each transaction writes its number to both, and commits it as an offset of {@link #TRANSACTION_GROUP_ID}. */
    static final List<TopicPartition> TRANSACTION_PARTITIONS = listPartitions("transactions", 2);

    static final String TRANSACTION_GROUP_ID = "invoicing";

    /**
     * What the clients were told before the stop. One later request of each client may have taken effect too.
     *
     * @param eventCounts by index in {@link #EVENT_PARTITIONS}
     * @param groupOffset of {@link FormatFixture#GROUP_ID}, in the first of {@link #EVENT_PARTITIONS}
     * @param level2 null for a release of feature level 1
     */
    record Acknowledgements(
            List<Integer> eventCounts,
            long gapEndOffset,
            long groupOffset,
            @Nullable Level2Acknowledgements level2) {}

    /**
     * @param transactionCount the transactions that have ended; see {@link FormatFixture#isCommitted}
     * @param transactionOffsets the offsets of the records, by index in {@link #TRANSACTION_PARTITIONS} and by transaction number
     * @param holdsJson the output of {@code hold list --json}
     */
    record Level2Acknowledgements(
            int transactionCount, List<List<Long>> transactionOffsets, int compactedCount, String holdsJson) {}

    private LoadedFixture() {}

    /** Returns the records of {@link #GAP_PARTITION}. */
    static List<Event> createGapEvents(long gapEndOffset) {
        return FormatFixture.createEvents(GAP_PARTITION, 0, 2 * GAP_RECORD_COUNT).stream()
                .map(event -> new Event(
                        event.offset() + (event.offset() < GAP_RECORD_COUNT ? 0 : gapEndOffset - GAP_RECORD_COUNT),
                        event.timestampMs(),
                        event.key(),
                        event.value(),
                        event.header()))
                .toList();
    }

    private static List<TopicPartition> listPartitions(String topic, int partitionCount) {
        return IntStream.range(0, partitionCount)
                .mapToObj(index -> new TopicPartition(topic, index))
                .toList();
    }
}
