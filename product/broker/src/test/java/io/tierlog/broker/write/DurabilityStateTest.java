package io.tierlog.broker.write;

import static io.tierlog.broker.write.DurabilityLevel.STABLE;
import static io.tierlog.broker.write.DurabilityLevel.STORED;
import static io.tierlog.broker.write.DurabilityLevel.VISIBLE;
import static io.tierlog.metadata.ReadAhead.MARGIN;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The epoch starts at offset 10, and the replica knows the offsets below 8 to be readable. */
class DurabilityStateTest {
    private final DurabilityState state = new DurabilityState(true, 10, 10, 8, 8);

    @Test
    void readsAheadOnlyFromAStoredRecordOfItsOwnEpoch() {
        state.onCommitted(20, 20, 0);
        state.onStored(5, true);
        assertThat(state.getEndOffset(VISIBLE)).isEqualTo(8);
        state.onStored(10, true);
        assertThat(state.getEndOffset(VISIBLE)).isEqualTo(10);

        state.onStored(11, true);

        assertThat(state.getEndOffset(VISIBLE)).isEqualTo(20);
        assertThat(state.getEndOffset(STABLE)).isEqualTo(11);
        assertThat(state.getEndOffset(STORED)).isEqualTo(11);
    }

    @Test
    void readsOnlyStoredRecordsUntilTheMarginIsEnabled() {
        state.setMarginEnabled(false);
        state.onCommitted(20, 20, 0);
        state.onStored(11, true);
        assertThat(state.getEndOffset(VISIBLE)).isEqualTo(11);
        state.setMarginEnabled(true);
        state.onStored(12, true);
        assertThat(state.getEndOffset(VISIBLE)).isEqualTo(20);
    }

    @Test
    void neitherReadsAheadNorAcknowledgesUntilARestoreWouldFindTheRecords() {
        state.onCommitted(20, 20, 0);
        state.onStored(11, false);

        assertThat(state.getEndOffset(VISIBLE)).isEqualTo(11);
        assertThat(state.getEndOffset(STORED)).isNegative();
    }

    @Test
    void keepsATransactionUnstableUntilItsMarkerIsStored() {
        state.onCommitted(15, 12, 0);
        state.onStored(15, true);
        state.onCommitted(17, 17, 16);
        assertThat(state.getEndOffset(STABLE)).isEqualTo(12);

        state.onStored(16, true);

        assertThat(state.getEndOffset(STABLE)).isEqualTo(16);
    }

    @Test
    void followsTheHighWatermarkWithoutRemoteAcknowledgements() {
        state.onCommitted(15, 12, 0);
        state.onCommitted(20 + MARGIN, 17, 16);

        state.setReadsAhead(false);

        assertThat(state.getEndOffset(VISIBLE)).isEqualTo(20 + MARGIN);
        assertThat(state.getEndOffset(STABLE)).isEqualTo(17);
        assertThat(state.releaseReadAhead()).isEqualTo(-1);
    }

    @Test
    void releasesOnlyWhenEverythingThatAnyLeaderServedIsStored() {
        state.onCommitted(9, 9, 0);
        state.onStored(9, true);
        assertThat(state.releaseReadAhead()).isEqualTo(-1);
        state.onCommitted(20, 20, 0);
        state.onStored(15, true);
        assertThat(state.releaseReadAhead()).isEqualTo(-1);
        state.onStored(20, true);

        assertThat(state.releaseReadAhead()).isEqualTo(20);

        state.onCommitted(30, 30, 0);
        assertThat(state.getEndOffset(VISIBLE)).isEqualTo(20);
        state.onStored(21, true);
        assertThat(state.getEndOffset(VISIBLE)).isEqualTo(30);
    }

    @Test
    void keepsItsLimitsUnderRandomCommitsAndUploads() {
        for (int seed = 0; seed < 200; seed++) {
            checkRandomHistory(new Random(seed));
        }
    }

    private static void checkRandomHistory(Random random) {
        DurabilityState state = new DurabilityState(true, 0, 0, 0, 0);
        // Each commit is one batch; the value is the last stable offset at its end.
        NavigableMap<Long, Long> stableOffsetsByEnd = new TreeMap<>();
        stableOffsetsByEnd.put(0L, 0L);
        int uploadPercent = random.nextInt(1, 60);
        long markerEndOffset = 0;
        long storedEndOffset = 0;
        for (int step = 0; step < 400; step++) {
            long highWatermark = stableOffsetsByEnd.lastKey();
            long stableOffset = stableOffsetsByEnd.get(highWatermark);
            long visibleBefore = state.getEndOffset(VISIBLE);
            long stableBefore = state.getEndOffset(STABLE);
            if (random.nextInt(100) < uploadPercent) {
                storedEndOffset = stableOffsetsByEnd.ceilingKey(random.nextLong(storedEndOffset, highWatermark + 1));
                state.onStored(storedEndOffset, true);
            } else {
                boolean isOpen = stableOffset < highWatermark;
                boolean endsStable = random.nextBoolean();
                highWatermark += isOpen && endsStable ? 1 : random.nextInt(1, MARGIN / 8);
                markerEndOffset = isOpen && endsStable ? highWatermark : markerEndOffset;
                stableOffsetsByEnd.put(highWatermark, endsStable ? highWatermark : stableOffset);
                state.onCommitted(highWatermark, stableOffsetsByEnd.get(highWatermark), markerEndOffset);
            }

            assertThat(state.getEndOffset(VISIBLE))
                    .isIn(stableOffsetsByEnd.keySet())
                    .isBetween(
                            Math.max(visibleBefore, storedEndOffset),
                            storedEndOffset == 0 ? 0 : storedEndOffset + MARGIN);
            assertThat(state.getEndOffset(STABLE)).isBetween(stableBefore, stableOffsetsByEnd.get(storedEndOffset));
            if (storedEndOffset == highWatermark) {
                assertThat(state.getEndOffset(STABLE)).isEqualTo(stableOffsetsByEnd.get(highWatermark));
            }
        }
    }
}
