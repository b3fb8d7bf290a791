package io.tierlog.replication.follower;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.LogPosition;
import io.tierlog.common.format.BatchBlock;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.format.ZstdCodec;
import io.tierlog.replication.protocol.EpochHistory;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.SharedBlock;
import io.tierlog.storage.producer.ProducerCodec;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One subscription of a follower: it applies the leader's messages to the log. Owned by the shard's event loop. */
public final class PartitionFollower {
    /** The replica that follows. The methods that change its log or role end this subscription. */
    public interface Owner {
        void truncateLog(LogPosition position);

        void resetLog(LogPosition position, byte[] producerSnapshot);

        /** Subscribes again after a delay. */
        void restartRoleLater();

        /** Returns whether the disk budget allows this replica to copy {@code sizeBytes} of batches. */
        boolean checkSpace(int sizeBytes);

        boolean isRemoteAckEnabled();

        void onCommitted();

        void onSegmentsChanged();
    }

    private static final Logger LOG = LoggerFactory.getLogger(PartitionFollower.class);

    private final Owner replica;
    private final LocalLog log;
    private final FollowerStream stream;
    private final int leaderEpoch;
    private int handle;
    private boolean accepted;
    private boolean needsRepair;

    PartitionFollower(LocalLog log, int leaderEpoch, FollowerStream stream, Owner replica) {
        this.log = log;
        this.leaderEpoch = leaderEpoch;
        this.stream = stream;
        this.replica = replica;
    }

    /** Subscribes at the end of the log, which must be synced. With {@code isDamaged}, this subscription never joins the ISR. */
    public void startFollowing(boolean isDamaged) {
        needsRepair = isDamaged;
        handle = stream.subscribePartition(
                this, log.getPartitionId(), leaderEpoch, getEndPosition(), log.getSizeBytes(), needsRepair);
    }

    public void stopFollowing() {
        stream.unsubscribePartition(handle);
    }

    /** Returns whether the log was damaged when it subscribed. */
    public boolean needsRepair() {
        return needsRepair;
    }

    public boolean isAccepted() {
        return accepted;
    }

    boolean isRemoteAckEnabled() {
        return replica.isRemoteAckEnabled();
    }

    void onDisconnected() {
        replica.restartRoleLater();
    }

    public void onSynced() {
        stream.reportProgress(handle, log.getSyncedPosition());
    }

    void appendEpochMarker(int epoch) throws CorruptDataException {
        if (epoch <= log.getLastEpoch() || epoch > leaderEpoch) {
            throw new CorruptDataException("Marker epoch=%d is outside (lastEpoch=%d, leaderEpoch=%d] (partition=%s)"
                    .formatted(epoch, log.getLastEpoch(), leaderEpoch, log.getPartitionId()));
        }
        log.appendEpochMarker(epoch);
        replica.onSegmentsChanged();
    }

    void appendBatches(ByteBuf batches, boolean startsSegment) throws CorruptDataException {
        if (log.getLastEpoch() == LogPosition.NO_EPOCH) {
            throw new CorruptDataException("Batches precede the first marker of partition=" + log.getPartitionId());
        }
        if (!replica.checkSpace(batches.readableBytes())) {
            replica.restartRoleLater();
            return;
        }
        if (startsSegment) {
            log.closeSegment();
        }
        log.appendAsFollower(batches);
        if (startsSegment) {
            replica.onSegmentsChanged();
        }
    }

    long getEndOffset() {
        return log.getEndOffset();
    }

    /** Appends the batches of {@code block} that the log lacks. */
    void appendBlock(long startOffset, BatchBlock block, boolean startsSegment, ZstdCodec codec)
            throws CorruptDataException {
        ByteBuf batches = block.decodeBatches(codec);
        try {
            if (startOffset < log.getEndOffset()) {
                RecordBatches.verifyBatches(batches, startOffset, log.getLastEpoch());
                while (batches.isReadable()
                        && RecordBatches.getBaseOffset(batches, batches.readerIndex()) < log.getEndOffset()) {
                    batches.skipBytes(RecordBatches.getSizeBytes(batches, batches.readerIndex()));
                }
            }
            appendBatches(batches, startsSegment);
        } finally {
            batches.release();
        }
    }

    void addLeaderBlock(long startOffset, BatchBlock block) {
        log.addLeaderBlock(SharedBlock.copyBlock(startOffset, block));
    }

    void advanceWatermarks(
            long leaderHighWatermark, long visibleEndOffset, long stableEndOffset, long storedEndOffset) {
        accepted = true;
        log.advanceHighWatermark(Math.min(leaderHighWatermark, log.getEndOffset()));
        log.advanceReadLimits(visibleEndOffset, stableEndOffset);
        log.advanceStoredEnd(storedEndOffset);
        replica.onCommitted();
    }

    void truncateLog(LogPosition leaderEpochEnd) {
        LogPosition position = EpochHistory.findTruncationPosition(
                log.getEpochs(), log.getStartOffset(), log.getEndOffset(), leaderEpochEnd);

        LOG.debug("Truncating partition={} from {} to {}", log.getPartitionId(), getEndPosition(), position);
        replica.truncateLog(position);
    }

    void resetLog(LogPosition position, byte[] producerSnapshot) throws CorruptDataException {
        if (position.endOffset() < 0 || position.epoch() < LogPosition.NO_EPOCH || position.epoch() > leaderEpoch) {
            throw new CorruptDataException("Cannot reset partition=%s to %s in leaderEpoch=%d"
                    .formatted(log.getPartitionId(), position, leaderEpoch));
        }
        try {
            // A reset that fails stops the broker, so the snapshot is checked first.
            ProducerCodec.decodeSnapshot(producerSnapshot);
        } catch (IOException e) {
            throw new CorruptDataException(
                    "Cannot reset partition=%s: %s".formatted(log.getPartitionId(), e.getMessage()));
        }
        LOG.debug("Resetting partition={} from {} to {}", log.getPartitionId(), getEndPosition(), position);
        replica.resetLog(position, producerSnapshot);
    }

    private LogPosition getEndPosition() {
        return new LogPosition(log.getLastEpoch(), log.getEndOffset());
    }
}
