package io.tierlog.systemtests.formats;

import static io.tierlog.systemtests.formats.FormatFixture.LOCAL_PARTITION;
import static io.tierlog.systemtests.formats.FormatFixture.RECORD_COUNT;
import static io.tierlog.systemtests.formats.FormatFixture.REMOTE_PARTITION;
import static io.tierlog.systemtests.formats.FormatFixture.REMOTE_START_OFFSET;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.systemtests.formats.FormatFixture.Event;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** This release reads the data of every release. If a format change fails this test, keep the old format readable. */
class StoredDataTest {
    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    static List<String> listArchives() {
        return FormatFixture.listArchives();
    }

    static List<String> listArchivesFromLevel2() {
        return listArchives().stream()
                .filter(archive -> !archive.startsWith("0.1.0"))
                .toList();
    }

    @ParameterizedTest
    @MethodSource("listArchives")
    void readsEveryRecordAndAcceptsWrites(String archive) throws Exception {
        unpackArchive(archive);
        cluster.startNodes();
        TestClients clients = cluster.getClients();

        // Records of 0.1.0 become readable once they are in a tail object, which no node serves.
        assertThat(clients.getOffset(LOCAL_PARTITION, OffsetSpec.latest())).isEqualTo(RECORD_COUNT);
        // Without the store, these records can come only from the broker's files.
        cluster.getStoreFaults().setRules(FaultRule.injectFault(Fault.RESET));
        assertThat(readEvents(LOCAL_PARTITION)).isEqualTo(FormatFixture.createEvents(LOCAL_PARTITION, 0, RECORD_COUNT));
        cluster.getStoreFaults().setRules();
        assertThat(readEvents(REMOTE_PARTITION))
                .isEqualTo(FormatFixture.createEvents(REMOTE_PARTITION, REMOTE_START_OFFSET, RECORD_COUNT));
        assertCommittedOffset();

        for (TopicPartition partition : List.of(LOCAL_PARTITION, REMOTE_PARTITION)) {
            assertThat(clients.produceValues(partition, List.of("new"))).containsExactly((long) RECORD_COUNT);
            clients.flushTopic(partition.topic());
        }
        cluster.runCommand("verify").requireSuccess();
    }

    @ParameterizedTest
    @MethodSource("listArchives")
    void restoresTheUploadedRecordsFromTheBucketAlone(String archive) throws Exception {
        restoreFromBucket(archive);
        TestClients clients = cluster.getClients();
        Conditions.waitUntil(
                "the partition is read-only",
                () -> clients.describePartition(REMOTE_PARTITION).readOnly());
        clients.getOperatorClient().sendRequest(new OperatorRequest.RecoverPartition(REMOTE_PARTITION.topic(), 0));
        clients.produceValues(REMOTE_PARTITION, List.of("new"));

        var records = clients.readPartition(REMOTE_PARTITION);
        assertThat(records.removeLast().value()).isEqualTo("new");
        assertThat(records.stream().map(FormatFixture::toEvent))
                .isEqualTo(FormatFixture.createEvents(REMOTE_PARTITION, REMOTE_START_OFFSET, RECORD_COUNT));
    }

    @ParameterizedTest
    @MethodSource("listArchivesFromLevel2")
    void keepsTransactionsCompactionHoldsAndAuditEvents(String archive) throws Exception {
        unpackArchive(archive);
        cluster.startNodes();
        // This aborts the transaction that was open.
        try (var producer =
                cluster.getClients().createProducer(Map.of("transactional.id", FormatFixture.TRANSACTIONAL_ID))) {
            producer.initTransactions();
        }
        assertLevel2Contents();
    }

    @ParameterizedTest
    @MethodSource("listArchivesFromLevel2")
    void recoversTheTailObjectsFromTheBucketAlone(String archive) throws Exception {
        restoreFromBucket(archive);
        FormatFixture.recoverPartitions(cluster);
        assertThat(readEvents(LOCAL_PARTITION)).isEqualTo(FormatFixture.createEvents(LOCAL_PARTITION, 0, RECORD_COUNT));
        assertCommittedOffset();
        assertLevel2Contents();
    }

    private void assertCommittedOffset() throws Exception {
        assertThat(cluster.getClients()
                        .getAdmin()
                        .listConsumerGroupOffsets(FormatFixture.GROUP_ID)
                        .partitionsToOffsetAndMetadata()
                        .get())
                .isEqualTo(Map.of(LOCAL_PARTITION, FormatFixture.COMMITTED_OFFSET));
    }

    private void assertLevel2Contents() throws Exception {
        List<String> committedValues = IntStream.range(0, FormatFixture.TRANSACTION_COUNT)
                .filter(FormatFixture::isCommitted)
                .mapToObj(Integer::toString)
                .toList();
        assertThat(readCommittedValues(FormatFixture.REMOTE_TRANSACTIONS)).isEqualTo(committedValues);
        assertThat(readCommittedValues(FormatFixture.LOCAL_TRANSACTIONS)).isEqualTo(committedValues);
        assertThat(cluster.getClients().readValues(FormatFixture.COMPACTED_PARTITION))
                .isEqualTo(IntStream.range(RECORD_COUNT - FormatFixture.COMPACTED_KEY_COUNT, RECORD_COUNT)
                        .mapToObj(Integer::toString)
                        .toList());
        assertThat(cluster.runCommand("hold", "list").requireSuccess().stdout()).contains(FormatFixture.HOLD_NAME);
        assertThat(cluster.runCommand("audit").requireSuccess().stdout()).contains("CreateHold", "DeleteTopic");
        cluster.runCommand("topic", "undelete", "--topic=" + FormatFixture.DELETED_PARTITION.topic())
                .requireSuccess();
        assertThat(readEvents(FormatFixture.DELETED_PARTITION))
                .isEqualTo(FormatFixture.createEvents(FormatFixture.DELETED_PARTITION, 0, RECORD_COUNT));
        cluster.runCommand("verify").requireSuccess();
    }

    /** Waits for the end of each open transaction. */
    private List<String> readCommittedValues(TopicPartition partition) throws Exception {
        try (var clients =
                new TestClients(cluster.getBootstrapServers(), Map.of("isolation.level", "read_committed"))) {
            return clients.readValues(partition);
        }
    }

    private void restoreFromBucket(String archive) throws Exception {
        unpackArchive(archive);
        FormatFixture.restoreFromBucket(cluster);
    }

    private void unpackArchive(String archive) throws Exception {
        FormatFixture.unpackCluster(FormatFixture.DIRECTORY.resolve(archive), cluster, 1);
    }

    private List<Event> readEvents(TopicPartition partition) throws Exception {
        return FormatFixture.readEvents(cluster.getClients(), partition);
    }
}
