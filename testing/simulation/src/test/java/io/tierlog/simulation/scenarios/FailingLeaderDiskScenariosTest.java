package io.tierlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.simulation.client.SimulatedConsumer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.RepeatedTest;

/** The disk of a leader cannot return its records. */
class FailingLeaderDiskScenariosTest extends SimulatedScenarioFixture {
    @Override
    Map<String, String> getTopicSettings() {
        return Map.of("segment.bytes", "10000000", "local.retention.ms", "1");
    }

    @RepeatedTest(3)
    void servesRecordsThatOnlyTheFollowersCanRead() {
        startWithUncachedRecords();

        // This permits the end of the process, and a failure of its next start.
        leader.setInaccessiblePaths(_ -> false);
        leader.getNode().getDisk().setReadsFailing(true);
        SimulatedConsumer consumer = new SimulatedConsumer(cluster, checker, "audit", List.of(partitionId));
        consumer.startConsuming();
        boolean hasReadEverything = simulation.tryRunUntil(consumer::hasReadEverything, Duration.ofMinutes(1));

        assertThat(hasReadEverything)
                .as("every record is read; state=%s", getState())
                .isTrue();
    }

    private void startWithUncachedRecords() {
        startCluster();
        while (getLog(leader).getStoredBytes() < 250_000) {
            producer.produceBatches(1);
            simulation.runFor(Duration.ofMillis(100));
        }
        simulation.runFor(Duration.ofSeconds(15));
    }
}
