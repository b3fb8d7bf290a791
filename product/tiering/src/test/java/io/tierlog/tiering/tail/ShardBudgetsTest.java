package io.tierlog.tiering.tail;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ShardBudgetsTest {
    private final ShardBudgets budgets = new ShardBudgets(100);

    @Test
    void letsTheShardsWithABacklogTakeTurnsWhileTheTailIsPaced() {
        assertThat(budgets.divideBytes(40, false, 4)).containsExactly(10, 10, 10, 10);
        assertThat(budgets.divideBytes(40, true, 4)).containsOnly(0);

        budgets.recordRemainder(1, true);
        budgets.recordRemainder(3, true);
        assertThat(budgets.divideBytes(40, true, 4)).containsExactly(0, 40, 0, 0);
        assertThat(budgets.divideBytes(0, true, 4)).containsOnly(0);
        assertThat(budgets.divideBytes(40, true, 4)).containsExactly(0, 0, 0, 40);
        assertThat(budgets.divideBytes(1000, true, 4)).containsExactly(0, 500, 0, 500);
    }
}
