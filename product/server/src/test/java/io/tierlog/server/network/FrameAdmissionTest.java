package io.tierlog.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.io.Clock;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Timer;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class FrameAdmissionTest implements Clock, EventLoop {
    private static final int KIB = 1 << 10;
    private static final int FRAME_BYTES = 256 * KIB;

    private final FrameBudget budget = new FrameBudget(16L * FRAME_BYTES);
    private long nowMs;

    @Test
    void admitsAFastConnectionAfterAnyNumberOfSlowOnes() {
        FrameAdmission fast = createAdmission();
        fast.classifyFrame(FRAME_BYTES);
        fast.finishFrame(FRAME_BYTES);
        for (int count = 0; count < 1000; count++) {
            FrameAdmission slow = createAdmission();
            int receivedBytes = 8 * KIB;
            while (receivedBytes != FrameAdmission.MUST_WAIT && receivedBytes < FRAME_BYTES) {
                receivedBytes = slow.reserveCapacity(FRAME_BYTES, receivedBytes);
                nowMs += 500;
            }
        }

        assertThat(budget.getQueuedFrameCount()).isEqualTo(1000 - 12);
        assertThat(fast.reserveCapacity(FRAME_BYTES, 100)).isEqualTo(FRAME_BYTES);
        assertThat(budget.getUsedBytes()).isLessThanOrEqualTo(16L * FRAME_BYTES);
    }

    @Test
    void admitsAQueuedFrameWhenConnectionsReleaseTheirInputMemory() {
        budget.addConnectionBytes(11 * FRAME_BYTES);
        assertThat(budget.tryReserveFrame(new FrameBudget.Reservation(), FRAME_BYTES))
                .isTrue();
        assertThat(budget.reserveFrame(new FrameBudget.Reservation(), FRAME_BYTES, () -> {}))
                .isFalse();

        budget.addConnectionBytes(-FRAME_BYTES);

        assertThat(budget.getQueuedFrameCount()).isZero();
        assertThat(budget.getUsedBytes()).isEqualTo(2L * FRAME_BYTES);
    }

    @Test
    void pausesReadsOnlyWhileALinkIsSlowAndItsFrameIsFarFromComplete() {
        FrameAdmission admission = createAdmission();
        admission.reserveCapacity(8 * FRAME_BYTES, FRAME_BYTES);
        nowMs = 20_000;
        assertThat(admission.computeReadPauseMs(FRAME_BYTES, 7 * FRAME_BYTES)).isEqualTo(250);

        nowMs += 250;
        assertThat(admission.computeReadPauseMs(3 * FRAME_BYTES, 5 * FRAME_BYTES))
                .isZero();

        nowMs += 20_000;
        assertThat(admission.computeReadPauseMs(8 * FRAME_BYTES - KIB, KIB)).isZero();
    }

    @Override
    public long getMonotonicNanos() {
        return Duration.ofMillis(nowMs).toNanos();
    }

    @Override
    public long getWallClockMillis() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void execute(Runnable task) {
        task.run();
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        throw new UnsupportedOperationException();
    }

    private FrameAdmission createAdmission() {
        return new FrameAdmission(budget, this, () -> this, () -> {});
    }
}
