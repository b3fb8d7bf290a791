package io.tierlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.simulation.client.SimulatedProducer;
import io.tierlog.simulation.cluster.SimulatedBroker;
import java.time.Duration;
import org.junit.jupiter.api.RepeatedTest;

/** A follower that stalls for less than the lag limit of 500 ms. */
class SimulatedStallTest extends SimulatedScenarioFixture {
    private static final Duration PAUSE = Duration.ofMillis(200);
    private static final Duration MAX_COMMIT_DELAY = Duration.ofMillis(50);

    @RepeatedTest(3)
    void learnsTheUsualLagAndThenCommitsWithoutAPausedFollower() {
        startCluster();
        producer.startProducing(Duration.ofMillis(40));
        assertNever(
                "A healthy follower left the ISR",
                Duration.ofSeconds(50),
                () -> getState().isr().size() < 3);

        for (int round = 0; round < 4; round++) {
            SimulatedBroker follower = round % 2 == 0 ? firstFollower : secondFollower;
            follower.getNode().pause();
            commitPromptly();
            assertThat(isIsrMember(follower)).isFalse();
            assertNever("The paused follower rejoined", PAUSE, () -> isIsrMember(follower));
            follower.getNode().resume();
            simulation.runUntil(() -> isIsrMember(follower), Duration.ofMillis(600));
            simulation.runFor(Duration.ofSeconds(3));
        }
        producer.stopProducing();
        verifyHistory();
    }

    @RepeatedTest(5)
    void keepsTwoMembersWhileBothFollowersStall() {
        startWithLowestTimeout();
        firstFollower.getNode().pause();
        commitPromptly();
        secondFollower.getNode().pause();
        simulation.runFor(Duration.ofMillis(20));
        long highWatermark = getLog(leader).getHighWatermark();
        producer.sendBatch();

        assertNever(
                "The leader committed alone",
                PAUSE,
                () -> getState().isr().size() < 2 || getLog(leader).getHighWatermark() > highWatermark);

        firstFollower.getNode().resume();
        simulation.runUntil(() -> getLog(leader).getHighWatermark() > highWatermark, PAUSE);
        assertThat(getState().isr()).containsExactlyInAnyOrder(leader.getBrokerId(), firstFollower.getBrokerId());
        secondFollower.getNode().resume();
        verifyHistory();
    }

    @RepeatedTest(5)
    void commitsNothingWithoutTheFollowerUntilTheControllerHasRemovedIt() {
        startWithLowestTimeout();
        cluster.getControllers().getNodes().forEach(node -> node.pause());
        firstFollower.getNode().pause();
        long highWatermark = getLog(leader).getHighWatermark();
        producer.sendBatch();

        assertNever(
                "A member lacks a committed record", PAUSE, () -> getLog(leader).getHighWatermark() > highWatermark);

        cluster.getControllers().getNodes().forEach(node -> node.resume());
        simulation.runUntil(() -> getLog(leader).getHighWatermark() > highWatermark, MAX_COMMIT_DELAY);
        firstFollower.getNode().resume();
        verifyHistory();
    }

    @RepeatedTest(5)
    void electsTheRemainingMemberIfTheLeaderFailsDuringAStall() {
        startWithLowestTimeout();
        firstFollower.getNode().pause();
        commitPromptly();
        leader.getNode().losePower();
        firstFollower.getNode().resume();

        simulation.runUntil(() -> getState().leaderId() != leader.getBrokerId(), Duration.ofSeconds(2));
        assertThat(getState().leaderId()).isEqualTo(secondFollower.getBrokerId());
        simulation.runUntil(() -> isIsrMember(firstFollower), Duration.ofMillis(500));
        verifyHistory();
    }

    /** Every broker pauses for an exponentially distributed time, 8 ms on average, about 20 times a second. */
    @RepeatedTest(3)
    void rarelyChangesTheIsrWhileAllBrokersLackCpuTime() {
        startWithLowestTimeout();
        producer.startProducing(Duration.ofMillis(20));
        long endNanos = simulation.getNowNanos() + Duration.ofSeconds(65).toNanos();
        cluster.getBrokers()
                .forEach(broker -> interruptRandomly(broker.getNode()::pause, broker.getNode()::resume, 8, endNanos));
        simulation.runFor(Duration.ofSeconds(5));
        int partitionEpoch = getState().partitionEpoch();

        simulation.runFor(Duration.ofSeconds(60));

        assertThat(getState().partitionEpoch() - partitionEpoch).isLessThanOrEqualTo(20);
        simulation.runUntil(() -> getState().isr().size() == 3, Duration.ofSeconds(1));
    }

    /** The probes of a demotion do not see these stalls, of 30 ms on average and about five times a second. */
    @RepeatedTest(3)
    void doesNotAdaptToTheFrequentStallsOfOneFollower() {
        startWithLowestTimeout();
        producer.startProducing(Duration.ofMillis(20));
        long endNanos = simulation.getNowNanos() + Duration.ofSeconds(30).toNanos();
        interruptRandomly(() -> stallWal(firstFollower), firstFollower.getNode()::resumeWorkers, 30, endNanos);

        int slowCount = 0;
        while (simulation.getNowNanos() < endNanos) {
            long endOffset = getLog(leader).getEndOffset();
            simulation.runFor(MAX_COMMIT_DELAY);
            slowCount += getLog(leader).getHighWatermark() < endOffset ? 1 : 0;
        }

        assertThat(slowCount).isLessThanOrEqualTo(3);
        simulation.runUntil(() -> isIsrMember(firstFollower), Duration.ofSeconds(4));
    }

    private void startWithLowestTimeout() {
        cluster.getBrokers().forEach(broker -> broker.setInitialStallTimeout(Duration.ofMillis(12)));
        startCluster();
    }

    private void commitPromptly() {
        long endOffset = getLog(leader).getEndOffset();
        new SimulatedProducer(cluster, history, true).sendBatch();
        simulation.runUntil(() -> getLog(leader).getHighWatermark() > endOffset, MAX_COMMIT_DELAY);
    }

    /** Runs {@code start} and {@code end} repeatedly, {@code meanMs} apart, with five times as long between the interruptions. */
    private void interruptRandomly(Runnable start, Runnable end, int meanMs, long endNanos) {
        if (simulation.getNowNanos() < endNanos) {
            Duration duration = drawDuration(meanMs);
            start.run();
            simulation.schedule(duration, end);
            simulation.schedule(
                    duration.plus(drawDuration(5 * meanMs)), () -> interruptRandomly(start, end, meanMs, endNanos));
        }
    }

    private Duration drawDuration(int meanMs) {
        return Duration.ofNanos((long) (simulation.getRandom().nextExponential() * meanMs * 1e6));
    }
}
