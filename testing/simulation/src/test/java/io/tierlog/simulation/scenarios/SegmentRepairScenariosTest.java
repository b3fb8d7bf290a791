package io.tierlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.simulation.cluster.SimulatedBroker;
import io.tierlog.storage.LocalSegment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.RepeatedTest;

/** Damage in the open segment of every replica. */
class SegmentRepairScenariosTest extends SimulatedScenarioFixture {
    @Override
    Map<String, String> getTopicSettings() {
        return Map.of("segment.bytes", "10000000", "local.retention.ms", "1");
    }

    @RepeatedTest(SEED_COUNT / 4)
    void repairsDisjointDamageOfAllReplicas() {
        damageOpenSegments(20_000, 50_000, 80_000);
        readHistory();
        verifyHistory();
    }

    @RepeatedTest(SEED_COUNT / 4)
    void repairsASegmentWithBatchesThatOnlyItsOwnFileHas() {
        damageOpenSegments(20_000, 60_000, 60_000);
        readHistory();
        verifyHistory();
    }

    private void damageOpenSegments(long... positions) {

        startCluster();

        while (getLog(leader).getStoredBytes() < 250_000) {
            producer.produceBatches(1);
            simulation.runFor(Duration.ofMillis(100));
        }
        simulation.runFor(Duration.ofSeconds(15));
        List<SimulatedBroker> brokers = List.of(leader, firstFollower, secondFollower);
        for (int index = 0; index < positions.length; index++) {
            LocalSegment segment = getLog(brokers.get(index)).getSegments().getLast();
            assertThat(segment.isClosed()).isFalse();
            brokers.get(index).getNode().getDisk().corruptFile(segment.getPath(), positions[index]);
        }
    }
}
