package io.tierlog.replication.follower;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tierlog.common.Endpoint;
import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.BatchBlock;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.IdCodec;
import io.tierlog.common.format.ZstdCodec;
import io.tierlog.common.io.Connection;
import io.tierlog.common.io.ConnectionHandler;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.replication.protocol.ClusterView;
import io.tierlog.replication.protocol.FrameCompressor;
import io.tierlog.replication.protocol.HandleMap;
import io.tierlog.replication.protocol.Pacing;
import io.tierlog.replication.protocol.PullProtocol;
import io.tierlog.storage.DiskBudget;
import io.tierlog.storage.LogStore;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The follower's end of the stream to one shard of one leader. It reconnects for as long as it has partitions. Owned by
 * the shard's event loop.
 */
final class FollowerStream implements ConnectionHandler {
    private static final Logger LOG = LoggerFactory.getLogger(FollowerStream.class);
    private static final int KEEPALIVE_TICKS = 3;
    private static final int TIMEOUT_TICKS = 30;
    /** Bounds the frames that queue behind a full log store, since high watermarks and probes need no credit. */
    private static final int SPACE_TIMEOUT_TICKS = 100;

    private final NodeEnvironment environment;
    private final EventLoop loop;
    private final ClusterView cluster;
    private final LogStore logStore;
    private final Pacing pacing;
    private final ZstdCodec codec;
    private final DiskBudget diskBudget;
    private final LongSupplier connectionNumbers;
    private final Endpoint address;
    private final int leaderShardIndex;
    private final HandleMap<PartitionFollower> followers = new HandleMap<>();
    private final ArrayDeque<ByteBuf> receivedFrames = new ArrayDeque<>();
    private @Nullable Connection connection;
    private @Nullable ByteBuf frame;
    private int nextHandle;
    private int consumedBytes;
    /** The size of the first received frame, of which a part may have been read. */
    private int currentFrameBytes;

    private long receivedProbe;
    private int ticksSinceReceive;
    private int ticksSinceSend;
    private int ticksWaitingForSpace;
    private boolean flushScheduled;
    private boolean waitingForSpace;

    FollowerStream(
            NodeEnvironment environment,
            EventLoop loop,
            ClusterView cluster,
            LogStore logStore,
            Pacing pacing,
            ZstdCodec codec,
            DiskBudget diskBudget,
            LongSupplier connectionNumbers,
            Endpoint address,
            int leaderShardIndex) {
        this.environment = environment;
        this.loop = loop;
        this.cluster = cluster;
        this.logStore = logStore;
        this.pacing = pacing;
        this.codec = codec;
        this.diskBudget = diskBudget;
        this.connectionNumbers = connectionNumbers;
        this.address = address;
        this.leaderShardIndex = leaderShardIndex;
    }

    /** Subscribes {@code follower}, whose log is synced up to {@code position}, and returns its handle. */
    int subscribePartition(
            PartitionFollower follower,
            PartitionId partitionId,
            int leaderEpoch,
            LogPosition position,
            long logBytes,
            boolean needsRepair) {
        if (connection == null) {
            openConnection();
        }
        int handle = nextHandle++;
        followers.put(handle, follower);
        ByteBuf message = getFrame().writeByte(PullProtocol.SUBSCRIBE).writeInt(handle);
        IdCodec.writePartitionId(message, partitionId);
        PullProtocol.writePosition(message.writeInt(leaderEpoch), position);
        message.writeLong(logBytes).writeBoolean(needsRepair);
        return handle;
    }

    /** Ends a subscription. The message precedes any later probe answer, which then does not confirm its epoch. */
    void unsubscribePartition(int handle) {
        if (followers.remove(handle) != null) {
            getFrame().writeByte(PullProtocol.UNSUBSCRIBE).writeInt(handle);
        }
    }

    void reportProgress(int handle, LogPosition position) {
        PullProtocol.writePosition(getFrame().writeByte(PullProtocol.PROGRESS).writeInt(handle), position);
    }

    /** Returns false once the stream has no partitions and is closed. */
    boolean onTick() {
        if (followers.isEmpty()) {
            closeConnection();
            return false;
        }
        if (waitingForSpace ? ++ticksWaitingForSpace >= SPACE_TIMEOUT_TICKS : ++ticksSinceReceive >= TIMEOUT_TICKS) {
            closeConnection();
        } else if (++ticksSinceSend >= KEEPALIVE_TICKS) {
            requestPull();
        }
        return true;
    }

    @Override
    public void onPartialFrame() {
        ticksSinceReceive = 0;
    }

    @Override
    public void onFrame(ByteBuf received) {
        ticksSinceReceive = 0;
        try {
            receivedFrames.add(FrameCompressor.decompressFrame(codec, received));
        } catch (CorruptDataException e) {
            closeCorruptStream(e);
            return;
        }
        if (!waitingForSpace) {
            processFrames();
        }
    }

    @Override
    public void onClosed() {
        closeConnection();
    }

    private void openConnection() {
        connection = environment.network().connect(address, leaderShardIndex, loop, this);
        consumedBytes = PullProtocol.WINDOW_BYTES;
        receivedProbe = 0;
        ticksSinceReceive = 0;
        ByteBuf message = getFrame().writeByte(PullProtocol.HELLO);
        PullProtocol.writePreamble(message, cluster.getClusterId());
        message.writeInt(cluster.getBrokerId())
                .writeLong(cluster.getBrokerEpoch())
                .writeLong(connectionNumbers.getAsLong());
    }

    private void closeConnection() {
        if (connection != null) {
            connection.close();
            connection = null;
        }
        if (frame != null) {
            frame.release();
            frame = null;
        }
        receivedFrames.forEach(ByteBuf::release);
        receivedFrames.clear();
        currentFrameBytes = 0;
        List<PartitionFollower> disconnected = followers.copyValues();
        followers.clear();
        disconnected.forEach(PartitionFollower::onDisconnected);
    }

    private ByteBuf getFrame() {
        requestPull();
        if (frame == null) {
            frame = environment.allocator().ioBuffer();
        }
        return frame;
    }

    private void requestPull() {
        if (!flushScheduled) {
            flushScheduled = true;
            loop.execute(this::sendPull);
        }
    }

    private void sendPull() {
        if (connection != null) {
            ByteBuf completed = getFrame()
                    .writeByte(PullProtocol.PULL)
                    .writeInt(consumedBytes)
                    .writeLong(receivedProbe)
                    .writeFloat(diskBudget.getPressure());
            frame = null;
            consumedBytes = 0;
            ticksSinceSend = 0;
            connection.send(completed);
        }
        flushScheduled = false;
    }

    private void processFrames() {
        try {
            while (!receivedFrames.isEmpty()) {
                ByteBuf received = receivedFrames.getFirst();
                currentFrameBytes = Math.max(currentFrameBytes, received.readableBytes());
                while (received.isReadable()) {
                    if (!handleMessage(received)) {
                        waitForSpace();
                        return;
                    }
                }
                receivedFrames.removeFirst().release();
                consumedBytes += currentFrameBytes;
                currentFrameBytes = 0;
            }
            if (consumedBytes >= PullProtocol.WINDOW_BYTES / 8) {
                requestPull();
            }
        } catch (CorruptDataException e) {
            closeCorruptStream(e);
        }
    }

    private void closeCorruptStream(CorruptDataException cause) {
        LOG.warn("Closing the replication stream to {}: {}", address, cause.getMessage());
        closeConnection();
    }

    private void waitForSpace() {
        waitingForSpace = true;
        ticksWaitingForSpace = 0;
        logStore.runWhenSpaceIsFreed(() -> {
            waitingForSpace = false;
            processFrames();
        });
    }

    /** Handles the next message, or leaves it unread and returns false if the log store has no capacity for it. */
    private boolean handleMessage(ByteBuf received) throws CorruptDataException {
        int messageIndex = received.readerIndex();
        byte type = PullProtocol.readMessageType(received);
        if (type == PullProtocol.PROBE) {
            receivedProbe = received.readLong();
            requestPull();
            return true;
        }
        if (type == PullProtocol.SYNC) {
            logStore.expediteSync();
            return true;
        }
        // The follower is null for an ended subscription, whose message is read and ignored.
        PartitionFollower follower = followers.get(received.readInt());
        switch (type) {
            case PullProtocol.BATCHES, PullProtocol.BLOCK -> {
                if (!(type == PullProtocol.BLOCK
                        ? handleBlock(received, follower)
                        : handleBatches(received, follower))) {
                    received.readerIndex(messageIndex);
                    return false;
                }
            }
            case PullProtocol.HIGH_WATERMARK -> handleHighWatermark(received, follower);

            case PullProtocol.EPOCH_MARKER -> handleEpochMarker(received, follower);
            case PullProtocol.TRUNCATE -> handleTruncate(received, follower);
            case PullProtocol.RESET -> handleReset(received, follower);
            case PullProtocol.END -> handleEnd(follower);
            default -> throw PullProtocol.createUnexpectedTypeException(type);
        }
        return true;
    }

    /** Returns false if the log store has no capacity for the batches. */
    private boolean handleBatches(ByteBuf received, @Nullable PartitionFollower follower) throws CorruptDataException {
        boolean startsSegment = received.readBoolean();
        ByteBuf batches = PullProtocol.readSizedBytes(received);
        checkAppendLimit(batches.readableBytes());
        if (follower != null) {
            if (!logStore.hasAppendCapacity(batches.readableBytes())) {
                return false;
            }
            pacing.countAppend(follower.isRemoteAckEnabled());
            follower.appendBatches(batches, startsSegment);
        }
        return true;
    }

    /** Returns false if the log store has no capacity for the batches. */
    private boolean handleBlock(ByteBuf received, @Nullable PartitionFollower follower) throws CorruptDataException {
        boolean startsSegment = received.readBoolean();
        long startOffset = received.readLong();
        BatchBlock block = BatchBlock.readFrom(received);
        checkAppendLimit(block.sizeBytes());
        if (follower == null) {
            return true;
        }
        if (block.endOffset() > follower.getEndOffset()) {
            if (!logStore.hasAppendCapacity(block.sizeBytes())) {
                return false;
            }
            pacing.countAppend(follower.isRemoteAckEnabled());
            follower.appendBlock(startOffset, block, startsSegment, codec);
        }
        follower.addLeaderBlock(startOffset, block);
        return true;
    }

    private void checkAppendLimit(int sizeBytes) throws CorruptDataException {
        if (sizeBytes > logStore.getAppendLimitBytes()) {
            throw new CorruptDataException("The leader sent sizeBytes=%d of batches, above this broker's limit of %d"
                    .formatted(sizeBytes, logStore.getAppendLimitBytes()));
        }
    }

    private static void handleHighWatermark(ByteBuf received, @Nullable PartitionFollower follower) {
        long highWatermark = received.readLong();
        long visibleEndOffset = received.readLong();
        long stableEndOffset = received.readLong();
        long storedEndOffset = received.readLong();
        if (follower != null) {
            follower.advanceWatermarks(highWatermark, visibleEndOffset, stableEndOffset, storedEndOffset);
        }
    }

    private static void handleEpochMarker(ByteBuf received, @Nullable PartitionFollower follower)
            throws CorruptDataException {
        int epoch = received.readInt();
        if (follower != null) {
            follower.appendEpochMarker(epoch);
        }
    }

    private static void handleTruncate(ByteBuf received, @Nullable PartitionFollower follower) {
        LogPosition epochEnd = PullProtocol.readPosition(received);
        if (follower != null) {
            follower.truncateLog(epochEnd);
        }
    }

    private static void handleReset(ByteBuf received, @Nullable PartitionFollower follower)
            throws CorruptDataException {
        LogPosition position = PullProtocol.readPosition(received);
        ByteBuf snapshot = PullProtocol.readSizedBytes(received);
        if (follower != null) {
            follower.resetLog(position, ByteBufUtil.getBytes(snapshot));
        }
    }

    private static void handleEnd(@Nullable PartitionFollower follower) {
        if (follower != null) {
            follower.onDisconnected();
        }
    }
}
