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
    void examinesNoFurtherPartitionAfterItsClosure() {
        ReadSession session = openSession(0, widePartitions);
        afterFirstSlice = session::close;

        assertThat(startFetch(session).resultNow()).isEmpty();
        assertThat(examinedPartitions.size()).isEqualTo(Slices.SLICE_LENGTH);
    }
}
