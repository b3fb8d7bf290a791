package io.tierlog.systemtests.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.junit.jupiter.api.Test;

/** A broker that returns with an empty disk. */
class RebuildTest extends ScenarioFixture {
    RebuildTest() {
        cluster.useLocalAcknowledgements();
    }

    @Test
    void copiesOnlyTheTailWithoutTheStoreAndKeepsTheEpochHistory() throws Exception {
        startWithTopic(1, LONG_LOCAL_RETENTION);
        NodeName[] brokers = view.listBrokers();
        produceAsLeader(brokers[0]);
        // This epoch has no records.
        moveLeadership(TOPIC, brokers[2]);
        produceAsLeader(brokers[1]);
        produceAsLeader(brokers[2]);
        clients.flushTopic(TOPIC);
        bucket.setRules(BucketView.createDelayRule());
        long remoteEndOffset = view.describePartition(PARTITION).remoteEndOffset();
        produceAsLeader(brokers[0]);
        produceAsLeader(brokers[1]);
        int lastEpoch = view.describePartition(PARTITION).leaderEpoch();
        List<EpochEndOffset> expectedEpochEnds = listEpochEnds(lastEpoch);
        assertThat(expectedEpochEnds.stream().map(EpochEndOffset::endOffset))
                .contains(remoteEndOffset, history.getEndOffset(PARTITION));

        cluster.eraseNodes(brokers[2]);
        restoreCluster();
        moveLeadership(TOPIC, brokers[2]);

        // The other replicas could have sent the uploaded segments too.
        assertThat(view.describeReplica(brokers[0], PARTITION).localStartOffset())
                .isZero();
        assertThat(view.describeReplica(brokers[2], PARTITION).localStartOffset())
                .isPositive()
                .isEqualTo(remoteEndOffset);
        assertThat(listEpochEnds(lastEpoch)).isEqualTo(expectedEpochEnds);
        verifyHistory();
    }

    private void produceAsLeader(NodeName broker) throws Exception {
        moveLeadership(TOPIC, broker);
        traffic.produceRecords(PARTITION, 2 * SEGMENT_RECORD_COUNT);
    }

    private List<EpochEndOffset> listEpochEnds(int lastEpoch) throws Exception {
        List<EpochEndOffset> epochEnds = new ArrayList<>();
        while (epochEnds.size() <= lastEpoch) {
            epochEnds.add(ClusterView.waitForValue("the leader answers OffsetForLeaderEpoch", () -> {
                EpochEndOffset epochEnd =
                        view.createRawClient(view.findLeader(PARTITION)).findEpochEnd(PARTITION, epochEnds.size());
                return RawClient.checkSuccessOrRetriable(epochEnd.errorCode()) ? epochEnd : null;
            }));
        }
        return epochEnds;
    }
}
