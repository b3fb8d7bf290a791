package io.tierlog.replication.leader;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.IdCodec;
import io.tierlog.common.io.Connection;
import io.tierlog.common.io.ConnectionHandler;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.replication.protocol.ClusterView;
import io.tierlog.replication.protocol.FrameCompressor;
import io.tierlog.replication.protocol.HandleMap;
import io.tierlog.replication.protocol.PullProtocol;
import io.tierlog.replication.protocol.RangeReader;
import io.tierlog.storage.SharedBlock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's end of the stream to one shard of one follower. It serves the subscriptions round-robin within the bytes
 * that the follower has granted. Owned by the shard's event loop.
 */
final class LeaderStream implements ConnectionHandler {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderStream.class);
    private static final int MAX_FRAME_BYTES = 1 << 20;
    private static final int MAX_DISK_READS = 4;
    private static final int MAX_SUBSCRIPTIONS = 1_000_000;
    private static final int KEEPALIVE_TICKS = 10;
    private static final int SILENT_TICKS = 7;
    private static final int SYNCING_TICKS = 2;
    private static final int TIMEOUT_TICKS = 100;
    /** A high watermark waits this long for a frame with batches, since only reads from followers depend on it. */
    private static final Duration HIGH_WATERMARK_DELAY = Duration.ofMillis(5);

    /** The streams of one shard, which share their flushes. */
    interface Owner {
        @Nullable
        PartitionLeader findLeader(PartitionId partitionId);

        /** Returns null if the frames for {@code followerId} are not compressed. */
        @Nullable
        FrameCompressor createCompressor(int followerId);

        /** Returns whether {@code replication.compression} is on. */
        boolean sendsBlocks();

        void requestFlush();

        void onStreamClosed();

        CatchUpMetrics getCatchUpMetrics();
    }

    /** A subscription whose epoch this broker does not lead, or not yet. */
    private record PendingSubscription(
            int handle, int leaderEpoch, LogPosition position, long logBytes, boolean needsRepair) {}

    private final NodeEnvironment environment;
    private final EventLoop loop;
    private final ClusterView cluster;
    private final RangeReader rangeReader;
    private final ProbeCounter probes;
    private final Owner owner;
    private final Connection connection;
    private final CatchUpPacer catchUpPacer;
    private final HandleMap<Subscription> subscriptions = new HandleMap<>();
    private final Map<PartitionId, PendingSubscription> pendingSubscriptions = new HashMap<>();
    private final Map<Integer, PartitionId> pendingPartitionsByHandle = new HashMap<>();
    private final ArrayDeque<Subscription> entryQueue = new ArrayDeque<>();
    private final ArrayDeque<Subscription> diskQueue = new ArrayDeque<>();
    private final ArrayDeque<Subscription> commitDiskQueue = new ArrayDeque<>();
    private final ArrayDeque<Subscription> highWatermarkQueue = new ArrayDeque<>();
    private final Set<PartitionLeader> probingLeaders = new LinkedHashSet<>();
    private @Nullable FrameCompressor compressor;
    private @Nullable ByteBuf frame;
    private int frameCapacityHint = 256;
    private int brokerId = -1;
    private long brokerEpoch;
    /** Orders the connections of one follower, so that a delayed old one never displaces the current one. */
    private long connectionNumber;

    private long creditBytes;
    private long sentProbe;
    private long answeredProbe;
    private float diskPressure;
    private int diskReadCount;
    private int ticksSinceReceive;
    private int ticksSinceSend;
    private long ticksSinceProgress = SYNCING_TICKS + 1;
    private boolean probeRequested;
    private boolean syncExpedited;
    private boolean highWatermarkTimerSet;
    private boolean catchUpTimerSet;
    private boolean closed;

    LeaderStream(
            NodeEnvironment environment,
            EventLoop loop,
            ClusterView cluster,
            RangeReader rangeReader,
            ProbeCounter probes,
            Owner owner,
            Connection connection) {
        this.environment = environment;
        this.loop = loop;
        this.cluster = cluster;
        this.rangeReader = rangeReader;
        this.probes = probes;
        this.owner = owner;
        this.connection = connection;
        this.catchUpPacer = new CatchUpPacer(environment.clock().getMonotonicNanos());
    }

    long getBrokerEpoch() {
        return brokerEpoch;
    }

    CatchUpPacer getCatchUpPacer() {
        return catchUpPacer;
    }

    long getAnsweredProbe() {
        return answeredProbe;
    }

    float getDiskPressure() {
        return diskPressure;
    }

    boolean isClosed() {
        return closed;
    }

    boolean isSyncing() {
        return ticksSinceProgress <= SYNCING_TICKS;
    }

    boolean isSilent() {
        return ticksSinceReceive >= SILENT_TICKS;
    }

    @Override
    public void onFrame(ByteBuf received) {
        ticksSinceReceive = 0;
        if (!cluster.hasImage()) {
            closeStream();
        }
        try {
            while (!closed && received.isReadable()) {
                handleMessage(received);
            }
        } catch (CorruptDataException e) {
            LOG.warn("Closing the replication stream of brokerId={}: {}", brokerId, e.getMessage());
            closeStream();
        }
    }

    @Override
    public void onClosed() {
        closeStream();
    }

    void onTick() {
        ticksSinceProgress++;
        if (++ticksSinceReceive >= TIMEOUT_TICKS) {
            closeStream();
        } else if (++ticksSinceSend >= KEEPALIVE_TICKS) {
            probeRequested = true;
            flushMessages();
        }
    }

    /** Starts the pending subscription to the partition of {@code leader}, if it is for that epoch. */
    void attachSubscription(PartitionLeader leader) {
        PartitionId partitionId = leader.getLog().getPartitionId();
        PendingSubscription pending = pendingSubscriptions.get(partitionId);
        FollowerProgress follower = leader.findFollower(brokerId, brokerEpoch);
        if (pending == null || follower == null || pending.leaderEpoch() != leader.getLeaderEpoch()) {
            return;
        }
        removeSubscription(pending.handle());
        if (follower.getLink() instanceof Subscription current
                && current.getStream().isNewerThan(this)) {
            return;
        }
        Subscription subscription =
                new Subscription(loop, environment.clock(), rangeReader, this, pending.handle(), leader, follower);
        subscriptions.put(pending.handle(), subscription);
        subscription.startSubscription(pending.position(), pending.logBytes(), pending.needsRepair());
    }

    void removeSubscription(int handle) {
        if (subscriptions.remove(handle) == null) {
            PartitionId partitionId = pendingPartitionsByHandle.remove(handle);
            if (partitionId != null) {
                pendingSubscriptions.remove(partitionId);
            }
        }
    }

    void queueEntries(Subscription subscription) {
        entryQueue.add(subscription);
        if (creditBytes > 0) {
            owner.requestFlush();
        }
    }

    void queueDiskRead(Subscription subscription) {
        (subscription.isNeededForCommits() ? commitDiskQueue : diskQueue).add(subscription);
    }

    void queueHighWatermark(Subscription subscription) {
        highWatermarkQueue.add(subscription);
        if (!highWatermarkTimerSet) {
            highWatermarkTimerSet = true;
            loop.schedule(HIGH_WATERMARK_DELAY, () -> {
                highWatermarkTimerSet = false;
                writeHighWatermarks();
                if (frame != null) {
                    owner.requestFlush();
                }
            });
        }
    }

    /** Sends a probe, and calls {@link PartitionLeader#completeConfirmations} when it is answered. */
    void requestProbe(PartitionLeader leader) {
        probingLeaders.add(leader);
        probeRequested = true;
        owner.requestFlush();
    }

    /** Lets the follower sync the queued entries without waiting for its sync interval. */
    void requestExpeditedSync() {
        syncExpedited = !entryQueue.isEmpty();
    }

    /** Returns the frame under construction. Outside {@link #flushMessages}, the caller must request a flush. */
    ByteBuf getFrame() {
        if (frame == null) {
            frame = environment.allocator().ioBuffer(frameCapacityHint);
        }
        return frame;
    }

    /** Starts a message for the next flush, and returns the frame to which its remaining fields are written. */
    ByteBuf startMessage(byte type, int handle) {
        owner.requestFlush();
        return getFrame().writeByte(type).writeInt(handle);
    }

    void requestFlush() {
        owner.requestFlush();
    }

    boolean hasCredit() {
        return creditBytes > getFrameSize();
    }

    boolean sendsBlocks() {
        return owner.sendsBlocks();
    }

    /**
     * Returns whether batches that the follower has are sent again as blocks. Between racks that would double the bytes, which
     * cost more than the follower's compression. Half of the window is left to new batches.
     */
    boolean repeatsBatchesAsBlocks() {
        return compressor == null && creditBytes - getFrameSize() > PullProtocol.WINDOW_BYTES / 2;
    }

    void writeBlock(int handle, boolean startsSegment, SharedBlock shared) {
        if (compressor != null) {
            sendFrame(compressor);
        }
        ByteBuf message = startMessage(PullProtocol.BLOCK, handle).writeBoolean(startsSegment);
        ByteBuf stored = shared.block().stored();
        shared.block()
                .writeHeader(message.writeLong(shared.startOffset()))
                .writeBytes(stored, stored.readerIndex(), stored.readableBytes());
        if (compressor != null) {
            sendFrame(null);
        }
        sendFrameIfFull();
    }

    void sendFrameIfFull() {
        if (getFrameSize() >= MAX_FRAME_BYTES / 2) {
            sendFrame(compressor);
        }
    }

    void flushMessages() {
        while (hasCredit() && !entryQueue.isEmpty()) {
            entryQueue.removeFirst().writeEntries();
            sendFrameIfFull();
        }
        if (probeRequested) {
            probeRequested = false;
            sentProbe = probes.getLastProbe();
            getFrame().writeByte(PullProtocol.PROBE).writeLong(sentProbe);
        }
        if (frame != null) {
            writeHighWatermarks();
            if (syncExpedited) {
                getFrame().writeByte(PullProtocol.SYNC);
            }
        }
        syncExpedited = false;
        sendFrame(compressor);
        startDiskReads();
    }

    private boolean isNewerThan(LeaderStream other) {
        return brokerEpoch != other.brokerEpoch
                ? brokerEpoch > other.brokerEpoch
                : connectionNumber > other.connectionNumber;
    }

    private int getFrameSize() {
        return frame == null ? 0 : frame.readableBytes();
    }

    private void writeHighWatermarks() {
        while (!highWatermarkQueue.isEmpty()) {
            highWatermarkQueue.removeFirst().writeHighWatermark();
        }
    }

    private void sendFrame(@Nullable FrameCompressor frameCompressor) {
        ByteBuf completed = frame;
        if (completed != null) {
            frame = null;
            int sizeBytes = completed.readableBytes();
            // The hint follows the largest recent frame, so that a frame is rarely copied to grow.
            frameCapacityHint = Math.clamp(
                    Math.max(2L * sizeBytes, frameCapacityHint - frameCapacityHint / 8), 256, MAX_FRAME_BYTES);
            creditBytes -= sizeBytes;
            ticksSinceSend = 0;
            connection.send(frameCompressor == null ? completed : frameCompressor.compressFrame(completed));
        }
    }

    private void startDiskReads() {
        // Catch-up leaves most of the window to the live partitions, whose batches queue behind it in the socket.
        while (diskReadCount < MAX_DISK_READS && creditBytes > PullProtocol.WINDOW_BYTES * 3L / 4) {
            boolean neededForCommits = !commitDiskQueue.isEmpty();
            if (!neededForCommits && (diskQueue.isEmpty() || !reserveCatchUpRead())) {
                return;
            }
            diskReadCount++;
            (neededForCommits ? commitDiskQueue : diskQueue).removeFirst().readFromDisk(sizeBytes -> {
                diskReadCount--;
                owner.getCatchUpMetrics().sentBytes().add(sizeBytes);
                if (!neededForCommits) {
                    catchUpPacer.releaseReservedBytes(rangeReader.maxRangeBytes() - sizeBytes);
                }
                owner.requestFlush();
            });
        }
    }

    private boolean reserveCatchUpRead() {
        long waitNanos = catchUpPacer.reserveRead(
                rangeReader.maxRangeBytes(), environment.clock().getMonotonicNanos());
        if (waitNanos > 0 && !catchUpTimerSet) {
            catchUpTimerSet = true;
            owner.getCatchUpMetrics().waitNanos().add(waitNanos);
            loop.schedule(waitNanos, () -> {
                catchUpTimerSet = false;
                owner.requestFlush();
            });
        }
        return waitNanos == 0;
    }

    private void handleMessage(ByteBuf received) throws CorruptDataException {
        byte type = PullProtocol.readMessageType(received);
        if ((type == PullProtocol.HELLO) != (brokerId < 0)) {
            throw PullProtocol.createUnexpectedTypeException(type);
        }
        switch (type) {
            case PullProtocol.HELLO -> {
                PullProtocol.checkPreamble(received, cluster.getClusterId());
                brokerId = received.readInt();
                brokerEpoch = received.readLong();
                connectionNumber = received.readLong();
                compressor = owner.createCompressor(brokerId);
            }
            case PullProtocol.SUBSCRIBE -> handleSubscribe(received);
            case PullProtocol.UNSUBSCRIBE -> {
                int handle = received.readInt();
                Subscription subscription = subscriptions.get(handle);
                if (subscription != null) {
                    subscription.endSubscription(false);
                }
                removeSubscription(handle);
            }
            case PullProtocol.PROGRESS -> {
                Subscription subscription = subscriptions.get(received.readInt());
                LogPosition position = PullProtocol.readPosition(received);
                if (subscription != null) {
                    ticksSinceProgress = 0;
                    subscription.onProgress(position);
                }
            }
            case PullProtocol.PULL -> handlePull(received.readInt(), received.readLong(), received.readFloat());
            default -> throw PullProtocol.createUnexpectedTypeException(type);
        }
    }

    private void handleSubscribe(ByteBuf received) throws CorruptDataException {
        int handle = received.readInt();
        PartitionId partitionId = IdCodec.readPartitionId(received);
        if (subscriptions.get(handle) != null
                || pendingSubscriptions.containsKey(partitionId)
                || pendingSubscriptions.size() >= MAX_SUBSCRIPTIONS) {
            throw new CorruptDataException(
                    "Duplicate or excess subscription: handle=%d, partition=%s".formatted(handle, partitionId));
        }
        pendingSubscriptions.put(
                partitionId,
                new PendingSubscription(
                        handle,
                        received.readInt(),
                        PullProtocol.readPosition(received),
                        received.readLong(),
                        received.readBoolean()));
        pendingPartitionsByHandle.put(handle, partitionId);

        PartitionLeader leader = owner.findLeader(partitionId);
        if (leader != null) {
            attachSubscription(leader);
        }
    }

    private void handlePull(int grantedBytes, long probe, float followerDiskPressure) {
        creditBytes = Math.min(creditBytes + grantedBytes, PullProtocol.WINDOW_BYTES);
        diskPressure = followerDiskPressure;
        answeredProbe = Math.min(probe, sentProbe);
        if (!probingLeaders.isEmpty()) {
            List<PartitionLeader> leaders = List.copyOf(probingLeaders);
            probingLeaders.removeIf(leader -> !leader.awaitsProbeAbove(answeredProbe));
            leaders.forEach(PartitionLeader::completeConfirmations);
        }
        if (!entryQueue.isEmpty() || !diskQueue.isEmpty() || !commitDiskQueue.isEmpty()) {
            owner.requestFlush();
        }
    }

    private void closeStream() {
        if (closed) {
            return;
        }
        closed = true;
        connection.close();
        owner.onStreamClosed();
        subscriptions.copyValues().forEach(subscription -> subscription.endSubscription(true));
        if (frame != null) {
            frame.release();
            frame = null;
        }
    }
}
