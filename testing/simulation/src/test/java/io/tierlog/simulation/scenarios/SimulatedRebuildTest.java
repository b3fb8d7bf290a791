package io.tierlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.RepeatedTest;

/** The copy of segments that are not uploaded to an erased follower. */
class SimulatedRebuildTest extends SimulatedScenarioFixture {
    @Override
    Map<String, String> getTopicSettings() {
        return Map.of("segment.bytes", "16777216", "local.retention.ms", "1");
    }

    @RepeatedTest(SEED_COUNT / 4)
    void sendsTheStoredBlocks() {
        // Frames for another rack are compressed anyway.
        cluster.getBrokers().forEach(broker -> broker.setRackCount(1));
        startCluster();
        secondFollower.getNode().losePower();
        producer.produceBatches(300);
        simulation.runFor(Duration.ofSeconds(3));
        secondFollower.getNode().getDisk().erase();
        long previousBytes = network.getSentBytes(leader.getNode(), secondFollower.getNode());

        restartBroker(secondFollower);
        cluster.waitUntilHealthy();

        assertThat(network.getSentBytes(leader.getNode(), secondFollower.getNode()) - previousBytes)
                .isLessThan(getLog(secondFollower).getSizeBytes() * 4 / 5);
        verifyHistory();
    }
}
