package io.tierlog.controller.standby;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.LogPosition;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.TailExtent;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class PartitionPlanTest {
    private static final PartitionId PARTITION_ID = new PartitionId(new UUID(1, 1), 0);

    @Test
    void fillsAHoleFromTailObjects() {
        PartitionPlan plan = planRecovery(List.of(createSegment(0, 10), createSegment(20, 30)), createExtent(5, 40));

        assertThat(plan.chainEndOffset()).isEqualTo(10);
        assertThat(plan.replayRanges()).containsExactly(new OffsetRange(10, 40));
        assertThat(plan.lostRanges()).isEmpty();
        assertThat(plan.endOffset()).isEqualTo(40);
    }

    @Test
    void passesAHoleThatNoTailObjectContinuesAndFillsTheNext() {
        PartitionPlan plan = planRecovery(
                List.of(createSegment(0, 10), createSegment(20, 30), createSegment(40, 50)),
                createExtent(15, 20),
                createExtent(30, 35),
                createExtent(50, 55),
                createExtent(60, 70));

        assertThat(plan.chainEndOffset()).isEqualTo(30);
        assertThat(plan.replayRanges()).containsExactly(new OffsetRange(30, 35), new OffsetRange(50, 55));
        assertThat(plan.lostRanges()).containsExactly(new OffsetRange(10, 20), new OffsetRange(35, 40));
        assertThat(plan.endOffset()).isEqualTo(55);
        assertThat(plan.selectUnservedOffsets(new OffsetRange(15, 70)))
                .containsExactly(new OffsetRange(15, 20), new OffsetRange(35, 40), new OffsetRange(55, 70));
    }

    @Test
    void replaysNothingBelowACompactedObject() {
        PartitionPlan plan = planRecovery(List.of(createCompacted(10, 20)), createExtent(0, 25));

        assertThat(plan.lostRanges()).containsExactly(new OffsetRange(0, 10));
        assertThat(plan.replayRanges()).containsExactly(new OffsetRange(20, 25));
    }

    @Test
    void usesAnUncommittedCompactedObjectOnlyIfItHasMoreOffsets() {
        RemoteSegment first = createSegment(0, 10);
        RemoteSegment second = createSegment(10, 20);
        RemoteSegment compacted = createCompacted(0, 20);

        assertThat(SegmentCover.selectSegments(List.of(first), List.of(compacted)))
                .containsExactly(compacted);
        assertThat(SegmentCover.selectSegments(List.of(), List.of(compacted, second, first)))
                .containsExactly(first, second);
        assertThat(SegmentCover.selectSegments(List.of(compacted), List.of(first, second)))
                .containsExactly(compacted);
    }

    @Test
    void putsNoOpenTransactionBeforeACompactedObject() {
        RemoteSegment stable = createSegment(0, 10);
        RemoteSegment unstable =
                new RemoteSegment(new UUID(2, 2), 0, 10, 20, 0, 100, 0, 0, 50, 10, 0, /* unstableOffsetCount= */ 3, 0);
        RemoteSegment withMarker = createSegment(20, 40);
        RemoteSegment compacted = createCompacted(20, 40);

        assertThat(SegmentCover.selectSegments(List.of(compacted), List.of(stable, unstable)))
                .containsExactly(stable, compacted);
        assertThat(SegmentCover.selectSegments(List.of(stable, unstable), List.of(compacted)))
                .containsExactly(stable, compacted);
        assertThat(SegmentCover.selectSegments(List.of(compacted), List.of(stable, unstable, withMarker)))
                .containsExactly(stable, unstable, withMarker);
    }

    private static PartitionPlan planRecovery(List<RemoteSegment> segments, TailExtent... extents) {
        return PartitionPlan.planRecovery(
                RemoteLog.EMPTY, new ChainSurvey(List.of(), 0, segments, Set.of(), List.of()), List.of(extents));
    }

    private static RemoteSegment createSegment(long startOffset, long endOffset) {
        return createEntry(startOffset, endOffset, 0);
    }

    private static RemoteSegment createCompacted(long startOffset, long endOffset) {
        return createEntry(startOffset, endOffset, RemoteSegment.COMPACTED_EPOCH);
    }

    private static RemoteSegment createEntry(long startOffset, long endOffset, int dataEpoch) {
        return new RemoteSegment(
                new UUID(startOffset, endOffset), 0, startOffset, endOffset, dataEpoch, 100, 0, 0, 50, 10, 0);
    }

    private static TailExtent createExtent(long startOffset, long endOffset) {
        return new TailExtent(PARTITION_ID, startOffset, new LogPosition(0, endOffset));
    }
}
