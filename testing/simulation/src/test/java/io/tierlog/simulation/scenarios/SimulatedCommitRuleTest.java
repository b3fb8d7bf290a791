package io.tierlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.simulatedio.SimulatedNode;
import io.tierlog.simulation.cluster.SimulatedBroker;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.RepeatedTest;

/** What a leader without a controller connection must and must not commit. */
class SimulatedCommitRuleTest extends SimulatedScenarioFixture {
    @RepeatedTest(SEED_COUNT / 4)
    void replacedProcessDoesNotCountAsAnIsrMember() {
        startCluster();
        // The checker reads only the listed machines, so the unlisted one runs the process that is replaced.
        SimulatedBroker replaced = firstFollower.createReplacement();
        firstFollower.getNode().crash();
        restartBroker(replaced);
        simulation.runUntil(() -> isIsrMember(replaced));
        network.isolate(replaced.getNode());
        firstFollower.getNode().getDisk().erase();
        restartBroker(firstFollower);
        cluster.waitUntilHealthy();
        producer.produceBatches(1);
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(getState().leaderId()).isEqualTo(leader.getBrokerId());

        for (SimulatedBroker broker : List.of(leader, secondFollower)) {
            network.isolate(broker.getNode());
        }
        network.heal(leader.getNode(), secondFollower.getNode());
        long highWatermark = getLog(leader).getHighWatermark();
        assertThat(appendRecord(-1, -1, 1_000_000)).isNotEqualTo(Errors.NONE);
        simulation.runFor(Duration.ofSeconds(12));
        network.heal(leader.getNode(), replaced.getNode());
        simulation.runFor(Duration.ofSeconds(12));
        assertThat(getState().leaderId()).isEqualTo(firstFollower.getBrokerId());

        assertThat(getLog(leader).getEndOffset()).isEqualTo(highWatermark + 1);
        assertThat(getLog(leader).getHighWatermark()).isEqualTo(highWatermark);

        replaced.getNode().crash();
        verifyHistory();
    }

    @RepeatedTest(SEED_COUNT / 4)
    void commitsWithoutAQuorumAfterAFullStop() {
        startCluster();
        cluster.flushPartition(partitionId, true);
        for (SimulatedBroker broker : List.of(leader, firstFollower, secondFollower)) {
            broker.stopGracefully();
            simulation.runUntil(() -> !broker.getNode().isRunning());
            simulation.runFor(Duration.ofSeconds(2));
            assertThat(getState().fullyUploaded()).isTrue();
        }
        cluster.startAllNodes();
        cluster.waitUntilHealthy();
        simulation.runUntil(() -> getState().leaderId() == getState().replicas().getFirst());
        simulation.runFor(Duration.ofSeconds(5));

        cluster.getControllers().getNodes().forEach(SimulatedNode::crash);

        assertThat(appendRecord(-1, -1, 1_000_000)).isEqualTo(Errors.NONE);
        verifyHistory();
    }
}
