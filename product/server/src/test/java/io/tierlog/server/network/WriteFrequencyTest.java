package io.tierlog.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.io.Clock;
import org.junit.jupiter.api.Test;

class WriteFrequencyTest {
    private final WriteFrequency frequency = new WriteFrequency();
    private long nowNanos;

    private final Clock clock = new Clock() {
        @Override
        public long getMonotonicNanos() {
            return nowNanos;
        }

        @Override
        public long getWallClockMillis() {
            return nowNanos / 1_000_000;
        }
    };

    @Test
    void keepsItsClassBetweenTheThresholds() {
        assertThat(isInfrequentAfterRequests(10)).isFalse();
        assertThat(isInfrequentAfterRequests(20)).isTrue();
        assertThat(isInfrequentAfterRequests(10)).isTrue();
        assertThat(isInfrequentAfterRequests(1)).isFalse();
    }

    @Test
    void classifiesAProducerThatOnlyThePollIntervalDelaysAsFrequent() {
        assertThat(isInfrequentAfterPolledRequests(50)).isTrue();
        assertThat(isInfrequentAfterPolledRequests(4)).isFalse();
    }

    @Test
    void classifiesOnlyAFrequentWriterWithoutPipeliningAsRoundTripBound() {
        assertThat(frequency.isRoundTripBound()).isFalse();
        assertThat(isInfrequentAfterRequests(3)).isFalse();
        assertThat(frequency.isRoundTripBound()).isTrue();

        frequency.recordPipelining();
        assertThat(frequency.isRoundTripBound()).isFalse();

        assertThat(isInfrequentAfterRequests(10)).isFalse();
        assertThat(frequency.isRoundTripBound()).isFalse();
    }

    private boolean isInfrequentAfterPolledRequests(int idleMs) {
        for (int count = 0; count < 200; count++) {
            frequency.recordRequest(clock);
            nowNanos += 12_000_000L;
            frequency.recordIdleStart(clock);
            nowNanos += idleMs * 1_000_000L;
        }
        return frequency.isInfrequent();
    }

    private boolean isInfrequentAfterRequests(int intervalMs) {
        for (int count = 0; count < 200; count++) {
            nowNanos += intervalMs * 1_000_000L;
            frequency.recordRequest(clock);
        }
        return frequency.isInfrequent();
    }
}
