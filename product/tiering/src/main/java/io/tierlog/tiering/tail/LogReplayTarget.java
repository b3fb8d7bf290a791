package io.tierlog.tiering.tail;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.LogPosition;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.objectformat.TailBlock;
import io.tierlog.storage.LocalLog;
import java.util.function.IntPredicate;

/** Extends a log, and recreates its epoch markers and segment boundaries. */
record LogReplayTarget(LocalLog log, IntPredicate capacityTest) implements ReplayTarget {
    @Override
    public LogPosition getEndPosition() {
        return new LogPosition(log.getLastEpoch(), log.getEndOffset());
    }

    @Override
    public boolean hasCapacity(int sizeBytes) {
        return capacityTest.test(sizeBytes);
    }

    @Override
    public void appendBatch(TailBlock.Batches block, ByteBuf batch) throws CorruptDataException {
        if (block.end().epoch() > log.getLastEpoch()) {
            log.appendEpochMarker(block.end().epoch());
        } else if (block.startsSegment() && block.startOffset() == log.getEndOffset()) {
            log.closeSegment();
        }
        log.appendAsFollower(batch);
        // Tail objects hold only committed records.
        log.advanceHighWatermark(log.getEndOffset());
    }
}
