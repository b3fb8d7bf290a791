package io.tierlog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RandomFaultTest {
    /** The seeds always start at 0; a larger machine runs more of them. */
    private static final int SEED_COUNT =
            Integer.getInteger("simulation.seeds", 20 * Runtime.getRuntime().availableProcessors());

    @Test
    void keepsTheInvariantsUnderRandomFaults() {
        assertThat(SeedBatch.runSeeds(0, SEED_COUNT, 3, FaultSelection.DEFAULT)).isEmpty();
    }

    @Test
    void repeatsTheSameExecutionForASeed() {
        for (long seed = 0; seed < 10; seed++) {
            assertThat(computeTraceHash(seed)).as("seed=%d", seed).isEqualTo(computeTraceHash(seed));
        }
    }

    private static long computeTraceHash(long seed) {
        SeedRun run = new SeedRun(seed, FaultSelection.DEFAULT);
        run.executeRun();
        return run.getSimulation().getTraceHash();
    }
}
