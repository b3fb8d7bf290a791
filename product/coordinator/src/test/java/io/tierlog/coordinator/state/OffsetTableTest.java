package io.tierlog.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.coordinator.log.GroupRecord.CommittedOffset;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class OffsetTableTest {
    private final OffsetTable table = new OffsetTable();

    @Test
    void agreesWithSortedMap() {
        Random random = new Random(1);
        NavigableMap<PartitionId, CommittedOffset> expected = new TreeMap<>();
        for (int step = 0; step < 20_000; step++) {
            PartitionId partitionId = new PartitionId(new UUID(1, random.nextInt(3)), random.nextInt(140));
            int choice = random.nextInt(1000);
            if (choice < 700) {
                var offset = new CommittedOffset(partitionId, random.nextLong(), step, "m".repeat(random.nextInt(3)));
                long maxSizeBytes = table.getSizeBytes() + table.estimateGrowthBytes(List.of(offset));
                table.putOffset(offset);
                expected.put(partitionId, offset);
                assertThat(table.getSizeBytes()).isLessThanOrEqualTo(maxSizeBytes);
            } else if (choice < 998) {
                table.removeOffset(partitionId);
                expected.remove(partitionId);
            } else {
                table.removeTopics(partitionId.topicId()::equals);
                expected.keySet().removeIf(other -> other.topicId().equals(partitionId.topicId()));
            }
            assertThat(table.findOffset(partitionId)).isEqualTo(expected.get(partitionId));
            assertThat(table.listOffsets()).isEqualTo(List.copyOf(expected.values()));
        }
        expected.keySet().forEach(table::removeOffset);
        assertThat(table.isEmpty()).isTrue();
        assertThat(table.getSizeBytes()).isZero();
    }
}
