package io.tierlog.systemtests.formats;

import io.tierlog.systemtests.harness.Programs;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** The contents of a stored data set. Stored archives depend on these values, so they must not change. */
final class FormatFixture {
    static final Path DIRECTORY = Programs.REPOSITORY_ROOT.resolve("testing/system-tests/src/test/resources/formats");

    /** Small WAL files. */
    static final Map<String, String> NODE_SETTINGS = Map.of("shard.count", "2", "local.capacity.bytes", "200000000");

    /** Only in the bucket, with enough segments for a manifest page. */
    static final TopicPartition REMOTE_PARTITION = new TopicPartition("remote", 0);

    /** Closed segments in both tiers, an open segment, and a tail that was acknowledged just before a SIGKILL. */
    static final TopicPartition LOCAL_PARTITION = new TopicPartition("local", 1);

    static final int RECORD_COUNT = 300;
    static final int REMOTE_START_OFFSET = 7;
    static final String GROUP_ID = "billing";
    static final OffsetAndMetadata COMMITTED_OFFSET = new OffsetAndMetadata(42, "metadata");
    static final String HEADER_KEY = "source";

    /** One record; {@code header} is the value of {@link #HEADER_KEY}. */
    record Event(long offset, long timestampMs, String key, String value, String header) {}

    private FormatFixture() {}

    /** Returns the records of the offsets {@code [startOffset, endOffset)}. */
    static List<Event> createEvents(TopicPartition partition, int startOffset, int endOffset) {
        return IntStream.range(startOffset, endOffset)
                .mapToObj(offset -> new Event(
                        offset,
                        1_600_000_000_000L + 1000L * offset,
                        offset % 7 == 0 ? null : "key-" + offset,
                        offset % 11 == 0 ? null : createValue(offset),
                        partition + "@" + offset))
                .toList();
    }

    private static String createValue(int offset) {
        return new Random(offset)
                .longs(4)
                .mapToObj(Long::toHexString)
                .collect(Collectors.joining())
                .repeat(4);
    }
}
