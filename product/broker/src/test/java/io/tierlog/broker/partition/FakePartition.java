package io.tierlog.broker.partition;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.EpochStart;
import io.tierlog.common.LogPosition;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.transaction.AbortedTransaction;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.ReadAhead;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.TopicConfig;
import io.tierlog.replication.leader.Leadership;
import io.tierlog.storage.TailRange;
import io.tierlog.storage.TimestampMatch;
import io.tierlog.tiering.limit.FairBudget;
import io.tierlog.tiering.read.ColdReadRequest;
import io.tierlog.tiering.read.ColdReadResult;
import io.tierlog.tiering.read.HistoryReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** One replica on broker 1 whose records and leadership a test sets. Each batch has one record. */
public final class FakePartition implements ReadablePartition, HistoryReader, Leadership {
    public static final int LEADER_EPOCH = 5;
    public static final UUID TOPIC_ID = new UUID(1, 1);

    public final ServedPartition served;
    public final List<EpochStart> epochs = new ArrayList<>(List.of(new EpochStart(LEADER_EPOCH, 0)));
    public final List<CompletableFuture<Void>> confirmations = new ArrayList<>();
    public final List<CompletableFuture<ByteBuf>> coldReads = new ArrayList<>();
    public final List<Integer> coldReadSizes = new ArrayList<>();
    public final FairBudget.Share coldMemory = FairBudget.createUndivided(1L << 40, 1L << 40);
    public RemoteLog remoteLog = RemoteLog.EMPTY;
    public long tailStartOffset;
    public long highWatermark;
    public boolean epochMarkerCommitted = true;
    public boolean minimumIsr = true;
    public boolean following;
    public int copyCount;
    private final List<ByteBuf> batches = new ArrayList<>();
    private final Topic topic = new Topic(TOPIC_ID, "events", TopicConfig.parseSettings(Map.of()), List.of());

    public FakePartition(int index) {
        served = new ServedPartition(
                1, new PartitionId(TOPIC_ID, index), topic, createState(1, LEADER_EPOCH, false), this, () -> following);
        served.setLeadership(this);
    }

    /** Appends an uncommitted batch with a value of {@code valueBytes}, and returns the size of the batch. */
    public int appendBatch(int valueBytes) {
        MemoryRecords batch = MemoryRecords.withRecords(
                batches.size(), Compression.NONE, LEADER_EPOCH, new SimpleRecord(0, new byte[valueBytes]));
        batches.add(Unpooled.wrappedBuffer(batch.buffer()));
        return batch.sizeInBytes();
    }

    public void commitBatches() {
        highWatermark = batches.size();
        served.notifyWatchers();
    }

    /** Applies an election as the replica does: the leadership of this broker continues only if it is writable. */
    public void electLeader(int leaderId, int leaderEpoch, boolean readOnly) {
        served.setMetadata(topic, createState(leaderId, leaderEpoch, readOnly), this);
        served.setLeadership(leaderId == 1 && !readOnly ? this : null);
        served.notifyMetadataListeners();
        served.notifyWatchers();
    }

    public ByteBuf copyBatches(long startOffset, long endOffset) {
        return Unpooled.copiedBuffer(
                batches.subList((int) startOffset, (int) endOffset).toArray(ByteBuf[]::new));
    }

    @Override
    public RemoteLog getRemoteLog() {
        return remoteLog;
    }

    @Override
    public long getLocalStartOffset() {
        return 0;
    }

    @Override
    public long getHighWatermark() {
        return highWatermark;
    }

    @Override
    public long getEndOffset() {
        return batches.size();
    }

    @Override
    public List<EpochStart> getEpochs() {
        return epochs;
    }

    @Override
    public long getLastEpochEndOffset() {
        return batches.size();
    }

    @Override
    public TailRange findTailRange(long offset, int maxBytes, boolean readCommitted) {
        if (offset < tailStartOffset) {
            return null;
        }
        long endOffset = offset + 1;
        long sizeBytes = batches.get((int) offset).readableBytes();
        while (endOffset < highWatermark
                && (sizeBytes += batches.get((int) endOffset).readableBytes()) <= maxBytes) {
            endOffset++;
        }
        ByteBuf range = copyBatches(offset, endOffset);
        return new TailRange() {
            @Override
            public int getSizeBytes() {
                return range.readableBytes();
            }

            @Override
            public long getEndOffset() {
                return RecordBatches.findEndOffset(range);
            }

            @Override
            public boolean startsWithEmptyBatch() {
                return false;
            }

            @Override
            public void copyTo(ByteBuf destination) {
                copyCount++;
                destination.writeBytes(range, 0, range.readableBytes());
            }
        };
    }

    @Override
    public HistoryReader getHistoryReader() {
        return this;
    }

    @Override
    public CompletableFuture<ColdReadResult> readBatches(ColdReadRequest request) {
        coldReadSizes.add(request.maxBytes());
        coldReads.add(new CompletableFuture<>());
        FairBudget.Permit permit = coldMemory
                .acquirePermit(request.clientKey(), request.maxBytes())
                .join();
        return coldReads.getLast().thenApply(batches -> new ColdReadResult(batches, List.of(), permit));
    }

    @Override
    public CompletableFuture<Optional<TimestampMatch>> findTimestamp(
            long timestamp, long startOffset, long limitOffset) {
        return CompletableFuture.completedFuture(Optional.empty());
    }

    @Override
    public CompletableFuture<Optional<TimestampMatch>> findMaxTimestamp(long limitOffset) {
        return CompletableFuture.completedFuture(Optional.empty());
    }

    @Override
    public boolean isEpochMarkerCommitted() {
        return epochMarkerCommitted;
    }

    @Override
    public boolean hasMinimumIsr() {
        return minimumIsr;
    }

    @Override
    public CompletableFuture<Void> confirmLeadership() {
        confirmations.add(new CompletableFuture<>());
        return confirmations.getLast();
    }

    private static PartitionState createState(int leaderId, int leaderEpoch, boolean readOnly) {
        List<Integer> replicas = List.of(1, 2, 3);
        return new PartitionState(
                replicas,
                readOnly ? List.of() : replicas,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                leaderId,
                leaderEpoch,
                leaderEpoch,
                2,
                readOnly,
                false,
                LogPosition.NO_EPOCH,
                0,
                List.of(),
                null,
                ReadAhead.INITIAL,
                false);
    }

    @Override
    public long getLastStableOffset() {
        return getHighWatermark();
    }

    @Override
    public List<AbortedTransaction> listAbortedTransactions(OffsetRange tailRange) {
        return List.of();
    }
}
