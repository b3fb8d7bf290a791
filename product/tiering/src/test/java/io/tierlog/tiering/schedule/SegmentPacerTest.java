package io.tierlog.tiering.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.objectstore.UploadPacer;
import org.junit.jupiter.api.Test;

class SegmentPacerTest {
    private static final long SECOND_NANOS = 1_000_000_000;
    private static final int PART_BYTES = 8 << 20;
    private static final int STEP_BYTES = 32 << 10;

    private final SegmentPacer pacer = new SegmentPacer();

    @Test
    void finishesTheOldestTransferWithinItsTimeoutAndAbandonsTheOthers() {
        SegmentPacer.Transfer oldest = pacer.startTransfer(PART_BYTES, 0);
        SegmentPacer.Transfer younger = pacer.startTransfer(PART_BYTES, 0);
        pacer.setRate(1_000, Long.MAX_VALUE, 0);

        long nowNanos = 0;
        for (int sentBytes = 0; sentBytes < PART_BYTES; ) {
            long delayNanos = oldest.reserveBytes(STEP_BYTES, nowNanos);
            assertThat(delayNanos).isNotNegative();
            nowNanos += delayNanos;
            sentBytes += delayNanos == 0 ? STEP_BYTES : 0;
        }

        long bodyNanos = SECOND_NANOS * PART_BYTES / UploadPacer.MIN_BYTES_PER_SECOND;
        assertThat(nowNanos).isBetween(bodyNanos, bodyNanos + 10 * SECOND_NANOS);
        assertThat(younger.reserveBytes(STEP_BYTES, nowNanos)).isEqualTo(UploadPacer.ABANDON);
    }

    @Test
    void spacesStartsUntilItsRateExpires() {
        pacer.setRate(PART_BYTES / 4.0, 6 * SECOND_NANOS, 0);

        assertThat(pacer.startTransfer(PART_BYTES, 0)).isNotNull();
        assertThat(pacer.startTransfer(PART_BYTES, 3 * SECOND_NANOS)).isNull();
        assertThat(pacer.startTransfer(PART_BYTES, 4 * SECOND_NANOS)).isNotNull();
        assertThat(pacer.startTransfer(PART_BYTES, 5 * SECOND_NANOS)).isNull();
        assertThat(pacer.startTransfer(PART_BYTES, 7 * SECOND_NANOS)).isNotNull();
    }
}
