package io.tierlog.broker.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.io.Threads;
import io.tierlog.simulatedio.SimulatedNode;
import io.tierlog.simulatedio.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoopWatchdogTest {
    private final Simulation simulation = new Simulation(1);
    private final SimulatedNode node = simulation.createNode("broker");
    private final Threads threads = node.start().threads();
    private final LoopWatchdog watchdog =
            new LoopWatchdog(List.of(threads.createEventLoop("shard-0"), threads.createEventLoop("shard-1")));

    @Test
    void countsTheTicksOfTheSlowestLoopUntilItRuns() {
        assertThat(runTicks(3)).isZero();
        node.setBlockedLoops("shard-1"::equals);
        assertThat(runTicks(7)).isEqualTo(6);
        node.setBlockedLoops(_ -> false);
        assertThat(runTicks(2)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"999, 59", "30000, 30", "1000000, 10"})
    void exemptsABoundedTimeForALargeImage(int changedPartitionCount, int expectedTicks) {
        watchdog.exemptImage(changedPartitionCount);
        simulation.runFor(Duration.ofMillis(10));
        node.setBlockedLoops(_ -> true);

        assertThat(runTicks(60)).isEqualTo(expectedTicks);
    }

    @Test
    void exemptsNoLoopThatWasBlockedBeforeTheImage() {
        node.setBlockedLoops("shard-1"::equals);
        watchdog.exemptImage(30_000);

        assertThat(runTicks(7)).isEqualTo(6);
    }

    private int runTicks(int tickCount) {
        int blockedTicks = 0;
        for (int count = 0; count < tickCount; count++) {
            blockedTicks = watchdog.onTick();
            simulation.runFor(Duration.ofMillis(200));
        }
        return blockedTicks;
    }
}
