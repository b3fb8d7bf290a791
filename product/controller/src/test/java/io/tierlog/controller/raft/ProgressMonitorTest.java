package io.tierlog.controller.raft;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.controller.raft.ProgressMonitor.Sample;
import io.tierlog.simulatedio.ExpectedFailure;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ProgressMonitorTest {
    private final ProgressMonitor monitor = new ProgressMonitor();

    @Test
    void keepsAnIdleLeaderAndOneThatIsSlowButAdvances() {
        assertThat(countResignations(100, new Sample(true, 9, 9, 9, 9, 9))).isZero();
        for (long index = 10; index < 100; index++) {
            Sample behind = new Sample(true, index + 50, index + 20, index + 10, index, index + 10);
            assertThat(countResignations(ProgressMonitor.STALL_SAMPLE_COUNT, behind))
                    .isZero();
            assertThat(monitor.findStallReason()).isNull();
        }
    }

    /** Ten samples are 3 s by default, which is less than the timeout of an append. */
    @Test
    @ExpectedFailure("A leader that needs 3 s to apply each entry keeps the leadership")
    void leaderThatAppliesSlowlyWithinTheAppendTimeoutResigns() {
        long resignationCount = LongStream.range(0, 100)
                .map(index -> countResignations(10, new Sample(true, index + 1, index + 1, index + 1, index, -1)))
                .sum();

        assertPromise(() -> assertThat(resignationCount).isPositive());
    }

    @Test
    void leaderWithUnsyncedEntriesResignsAndAbstainsForALimitedTime() {
        assertThat(countResignations(ProgressMonitor.STALL_SAMPLE_COUNT + 1, new Sample(true, 9, 5, 5, 5, -1)))
                .isOne();
        assertThat(monitor.isAbstaining()).isTrue();

        countResignations(ProgressMonitor.ABSTENTION_SAMPLE_COUNT, new Sample(false, 9, 5, 5, 5, -1));

        assertThat(monitor.isAbstaining()).isFalse();
        assertThat(monitor.findStallReason()).contains("disk may be stalled");
    }

    @Test
    void reportsAFollowerThatDoesNotCatchUp() {
        assertThat(countResignations(ProgressMonitor.STALL_SAMPLE_COUNT + 1, new Sample(false, 0, 0, 0, 0, 202)))
                .isZero();
        assertThat(monitor.findStallReason()).contains("stays at index=0", "committed index=202");

        monitor.recordSample(new Sample(false, 202, 202, 202, 202, 202));

        assertThat(monitor.findStallReason()).isNull();
    }

    private long countResignations(int sampleCount, Sample sample) {
        return IntStream.range(0, sampleCount)
                .filter(_ -> monitor.recordSample(sample))
                .count();
    }
}
