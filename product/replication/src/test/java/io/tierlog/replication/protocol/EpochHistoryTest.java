package io.tierlog.replication.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.EpochStart;
import io.tierlog.common.LogPosition;
import io.tierlog.replication.protocol.EpochHistory.Comparison;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EpochHistoryTest {
    private static final List<EpochStart> LEADER_EPOCH_MARKERS =
            List.of(new EpochStart(1, 0), new EpochStart(3, 50), new EpochStart(4, 50), new EpochStart(7, 90));
    private static final long LEADER_END_OFFSET = 120;

    @Test
    void continuesFromAPrefix() {
        assertThat(compareFollower(0, LogPosition.EMPTY)).isEqualTo(new Comparison.Continue());
        assertThat(compareFollower(0, new LogPosition(1, 50))).isEqualTo(new Comparison.Continue());
        assertThat(compareFollower(50, new LogPosition(3, 50))).isEqualTo(new Comparison.Continue());
        assertThat(compareFollower(90, new LogPosition(7, 100))).isEqualTo(new Comparison.Continue());
    }

    @Test
    void truncatesALongerOrUnknownEpoch() {
        assertThat(compareFollower(0, new LogPosition(1, 60)))
                .isEqualTo(new Comparison.Truncate(new LogPosition(1, 50)));
        assertThat(compareFollower(0, new LogPosition(5, 70)))
                .isEqualTo(new Comparison.Truncate(new LogPosition(4, 90)));
    }

    @Test
    void resetsAFollowerThatSharesOnlyUploadedRecords() {
        assertThat(compareFollower(50, LogPosition.EMPTY)).isEqualTo(new Comparison.Reset());
        assertThat(compareFollower(90, new LogPosition(4, 89))).isEqualTo(new Comparison.Reset());
        assertThat(compareFollower(90, new LogPosition(2, 500))).isEqualTo(new Comparison.Reset());
        assertThat(EpochHistory.findPositionAt(LEADER_EPOCH_MARKERS, 50)).isEqualTo(new LogPosition(1, 50));
        assertThat(EpochHistory.findPositionAt(LEADER_EPOCH_MARKERS, 90)).isEqualTo(new LogPosition(4, 90));
    }

    @Test
    void convergesAfterConsecutiveElections() {
        List<EpochStart> epochMarkers =
                new ArrayList<>(List.of(new EpochStart(1, 0), new EpochStart(2, 60), new EpochStart(5, 70)));
        LogPosition position = new LogPosition(5, 100);
        List<LogPosition> truncations = new ArrayList<>();
        while (compareFollower(0, position) instanceof Comparison.Truncate(LogPosition epochEnd)) {
            position = EpochHistory.findTruncationPosition(epochMarkers, 0, position.endOffset(), epochEnd);
            truncations.add(position);
            epochMarkers.removeIf(
                    epochMarker -> epochMarker.epoch() > truncations.getLast().epoch());
        }
        assertThat(truncations).containsExactly(new LogPosition(2, 70), new LogPosition(1, 50));
    }

    private static Comparison compareFollower(long resetOffset, LogPosition follower) {
        return EpochHistory.compareFollower(LEADER_EPOCH_MARKERS, LEADER_END_OFFSET, resetOffset, follower);
    }
}
