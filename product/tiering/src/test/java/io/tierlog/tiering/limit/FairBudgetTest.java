package io.tierlog.tiering.limit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FairBudgetTest {
    private final Map<String, Long> grantedWeights = new TreeMap<>();
    private final ArrayDeque<Runnable> completions = new ArrayDeque<>();

    /** Requests {@code weight} again after each release. */
    private void requestRepeatedly(FairBudget.Share budget, String owner, long weight) {
        budget.acquirePermit(owner, weight).thenAccept(permit -> {
            grantedWeights.merge(owner, weight, Long::sum);
            completions.add(() -> {
                permit.release();
                requestRepeatedly(budget, owner, weight);
            });
        });
    }

    @Test
    void sharesWeightEquallyWhateverTheSizeAndNumberOfRequests() {
        FairBudget.Share budget = FairBudget.createUndivided(10, 10);
        for (int index = 0; index < 50; index++) {
            requestRepeatedly(budget, "many", 10);
        }
        for (int index = 0; index < 5; index++) {
            requestRepeatedly(budget, "single" + index, 10);
        }
        for (int step = 0; step < 6000; step++) {
            completions.remove().run();
        }
        assertThat(grantedWeights.values())
                .hasSize(6)
                .allSatisfy(weight -> assertThat(weight).isBetween(8_000L, 20_000L));
    }

    @Test
    void limitsOneOwnerAndGrantsAnOversizedRequestAlone() {
        FairBudget.Share budget = FairBudget.createUndivided(10, 5);
        FairBudget.Permit first = budget.acquirePermit("a", 5).resultNow();
        CompletableFuture<FairBudget.Permit> second = budget.acquirePermit("a", 1);
        FairBudget.Permit other = budget.acquirePermit("b", 4).resultNow();
        CompletableFuture<FairBudget.Permit> oversized = budget.acquirePermit("c", 100);
        assertThat(second).isNotDone();
        first.release();
        other.release();
        assertThat(oversized).isNotDone();
        second.resultNow().release();
        assertThat(oversized).isDone();
    }

    @Test
    void fullShareBlocksNoOtherAndAllSharesStayWithinTheTotal() {
        FairBudget budget = new FairBudget(10);
        FairBudget.Share stalled = budget.addShare(4, 4);
        FairBudget.Share other = budget.addShare(8, 8);
        assertThat(stalled.acquirePermit("a", 4)).isDone();
        CompletableFuture<FairBudget.Permit> waiting = stalled.acquirePermit("b", 1);

        FairBudget.Permit estimate = other.acquirePermit("a", 6).resultNow();
        CompletableFuture<FairBudget.Permit> aboveTotal = other.acquirePermit("b", 2);
        assertThat(aboveTotal).isNotDone();
        estimate.resize(4);

        assertThat(aboveTotal).isDone();
        assertThat(waiting).isNotDone();
    }
}
