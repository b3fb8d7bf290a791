package io.tierlog.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ConnectionMemoryTest {
    private static final int MIB = 1 << 20;

    private final FrameBudget frameBudget = new FrameBudget(MIB);
    private final ResponseBudget responseBudget = new ResponseBudget(64 * MIB);
    private final ConnectionMemory slow = new ConnectionMemory(frameBudget, responseBudget);
    private final ConnectionMemory fast = new ConnectionMemory(frameBudget, responseBudget);

    @Test
    void keepsHalfOfTheResponseBudgetForConnectionsThatReadQuickly() {
        fast.recordDrainedWrite(3 * MIB, false);
        slow.recordDrainedWrite(MIB, false);
        slow.recordDrainedWrite(2 * MIB, true);
        assertThat(slow.limitResponseBytes(16 * MIB)).isEqualTo(16 * MIB);

        slow.chargeWrite(32 * MIB);
        assertThat(slow.limitResponseBytes(16 * MIB)).isEqualTo(64 << 10);
        assertThat(fast.limitResponseBytes(16 * MIB)).isEqualTo(6 * MIB);

        fast.chargeWrite(32 * MIB);
        assertThat(fast.limitResponseBytes(16 * MIB)).isEqualTo(64 << 10);
    }
}
