package io.tierlog.storage;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.BatchBlock;
import io.tierlog.common.format.Checksums;
import io.tierlog.simulatedio.ExpectedFailure;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An open bug of the blocks that followers take from their leader. */
class SharedBlockIssuesTest implements LocalLog.Listener {
    private final List<SharedBlock> blocks = new ArrayList<>();

    @Test
    @ExpectedFailure(
            "A follower stores a block that was damaged in the leader's memory before its checksum was computed")
    void keepsAnIntactCopyOnAFollower() throws IOException {
        SimulatedStorage leader = new SimulatedStorage();
        SimulatedStorage follower = new SimulatedStorage();
        leader.log.setListener(this);
        leader.appendSynced(1, 300);
        ByteBuf batch = Unpooled.buffer();
        leader.log.findTailRange(0, 1, 1).copyTo(batch);
        follower.log.appendAsFollower(batch);
        follower.simulation.runUntil(() -> follower.log.getSyncedPosition().endOffset() == 1);
        leader.simulation.runUntil(() -> !blocks.isEmpty());
        BatchBlock block = blocks.getFirst().block();
        assertThat(block.isCompressed()).isTrue();
        ByteBuf damaged = block.stored().copy();
        int index = damaged.readableBytes() / 2;
        damaged.setByte(index, damaged.getByte(index) ^ 1);

        follower.log.addLeaderBlock(new SharedBlock(
                0,
                new BatchBlock(
                        block.endOffset(),
                        block.maxTimestamp(),
                        block.startChecksum(),
                        block.endChecksum(),
                        block.batchCount(),
                        block.sizeBytes(),
                        Checksums.computeCrc32c(damaged.nioBuffer()),
                        damaged)));
        follower.simulation.runFor(Duration.ofMinutes(1));
        follower.restartNode();

        assertPromise(
                "CorruptDataException",
                () -> assertThatCode(follower::readAllBatches).doesNotThrowAnyException());
    }

    @Override
    public void onBlockEncoded(SharedBlock block) {
        blocks.add(block);
    }

    @Override
    public void onSynced() {}

    @Override
    public void onSegmentDamaged(LocalSegment segment) {}
}
