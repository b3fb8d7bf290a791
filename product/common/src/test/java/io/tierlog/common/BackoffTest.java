package io.tierlog.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BackoffTest {
    @Test
    void doublesWithJitterUpToMaximumAndResets() {
        Backoff backoff = new Backoff(Duration.ofMillis(100), Duration.ofMillis(500), new SplittableRandom(1));
        Set<Duration> delays = new HashSet<>();
        for (int round = 0; round < 50; round++) {
            for (long ceilingMs : new long[] {100, 200, 400, 500, 500}) {
                Duration delay = backoff.computeNextDelay();
                assertThat(delay).isBetween(Duration.ofMillis(ceilingMs / 2), Duration.ofMillis(ceilingMs));
                delays.add(delay);
            }
            backoff.reset();
        }
        assertThat(delays).hasSizeGreaterThan(200);
    }
}
