package io.tierlog.simulatedio;

import java.util.concurrent.TimeUnit;

/** Runs a seeded test: a fixed number of seeds, and more for {@code -Dfuzz.seconds}; or only {@code -Dfuzz.seed}. */
public final class FuzzRunner {
    /** One iteration. */
    public interface SeededTest {
        void runSeed(long seed) throws Exception;
    }

    private FuzzRunner() {}

    public static void runSeeds(int minimumSeedCount, SeededTest test) {
        Long onlySeed = Long.getLong("fuzz.seed");
        if (onlySeed != null) {
            runSeed(test, onlySeed);
            return;
        }
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(Long.getLong("fuzz.seconds", 0));
        long seed = 0;
        while (seed < minimumSeedCount || System.nanoTime() - deadlineNanos < 0) {
            runSeed(test, seed++);
        }
        System.out.println("Passed seedCount=" + seed);
    }

    private static void runSeed(SeededTest test, long seed) {
        try {
            test.runSeed(seed);
        } catch (Exception | AssertionError e) {
            throw new AssertionError("Failed with -Dfuzz.seed=" + seed + ": " + e, e);
        }
    }
}
