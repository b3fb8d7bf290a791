package io.tierlog.systemtests.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import org.junit.jupiter.api.Test;

/** Uploaded records that are still on a broker's disk stay readable without the store. */
class LocalHistoryTest extends ScenarioFixture {
    @Test
    void survivesAShortRestartAndServesARebuiltLeaderDuringAStoreOutage() throws Exception {
        startWithTopic(1, LONG_LOCAL_RETENTION);
        NodeName[] brokers = view.listBrokers();
        moveLeadership(TOPIC, brokers[0]);
        traffic.produceRecords(PARTITION, 3 * SEGMENT_RECORD_COUNT);
        cluster.stopNodes(brokers[1]);
        traffic.produceRecords(PARTITION, 2 * SEGMENT_RECORD_COUNT);
        clients.flushTopic(TOPIC);
        restoreCluster();
        assertThat(view.describeReplica(brokers[1], PARTITION).localStartOffset())
                .isZero();

        cluster.eraseNodes(brokers[2]);
        restoreCluster();
        bucket.setRules(FaultRule.injectFault(Fault.RESET));
        moveLeadership(TOPIC, brokers[2]);
        cluster.killNodes(brokers[0]);
        assertThat(view.describeReplica(brokers[2], PARTITION).localStartOffset())
                .isEqualTo(history.getEndOffset(PARTITION));
        readHistory(TOPIC);

        bucket.clearRules();
        restoreCluster();
        verifyHistory();
    }
}
