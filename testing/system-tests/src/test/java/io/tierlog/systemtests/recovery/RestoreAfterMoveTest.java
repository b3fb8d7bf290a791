package io.tierlog.systemtests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.controller.bucket.MetadataBucket;
import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Restores from a snapshot that lacks the latest assignments, while the brokers' disks have them. */
class RestoreAfterMoveTest extends DiskSwapFixture {
    @Test
    void findsMovedReplicasAndLaterPartitionsAndTopics() throws Exception {
        TopicPartition laterPartition = new TopicPartition(PARTITION.topic(), 1);
        TopicPartition laterTopic = new TopicPartition("later", 0);
        List<String> laterValues = RecoveryData.createValues(0, 500);
        startCluster(6);
        refuseSnapshots();
        clients.getAdmin()
                .alterPartitionReassignments(
                        Map.of(PARTITION, Optional.of(new NewPartitionReassignment(List.of(4, 5, 6)))))
                .all()
                .get();
        waitForPartition(
                "the replicas have moved", partition -> partition.replicas().equals(List.of(4, 5, 6)));
        produceValues(1000);
        clients.getAdmin()
                .createPartitions(Map.of(PARTITION.topic(), NewPartitions.increaseTo(2)))
                .all()
                .get();
        clients.produceValues(laterPartition, laterValues);
        clients.createTieredTopic(laterTopic.topic(), 1);
        clients.produceValues(laterTopic, laterValues);
        clients.waitForPartitions(
                laterTopic.topic(),
                "an evicted segment",
                partition -> partition.leaderReplica().localStartOffset() > 0);

        restoreController();
        cluster.startNodes();

        verifyResumption();
        assertThat(clients.describePartition(PARTITION).replicas()).containsExactly(4, 5, 6);
        assertThat(clients.readValues(laterPartition)).isEqualTo(laterValues);
        clients.waitForFullIsr(laterTopic.topic());
        assertThat(clients.readValues(laterTopic)).isEqualTo(laterValues);
    }

    @Test
    void findsTheReplacementOfABrokerThatReturns() throws Exception {
        startCluster(4);
        produceValues(100);
        refuseSnapshots();
        killAndAwaitRemoval(3);
        cluster.runCommand("broker", "replace", "--broker=3", "--with=4").requireSuccess();
        killAndAwaitRemoval(2);
        produceValues(1000);

        restoreController();
        eraseBrokers(1);
        cluster.startNodes();

        // Broker 1 could have moved the partition again, to a broker that no surviving disk lists.
        awaitReadOnlyElection();
        assertThat(clients.describePartition(PARTITION).replicas()).containsExactlyInAnyOrder(1, 2, 4);
        recoverAndVerify();
    }

    private void refuseSnapshots() throws IOException {
        cluster.getStoreFaults()
                .setRules(List.of(FaultRule.injectFault(Fault.SERVER_ERROR)
                        .withMethod("PUT")
                        .withUriPattern("/" + MetadataBucket.KEY_PREFIX)));
    }
}
