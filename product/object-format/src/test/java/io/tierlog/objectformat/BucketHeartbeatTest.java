package io.tierlog.objectformat;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class BucketHeartbeatTest {
    @Test
    void keepsFewSamplesThatOverstateALagByAtMostAQuarter() {
        long intervalMs = BucketHeartbeat.INTERVAL.toMillis();
        BucketHeartbeat heartbeat = BucketHeartbeat.EMPTY;
        for (long nowMs = 0; nowMs < Duration.ofDays(1).toMillis(); nowMs += intervalMs) {
            heartbeat = heartbeat.addSample(new BucketHeartbeat.Sample(nowMs, 0, 0, List.of()));
            assertThat(heartbeat.samples()).hasSizeLessThanOrEqualTo(64);
            for (long lagMs : List.of(0L, 30_000L, 900_000L, 3_600_000L)) {
                long arrivedMs = Math.max(0, nowMs - lagMs);
                assertThat(heartbeat
                                .findLastSample(sample -> sample.wallClockMs() <= arrivedMs)
                                .orElseThrow()
                                .wallClockMs())
                        .isGreaterThanOrEqualTo(arrivedMs - lagMs / 4 - intervalMs);
            }
        }
    }
}
