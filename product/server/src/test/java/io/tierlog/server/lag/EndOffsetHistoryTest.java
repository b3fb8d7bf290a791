package io.tierlog.server.lag;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class EndOffsetHistoryTest {
    @Test
    void boundsTheAgeFromBelowWithinAFactorOfTwoForADay() {
        PartitionId partitionId = new PartitionId(new UUID(1, 1), 0);
        EndOffsetHistory history = new EndOffsetHistory();
        long endMs = 86_400_000;
        // One record is committed per millisecond.
        for (long timeMs = 0; timeMs <= endMs; timeMs += 10_000) {
            history.addSample(timeMs, Map.of(partitionId.topicId(), new long[] {timeMs}));
        }

        assertThat(history.computeAgeMs(partitionId, endMs)).isZero();
        assertThat(history.computeAgeMs(new PartitionId(partitionId.topicId(), 1), 0))
                .isZero();
        for (long ageMs = 60_000; ageMs < endMs; ageMs += ageMs / 10) {
            assertThat(history.computeAgeMs(partitionId, endMs - ageMs)).isBetween(ageMs / 2, ageMs);
        }
    }
}
