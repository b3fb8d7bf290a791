package io.tierlog.systemtests.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.admin.DeleteRecordsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** With {@code remote.ack.enable}, DeleteRecords is acknowledged only when a restore would have it. */
class DurableDeletionTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);
    private static final int DELETED_COUNT = 60;

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1).setBrokerCount(1);

    @BeforeEach
    void writeRecords() throws Exception {
        TestClients clients = cluster.start();
        clients.createTopic(new NewTopic(PARTITION.topic(), 1, (short) 1));
        clients.produceValues(PARTITION, RecoveryData.createValues(0, 100));
        clients.flushTopic(PARTITION.topic());
    }

    @Test
    void restoresAnAcknowledgedDeletion() throws Exception {
        deleteRecords(Duration.ofSeconds(60));

        cluster.killNodes(NodeName.nameController(1));
        cluster.killNodes(NodeName.nameBroker(1));
        cluster.eraseNodes(NodeName.nameController(1));
        RecoveryData.restoreCluster(cluster).requireSuccess();
        cluster.startNodes();

        assertThat(fetchEarliestOffset()).isEqualTo(DELETED_COUNT);
    }

    @Test
    void appliesButDoesNotAcknowledgeADeletionDuringAStoreOutage() throws Exception {
        cluster.getStoreFaults().setRules(FaultRule.injectFault(Fault.SERVER_ERROR));

        assertThatThrownBy(() -> deleteRecords(Duration.ofSeconds(10))).hasCauseInstanceOf(RetriableException.class);

        Conditions.waitUntil("the deletion is in force", () -> fetchEarliestOffset() == DELETED_COUNT);
        cluster.getStoreFaults().setRules();
        deleteRecords(Duration.ofSeconds(60));
    }

    private void deleteRecords(Duration timeout) throws Exception {
        cluster.getClients()
                .getAdmin()
                .deleteRecords(
                        Map.of(PARTITION, RecordsToDelete.beforeOffset(DELETED_COUNT)),
                        new DeleteRecordsOptions().timeoutMs((int) timeout.toMillis()))
                .all()
                .get();
    }

    private long fetchEarliestOffset() throws Exception {
        return cluster.getClients()
                .getAdmin()
                .listOffsets(Map.of(PARTITION, OffsetSpec.earliest()))
                .partitionResult(PARTITION)
                .get()
                .offset();
    }
}
