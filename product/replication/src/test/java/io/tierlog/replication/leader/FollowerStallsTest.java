package io.tierlog.replication.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FollowerStallsTest {
    private static final int FOLLOWER_ID = 2;
    private static final int LONG_STALL_CHECKS = 100;

    private final FollowerStalls stalls = new FollowerStalls(3);
    private final FollowerProgress follower = new FollowerProgress(FOLLOWER_ID);
    private int clusterShardCount = 1;

    @Test
    void raisesTheLimitAtMostTwofoldForTheLagsOfOneFollower() {
        runTicks(1);
        IntStream.range(0, 100).forEach(_ -> {
            lagFollower(10);
            runTicks(5);
        });

        assertThat(lagFollower(5)).isFalse();
        assertThat(lagFollower(6)).isTrue();
    }

    @Test
    void raisesTheLimitAboveTheFrequentLagsOfAllFollowers() {
        runTicks(1);
        IntStream.range(0, 100).forEach(_ -> {
            lagFollower(new FollowerProgress(FOLLOWER_ID + 1), 10);
            lagFollower(10);
            runTicks(5);
        });

        assertThat(lagFollower(18)).isFalse();
        assertThat(lagFollower(30)).isTrue();
    }

    @Test
    void doublesTheLimitOnlyAfterAShortStall() {
        runTicks(1);
        assertThat(lagFollower(LONG_STALL_CHECKS)).isTrue();
        assertThat(lagFollower(4)).isTrue();
        assertThat(lagFollower(5)).isFalse();
        assertThat(lagFollower(6)).isTrue();
    }

    @Test
    void doublesTheRejoinDelayUpToItsMaximumAndThenResetsIt() {
        runTicks(1);
        assertThat(IntStream.range(0, 8).map(_ -> measureRejoinTicks())).containsExactly(1, 1, 3, 7, 14, 24, 32, 32);

        runTicks(600);
        assertThat(measureRejoinTicks()).isEqualTo(1);
    }

    @Test
    void findsNoStallUntilTheShardHasRepaidItsRemovals() {
        clusterShardCount = 1_000;
        runTicks(1);
        assertThat(lagFollower(LONG_STALL_CHECKS)).isTrue();
        IntStream.range(0, 80).forEach(_ -> stalls.countRemoval());

        runTicks(790);
        assertThat(lagFollower(LONG_STALL_CHECKS)).isFalse();
        runTicks(20);
        assertThat(lagFollower(LONG_STALL_CHECKS)).isTrue();
    }

    @Test
    void endsTheStallOfAFollowerThatNeverCatchesUpInOnePartition() {
        runTicks(1);
        follower.setLink(new CommitStateTest.FakeLink());
        stalls.recordLag(follower, 1, 3);

        assertThat(IntStream.range(0, 1_000).filter(_ -> stalls.updateStalls()).count())
                .isBetween(100L, 125L);
    }

    private boolean lagFollower(int checkCount) {
        return lagFollower(follower, checkCount);
    }

    /** Lets a follower lag for {@code checkCount} checks and then catch up, and returns whether that was a stall. */
    private boolean lagFollower(FollowerProgress progress, int checkCount) {
        long stallCount = stalls.getStallCount();
        progress.setLink(new CommitStateTest.FakeLink());
        for (int lagChecks = 1; lagChecks <= checkCount; lagChecks++) {
            stalls.recordLag(progress, 1, lagChecks);
            stalls.updateStalls();
        }
        progress.setSyncedOffset(1);
        stalls.updateStalls();
        return stalls.getStallCount() > stallCount;
    }

    private int measureRejoinTicks() {
        assertThat(lagFollower(LONG_STALL_CHECKS)).isTrue();
        int tickCount = 0;
        for (; stalls.defersAdmission(FOLLOWER_ID); tickCount++) {
            runTicks(1);
        }
        return tickCount;
    }

    private void runTicks(int tickCount) {
        for (int index = 0; index < tickCount; index++) {
            stalls.recordLag(follower, 0, 0);
            stalls.onTick(clusterShardCount);
        }
    }
}
