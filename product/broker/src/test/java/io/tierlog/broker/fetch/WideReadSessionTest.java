package io.tierlog.broker.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.broker.partition.FakePartition;
import io.tierlog.broker.partition.ServedPartition;
import io.tierlog.common.PartitionId;
import io.tierlog.common.io.Slices;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A session with so many partitions that a shard examines them in several tasks. */
class WideReadSessionTest extends FetchFixture {
    private final List<FakePartition> widePartitions =
            IntStream.range(0, 2000).mapToObj(FakePartition::new).toList();

    /** Those of the first shard. */
    private final List<FakePartition> examinedPartitions = new ArrayList<>();

    private Runnable afterFirstSlice = () -> {};

    @Override
    public ServedPartition getPartition(PartitionId partitionId) {
        FakePartition examined = widePartitions.get(partitionId.index());
        if (partitionId.getShardIndex(2) == 0) {
            if (examinedPartitions.isEmpty()) {
                loop.schedule(0, afterFirstSlice);
            }
            examinedPartitions.add(examined);
        }
        return examined.served;
    }

    @Test
    void returnsABatchThatIsCommittedBetweenTwoSlices() {
        afterFirstSlice = () -> {
            assertThat(examinedPartitions.size()).isEqualTo(Slices.SLICE_LENGTH);
            examinedPartitions.getFirst().appendBatch(10);
            examinedPartitions.getFirst().commitBatches();
        };

        var response = startFetch(openSession(0, widePartitions));

        assertThat(response).isCompleted();
        assertThat(response.resultNow())
                .hasSameSizeAs(widePartitions)
                .filteredOn(read -> read.records().isReadable())
                .hasSize(1);
    }

    @Test
    void givesAColdPartitionItsWholeLimitBesideLivePartitions() {
        widePartitions.forEach(each -> each.appendBatch(10));
        FakePartition cold = widePartitions.getFirst();
        cold.appendBatch(600_000);
        cold.appendBatch(10);
        cold.tailStartOffset = 3;
        widePartitions.forEach(FakePartition::commitBatches);
        ReadSession session = openSession(0, widePartitions);

        assertThat(startFetch(session)).isCompleted();
        assertThat(cold.coldReadSizes).containsExactly(1 << 20);

        cold.coldReads.getFirst().complete(cold.copyBatches(0, 2));
        runShards();
        assertThat(startFetch(session)).isCompleted();
        assertThat(cold.coldReadSizes).as("with the read-ahead").containsExactly(1 << 20, 1 << 20);
    }

    @Test
    void dividesTheResponseAmongTheColdPartitionsOfAShard() {
        widePartitions.forEach(each -> each.appendBatch(10));
        widePartitions.forEach(FakePartition::commitBatches);
        List<FakePartition> coldPartitions = widePartitions.stream()
                .filter(each -> each.served.getPartitionId().getShardIndex(2) == 0)
                .limit(128)
                .toList();
        coldPartitions.forEach(each -> each.tailStartOffset = 1);

        startFetch(openSession(0, widePartitions));

        int expectedBytes = (64 << 20) / 2 / coldPartitions.size();
        assertThat(coldPartitions)
                .allSatisfy(each -> assertThat(each.coldReadSizes).containsExactly(expectedBytes));
    }

    @Test
    void examinesNoFurtherPartitionAfterItsClosure() {
        ReadSession session = openSession(0, widePartitions);
        afterFirstSlice = session::close;

        assertThat(startFetch(session).resultNow()).isEmpty();
        assertThat(examinedPartitions.size()).isEqualTo(Slices.SLICE_LENGTH);
    }
}
