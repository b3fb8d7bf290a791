package io.tierlog.replication.leader;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CatchUpLimitTest {
    private static final int MIB = 1 << 20;

    @Test
    void growsWithTheLogThatAResetWouldDiscard() {
        assertThat(CatchUpLimit.computeLimitBytes(0, 256 * MIB, true)).isNegative();
        assertThat(CatchUpLimit.computeLimitBytes(1, MIB, true)).isEqualTo(64 * MIB);
        assertThat(CatchUpLimit.computeLimitBytes(1, 256 * MIB, true)).isEqualTo(256 * MIB);
        assertThat(CatchUpLimit.computeLimitBytes(16_000L * MIB, 256 * MIB, true))
                .isEqualTo(1000 * MIB);
        assertThat(CatchUpLimit.computeLimitBytes(16_000L * MIB, 256 * MIB, false))
                .isEqualTo(64 * MIB);
    }
}
