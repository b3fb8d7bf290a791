package io.tierlog.broker.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.tierlog.broker.partition.FakePartition;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FetchMemoryTest extends FetchFixture {
    @Test
    void sharesOneBufferAmongTheFetchesThatWaitAtAnOffset() {
        var responses = IntStream.range(0, 500)
                .mapToObj(_ -> startFetch(openSession(0)))
                .toList();

        int sizeBytes = partition.appendBatch(2 << 20);
        partition.commitBatches();
        runShards();

        assertThat(partition.copyCount).isEqualTo(1);
        ByteBuf expected = partition.copyBatches(0, 1);
        for (var response : responses) {
            assertThat(memory.getReservedBytes()).isEqualTo(sizeBytes);
            ByteBuf records = getRead(response).records();
            assertThat(records.readSlice(records.readableBytes())).isEqualTo(expected);
            records.release();
        }
        assertThat(memory.getReservedBytes()).isZero();
    }

    @Test
    void delaysFetchesOfDistinctBatchesUntilEarlierResponsesAreWritten() {
        simulation.addEventHook(() -> assertThat(memory.getReservedBytes()).isLessThanOrEqualTo(MEMORY_BYTES));
        partitions.forEach(each -> commitBatch(each, 900_000));
        var responses = partitions.stream()
                .map(each -> startFetch(openSession(0, List.of(each))))
                .toList();
        assertThat(responses).filteredOn(CompletableFuture::isDone).hasSize(3);

        for (int index = 0; index < responses.size(); index++) {
            ByteBuf records = getRead(responses.get(index)).records();
            assertThat(records).isEqualTo(partitions.get(index).copyBatches(0, 1));
            records.release();
            runShards();
        }
        assertThat(memory.getReservedBytes()).isZero();
    }

    @Test
    void servesSmallResponsesWhileALargeBatchWaitsForMemory() {
        commitBatch(partitions.get(1), 2 << 20);
        commitBatch(partitions.get(2), 2 << 20);
        commitBatch(partitions.get(3), 500_000);
        commitBatch(partition, 1000);
        ByteBuf unwritten =
                getRead(startFetch(openSession(0, List.of(partitions.get(1))))).records();
        var largeResponse = startFetch(openSession(0, List.of(partitions.get(2))));
        var laterResponse = startFetch(openSession(0, List.of(partitions.get(3))));

        assertThat(getRead(startFetch(openSession(0))).records()).isEqualTo(partition.copyBatches(0, 1));
        assertThat(largeResponse).isNotDone();
        assertThat(laterResponse)
                .as("a batch that fits, but would starve the waiting one")
                .isNotDone();

        unwritten.release();
        runShards();
        assertThat(getRead(largeResponse).records()).isEqualTo(partitions.get(2).copyBatches(0, 1));
        assertThat(getRead(laterResponse).records()).isEqualTo(partitions.get(3).copyBatches(0, 1));
    }

    @Test
    void shrinksResponsesBeforeTheMemoryIsExhausted() {
        for (FakePartition each : partitions) {
            IntStream.range(0, 200).forEach(_ -> commitBatch(each, 10_000));
        }

        List<Integer> responseSizes = partitions.stream()
                .map(each -> getRead(startFetch(openSession(0, List.of(each))))
                        .records()
                        .readableBytes())
                .toList();

        assertThat(responseSizes).isSortedAccordingTo(Comparator.reverseOrder());
        assertThat(responseSizes.getFirst()).isGreaterThan(500_000);
        assertThat(responseSizes.getLast()).isBetween(10_000, 64 << 10);
    }

    @Test
    void chargesColdResultsUntilTheyAreWritten() {
        int sizeBytes = commitBatch(partition, 100_000);
        partition.tailStartOffset = 1;
        var response = startFetch(openSession(0));
        partition.coldReads.getFirst().complete(partition.copyBatches(0, 1));
        runShards();
        assertThat(memory.getReservedBytes()).isEqualTo(sizeBytes);

        getRead(response).records().release();

        assertThat(memory.getReservedBytes()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void freesTheRequestOfAClosedSession(boolean granted) {
        commitBatch(partition, 2 << 20);
        commitBatch(partitions.get(1), 2 << 20);
        commitBatch(partitions.get(2), 500_000);
        ByteBuf unwritten = getRead(startFetch(openSession(0))).records();
        ReadSession abandoned = openSession(0, List.of(partitions.get(1)));
        assertThat(startFetch(abandoned)).isNotDone();
        abandoned.close();
        if (granted) {
            unwritten.release();
        }
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(memory.getReservedBytes()).isEqualTo(granted ? 0 : unwritten.readableBytes());
        assertThat(getRead(startFetch(openSession(0, List.of(partitions.get(2)))))
                        .records()
                        .isReadable())
                .isTrue();
    }

    private static int commitBatch(FakePartition target, int valueBytes) {
        int sizeBytes = target.appendBatch(valueBytes);
        target.commitBatches();
        return sizeBytes;
    }
}
