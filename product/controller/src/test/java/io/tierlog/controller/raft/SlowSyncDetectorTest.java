package io.tierlog.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class SlowSyncDetectorTest {
    private final SlowSyncDetector detector = new SlowSyncDetector();
    private long index;

    @Test
    void resignsOnlyAfterConsecutiveSlowSyncs() {
        for (int round = 0; round < 10; round++) {
            assertThat(appendEntries(SlowSyncDetector.SLOW_SYNC_LIMIT - 1, 5, 0, 0))
                    .isFalse();
            assertThat(appendEntries(1, 0, 0, 0)).isFalse();
        }
        assertThat(appendEntries(SlowSyncDetector.SLOW_SYNC_LIMIT, 2, 0, 0)).isTrue();
    }

    @Test
    void keepsALeaderThatNoMajorityOfFollowersOutpaces() {
        assertThat(appendEntries(20, 5, 5, 5)).isFalse();
        assertThat(appendEntries(20, 5, 0, 5)).isFalse();
        assertThat(appendEntries(20, 5, 0)).isFalse();
        assertThat(appendEntries(20, 5)).isFalse();
        assertThat(appendEntries(20, 5, 0, 0, 5, 5)).isFalse();
        assertThat(appendEntries(20, 5, 0, 0, 0, 5)).isTrue();
    }

    /** Each member syncs each entry after its delay, in samples. Returns whether the leader has resigned. */
    private boolean appendEntries(int entryCount, int leaderDelay, int... followerDelays) {
        boolean hasResigned = false;
        for (int entry = 0; entry < entryCount; entry++) {
            index++;
            for (int sample = 0; sample <= leaderDelay; sample++) {
                int elapsed = sample;
                hasResigned |= detector.recordSample(
                        elapsed < leaderDelay ? index - 1 : index,
                        Arrays.stream(followerDelays)
                                .mapToLong(delay -> elapsed < delay ? index - 1 : index)
                                .toArray());
            }
        }
        return hasResigned;
    }
}
