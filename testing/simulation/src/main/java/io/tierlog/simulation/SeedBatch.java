package io.tierlog.simulation;

import io.tierlog.simulation.check.DocumentedLimitException;
import io.tierlog.simulation.check.DocumentedLimitException.Limit;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Runs many seeds on all processors. */
public final class SeedBatch {
    /** The seeds that failed, and those that ended at a documented limit. */
    public record Result(SortedMap<Long, AssertionError> failures, SortedMap<Long, Limit> limits) {}

    private SeedBatch() {}

    /** Runs the seeds {@code [firstSeed, firstSeed + seedCount)} until {@code maxFailureCount} have failed. */
    public static Result runSeeds(long firstSeed, long seedCount, int maxFailureCount, FaultSelection selection) {
        Result result = new Result(new ConcurrentSkipListMap<>(), new ConcurrentSkipListMap<>());
        AtomicLong nextSeed = new AtomicLong(firstSeed);
        IntStream.range(0, Runtime.getRuntime().availableProcessors())
                .parallel()
                .forEach(worker -> {
                    for (long seed = nextSeed.getAndIncrement();
                            seed < firstSeed + seedCount && result.failures().size() < maxFailureCount;
                            seed = nextSeed.getAndIncrement()) {
                        try {
                            new SeedRun(seed, selection).executeRun();
                        } catch (AssertionError e) {
                            result.failures().put(seed, e);
                        } catch (DocumentedLimitException e) {
                            result.limits().put(seed, e.getLimit());
                        }
                    }
                });
        return result;
    }
}
