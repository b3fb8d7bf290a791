package io.tierlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.RepeatedTest;

class SimulatedRebuildTest extends SimulatedScenarioFixture {
    private static final Duration JOIN_TIMEOUT = Duration.ofMillis(600);

    @RepeatedTest(SEED_COUNT)
    void joinsAnIsrOfMinimumSizeOnlyAfterTheCatchUpHasEnded() {
        eraseSecondFollower();

        copyLogToSecondFollower();

        assertNever("the follower joined", JOIN_TIMEOUT, () -> isIsrMember(secondFollower));
        assertThat(simulation.tryRunUntil(() -> isIsrMember(secondFollower), Duration.ofSeconds(2)))
                .isTrue();
        verifyHistory();
    }

    @RepeatedTest(SEED_COUNT)
    void joinsAnIsrBelowTheMinimumSizeAtOnce() {
        eraseSecondFollower();
        firstFollower.getNode().losePower();
        simulation.runUntil(() -> !isIsrMember(firstFollower));

        copyLogToSecondFollower();

        assertThat(simulation.tryRunUntil(() -> isIsrMember(secondFollower), JOIN_TIMEOUT))
                .isTrue();
        verifyHistory();
    }

    private void eraseSecondFollower() {
        startCluster();
        secondFollower.getNode().losePower();
        secondFollower.getNode().getDisk().erase();
        simulation.runUntil(() -> !isIsrMember(secondFollower));
        producer.produceBatches(300);
    }

    private void copyLogToSecondFollower() {
        restartBroker(secondFollower);
        simulation.runUntil(
                () -> getSyncedOffset(secondFollower) == getLog(leader).getEndOffset());
    }
}
