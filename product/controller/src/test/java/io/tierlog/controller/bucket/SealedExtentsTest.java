package io.tierlog.controller.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.TailExtent;
import io.tierlog.objectformat.TailObject;
import io.tierlog.objectformat.TailPosition;
import io.tierlog.objectformat.TailSection;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Key 0 has the offsets 0 to 9 of the partitions 0 and 1. Key 1, which is absent, has the offsets 10 to 19 of partition 0. */
class SealedExtentsTest {
    private static final TailObject FIRST_OBJECT = createObject(
            new TailPosition(0, 0, 0),
            List.of(createExtent(0, 0, 10), createExtent(1, 0, 10)),
            createExtent(0, 0, 10),
            createExtent(1, 0, 10));

    @Test
    void keepsOnlyTheSectionsThatLeaveNoHole() {
        TailObject object = createObject(
                new TailPosition(1, 2, 2),
                List.of(createExtent(0, 0, 30), createExtent(1, 0, 15), createExtent(2, 40, 50)),
                createExtent(0, 20, 30),
                createExtent(1, 10, 15),
                createExtent(2, 40, 50));

        assertThat(SealedExtents.computeExtents(0, List.of(FIRST_OBJECT, object)))
                .containsExactly(createExtent(0, 0, 10), createExtent(1, 0, 15), createExtent(2, 40, 50));
    }

    @Test
    void continuesAfterAnAbsentKeyThatAnObjectRepeats() {
        TailObject repeating = createObject(
                new TailPosition(1, 1, 2),
                List.of(createExtent(0, 0, 30), createExtent(1, 0, 10)),
                createExtent(0, 10, 30));
        TailObject aboveHole = createObject(
                new TailPosition(1, 4, 4),
                List.of(createExtent(0, 0, 50), createExtent(1, 0, 10)),
                createExtent(0, 40, 50));

        assertThat(SealedExtents.computeExtents(0, List.of(FIRST_OBJECT, repeating, aboveHole)))
                .containsExactly(createExtent(0, 0, 30), createExtent(1, 0, 10));
    }

    @Test
    void hasNothingOfAPartitionWhoseFirstUntrimmedKeyIsAbsent() {
        TailObject object =
                createObject(new TailPosition(0, 2, 2), List.of(createExtent(0, 0, 30)), createExtent(0, 20, 30));

        assertThat(SealedExtents.computeExtents(1, List.of(object))).isEmpty();
    }

    private static TailObject createObject(
            TailPosition position, List<TailExtent> streamExtents, TailExtent... sectionExtents) {
        return new TailObject(
                position,
                streamExtents,
                Stream.of(sectionExtents)
                        .map(extent -> new TailSection("key", extent, 0, 0, 1, 1, 0))
                        .toList());
    }

    private static TailExtent createExtent(int partitionIndex, long startOffset, long endOffset) {
        return new TailExtent(
                new PartitionId(new UUID(1, 1), partitionIndex), startOffset, new LogPosition(0, endOffset));
    }
}
