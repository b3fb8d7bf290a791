package io.tierlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.simulatedio.SimulatedDisk;
import io.tierlog.simulation.cluster.SimulatedBroker;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** Errors that are not damage, on every replica at once. */
class InaccessibleFileScenariosTest extends SimulatedScenarioFixture {
    @RepeatedTest(SEED_COUNT)
    void keepsUnuploadedRecordsAfterStartsThatCouldNotOpenAFile() {
        startCluster();
        cluster.getBrokers().forEach(broker -> broker.getNode().crash());

        for (SimulatedBroker broker : cluster.getBrokers()) {
            String suffix = cluster.chooseElement(List.of("checkpoint", ".wal", "storage.metadata"));
            SimulatedDisk disk = broker.getNode().getDisk();
            disk.setInaccessiblePaths(path -> path.toString().endsWith(suffix));
            assertThatThrownBy(broker::startBroker).rootCause().hasMessageContaining(suffix);
            broker.getNode().crash();
            disk.setInaccessiblePaths(_ -> false);
        }

        verifyHistory();
        for (SimulatedBroker broker : cluster.getBrokers()) {
            assertThat(broker.getNode().getDisk().listFiles())
                    .noneMatch(path -> path.toString().contains("quarantine"));
        }
    }
}
