package io.tierlog.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ImportMeterTest {
    @Test
    void keepsTheRateAtTheLimitAlthoughFetchesExceedIt() {
        ImportMeter meter = new ImportMeter(0);
        meter.setLimit(1000);
        long copiedBytes = 0;
        for (long timeMs = 0; timeMs < 100_000; timeMs += 20) {
            meter.advanceTime(timeMs * 1_000_000);
            if (meter.getAllowedBytes() > 0) {
                meter.addPendingBytes(700);
                meter.addPendingBytes(-700);
                meter.addCopiedRecords(7, 700);
                meter.addSourceOffsets(2);
                copiedBytes += 700;
            }
        }
        assertThat(copiedBytes).isBetween(99_000L, 101_000L);
        assertThat(meter.getRates().bytesPerSecond()).isBetween(900L, 1100L);
        assertThat(meter.getRates().netOffsetsPerSecond()).isBetween(6.5, 8.0);
    }
}
