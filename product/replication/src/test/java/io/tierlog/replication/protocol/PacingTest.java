package io.tierlog.replication.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tierlog.common.PartitionId;
import io.tierlog.common.io.Clock;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PacingTest implements Clock {
    private static final PartitionId PARTITION_ID = new PartitionId(new UUID(1, 1), 0);

    private long nowNanos;

    @ParameterizedTest
    @CsvSource({
        "100, 1, 0, 0",
        "2000, 1, 1000, 4000",
        "10000, 1, 500, 10000",
        "10000, 5, 1000, 10000",
        "50000, 1, 400, 10000"
    })
    void shortensCommitIntervalsOnlyAtHighRatesWithFastCommits(
            int batchesPerTick, int commitMs, long expectedCommitIntervalMicros, long expectedFetchIntervalMicros) {
        Pacing pacing = new Pacing(this);
        for (int tick = 0; tick < 40; tick++) {
            for (int batch = 0; batch < batchesPerTick; batch++) {
                pacing.countAppend(false);
            }
            pacing.getCommitTimer().recordAppend(PARTITION_ID, tick + 1);
            pacing.getCommitTimer().recordCommit(PARTITION_ID, tick);
            nowNanos += commitMs * 1_000_000L;
            pacing.getCommitTimer().recordCommit(PARTITION_ID, tick + 1);
            pacing.onTick();
        }
        assertThat(pacing.getReplicationIntervalNanos() / 1000).isCloseTo(expectedCommitIntervalMicros, within(1L));
        assertThat(pacing.getFlushIntervalNanos(2) / 1000).isCloseTo(expectedCommitIntervalMicros, within(1L));
        assertThat(pacing.getFetchIntervalNanos() / 1000).isEqualTo(expectedFetchIntervalMicros);
    }

    @ParameterizedTest
    @CsvSource({"100, 0, 0", "10000, 100, 2000", "10000, 1000, 1000"})
    void lengthensCommitIntervalsOnlyIfNearlyAllBatchesWaitForTheBucket(
            int batchesPerTick, int localAckCount, long expectedIntervalMicros) {
        Pacing pacing = new Pacing(this);
        for (int tick = 0; tick < 40; tick++) {
            for (int batch = 0; batch < batchesPerTick; batch++) {
                pacing.countAppend(batch >= localAckCount);
            }
            pacing.onTick();
        }

        assertThat(pacing.getReplicationIntervalNanos() / 1000).isCloseTo(expectedIntervalMicros, within(1L));
        assertThat(pacing.getFlushIntervalNanos(2) / 1000).isCloseTo(expectedIntervalMicros, within(1L));
    }

    @Override
    public long getMonotonicNanos() {
        return nowNanos;
    }

    @Override
    public long getWallClockMillis() {
        return nowNanos / 1_000_000;
    }
}
