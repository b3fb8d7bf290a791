package io.tierlog.replication.leader;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.EpochStart;
import io.tierlog.common.LogPosition;
import io.tierlog.common.format.BatchBlock;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.EventLoop;
import io.tierlog.replication.protocol.EpochHistory;
import io.tierlog.replication.protocol.PullProtocol;
import io.tierlog.replication.protocol.RangeReader;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LocalSegment;
import io.tierlog.storage.SharedBlock;
import io.tierlog.storage.TailRange;
import java.time.Duration;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's end of one follower's subscription to one partition: a cursor in the leader's log. Owned by the shard's
 * event loop.
 */
final class Subscription implements FollowerLink {
    private static final Logger LOG = LoggerFactory.getLogger(Subscription.class);
    private static final Duration READ_RETRY_INTERVAL = Duration.ofMillis(200);

    private final EventLoop loop;
    private final Clock clock;
    private final RangeReader rangeReader;
    private final LeaderStream stream;
    private final int handle;
    private final PartitionLeader leader;
    private final FollowerProgress follower;
    private final LocalLog log;
    /** The size of the follower's log when it subscribed, which a reset would discard. */
    private long followerLogBytes;

    private int sentEpoch;
    private long sentOffset;
    private long sentHighWatermark = -1;

    /** Where the last read from the disk has ended: its offset, and its position in the segment or -1. */
    private long readEndOffset = -1;

    private long readEndPosition = -1;

    /** Whether the subscription is in one of the stream's queues for entries, or is reading the disk. */
    private boolean entriesQueued;

    private boolean highWatermarkQueued;
    /** The end of the range from the disk whose sync is being timed, or -1. */
    private long timedOffset = -1;

    private long timedSentNanos;
    private boolean resetting;
    private boolean resetFailureLogged;
    private boolean ended;

    Subscription(
            EventLoop loop,
            Clock clock,
            RangeReader rangeReader,
            LeaderStream stream,
            int handle,
            PartitionLeader leader,
            FollowerProgress follower) {
        this.loop = loop;
        this.clock = clock;
        this.rangeReader = rangeReader;
        this.stream = stream;
        this.handle = handle;
        this.leader = leader;
        this.follower = follower;
        this.log = leader.getLog();
    }

    LeaderStream getStream() {
        return stream;
    }

    @Override
    public long getBrokerEpoch() {
        return stream.getBrokerEpoch();
    }

    @Override
    public long getAnsweredProbe() {
        return stream.getAnsweredProbe();
    }

    @Override
    public float getDiskPressure() {
        return stream.getDiskPressure();
    }

    @Override
    public boolean isSilent() {
        return stream.isSilent();
    }

    @Override
    public boolean isSyncing() {
        return stream.isSyncing();
    }

    @Override
    public void requestProbe() {
        stream.requestProbe(leader);
    }

    /** Compares the follower's log, which ends at {@code position}, with the leader's, and acts on the result. */
    void startSubscription(LogPosition position, long logBytes, boolean needsRepair) {
        followerLogBytes = logBytes;
        FollowerLink previous = follower.getLink();
        if (previous != null) {
            previous.endSubscription(false);
        }
        switch (EpochHistory.compareFollower(
                log.getEpochs(), log.getEndOffset(), leader.findMinCopyOffset(logBytes), position)) {
            case EpochHistory.Comparison.Continue() -> {
                sentEpoch = position.epoch();
                sentOffset = position.endOffset();
                follower.setLink(this);
                follower.setNeedsRepair(needsRepair);
                offerEntries();
                offerHighWatermark();
                leader.onSubscribed(follower, position);
            }
            case EpochHistory.Comparison.Truncate(LogPosition epochEnd) -> {
                PullProtocol.writePosition(stream.startMessage(PullProtocol.TRUNCATE, handle), epochEnd);
                endSubscription(false);
            }
            case EpochHistory.Comparison.Reset() -> resetFollower();
        }
    }

    @Override
    public void revokeSubscription() {
        stream.startMessage(PullProtocol.END, handle);
        endSubscription(false);
    }

    @Override
    public void endSubscription(boolean disconnected) {
        ended = true;
        stream.removeSubscription(handle);
        if (equals(follower.getLink())) {
            leader.onUnsubscribed(follower, disconnected);
        }
    }

    void onProgress(LogPosition position) throws CorruptDataException {
        if (resetting) {
            return;
        }
        if (position.epoch() > sentEpoch || position.endOffset() > sentOffset) {
            throw new CorruptDataException(
                    "The follower of partition=%s reports %s, beyond what was sent (epoch=%d, endOffset=%d)"
                            .formatted(log.getPartitionId(), position, sentEpoch, sentOffset));
        }
        if (timedOffset >= 0 && position.endOffset() >= timedOffset) {
            timedOffset = -1;
            stream.getCatchUpPacer().recordSync(timedSentNanos, clock.getMonotonicNanos());
        }
        leader.onProgress(follower, position);
    }

    @Override
    public void offerEntries() {
        if (!entriesQueued) {
            entriesQueued = true;
            stream.queueEntries(this);
        }
    }

    @Override
    public void offerBlock(SharedBlock block) {
        if (ended || resetting || !stream.sendsBlocks()) {
            return;
        }
        if (sentOffset >= block.getEndOffset()) {
            if (stream.repeatsBatchesAsBlocks()) {
                stream.writeBlock(handle, false, block);
            }
        } else if (sentEpoch == leader.getLeaderEpoch() && sentOffset >= getSyncedOffset()) {
            // Unsynced batches are cached, so no read from the disk is in progress.
            while (sentOffset < block.startOffset() && stream.hasCredit() && writeCachedBatches(block.startOffset())) {
                stream.requestFlush();
            }
            if (sentOffset >= block.startOffset() && stream.hasCredit()) {
                stream.writeBlock(handle, isSegmentStart(sentOffset), block);
                advanceCursor(block.getEndOffset());
            }
        }
    }

    @Override
    public void onLeaderSynced() {
        if (sentOffset < getSendableOffset()) {
            offerEntries();
        }
    }

    @Override
    public void offerHighWatermark() {
        if (!highWatermarkQueued) {
            highWatermarkQueued = true;
            stream.queueHighWatermark(this);
        }
    }

    void writeHighWatermark() {
        highWatermarkQueued = false;
        if (!ended) {
            sentHighWatermark = log.getHighWatermark();
            stream.getFrame()
                    .writeByte(PullProtocol.HIGH_WATERMARK)
                    .writeInt(handle)
                    .writeLong(sentHighWatermark)
                    .writeLong(log.getVisibleEndOffset())
                    .writeLong(log.getStableEndOffset())
                    .writeLong(log.getStoredEndOffset());
        }
    }

    /** Writes the next epoch markers and one range of cached batches, and queues the subscription again if more remain. */
    void writeEntries() {
        if (ended || resetting) {
            return;
        }
        writeEpochMarkers();
        long sendableOffset = getSendableOffset();
        if (sentOffset < sendableOffset && !writeCachedBatches(sendableOffset)) {
            stream.queueDiskRead(this);
            return;
        }
        requeueEntries();
    }

    boolean isNeededForCommits() {
        return leader.needsFollower(follower);
    }

    /** Sends the next batches from the disk, and then passes their size to {@code onDone}. */
    void readFromDisk(IntConsumer onDone) {
        LocalSegment segment = ended ? null : log.findSegment(sentOffset);
        if (segment == null
                || (sentOffset < leader.getResetOffset() && sentOffset < leader.findMinCopyOffset(followerLogBytes))) {
            resetFollower();
            loop.execute(() -> onDone.accept(0));
            return;
        }
        boolean startsSegment = segment.getStartOffset() == sentOffset;
        long position =
                !stream.sendsBlocks() ? -1 : startsSegment ? 0 : sentOffset == readEndOffset ? readEndPosition : -1;
        loop.handleCompletion(
                rangeReader.readStoredRange(log, segment, sentOffset, position),
                range -> {
                    int sizeBytes = range.getSizeBytes();
                    if (!ended) {
                        writeRange(range, startsSegment);
                        readEndOffset = sentOffset;
                        readEndPosition = position < 0 ? -1 : position + sizeBytes;
                        startSyncTiming();
                        requeueEntries();
                    }
                    range.release();
                    onDone.accept(sizeBytes);
                },
                failure -> {
                    // The segment was evicted, or is damaged and awaits its repair.
                    if (!ended && segment.isDamaged()) {
                        leader.onDamageBlocksFollower(follower, sentOffset);
                    }
                    loop.schedule(READ_RETRY_INTERVAL, this::requeueEntries);
                    onDone.accept(0);
                });
    }

    private void writeRange(RangeReader.StoredRange range, boolean startsSegment) {
        ByteBuf batches = range.batches();
        if (batches.isReadable()) {
            stream.startMessage(PullProtocol.BATCHES, handle)
                    .writeBoolean(startsSegment)
                    .writeInt(batches.readableBytes())
                    .writeBytes(batches, batches.readerIndex(), batches.readableBytes());
            advanceCursor(RecordBatches.findEndOffset(batches));
        }
        long startOffset = sentOffset;
        for (BatchBlock chunk : range.chunks()) {
            stream.writeBlock(handle, startsSegment && sentOffset == startOffset, new SharedBlock(sentOffset, chunk));
            advanceCursor(chunk.endOffset());
        }
    }

    /** A large write is sent as its blocks, or, if they do not come, once the leader has synced it. */
    private long getSendableOffset() {
        return stream.sendsBlocks() && sentEpoch == leader.getLeaderEpoch() && log.expectsEncodedBlocks()
                ? getSyncedOffset()
                : log.getEndOffset();
    }

    private long getSyncedOffset() {
        return log.getSyncedPosition().endOffset();
    }

    /** Writes one range of batches below {@code limitOffset}, or returns false if the next batch is not cached. */
    private boolean writeCachedBatches(long limitOffset) {
        TailRange range = sentOffset < log.getStartOffset()
                ? null
                : log.findTailRange(sentOffset, limitOffset, rangeReader.maxRangeBytes());
        if (range == null) {
            return false;
        }
        long endOffset = range.getEndOffset();
        int sizeBytes = range.getSizeBytes();
        ByteBuf frame = stream.getFrame().ensureWritable(sizeBytes + 10);
        int headerIndex = frame.writerIndex();
        frame.writeByte(PullProtocol.BATCHES)
                .writeInt(handle)
                .writeBoolean(false)
                .writeInt(sizeBytes);
        range.copyTo(frame);
        frame.setBoolean(headerIndex + 5, isSegmentStart(sentOffset));
        advanceCursor(endOffset);
        stream.sendFrameIfFull();
        return true;
    }

    private void startSyncTiming() {
        if (timedOffset < 0) {
            timedOffset = sentOffset;
            timedSentNanos = clock.getMonotonicNanos();
        }
    }

    private void writeEpochMarkers() {
        while (sentEpoch != leader.getLeaderEpoch()) {
            EpochStart epochMarker = EpochHistory.findNextEpochMarker(log.getEpochs(), sentEpoch);
            if (epochMarker != null && epochMarker.startOffset() < sentOffset) {
                throw new IllegalStateException(
                        "The follower of partition=%s is at epoch=%d, offset=%d, beyond the next marker %s"
                                .formatted(log.getPartitionId(), sentEpoch, sentOffset, epochMarker));
            }
            // Below the start offset, epoch markers may have been dropped with their segments.
            if (epochMarker == null || epochMarker.startOffset() != sentOffset || sentOffset < log.getStartOffset()) {
                return;
            }
            stream.getFrame()
                    .writeByte(PullProtocol.EPOCH_MARKER)
                    .writeInt(handle)
                    .writeInt(epochMarker.epoch());
            sentEpoch = epochMarker.epoch();
        }
    }

    private boolean isSegmentStart(long offset) {
        return Objects.requireNonNull(log.findSegment(offset)).getStartOffset() == offset;
    }

    private void advanceCursor(long endOffset) {
        // The follower limits a high watermark to its own end offset, so one that was ahead is sent again.
        if (sentHighWatermark > sentOffset) {
            sentHighWatermark = -1;
            offerHighWatermark();
        }
        sentOffset = endOffset;
    }

    private void requeueEntries() {
        entriesQueued = false;
        if (!ended && (sentOffset < getSendableOffset() || sentEpoch != leader.getLeaderEpoch())) {
            offerEntries();
        }
    }

    private void resetFollower() {
        if (ended) {
            return;
        }
        resetting = true;
        LogPosition position = EpochHistory.findPositionAt(log.getEpochs(), leader.getResetOffset());
        loop.handleCompletion(
                log.readProducerSnapshot(position.endOffset()),
                snapshot -> {
                    if (!ended) {
                        ByteBuf frame = stream.startMessage(PullProtocol.RESET, handle);
                        PullProtocol.writePosition(frame, position);
                        frame.writeInt(snapshot.length).writeBytes(snapshot);
                        endSubscription(false);
                    }
                },
                failure -> {
                    if (!resetFailureLogged) {
                        resetFailureLogged = true;
                        LOG.warn(
                                "Cannot read the producer state of partition={} at {} for a follower; retrying: {}",
                                log.getPartitionId(),
                                position,
                                failure.toString());
                    }
                    loop.schedule(READ_RETRY_INTERVAL, () -> {
                        if (leader.isStopped()) {
                            endSubscription(false);
                        }
                        resetFollower();
                    });
                });
    }
}
