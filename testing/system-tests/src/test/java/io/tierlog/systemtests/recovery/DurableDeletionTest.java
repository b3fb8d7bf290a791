package io.tierlog.systemtests.recovery;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.controller.bucket.MetadataBucket;
import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.simulatedio.ExpectedFailure;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** DeleteRecords and the metadata snapshots in the bucket. */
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
    @ExpectedFailure("DeleteRecords is acknowledged before a snapshot has it")
    void restoresAnAcknowledgedDeletion() throws Exception {
        // No snapshot reaches the bucket between the acknowledgement and the kill.
        cluster.getStoreFaults()
                .setRules(FaultRule.injectFault(Fault.STALL)
                        .withMethod("PUT")
                        .withUriPattern("/" + MetadataBucket.KEY_PREFIX));
        deleteRecords();

        cluster.killNodes(NodeName.nameController(1));
        cluster.killNodes(NodeName.nameBroker(1));
        cluster.getStoreFaults().setRules();
        cluster.eraseNodes(NodeName.nameController(1));
        RecoveryData.restoreCluster(cluster).requireSuccess();
        cluster.startNodes();

        long earliestOffset = fetchEarliestOffset();
        assertThat(earliestOffset).isIn(0L, (long) DELETED_COUNT);
        assertPromise(() -> assertThat(earliestOffset).isEqualTo(DELETED_COUNT));
    }

    /** After a retriable error, a client repeats a deletion up to the high watermark, and so also deletes later records. */
    @Test
    void acknowledgesADeletionDuringAStoreOutage() throws Exception {
        cluster.getStoreFaults().setRules(FaultRule.injectFault(Fault.SERVER_ERROR));

        deleteRecords();

        assertThat(fetchEarliestOffset()).isEqualTo(DELETED_COUNT);
    }

    private void deleteRecords() throws Exception {
        cluster.getClients()
                .getAdmin()
                .deleteRecords(Map.of(PARTITION, RecordsToDelete.beforeOffset(DELETED_COUNT)))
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
