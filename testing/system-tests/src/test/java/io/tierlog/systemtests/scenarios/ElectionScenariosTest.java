package io.tierlog.systemtests.scenarios;

import static io.tierlog.systemtests.harness.Conditions.waitUntil;
import static org.apache.kafka.common.requests.ListOffsetsRequest.LATEST_TIMESTAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.metadata.ReadAhead;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** Leader changes in which some replicas hold more, less or nothing. */
class ElectionScenariosTest extends ScenarioFixture {
    @Test
    void survivesConsecutiveElections() throws Exception {
        startWithTopic(1, LONG_LOCAL_RETENTION);
        for (boolean secondLeaderWrites : List.of(false, true)) {
            traffic.produceRecords(PARTITION, 100);
            NodeName firstLeader = view.findLeader(PARTITION);
            NodeName[] followers = view.listOtherBrokers(firstLeader);
            view.pauseNodes(followers);
            // The records exceed what the sockets of the paused followers can buffer.
            long unreplicatedEndOffset = writeUncommittedBatches(30, 500);
            view.killNodes(firstLeader);
            view.resumeNodes(followers);

            NodeName secondLeader = view.findLeader(PARTITION);
            assertThat(view.describeReplica(secondLeader, PARTITION).endOffset())
                    .isLessThan(unreplicatedEndOffset);
            if (secondLeaderWrites) {
                traffic.produceRecords(PARTITION, 10);
            }
            view.killNodes(secondLeader);
            NodeName thirdLeader = view.findLeader(PARTITION);
            if (secondLeaderWrites) {
                writeUncommittedBatches(5, 1);
            }
            view.killNodes(thirdLeader);
            restoreCluster();
        }
        traffic.produceRecords(PARTITION, 100);
        verifyHistory();
    }

    @Test
    void keepsRecordsAfterFollowerRestartAndLeaderLoss() throws Exception {
        startWithTopic(1, LONG_LOCAL_RETENTION);
        bucket.blockUploads();
        traffic.produceRecords(PARTITION, 10);
        killLeader(PARTITION);
        traffic.produceRecords(PARTITION, 1);
        NodeName leader = view.findLeader(PARTITION);
        NodeName follower = view.listResponsiveBrokers().stream()
                .filter(broker -> !broker.equals(leader))
                .findFirst()
                .orElseThrow();

        // The paused leader answers no pull, and the erasure leaves the follower with the only copy of the record.
        view.pauseNodes(leader);
        view.killNodes(follower);
        cluster.startNodes(follower);
        view.killNodes(leader);
        cluster.eraseNodes(leader);
        restoreCluster();

        assertThat(view.describePartition(PARTITION).remoteEndOffset()).isZero();
        assertThat(view.findOffset(PARTITION, LATEST_TIMESTAMP)).isEqualTo(11 + ReadAhead.MARGIN);
        verifyHistory();
    }

    @Test
    void neverElectsALaggingReplica() throws Exception {
        startWithTopic(1, LONG_LOCAL_RETENTION);
        bucket.blockUploads();
        traffic.produceRecords(PARTITION, 100);
        NodeName laggingReplica = killLeader(PARTITION);
        traffic.produceRecords(PARTITION, 100);
        killLeader(PARTITION);
        NodeName newLeader = view.findLeader(PARTITION);
        view.pauseNodes(newLeader);
        cluster.startNodes(laggingReplica);
        view.killNodes(newLeader);

        assertThat(view.describeReplica(laggingReplica, PARTITION).endOffset()).isEqualTo(100);
        assertNeverElected(laggingReplica);
        restoreCluster();
        traffic.produceRecords(PARTITION, 10);
        verifyHistory();
    }

    @Test
    void neverElectsAnEmptyDiskWithAKnownBrokerId() throws Exception {
        startWithTopic(1, LONG_LOCAL_RETENTION);
        bucket.blockUploads();
        NodeName joiningBroker = killLeader(PARTITION);
        traffic.produceRecords(PARTITION, 2000);
        NodeName leader = view.findLeader(PARTITION);
        NodeName follower = view.listOtherBrokers(leader, joiningBroker)[0];
        cluster.launchNodes(joiningBroker);
        waitUntil(
                joiningBroker + " copies records",
                () -> view.describeReplica(joiningBroker, PARTITION).endOffset() > 0);

        cluster.eraseNodes(joiningBroker);
        // The paused brokers keep the empty one from catching up.
        view.pauseNodes(leader, follower);
        cluster.launchNodes(joiningBroker);
        view.killNodes(leader);
        cluster.startNodes(joiningBroker);

        assertThat(view.describeReplica(joiningBroker, PARTITION).endOffset()).isZero();
        assertNeverElected(joiningBroker);
        view.resumeNodes(follower);
        // With the old leader still down, these commits need the erased broker in the ISR.
        traffic.produceRecords(PARTITION, 10);
        assertThat(view.describeReplica(joiningBroker, PARTITION).endOffset()).isEqualTo(2010);
        verifyHistory();
    }

    /** Writes with {@code acks=1} to a leader without followers, and returns its end offset. */
    private long writeUncommittedBatches(int batchCount, int recordCount) throws Exception {
        long endOffset = 0;
        for (int index = 0; index < batchCount; index++) {
            List<String> values = traffic.createValues(recordCount);
            endOffset = ClusterView.waitForValue("the leader accepts acks=1", () -> {
                var response = view.createRawClient(view.findLeader(PARTITION))
                        .produceBatch(PARTITION, 1, RawClient.createBatch(values));
                return RawClient.checkSuccessOrRetriable(response.errorCode())
                        ? response.baseOffset() + recordCount
                        : null;
            });
        }
        return endOffset;
    }

    /** Checks the only responsive broker until the controller has given up waiting and made it a read-only leader. */
    private void assertNeverElected(NodeName broker) throws Exception {
        view.waitForPartition(PARTITION, "a read-only leader", state -> {
            assertThat(state.isr()).doesNotContain(broker.id());
            assertThat(state.eligibleReplicas()).doesNotContain(broker.id());
            return state.readOnly();
        });
        assertThat(traffic.sendBatch(broker, PARTITION, 1)).isNotEqualTo(Errors.NONE);
        RawClient client = view.createRawClient(broker);
        assertThat(RawClient.checkSuccessOrRetriable(
                        client.listOffset(PARTITION, LATEST_TIMESTAMP).errorCode()))
                .isFalse();
        RawClient.checkSuccessOrRetriable(client.fetchPartition(PARTITION, history.getEndOffset(PARTITION), 100)
                .errorCode());
    }
}
