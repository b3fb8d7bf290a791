package io.tierlog.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AttemptBackoffTest {
    @Test
    void doublesTheSkipCountUpToTheMaximumAndResetsItAfterASuccess() {
        AttemptBackoff backoff = new AttemptBackoff(1, 4);
        List<Integer> skipCounts = new ArrayList<>();
        for (boolean hasSucceeded : List.of(false, false, false, false, true, false)) {
            backoff.recordAttempt(hasSucceeded);
            int skipCount = 0;
            while (backoff.skipAttempt()) {
                skipCount++;
            }
            skipCounts.add(skipCount);
        }
        assertThat(skipCounts).containsExactly(1, 2, 4, 4, 0, 1);
    }
}
