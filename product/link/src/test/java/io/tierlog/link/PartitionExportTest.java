package io.tierlog.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.metadata.Partition;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.TopicConfig;
import io.tierlog.metadata.TopicLink;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class PartitionExportTest {
    private static final long PROMOTION_OFFSET = 100;
    /** The records between these offsets were deleted before the reversal, and have been undeleted since. */
    private static final long START_OFFSET = 120;

    @Test
    void translatesEveryOffsetAfterItsCheckpointsWereThinned() {
        TopicLink link = new TopicLink(
                "link",
                new UUID(0, 0),
                TopicLink.State.REVERSING,
                new TreeMap<>(),
                new TreeMap<>(),
                List.of(PROMOTION_OFFSET),
                new TopicLink.Reversal(1, List.of(START_OFFSET)));
        Topic topic = new Topic(
                new UUID(1, 1),
                "events",
                TopicConfig.parseSettings(Map.of()),
                List.of(new Partition(null, RemoteLog.EMPTY)),
                0,
                null,
                List.of(),
                0,
                null,
                0,
                link);
        PartitionExport export = new PartitionExport(topic, 0);
        assertThat(export.getPosition().offset()).isEqualTo(START_OFFSET);
        Random random = new Random(1);
        BitSet committedOffsets = new BitSet();
        int endOffset = (int) START_OFFSET;
        for (int pollIndex = 0; pollIndex < 2000; pollIndex++) {
            int recordCount = random.nextInt(5);
            committedOffsets.set(endOffset, endOffset + recordCount);
            endOffset += recordCount + (random.nextInt(20) == 0 ? 3 : 0);
            export.advancePosition(endOffset, recordCount);
        }
        for (int offset = 0; offset < endOffset + 5; offset++) {
            assertThat(export.translateOffset(
                            offset,
                            range -> committedOffsets
                                    .get((int) range.startOffset(), (int) range.endOffset())
                                    .cardinality()))
                    .as("offset=%d", offset)
                    .isEqualTo(Math.min(offset, PROMOTION_OFFSET)
                            + committedOffsets.get(0, offset).cardinality());
        }
    }
}
