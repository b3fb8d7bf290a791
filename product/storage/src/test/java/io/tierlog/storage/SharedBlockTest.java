package io.tierlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.LogPosition;
import io.tierlog.common.format.BatchBlock;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A leader compresses its segment writes, and a follower stores the same blocks. The tiny configuration has blocks of 1 KiB. */
class SharedBlockTest implements LocalLog.Listener {
    private static final int LARGE_VALUE_BYTES = 5_000;
    private static final Duration LEADER_FLUSH_TIME = Duration.ofSeconds(3);
    private static final Duration FOLLOWER_FLUSH_TIME = Duration.ofSeconds(7);

    private final List<SharedBlock> blocks = new ArrayList<>();
    private SimulatedStorage leader;
    private SimulatedStorage follower;

    @BeforeEach
    void startNodes() throws IOException {
        leader = new SimulatedStorage();
        follower = new SimulatedStorage();
        leader.log.setListener(this);
    }

    @Test
    void storesTheBlocksOfSmallBatchesWithoutCompressingThem() throws IOException {
        replicateBatches(5, 300);
        leader.simulation.runFor(LEADER_FLUSH_TIME);
        follower.simulation.runFor(LEADER_FLUSH_TIME);
        replicateBatches(1, 300);
        blocks.forEach(follower.log::addLeaderBlock);
        follower.simulation.runFor(Duration.ofMillis(100));

        assertThat(getMetric(follower, "segment_written_bytes_total"))
                .isPositive()
                .isEqualTo(getMetric(leader, "segment_compressed_bytes_total"));
        assertThat(getMetric(follower, "segment_compressed_bytes_total")).isZero();
        assertThat(follower.log.getStoredBytes()).isLessThan(follower.log.getSizeBytes() / 2);
        follower.restartNode();
        assertThat(follower.readAllBatches()).isEqualTo(6);
    }

    @Test
    void reportsTheBlockOfALargeBatchBeforeItsSync() throws IOException {
        leader.log.appendAsLeader(TestBatches.createBatch(LARGE_VALUE_BYTES));
        assertThat(leader.log.expectsEncodedBlocks()).isTrue();
        leader.simulation.runUntil(() -> !blocks.isEmpty());
        assertThat(leader.log.getSyncedPosition().endOffset()).isZero();

        appendToFollower(0);
        follower.log.addLeaderBlock(blocks.getFirst());
        follower.simulation.runUntil(() -> follower.log.getSyncedPosition().endOffset() == 1);

        assertThat(getMetric(follower, "wal_bypassed_bytes_total")).isGreaterThan(LARGE_VALUE_BYTES);
        assertThat(getMetric(follower, "segment_compressed_bytes_total")).isZero();
        follower.restartNode();
        assertThat(follower.readAllBatches()).isEqualTo(1);
    }

    @Test
    void returnsTheBlockOfALargeWriteOnceAndNeverAfterATruncation() {
        leader.appendSynced(3, LARGE_VALUE_BYTES);

        assertThat(leader.log.takeEncodedBlock(0, 0)).isNull();
        assertThat(leader.log.takeEncodedBlock(0, 1)).isSameAs(blocks.getFirst());
        assertThat(leader.log.takeEncodedBlock(0, 1)).isNull();
        leader.simulation.await(leader.log.truncate(new LogPosition(1, 2)));
        leader.appendSynced(1, 100);
        assertThat(leader.log.takeEncodedBlock(2, 3)).isNull();
    }

    @Test
    void expectsNoBlocksAfterAnIncompressibleWrite() {
        SplittableRandom random = new SplittableRandom(1);
        leader.appendSynced(TestBatches.createIncompressibleBatch(random, LARGE_VALUE_BYTES));
        leader.log.appendAsLeader(TestBatches.createIncompressibleBatch(random, LARGE_VALUE_BYTES));

        assertThat(leader.log.expectsEncodedBlocks()).isFalse();
        assertThat(blocks).isEmpty();
    }

    @Test
    void compressesItselfWithoutTheLeadersBlocks() throws IOException {
        replicateBatches(10, 300);
        follower.simulation.runFor(FOLLOWER_FLUSH_TIME);

        assertThat(getMetric(follower, "segment_compressed_bytes_total")).isEqualTo(follower.log.getSizeBytes());
    }

    @Test
    void refusesABlockWhoseHeaderDescribesOtherBatches() throws IOException {
        replicateBatches(1, 300);
        leader.simulation.runFor(LEADER_FLUSH_TIME);
        BatchBlock block = blocks.getFirst().block();
        follower.log.addLeaderBlock(new SharedBlock(
                0,
                new BatchBlock(
                        block.endOffset(),
                        block.maxTimestamp() + 1,
                        block.startChecksum(),
                        block.endChecksum(),
                        block.batchCount(),
                        block.sizeBytes(),
                        block.checksum(),
                        block.stored())));
        follower.simulation.runFor(Duration.ofMillis(100));

        assertThat(getMetric(follower, "segment_compressed_bytes_total")).isEqualTo(block.sizeBytes());
    }

    @Test
    void reportsNoBlockOfTruncatedBatches() {
        leader.appendSynced(3, 300);
        leader.node.stallWorkers(name -> name.startsWith("segment"));
        leader.log.closeSegment();
        leader.simulation.await(leader.log.truncate(new LogPosition(1, 0)));
        leader.appendSynced(1, 100);
        leader.node.resumeWorkers();
        leader.simulation.runFor(LEADER_FLUSH_TIME.multipliedBy(2));

        assertThat(blocks)
                .singleElement()
                .satisfies(shared -> assertThat(shared.block().sizeBytes()).isEqualTo(leader.log.getSizeBytes()));
    }

    @Override
    public void onBlockEncoded(SharedBlock block) {
        blocks.add(block);
    }

    @Override
    public void onSynced() {}

    @Override
    public void onSegmentDamaged(LocalSegment segment) {}

    private void replicateBatches(int batchCount, int valueBytes) throws IOException {
        for (int index = 0; index < batchCount; index++) {
            leader.appendSynced(1, valueBytes);
            appendToFollower(follower.log.getEndOffset());
            follower.simulation.runUntil(
                    () -> follower.log.getSyncedPosition().endOffset() == follower.log.getEndOffset());
        }
    }

    private void appendToFollower(long offset) throws IOException {
        ByteBuf batch = Unpooled.buffer();
        Objects.requireNonNull(leader.log.findTailRange(offset, offset + 1, 1)).copyTo(batch);
        follower.log.appendAsFollower(batch);
    }

    private static long getMetric(SimulatedStorage storage, String name) {
        return (long) storage.node.getEnvironment().metrics().getValue(name);
    }
}
