package io.tierlog.systemtests.formats;

import io.tierlog.systemtests.harness.Programs;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

    // The following exist from feature level 2 on.

    /** Only in the bucket. Each transaction has one record, its number, and ends in the following segment. */
    static final TopicPartition REMOTE_TRANSACTIONS = new TopicPartition("remote-transactions", 0);

    /** The same transactions in an open segment, followed by one that was open at the SIGKILL. */
    static final TopicPartition LOCAL_TRANSACTIONS = new TopicPartition("local-transactions", 0);

    /** The key of a record is its offset modulo {@link #COMPACTED_KEY_COUNT}, and the value its offset. */
    static final TopicPartition COMPACTED_PARTITION = new TopicPartition("compacted", 0);

    /** Its topic is deleted, and can be undeleted. */
    static final TopicPartition DELETED_PARTITION = new TopicPartition("deleted", 0);

    static final String TRANSACTIONAL_ID = "invoices";
    static final int TRANSACTION_COUNT = 60;
    static final int COMPACTED_KEY_COUNT = 10;

    /** Covers all of {@link #LOCAL_PARTITION}. */
    static final String HOLD_NAME = "case-17";

    /** One record; {@code header} is the value of {@link #HEADER_KEY}. */
    record Event(long offset, long timestampMs, String key, String value, String header) {}

    private FormatFixture() {}

    /** Returns the file names, oldest release first. */
    static List<String> listArchives() {
        return Stream.of(DIRECTORY.toFile().list()).sorted().toList();
    }

    static void unpackArchive(String archive, Path outputDirectory) throws Exception {
        Programs.runProgram("", "tar", "-xzf", DIRECTORY.resolve(archive).toString(), "-C", outputDirectory.toString())
                .requireSuccess();
    }

    static boolean isCommitted(int transactionNumber) {
        return transactionNumber % 3 != 1;
    }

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
