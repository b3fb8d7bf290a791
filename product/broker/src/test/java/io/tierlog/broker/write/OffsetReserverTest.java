package io.tierlog.broker.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.io.Clock;
import io.tierlog.metadata.RemoteLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OffsetReserverTest {
    private static final long MIN_COUNT = RemoteLog.MIN_RESERVED_OFFSET_COUNT;

    private final List<Long> requests = new ArrayList<>();
    private long nowNanos;
    private long reservedEndOffset = MIN_COUNT;
    private final OffsetReserver reserver =
            new OffsetReserver(new FakeClock(), () -> RemoteLog.createEmpty(0, reservedEndOffset), requests::add, 0);

    @Test
    void refusesOffsetsAboveTheReservationUntilTheMetadataExtendsIt() {
        assertThat(reserver.admitOffsets(1000)).isTrue();
        assertThat(requests).isEmpty();
        assertThat(reserver.admitOffsets(MIN_COUNT)).isTrue();
        assertThat(reserver.admitOffsets(MIN_COUNT + 1)).isFalse();

        reservedEndOffset = requests.getLast();
        assertThat(reserver.admitOffsets(MIN_COUNT + 1)).isTrue();
    }

    @Test
    void keepsBetweenHalfADayAndADayOfASteadyRateReserved() {
        long recordsPerSecond = 10_000;
        long dailyCount = recordsPerSecond * Duration.ofDays(1).toSeconds();
        for (long second = 1; second <= Duration.ofDays(3).toSeconds(); second++) {
            nowNanos = Duration.ofSeconds(second).toNanos();
            assertThat(reserver.admitOffsets(second * recordsPerSecond)).isTrue();
            reservedEndOffset = requests.isEmpty() ? reservedEndOffset : requests.getLast();
            if (second > Duration.ofMinutes(11).toSeconds()) {
                assertThat(reservedEndOffset - second * recordsPerSecond).isBetween(dailyCount * 49 / 100, dailyCount);
            }
        }
        assertThat(requests).hasSizeLessThan(20);
    }

    @Test
    void enforcesItsFirstRequestBeforeTheMetadataHasIt() {
        reservedEndOffset = RemoteLog.NO_RESERVATION;
        assertThat(reserver.admitOffsets(10)).isTrue();
        nowNanos += Duration.ofSeconds(2).toNanos();

        assertThat(reserver.admitOffsets(11 + MIN_COUNT)).isFalse();
        assertThat(requests).containsExactly(10 + MIN_COUNT, 10 + MIN_COUNT);
    }

    private final class FakeClock implements Clock {
        @Override
        public long getMonotonicNanos() {
            return nowNanos;
        }

        @Override
        public long getWallClockMillis() {
            return 0;
        }
    }
}
