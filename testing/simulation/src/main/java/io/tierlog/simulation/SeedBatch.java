package io.tierlog.simulation;

import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Runs many seeds on all processors. */
public final class SeedBatch {
    private SeedBatch() {}

    /** Runs the seeds {@code [firstSeed, firstSeed + seedCount)} until {@code maxFailureCount} have failed, and prints and returns the failures. */
    public static SortedMap<Long, AssertionError> runSeeds(
            long firstSeed, long seedCount, int maxFailureCount, FaultSelection selection) {
        SortedMap<Long, AssertionError> failures = new ConcurrentSkipListMap<>();
        AtomicLong nextSeed = new AtomicLong(firstSeed);
        IntStream.range(0, Runtime.getRuntime().availableProcessors())
                .parallel()
                .forEach(worker -> {
                    for (long seed = nextSeed.getAndIncrement();
                            seed < firstSeed + seedCount && failures.size() < maxFailureCount;
                            seed = nextSeed.getAndIncrement()) {
                        try {
                            new SeedRun(seed, selection).executeRun();
                        } catch (AssertionError e) {
                            failures.put(seed, e);
                            System.out.println(e.getMessage());
                        }
                    }
                });
        return failures;
    }
}
