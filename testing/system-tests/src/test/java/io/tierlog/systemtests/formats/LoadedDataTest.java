package io.tierlog.systemtests.formats;

import static io.tierlog.systemtests.formats.FormatFixture.COMPACTED_KEY_COUNT;
import static io.tierlog.systemtests.formats.FormatFixture.COMPACTED_PARTITION;
import static io.tierlog.systemtests.formats.LoadedFixture.EVENT_PARTITIONS;
import static io.tierlog.systemtests.formats.LoadedFixture.GAP_PARTITION;
import static io.tierlog.systemtests.formats.LoadedFixture.NODE_COUNT;
import static io.tierlog.systemtests.formats.LoadedFixture.TRANSACTION_PARTITIONS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tierlog.systemtests.formats.FormatFixture.Event;
import io.tierlog.systemtests.formats.LoadedFixture.Acknowledgements;
import io.tierlog.systemtests.formats.LoadedFixture.Level2Acknowledgements;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** This release serves everything that a replicated cluster of an earlier release acknowledged before it was stopped or killed under load. */
class LoadedDataTest {
    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    private final ObjectMapper mapper = new ObjectMapper();

    static List<String> listArchives() {
        return FormatFixture.listArchives(LoadedFixture.DIRECTORY);
    }

    static List<String> listArchivesFromLevel2() {
        return listArchives().stream()
                .filter(archive -> !archive.startsWith("0.1.0"))
                .toList();
    }

    @ParameterizedTest
    @MethodSource("listArchives")
    void keepsEveryAcknowledgementAndAcceptsWrites(String archive) throws Exception {
        Acknowledgements expected = unpackArchive(archive);
        cluster.startNodes();
        TestClients clients = cluster.getClients();

        assertEvents(expected);
        assertThat(readGroupOffset(FormatFixture.GROUP_ID))
                .isBetween(expected.groupOffset(), expected.groupOffset() + 1);
        if (expected.level2() != null) {
            assertTransactions(expected.level2());
            assertCompactedRecords(expected.level2());
            assertHolds(expected.level2());
        }

        for (TopicPartition partition : EVENT_PARTITIONS) {
            long endOffset = clients.getOffset(partition, OffsetSpec.latest());
            assertThat(clients.produceValues(partition, List.of("new"))).containsExactly(endOffset);
        }
        assertThat(clients.produceValues(GAP_PARTITION, List.of("new")))
                .containsExactly(expected.gapEndOffset() + LoadedFixture.GAP_RECORD_COUNT);
        cluster.runCommand("flush").requireSuccess();
        cluster.runCommand("verify").requireSuccess();
        Conditions.waitUntil(
                "the cluster is healthy", () -> clients.fetchStatus().healthy());
    }

    @ParameterizedTest
    @MethodSource("listArchivesFromLevel2")
    void recoversRemoteAcknowledgementsFromTheBucketAlone(String archive) throws Exception {
        Acknowledgements expected = unpackArchive(archive);
        FormatFixture.restoreFromBucket(cluster);
        FormatFixture.recoverPartitions(cluster);

        assertEvents(expected);
        assertHolds(expected.level2());
        cluster.runCommand("verify").requireSuccess();
    }

    private void assertEvents(Acknowledgements expected) throws Exception {
        for (TopicPartition partition : EVENT_PARTITIONS) {
            int acknowledgedCount = expected.eventCounts().get(partition.partition());
            List<Event> events = FormatFixture.readEvents(cluster.getClients(), partition);
            assertThat(events.size()).as("%s", partition).isBetween(acknowledgedCount, acknowledgedCount + 1);
            assertThat(events).isEqualTo(FormatFixture.createEvents(partition, 0, events.size()));
        }
        assertThat(FormatFixture.readEvents(cluster.getClients(), GAP_PARTITION))
                .isEqualTo(LoadedFixture.createGapEvents(expected.gapEndOffset()));
    }

    /** The transaction that was in progress may be committed, but only in both partitions and with its offset. */
    private void assertTransactions(Level2Acknowledgements expected) throws Exception {
        // This ends that transaction.
        try (var producer =
                cluster.getClients().createProducer(Map.of("transactional.id", FormatFixture.TRANSACTIONAL_ID))) {
            producer.initTransactions();
        }
        long lastNumber = readGroupOffset(LoadedFixture.TRANSACTION_GROUP_ID);
        assertThat(lastNumber).isLessThanOrEqualTo(expected.transactionCount());
        List<Integer> committedNumbers = IntStream.rangeClosed(0, expected.transactionCount())
                .filter(number -> FormatFixture.isCommitted(number)
                        && (number < expected.transactionCount() || number == lastNumber))
                .boxed()
                .toList();
        assertThat(lastNumber).isEqualTo((long) committedNumbers.getLast());
        try (var clients =
                new TestClients(cluster.getBootstrapServers(), Map.of("isolation.level", "read_committed"))) {
            for (TopicPartition partition : TRANSACTION_PARTITIONS) {
                List<Long> offsets = expected.transactionOffsets().get(partition.partition());
                assertThat(clients.readPartition(partition))
                        .extracting(ConsumerRecord::offset, ConsumerRecord::value)
                        .isEqualTo(committedNumbers.stream()
                                .map(number -> tuple(offsets.get(number), number.toString()))
                                .toList());
            }
        }
    }

    /** Compaction continues, so only the last record of each key must remain. */
    private void assertCompactedRecords(Level2Acknowledgements expected) throws Exception {
        var records = cluster.getClients().readPartition(COMPACTED_PARTITION);
        long endOffset = records.getLast().offset() + 1;
        assertThat(endOffset).isBetween((long) expected.compactedCount(), expected.compactedCount() + 1L);
        assertThat(records.getFirst().offset())
                .isGreaterThanOrEqualTo(FormatFixture.RECORD_COUNT - COMPACTED_KEY_COUNT);
        assertThat(records).allSatisfy(record -> {
            assertThat(record.key()).isEqualTo(Long.toString(record.offset() % COMPACTED_KEY_COUNT));
            assertThat(record.value()).isEqualTo(Long.toString(record.offset()));
        });
        assertThat(records.stream().map(ConsumerRecord::offset))
                .containsAll(LongStream.range(endOffset - COMPACTED_KEY_COUNT, endOffset)
                        .boxed()
                        .toList());
    }

    private void assertHolds(Level2Acknowledgements expected) throws Exception {
        assertThat(cluster.runCommand("hold", "list", "--json").requireSuccess().parseJson())
                .isEqualTo(mapper.readTree(expected.holdsJson()));
        assertThat(cluster.runCommand("topic", "delete", "--topic=" + GAP_PARTITION.topic())
                        .requireExitCode(1)
                        .stderr())
                .contains("case-18");
    }

    private long readGroupOffset(String groupId) throws Exception {
        var offsets = cluster.getClients()
                .getAdmin()
                .listConsumerGroupOffsets(groupId, new ListConsumerGroupOffsetsOptions().requireStable(true))
                .partitionsToOffsetAndMetadata()
                .get();
        assertThat(offsets).containsOnlyKeys(EVENT_PARTITIONS.getFirst());
        OffsetAndMetadata commit = offsets.get(EVENT_PARTITIONS.getFirst());
        assertThat(commit.metadata()).isEqualTo("commit-" + commit.offset());
        return commit.offset();
    }

    private Acknowledgements unpackArchive(String archive) throws Exception {
        FormatFixture.unpackCluster(LoadedFixture.DIRECTORY.resolve(archive), cluster, NODE_COUNT);
        return mapper.readValue(
                cluster.getDirectory()
                        .getPath()
                        .resolve(LoadedFixture.ACKNOWLEDGEMENTS_FILE)
                        .toFile(),
                Acknowledgements.class);
    }
}
