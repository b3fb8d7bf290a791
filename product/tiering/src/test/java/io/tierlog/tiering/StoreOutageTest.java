package io.tierlog.tiering;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.simulatedio.SimulatedObjectStore;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.simulatedio.StoreCall.Operation;
import io.tierlog.simulatedio.StoreFault;
import io.tierlog.tiering.scrub.ScrubConfig;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The work that a broker does while the store fails, and its recovery. All times are simulated. */
class StoreOutageTest {
    private static final int PARTITION_COUNT = 40;
    private static final int OUTAGE_SECONDS = 300;
    private static final int MAX_READ_BYTES = 1000;

    /** One probe interval, one backoff, and the calls themselves. */
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(4);

    private TieringFixture fixture;
    private Simulation simulation;
    private SimulatedObjectStore store;

    /** The sizes give objects of one PUT and multipart objects. */
    @ParameterizedTest
    @CsvSource({"UNAVAILABLE, 1", "UNAVAILABLE, 30", "THROTTLED, 1", "ACCESS_DENIED, 30"})
    void sendsOnlyProbesAndRecovers(StoreFault fault, int batchCount) {
        writeRemoteHistory(new ScrubConfig(1 << 20, Duration.ofSeconds(30)));
        store.setFaultInjector(_ -> fault);
        writeSegments(2, batchCount);
        List<CompletableFuture<ByteBuf>> reads = startReads(0);
        simulation.runFor(Duration.ofSeconds(10));
        long initialCallCount = countCalls();

        simulation.runFor(Duration.ofSeconds(OUTAGE_SECONDS));

        // One read and one write per second, and one more call for each upload slot and each object being read.
        assertThat(countCalls() - initialCallCount)
                .isBetween((long) OUTAGE_SECONDS, 2L * OUTAGE_SECONDS + 64 + PARTITION_COUNT);
        assertThat(fixture.leader.tiering.getStatus().storeFailing()).isTrue();
        assertThat(fixture.leader.tiering.getStatus().damagedObjects()).isEmpty();

        double uploadedSegmentCount = fixture.leader.getMetric("tiering_uploaded_segments_total");
        store.clearFaults();
        simulation.runUntil(
                () -> reads.stream().allMatch(CompletableFuture::isDone)
                        && fixture.leader.getMetric("tiering_uploaded_segments_total") > uploadedSegmentCount,
                RECOVERY_TIMEOUT);
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            fixture.checkBatches(
                    partition, 0, MAX_READ_BYTES, reads.get(partition).resultNow());
        }
        fixture.waitUntilEvicted();
        IntStream.range(0, PARTITION_COUNT).forEach(partition -> fixture.checkHistory(partition, MAX_READ_BYTES));
    }

    /** The scrubber is off, because it reads local segments whatever the store does. */
    @ParameterizedTest
    @ValueSource(ints = {1, 30})
    void readsNoSegmentAgain(int batchCount) {
        writeRemoteHistory(ScrubConfig.DISABLED);
        store.setOutage(true);
        writeSegments(2, batchCount);
        simulation.runFor(Duration.ofSeconds(10));
        // The erasure of old frames reads the WAL.
        fixture.leader
                .node
                .getDisk()
                .setReadCountFilter(path -> !path.toString().endsWith(".wal"));
        long initialReadBytes = fixture.leader.node.getDisk().getReadBytes();

        simulation.runFor(Duration.ofSeconds(OUTAGE_SECONDS));

        assertThat(fixture.leader.node.getDisk().getReadBytes()).isEqualTo(initialReadBytes);
    }

    @Test
    void readsWithoutDelayWhileOnlyWritesFail() {
        writeRemoteHistory(ScrubConfig.DISABLED);
        store.setFaultInjector(call -> call.operation() == Operation.GET ? StoreFault.NONE : StoreFault.ACCESS_DENIED);
        writeSegments(2, 1);
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(fixture.leader.getMetric("tiering_rejected_store_calls_total"))
                .isPositive();

        List<CompletableFuture<ByteBuf>> reads = startReads(0);

        simulation.runUntil(() -> reads.stream().allMatch(CompletableFuture::isDone), Duration.ofMillis(500));
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            fixture.checkBatches(
                    partition, 0, MAX_READ_BYTES, reads.get(partition).resultNow());
        }
    }

    @Test
    void readsAnIntactObjectWhileAllOtherReadsFail() {
        writeRemoteHistory(ScrubConfig.DISABLED);
        store.setFaultInjector(call ->
                ObjectKeys.parseKey(call.key()).partitionId().index() == 0 ? StoreFault.NONE : StoreFault.UNAVAILABLE);
        startReads(1);
        simulation.runFor(Duration.ofSeconds(60));
        assertThat(fixture.leader.getMetric("tiering_rejected_store_calls_total"))
                .isPositive();

        CompletableFuture<ByteBuf> read = fixture.startRead(0, 0, MAX_READ_BYTES, "reader");

        simulation.runUntil(read::isDone, Duration.ofMillis(500));
        fixture.checkBatches(0, 0, MAX_READ_BYTES, read.resultNow());
    }

    private void writeRemoteHistory(ScrubConfig scrubConfig) {
        fixture = new TieringFixture(
                1, "events", PARTITION_COUNT, TieringFixture.createTinyConfig(scrubConfig), "local.retention.ms=0");
        simulation = fixture.simulation;
        store = fixture.store;
        writeSegments(1, 1);
        fixture.waitUntilEvicted();
    }

    private void writeSegments(int segmentCount, int batchCount) {
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            fixture.writeSegments(partition, segmentCount, batchCount, 100);
        }
    }

    private List<CompletableFuture<ByteBuf>> startReads(int firstPartition) {
        return IntStream.range(firstPartition, PARTITION_COUNT)
                .mapToObj(partition -> fixture.startRead(partition, 0, MAX_READ_BYTES, "reader-" + partition))
                .toList();
    }

    private long countCalls() {
        return Arrays.stream(Operation.values()).mapToLong(store::getCallCount).sum();
    }
}
