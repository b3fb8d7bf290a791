package io.tierlog.simulatedio;

import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Runs a seeded test: a fixed number of seeds, and more for {@code -Dfuzz.seconds}; or only {@code -Dfuzz.seed}. */
public final class FuzzRunner {
    /** One iteration. */
    public interface SeededTest {
        void runSeed(long seed) throws Exception;
    }

    /** Mutates a valid input and decodes it. An {@link IOException} is a refusal. */
    public interface MutationDecoder {
        void decodeMutation(RandomGenerator random) throws IOException;
    }

    private FuzzRunner() {}

    /** Runs each decoder with each seed. It fails unless every decoder has both accepted and refused an input. */
    public static void runDecoders(Map<String, MutationDecoder> decodersByName) {
        Set<String> acceptingNames = new TreeSet<>();
        Set<String> refusingNames = new TreeSet<>();
        runSeeds(5000, seed -> {
            for (var decoder : decodersByName.entrySet()) {
                try {
                    decoder.getValue().decodeMutation(new SplittableRandom(seed));
                    acceptingNames.add(decoder.getKey());
                } catch (IOException _) {
                    refusingNames.add(decoder.getKey());
                }
            }
        });
        if (Long.getLong("fuzz.seed") == null
                && acceptingNames.size() + refusingNames.size() < 2 * decodersByName.size()) {
            throw new AssertionError("Of the decoders=%s, only %s accepted an input and %s refused one"
                    .formatted(decodersByName.keySet(), acceptingNames, refusingNames));
        }
    }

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
