package io.tierlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.common.config.ProcessBudget;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.simulatedio.PowerLossMode;
import io.tierlog.storage.batch.BatchValidator;
import io.tierlog.storage.batch.TimestampRange;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LogStoreTest {
    private SimulatedStorage fixture;

    @BeforeEach
    void startNode() throws IOException {
        fixture = new SimulatedStorage();
    }

    @Test
    void commitsManyPartitionsWithOneSyncAndIsSilentWhenIdle() {
        long previousSyncCount = fixture.disk.getSyncCount();
        List<LocalLog> logs = IntStream.range(1, 51)
                .mapToObj(index -> fixture.store.openLog(new PartitionId(new UUID(3, 4), index)))
                .toList();
        for (LocalLog log : logs) {
            log.appendEpochMarker(0);
            log.appendAsLeader(TestBatches.createBatch(10));
        }
        fixture.simulation.runUntil(
                () -> logs.stream().allMatch(log -> log.getSyncedPosition().endOffset() == 1));
        assertThat(fixture.disk.getSyncCount()).isEqualTo(previousSyncCount + 1);

        fixture.simulation.runFor(Duration.ofSeconds(3));
        assertThat(fixture.findFiles("logs", ".log")).hasSize(50);
        fixture.simulation.runFor(Duration.ofMinutes(1));
        long eventCount = fixture.simulation.getEventCount();
        fixture.simulation.runFor(Duration.ofHours(1));
        assertThat(fixture.simulation.getEventCount()).isEqualTo(eventCount);
    }

    @Test
    void scalesTheWalDownOnlyForASmallCapacity() {
        StorageConfig config = StorageConfig.createDefault(
                SimulatedStorage.DIRECTORY,
                Duration.ofDays(7),
                ProcessBudget.divideLimits(4L << 30, 1L << 30, 20_000, 2));
        assertThat(config.limitToCapacity(Long.MAX_VALUE))
                .usingRecursiveComparison()
                .ignoringFields("spareFiles.maxBytes")
                .isEqualTo(config);
        for (long capacityBytes = 64 << 20; capacityBytes < 1L << 36; capacityBytes *= 3) {
            StorageConfig limited = config.limitToCapacity(capacityBytes);
            assertThat(2 * (limited.wal().getMaxBytes() + 2L * limited.wal().fileBytes()))
                    .isLessThan(capacityBytes / 5);
            assertThat(limited.spareFiles().maxBytes()).isEqualTo(capacityBytes / 16);
        }
    }

    @Test
    void storesTheHighWatermarkOfTheLastBatchWhenTheShardIsIdle() throws IOException {
        fixture.appendSynced(3, 10);
        fixture.log.advanceHighWatermark(3);
        fixture.simulation.runFor(Duration.ofMillis(100));

        fixture.restartNode();

        assertThat(fixture.log.getHighWatermark()).isEqualTo(3);
    }

    @Test
    void pacesSyncs() {
        fixture.store.setSyncIntervalNanos(Duration.ofMillis(50).toNanos());
        fixture.appendSynced(5, 10);
        assertThat(Duration.ofNanos(fixture.simulation.getNowNanos()))
                .isBetween(Duration.ofMillis(250), Duration.ofMillis(260));
    }

    @Test
    void expeditesOneSyncBeforeAndDuringItsInterval() {
        fixture.store.setSyncIntervalNanos(Duration.ofSeconds(1).toNanos());
        fixture.appendSynced(1, 10);
        for (boolean hasTimer : List.of(false, true)) {
            fixture.log.appendAsLeader(TestBatches.createBatch(10));
            if (hasTimer) {
                fixture.simulation.runFor(Duration.ofMillis(20));
            }
            assertThat(fixture.log.getSyncedPosition().endOffset()).isLessThan(fixture.log.getEndOffset());

            fixture.store.expediteSync();
            fixture.store.expediteSync();
            fixture.simulation.runFor(Duration.ofMillis(20));

            assertThat(fixture.log.getSyncedPosition().endOffset()).isEqualTo(fixture.log.getEndOffset());
        }
    }

    @Test
    void refusesAppendsWhileAnyWorkerStallsAndResumesUnaided() {
        ByteBuf batch = TestBatches.createBatch(3000);
        for (String workerName : List.of("wal", "segment", "checkpoint")) {
            fixture.node.stallWorkers(name -> name.startsWith(workerName));
            long startOffset = fixture.log.getEndOffset();
            while (fixture.simulation.tryRunUntil(() -> fixture.store.hasAppendCapacity(4000), Duration.ofSeconds(1))) {
                fixture.log.appendAsLeader(batch);
                assertThat(fixture.log.getEndOffset() - startOffset).isLessThan(200);
            }
            AtomicInteger runCount = new AtomicInteger();
            fixture.store.runWhenSpaceIsFreed(runCount::incrementAndGet);
            fixture.simulation.runFor(Duration.ofSeconds(1));
            assertThat(runCount).hasValue(0);
            fixture.node.resumeWorkers();
            fixture.simulation.runFor(Duration.ofSeconds(1));
            assertThat(runCount).hasValue(1);
            assertThat(fixture.store.hasAppendCapacity(32 * 1024)).isTrue();
        }
    }

    @Test
    void appendsNothingFromAFollowerRunWithOneBadBatch() {
        ByteBuf first = TestBatches.createBatch(10);
        ByteBuf second = TestBatches.createBatch(10);
        RecordBatches.assignPosition(first, 0, 0, 1);
        RecordBatches.assignPosition(second, 0, 1, 2);
        assertThatThrownBy(() -> fixture.log.appendAsFollower(Unpooled.copiedBuffer(first, second)))
                .isInstanceOf(CorruptDataException.class)
                .hasMessageContaining("leaderEpoch=2");
        assertThat(fixture.log.getEndOffset()).isZero();
    }

    @Test
    void failsTheReaderOfADeletedSegmentWithoutReportingDamage() {
        fixture.appendSynced(2, 10);
        fixture.log.closeSegment();
        LocalSegment segment = fixture.log.getSegments().getFirst();
        SegmentReader reader = fixture.openReader(segment);
        fixture.log.deleteSegmentsBelow(2);
        fixture.simulation.runFor(Duration.ofSeconds(1));
        assertThatThrownBy(() -> reader.readBatches(0, 2, 1000)).hasMessageContaining("has been deleted");
        assertThat(fixture.log.openSegment(segment, 2)).isCompletedExceptionally();
        fixture.simulation.runFor(Duration.ofSeconds(1));
        assertThat(segment.isDamaged()).isFalse();
    }

    @Test
    void resetsAtomicallyWithASnapshotLargerThanTheTailCache() throws IOException {
        for (int producerId = 0; producerId < 20_000; producerId++) {
            fixture.simulation.runUntil(() -> fixture.store.hasAppendCapacity(100));
            fixture.log.appendAsLeader(TestBatches.createProducerBatch(producerId, 0, 0, 1));
        }
        fixture.simulation.await(fixture.store.writeCheckpoint());
        byte[] snapshot = fixture.simulation.await(fixture.log.readProducerSnapshot(20_000));
        assertThat(snapshot.length).isGreaterThan(2 * 64 * 1024);
        LogPosition position = new LogPosition(9, 50_000);
        for (int operationCount = 1; fixture.log.getEndOffset() == 20_000; operationCount++) {
            fixture.node.losePowerAtDiskOperation(operationCount, PowerLossMode.RANDOM);
            CompletableFuture<Void> reset = fixture.log.reset(position, snapshot);
            fixture.simulation.runUntil(() -> reset.isDone() || !fixture.node.isRunning());
            fixture.restartNode();
            assertThat(fixture.log.getSyncedPosition())
                    .isIn(reset.isDone() ? position : new LogPosition(1, 20_000), position);
            assertThat(fixture.log.checkSequence(TestBatches.createProducerBatch(19_999, 0, 0, 1)))
                    .isEqualTo(new AppendedBatch(19_999, 20_000, 0));
        }
    }

    @Test
    void expiresProducersByClusterTimeAcrossARestart() throws IOException {
        fixture.store.setClusterTimeMs(1000);
        fixture.appendSynced(TestBatches.createProducerBatch(7, 0, 0, 1));
        fixture.log.advanceHighWatermark(1);
        fixture.simulation.await(fixture.store.writeCheckpoint());
        fixture.restartNode();
        ByteBuf next = TestBatches.createProducerBatch(7, 0, 1, 1);
        assertThat(fixture.log.checkSequence(next)).isNull();
        fixture.store.setClusterTimeMs(1000 + SimulatedStorage.PRODUCER_EXPIRATION.toMillis());
        assertThatThrownBy(() -> fixture.log.checkSequence(next)).hasMessageContaining("expired");
    }

    @Test
    void acceptsTheRetryOfAnyProducerAfterAResetWithoutASnapshot() throws IOException {
        fixture.simulation.await(fixture.log.reset(new LogPosition(1, 500), new byte[0]));
        fixture.restartNode();
        ByteBuf batch = TestBatches.createProducerBatch(7, 0, 63, 1);

        assertThatThrownBy(() -> fixture.log.checkSequence(batch)).hasMessageContaining("expired");
        assertThat(fixture.log.checkSequence(batch)).isNull();
    }

    @Test
    void neverLowersTheLogAppendTimeEvenAfterARestartWithoutSegments() throws IOException {
        assertThat(appendWithLogAppendTime(5000)).isEqualTo(5000);
        assertThat(appendWithLogAppendTime(4000)).isEqualTo(5000);
        assertThat(fixture.readAllBatches()).isEqualTo(2);

        byte[] snapshot = fixture.simulation.await(fixture.log.readProducerSnapshot(2));
        fixture.simulation.await(fixture.log.reset(new LogPosition(1, 2), snapshot));
        fixture.simulation.await(fixture.store.writeCheckpoint());
        fixture.restartNode();

        assertThat(appendWithLogAppendTime(3000)).isEqualTo(5000);
        assertThat(appendWithLogAppendTime(6000)).isEqualTo(6000);
    }

    @Test
    void readsNoSegmentAtStartUp() throws IOException {
        for (int index = 0; index < 100; index++) {
            fixture.appendSynced(1, 10_000);
            fixture.log.closeSegment();
        }
        fixture.simulation.await(fixture.store.writeCheckpoint());
        long previousReadBytes = fixture.disk.getReadBytes();
        fixture.restartNode();
        assertThat(fixture.log.getSegments()).hasSize(100);
        assertThat(fixture.disk.getReadBytes() - previousReadBytes).isLessThan(100_000);
    }

    /** Returns the timestamp of the stored batch. */
    private long appendWithLogAppendTime(long timeMs) {
        ByteBuf batch = TestBatches.createBatch(10);
        new BatchValidator().validateBatch(batch, 1000, timeMs, TimestampRange.UNLIMITED);
        long offset = fixture.log.getEndOffset();
        fixture.appendSynced(batch);
        ByteBuf stored = Unpooled.buffer();
        fixture.log.findTailRange(offset, offset + 1, 1000).copyTo(stored);
        return RecordBatches.getMaxTimestamp(stored, 0);
    }
}
