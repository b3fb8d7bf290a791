package io.tierlog.tiering;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.metadata.RemoteSegment;
import io.tierlog.simulatedio.SimulatedDisk;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.tiering.read.ColdReadConfig;
import io.tierlog.tiering.read.ColdReadRequest;
import io.tierlog.tiering.scrub.ScrubConfig;
import io.tierlog.tiering.upload.UploadConfig;
import java.time.Duration;
import java.util.Arrays;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class DiskPressureTest {
    private static final long CAPACITY_BYTES = 4 << 20;
    private static final int VALUE_BYTES = 4000;
    private static final long MILLISECOND_NANOS = 1_000_000;

    private final TieringFixture fixture = new TieringFixture(
            1,
            "events",
            2,
            new TieringConfig(
                    TestBroker.DIRECTORY,
                    OptionalLong.of(CAPACITY_BYTES),
                    /* chunkBytes= */ 16 << 10,
                    new UploadConfig(
                            /* partBytes= */ 64 << 10,
                            /* memoryBytes= */ 1 << 20,
                            /* recentEntryCount= */ 16,
                            /* pageEntryCount= */ 2048),
                    new ColdReadConfig(
                            /* maxRangeBytes= */ 64 << 10,
                            /* resultMemoryBytes= */ 1 << 20,
                            /* downloadMemoryBytes= */ 1 << 20,
                            /* chunkCacheBytes= */ 1 << 20,
                            /* indexCacheBytes= */ 1 << 20,
                            /* maxReadAheadBytes= */ 1 << 20),
                    ScrubConfig.DISABLED,
                    TieringFixture.TINY_CONFIG.compactor()));
    private final Simulation simulation = fixture.simulation;
    private final long[] nextWriteNanos = new long[2];
    private final long[] writtenBytes = new long[2];
    private final long[] delayMs = new long[2];
    private int refusalCount;

    /** Writes 400 KB/s to partition 0 and 8 KB/s to partition 1, from producers that honor their throttle time. */
    private void produceFor(Duration duration, int batchesPerSegment) {
        long endNanos = simulation.getNowNanos() + duration.toNanos();
        while (simulation.getNowNanos() < endNanos) {
            writeIfDue(0, 10, batchesPerSegment);
            writeIfDue(1, 500, batchesPerSegment);
            assertThat(fixture.leader.storage.getLogBytes()).isLessThan(CAPACITY_BYTES);
            simulation.runFor(Duration.ofMillis(1));
        }
    }

    private void writeIfDue(int partition, int intervalMs, int batchesPerSegment) {
        long nowNanos = simulation.getNowNanos();
        if (nowNanos < nextWriteNanos[partition]) {
            return;
        }
        int delay = fixture.leader
                .tieredLogs
                .get(partition)
                .getWriteDelayMs(fixture.leader.shard.getDiskPressure(), VALUE_BYTES);
        nextWriteNanos[partition] = nowNanos + Math.max(intervalMs, delay) * MILLISECOND_NANOS;
        if (delay == PartitionTiering.REFUSE_WRITE) {
            refusalCount++;
            return;
        }
        delayMs[partition] += delay;
        writtenBytes[partition] += fixture.appendRecord(partition, VALUE_BYTES).readableBytes();
        if (fixture.leader.logs.get(partition).getEndOffset() % batchesPerSegment == 0) {
            fixture.leader.closeSegment(partition);
        }
        fixture.leader.commitLog(partition);
    }

    @Test
    void retainsTheLastCopyOfAMissingObjectBeforeAnEarlyEviction() {
        fixture.writeSegments(0, 1, 2, VALUE_BYTES);
        fixture.waitUntilUploaded();
        RemoteSegment entry = fixture.listEntries(0).getFirst();
        fixture.store.getBucket().removeObject(fixture.getChain(0).formatSegmentKey(entry));
        fixture.leader.runOnShard(() -> fixture.leader
                .tieredLogs
                .getFirst()
                .getRemoteReader()
                .readBatches(new ColdReadRequest(0, entry.endOffset(), VALUE_BYTES, false, "reader")));
        simulation.runFor(Duration.ofSeconds(5));
        fixture.leader.runOnShard(() -> fixture.leader
                .tieredLogs
                .getFirst()
                .getRemoteReader()
                .readBatches(new ColdReadRequest(0, entry.endOffset(), VALUE_BYTES, false, "reader")));
        simulation.runUntil(
                () -> !fixture.leader.tiering.getStatus().damagedObjects().isEmpty());

        produceFor(Duration.ofSeconds(30), 50);

        SimulatedDisk disk = fixture.leader.node.getDisk();
        assertThat(refusalCount).isZero();
        assertThat(disk.listFiles())
                .filteredOn(path -> path.toString().contains("/retained/"))
                .extracting(disk::getFileSize)
                .containsExactly(entry.sizeBytes());
    }

    @Test
    void evictsEarlyAndClosesOpenSegmentsWithoutThrottlingWhileUploadsKeepUp() {
        produceFor(Duration.ofSeconds(30), Integer.MAX_VALUE);
        assertThat(writtenBytes[0]).isGreaterThan(2 * CAPACITY_BYTES);
        assertThat(delayMs).containsOnly(0);
        assertThat(refusalCount).isZero();
        assertThat(fixture.leader.storage.getLogBytes()).isGreaterThan(CAPACITY_BYTES / 3);
        fixture.checkHistory(0, 64 << 10);
    }

    @Test
    void throttlesTheLargestBacklogToTheUploadRate() {
        fixture.store.setUploadBytesPerSecond(200_000);
        produceFor(Duration.ofSeconds(30), 25);
        assertThat(fixture.leader.tiering.getStatus().diskPressure()).isBetween(0.6f, 0.9f);
        Arrays.fill(writtenBytes, 0);
        produceFor(Duration.ofSeconds(30), 25);
        assertThat(refusalCount).isZero();
        assertThat((writtenBytes[0] + writtenBytes[1]) / 30).isBetween(180_000L, 220_000L);
        assertThat(writtenBytes[1] / 30).isGreaterThan(7_500);
    }

    @Test
    void throttlesThenRefusesDuringAnOutageAndRecoversAutomatically() {
        fixture.store.setOutage(true);
        produceFor(Duration.ofSeconds(4), 25);
        assertThat(fixture.leader.tiering.getStatus().timeUntilFullMs()).isBetween(2_000L, 10_000L);
        while (refusalCount == 0) {
            produceFor(Duration.ofSeconds(1), 25);
            assertThat(simulation.getNowNanos())
                    .isLessThan(Duration.ofMinutes(2).toNanos());
        }
        assertThat(delayMs[0]).isPositive();
        assertThat(fixture.leader.logs.getFirst().getStartOffset()).isZero();
        fixture.checkHistory(0, 64 << 10);

        fixture.store.setOutage(false);
        simulation.runUntil(() -> fixture.leader.shard.getDiskPressure() < 0.25, Duration.ofSeconds(10));
        assertThat(fixture.leader
                        .tieredLogs
                        .getFirst()
                        .getWriteDelayMs(fixture.leader.shard.getDiskPressure(), VALUE_BYTES))
                .isZero();
    }

    @Test
    void closesTheOpenSegmentOfAnIdleLeaderWhenAFollowerIsUnderPressure() {
        fixture.appendRecord(0, 100);
        fixture.leader.commitLog(0);
        assertThat(fixture.leader.tieredLogs.getFirst().getWriteDelayMs(1, 0)).isEqualTo(PartitionTiering.REFUSE_WRITE);
        simulation.runUntil(() -> fixture.getRemoteLog(0).endOffset() == 1, Duration.ofSeconds(1));
    }

    @Test
    void refusesWritesBeforeTheFileSystemIsFull() {
        fixture.leader.node.getDisk().setCapacityBytes(CAPACITY_BYTES / 2);
        fixture.store.setOutage(true);
        produceFor(Duration.ofSeconds(30), 25);
        assertThat(refusalCount).isPositive();
        assertThat(fixture.leader.tiering.getStatus().capacityBytes()).isLessThan(CAPACITY_BYTES / 2);
    }
}
