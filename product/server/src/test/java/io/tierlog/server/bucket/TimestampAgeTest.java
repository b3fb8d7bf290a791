package io.tierlog.server.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.io.Clock;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TimestampAgeTest {
    private long monotonicSeconds;
    private long wallClockSeconds = 1000;

    private final TimestampAge age = new TimestampAge(new Clock() {
        @Override
        public long getMonotonicNanos() {
            return TimeUnit.SECONDS.toNanos(monotonicSeconds);
        }

        @Override
        public long getWallClockMillis() {
            return TimeUnit.SECONDS.toMillis(wallClockSeconds);
        }
    });

    @Test
    void agesWhileTheWallClockGoesBack() {
        assertThat(age.getSeconds()).isInfinite();
        age.setTimestamp(Instant.ofEpochSecond(990));
        monotonicSeconds += 5;
        wallClockSeconds -= 100;
        age.setTimestamp(Instant.ofEpochSecond(990));
        age.setTimestamp(null);
        assertThat(age.getSeconds()).isEqualTo(15);
    }

    @Test
    void agesATimestampInTheFuture() {
        age.setTimestamp(Instant.ofEpochSecond(5000));
        monotonicSeconds += 60;
        assertThat(age.getSeconds()).isEqualTo(60);
    }
}
