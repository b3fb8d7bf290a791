package io.tierlog.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Kills a member at each step of a start, a join and an installation. A step is a Raft call, or a change or sync of a
 * directory. The kill copies the member's files at that step, fails all its later calls, and restarts it from the copy.
 */
class InterruptedMemberTest extends QuorumFixture {
    private final AtomicInteger remainingStepCount = new AtomicInteger();
    private volatile boolean killed;

    static IntStream listSteps() {
        return IntStream.rangeClosed(1, 20);
    }

    @ParameterizedTest
    @MethodSource("listSteps")
    void restoredMemberIsKilledInItsFirstStartOrTheFirstJoin(int step) throws Exception {
        RaftTestNode node = formatRestoredNode();
        nodes.get(1).start();
        killAtStep(node, step);
        nodes.get(2).start();
        assertFullRecovery();
    }

    @ParameterizedTest
    @MethodSource("listSteps")
    void firstJoinerAfterARestoreIsKilled(int step) throws Exception {
        startRestoredNode();
        killAtStep(nodes.get(1), step);
        nodes.get(2).start();
        assertFullRecovery();
    }

    @ParameterizedTest
    @MethodSource("listSteps")
    void erasedMemberIsKilledInItsJoin(int step) throws Exception {
        RaftTestNode node = stopFollowerAndTakeSnapshot();
        node.eraseDisk();
        killAtStep(node, step);
        assertFullRecovery();
    }

    @ParameterizedTest
    @MethodSource("listSteps")
    void laggingMemberIsKilledInItsStartOrInstallation(int step) throws Exception {
        RaftTestNode node = stopFollowerAndTakeSnapshot();
        killAtStep(node, step);
        assertFullRecovery();
    }

    private RaftTestNode stopFollowerAndTakeSnapshot() throws Exception {
        startQuorum();
        appendEntries(1);
        RaftTestNode node = findFollower();
        node.stop();
        appendEntries(60);
        return node;
    }

    private void killAtStep(RaftTestNode victim, int step) throws Exception {
        Path copy = directory.resolve("copy");
        remainingStepCount.set(step);
        victim.stepListener = () -> countStep(victim, copy);
        try {
            victim.start();
        } catch (IOException | IllegalStateException e) {
            assertThat(killed).as("%s follows the kill", e).isTrue();
        }
        waitUntil(() -> killed);
        victim.stop();
        victim.stepListener = () -> {};
        victim.fatalErrors.clear();
        victim.restoreDiskFrom(copy);
        victim.start();
    }

    private synchronized void countStep(RaftTestNode victim, Path copy) {
        if (remainingStepCount.decrementAndGet() == 0) {
            victim.copyRunningDiskTo(copy);
            killed = true;
        }
        // Ratis never ends this thread if it fails during a stop. It sends nothing, and the copy replaces its files.
        if (killed && !Thread.currentThread().getName().endsWith("-StateMachineUpdater")) {
            throw new IllegalStateException("This member has been killed");
        }
    }

    private void assertFullRecovery() throws Exception {
        waitUnderLoad(this::doAllNodesVote);
        appendEntries(1);
        waitUntilAllNodesAgree();
        waitUntil(() -> nodes.stream().allMatch(node -> node.getLog().findWaitReason() == null));
    }
}
