package io.tierlog.common.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CompressionBackoffTest {
    @Test
    void doublesTheSkipCountUpToTheMaximumAndResetsItAfterASuccess() {
        CompressionBackoff backoff = new CompressionBackoff(1, 4);
        List<Integer> skipCounts = new ArrayList<>();
        for (boolean hasShrunk : List.of(false, false, false, false, true, false)) {
            backoff.recordAttempt(hasShrunk);
            int skipCount = 0;
            while (backoff.skipInput()) {
                skipCount++;
            }
            skipCounts.add(skipCount);
        }
        assertThat(skipCounts).containsExactly(1, 2, 4, 4, 0, 1);
    }
}
