package io.tierlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.simulation.check.SurvivalCheck;
import io.tierlog.simulation.cluster.SimulatedBroker;
import io.tierlog.simulation.fault.Operator;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.RepeatedTest;

/** The disks of a compacted partition return after a recovery, when compaction has passed the gap. */
class CompactedLateDiskTest extends SimulatedScenarioFixture {
    @Override
    boolean needsLocalAcknowledgements() {
        return true;
    }

    @Override
    Map<String, String> getTopicSettings() {
        return Map.of("cleanup.policy", "compact", "min.cleanable.dirty.ratio", "0", "segment.ms", "200");
    }

    @RepeatedTest(5)
    void retainsTheClosedSegmentsInsideTheGap() {
        startCluster();
        SurvivalCheck survivalCheck = checker.getSurvivalCheck();
        store.setOutage(true);
        for (int segmentIndex = 0; segmentIndex < 3; segmentIndex++) {
            producer.produceBatches(2);
            simulation.runFor(Duration.ofSeconds(1));
        }
        cluster.getBrokers().forEach(broker -> broker.getNode().losePower());
        survivalCheck.destroyDisks(() -> cluster.getBrokers().forEach(broker -> {
            survivalCheck.addDetachedDisk(
                    broker.getBrokerId(), broker.getNode().getDisk().takeSnapshot());
            broker.getNode().getDisk().erase();
        }));
        store.setOutage(false);
        cluster.startAllNodes();
        simulation.runUntil(() -> getState().readOnly());
        Operator operator = new Operator(cluster, checker);
        operator.repeatUntil(
                "a writable leader",
                () -> getState().hasWritableLeader(),
                () -> operator.sendRecovery(partitionId, true));
        assertThat(getRemoteLog().gaps()).hasSize(1);
        long gapEndOffset = getRemoteLog().gaps().getFirst().endOffset();
        producer.startProducing(Duration.ofMillis(50));
        simulation.runUntil(() -> getRemoteLog().getCompaction().compactedEndOffset() > gapEndOffset);
        producer.stopProducing();

        for (SimulatedBroker broker : cluster.getBrokers()) {
            cluster.waitUntilHealthy();
            broker.getNode().losePower();
            survivalCheck.destroyDisks(() ->
                    broker.getNode().getDisk().restoreSnapshot(survivalCheck.takeDetachedDisk(broker.getBrokerId())));
            restartBroker(broker);
            simulation.runUntil(() -> getSyncedOffset(broker) >= gapEndOffset);
        }

        survivalCheck.checkRecovery();
    }
}
