package io.tierlog.storage.producer;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.Metrics;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.transaction.ProducerIds;
import io.tierlog.storage.AppendedBatch;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The producer state of all logs of one shard: its memory budget and its expiration. At the budget, the batches that
 * clients no longer retry are dropped first. Then the largest table loses its oldest batches, so the producers of one partition
 * cannot displace the active ones of a smaller one. Owned by the shard's event loop.
 */
public final class ShardProducers {
    private static final Logger LOG = LoggerFactory.getLogger(ShardProducers.class);

    /** Three times the longest default delivery timeout, which is librdkafka's. */
    private static final Duration RETRY_PERIOD = Duration.ofMinutes(15);

    /** The minimum interval of the searches for batches older than {@link #RETRY_PERIOD} that free too little, and of warnings. */
    private static final Duration OVERLOAD_INTERVAL = Duration.ofSeconds(10);

    /** Batches expire at most twice this fraction of the expiration time late. */
    private static final int EXPIRATION_STEPS = 64;

    /** Bounds the time of one event loop task, except for a single table. */
    private static final int EXPIRATION_ENTRIES_PER_TASK = 100_000;

    /** A table of this size keeps the retry windows of a few producers whatever the budget is. */
    private static final int MIN_SHRUNK_BYTES = 2048;

    /** One log. */
    public interface TableOwner {
        int getLastEpoch();

        PartitionId getPartitionId();

        ProducerTable getProducers();

        long getHighWatermark();
    }

    private final EventLoop loop;
    private final long expirationMs;
    private final long maxTableBytes;
    private final TransactionBudget transactionBudget;
    private final FirstBatchGuard firstBatches;
    private final LongAdder shrinkCount;
    private final LongAdder possibleDuplicateCount;

    /** The accounted size of each table that has one. */
    private final Map<TableOwner, Long> tableBytes = new LinkedHashMap<>();

    private final ArrayDeque<TableOwner> expirationQueue = new ArrayDeque<>();
    private long totalBytes;
    private long clusterTimeMs = ProducerTable.UNKNOWN_TIME;
    private long nextExpirationTimeMs = Long.MIN_VALUE;
    private long nextSearchTimeMs = ProducerTable.UNKNOWN_TIME + 1;
    private long nextWarningTimeMs = Long.MIN_VALUE;
    private long firstTrackedId;
    private long estimatedTimeMs = Long.MIN_VALUE;

    /** @param budgetBytes the tables get three quarters, less up to one quarter that transactions use; the rest is for their encoded forms and for {@link FirstBatchGuard} */
    public ShardProducers(EventLoop loop, Duration expiration, long budgetBytes, Metrics metrics) {
        this.loop = loop;
        this.expirationMs = expiration.toMillis();
        this.maxTableBytes = budgetBytes / 4 * 3;
        this.transactionBudget = new TransactionBudget(budgetBytes / 4);
        this.firstBatches = new FirstBatchGuard(Math.max(1024, budgetBytes / 16 / FirstBatchGuard.ENTRY_BYTES));
        this.shrinkCount = metrics.createCounter(
                "producer_state_evictions_total",
                "Times that a partition's oldest producer state was dropped to stay within the memory budget");
        this.possibleDuplicateCount = metrics.createCounter(
                "producer_possible_duplicates_total",
                "Accepted batches that may be retries, of producers whose state was dropped");
    }

    public TransactionBudget getTransactionBudget() {
        return transactionBudget;
    }

    /** See {@link LogStore#setFirstTrackedProducerId}. */
    public void setFirstTrackedId(long producerId) {
        firstTrackedId = producerId;
    }

    /** See {@link LogStore#setEstimatedTimeMs}. */
    public void setEstimatedTimeMs(long timeMs) {
        estimatedTimeMs = timeMs;
    }

    public void setClusterTimeMs(long timeMs) {
        clusterTimeMs = timeMs;
        if (timeMs >= nextExpirationTimeMs && expirationQueue.isEmpty()) {
            nextExpirationTimeMs = timeMs + expirationMs / EXPIRATION_STEPS;
            expirationQueue.addAll(tableBytes.keySet());
            expireQueuedTables();
        }
    }

    /** See {@link LocalLog#checkSequence}. */
    public @Nullable AppendedBatch checkSequence(TableOwner owner, ByteBuf batch, int index) {
        long producerId = RecordBatches.getProducerId(batch, index);
        if (producerId < 0) {
            return null;
        }
        ProducerTable table = owner.getProducers();
        DroppedBatches dropped = table.getDroppedBatches();
        long allocatedId = ProducerIds.getAllocatedId(producerId);
        boolean mayHaveLostState = allocatedId < firstTrackedId || allocatedId <= dropped.highestProducerId();
        if (!mayHaveLostState || table.containsProducer(producerId)) {
            return checkKnownSequence(owner, batch, index);
        }
        int sequence = RecordBatches.getBaseSequence(batch, index);
        if (sequence != 0) {
            firstBatches.checkFirstBatch(
                    owner.getPartitionId(),
                    owner.getLastEpoch(),
                    producerId,
                    RecordBatches.getProducerEpoch(batch, index),
                    sequence,
                    "its state has expired or its topic was created again");
        }
        if (dropped.mayContainBatch(batch, index)) {
            reportPossibleDuplicate(owner.getPartitionId(), producerId, sequence);
        }
        return null;
    }

    /**
     * Returns true if the batch is its producer's first since {@code renameOffset}, and false if {@link #checkSequence} must decide.
     * Clients count sequences for each topic name, so the producer's earlier batches do not determine this one's.
     */
    public boolean admitAfterRename(TableOwner owner, ByteBuf batch, int index, long renameOffset) {
        long producerId = RecordBatches.getProducerId(batch, index);
        int epoch = RecordBatches.getProducerEpoch(batch, index);
        if (renameOffset == 0 || !owner.getProducers().isLastBatchBelow(producerId, epoch, renameOffset)) {
            return false;
        }
        int sequence = RecordBatches.getBaseSequence(batch, index);
        if (sequence != 0) {
            firstBatches.checkFirstBatch(
                    owner.getPartitionId(), owner.getLastEpoch(), producerId, epoch, sequence, "its topic was renamed");
        }
        return true;
    }

    /** See {@link LogStore#recordRefusedBatch}. */
    public void recordRefusal(PartitionId partitionId, ByteBuf batch, int index) {
        int sequence = RecordBatches.getBaseSequence(batch, index);
        if (sequence >= 0) {
            firstBatches.recordRefusal(
                    partitionId,
                    RecordBatches.getProducerId(batch, index),
                    RecordBatches.getProducerEpoch(batch, index),
                    sequence);
        }
    }

    /** See {@link LocalLog#countRecentProducerBatches}. */
    public int countRecentBatches(TableOwner owner, long endOffset) {
        return owner.getProducers()
                .countBatchesSince(
                        clusterTimeMs == ProducerTable.UNKNOWN_TIME
                                ? clusterTimeMs
                                : clusterTimeMs - RETRY_PERIOD.toMillis(),
                        endOffset);
    }

    /** Records a batch with its final offsets. */
    public void addBatch(TableOwner owner, ByteBuf batch, int index) {
        ProducerTable table = owner.getProducers();
        long previousBytes = table.getSizeBytes();
        if (table.addBatch(
                batch,
                index,
                owner.getHighWatermark(),
                Math.max(clusterTimeMs, estimatedTimeMs),
                expirationMs / EXPIRATION_STEPS)) {
            firstBatches.removeProducer(owner.getPartitionId(), RecordBatches.getProducerId(batch, index));
        }
        if (table.getSizeBytes() != previousBytes) {
            updateTable(owner);
        }
    }

    /** Called after the table of {@code owner} has been loaded, truncated or replaced. */
    public void updateTable(TableOwner owner) {
        recordSize(owner);
        if (exceedsBudget() && clusterTimeMs >= nextSearchTimeMs) {
            dropOldBatches();
        }
        while (exceedsBudget()) {
            Map.Entry<TableOwner, Long> largest = Collections.max(tableBytes.entrySet(), Map.Entry.comparingByValue());
            if (largest.getValue() <= MIN_SHRUNK_BYTES) {
                return;
            }
            TableOwner largestOwner = largest.getKey();
            largestOwner.getProducers().shrinkTable(largestOwner.getHighWatermark());
            shrinkCount.increment();
            recordSize(largestOwner);
        }
    }

    long getTotalBytes() {
        return totalBytes;
    }

    /**
     * A refused batch leaves a gap before its successors. On a sequence error librdkafka raises its epoch, and so stores its unacknowledged
     * batches again. A gap is therefore reported only when the producer has repeated it without an earlier batch.
     */
    private @Nullable AppendedBatch checkKnownSequence(TableOwner owner, ByteBuf batch, int index) {
        long producerId = RecordBatches.getProducerId(batch, index);
        try {
            AppendedBatch original = owner.getProducers().checkSequence(batch, index, owner.getHighWatermark());
            firstBatches.removeProducer(owner.getPartitionId(), producerId);
            return original;
        } catch (RequestException refusal) {
            if (refusal.getError() == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER) {
                firstBatches.checkFirstBatch(
                        owner.getPartitionId(),
                        owner.getLastEpoch(),
                        producerId,
                        RecordBatches.getProducerEpoch(batch, index),
                        RecordBatches.getBaseSequence(batch, index),
                        "it does not follow its last batch");
            }
            firstBatches.removeProducer(owner.getPartitionId(), producerId);
            throw refusal;
        }
    }

    private boolean exceedsBudget() {
        return totalBytes + transactionBudget.getUsedBytes() > maxTableBytes;
    }

    /** Drops the batches that are older than {@link #RETRY_PERIOD}, table by table, until the tables fit. */
    private void dropOldBatches() {
        for (TableOwner owner : List.copyOf(tableBytes.keySet())) {
            owner.getProducers().expireBatches(clusterTimeMs, RETRY_PERIOD.toMillis(), owner.getHighWatermark());
            // The next search starts at the following table.
            tableBytes.put(owner, Objects.requireNonNull(tableBytes.remove(owner)));
            recordSize(owner);
            if (!exceedsBudget()) {
                return;
            }
        }
        nextSearchTimeMs = clusterTimeMs + OVERLOAD_INTERVAL.toMillis();
    }

    private void reportPossibleDuplicate(PartitionId partitionId, long producerId, int sequence) {
        possibleDuplicateCount.increment();
        if (clusterTimeMs >= nextWarningTimeMs) {
            nextWarningTimeMs = clusterTimeMs + OVERLOAD_INTERVAL.toMillis();
            LOG.warn(
                    "Accepting sequence={} of producerId={} in partition={}, which may be a duplicate: the producer's state may have expired or exceeded a limit (possibleDuplicateCount={})",
                    sequence,
                    producerId,
                    partitionId,
                    possibleDuplicateCount.sum());
        }
    }

    private void recordSize(TableOwner owner) {
        long sizeBytes = owner.getProducers().getSizeBytes();
        Long previousBytes = sizeBytes == 0 ? tableBytes.remove(owner) : tableBytes.put(owner, sizeBytes);
        totalBytes += sizeBytes - (previousBytes == null ? 0 : previousBytes);
    }

    private void expireQueuedTables() {
        for (int visitedCount = 0; !expirationQueue.isEmpty(); ) {
            if (visitedCount >= EXPIRATION_ENTRIES_PER_TASK) {
                // Unlike a submitted task, a timer lets the I/O of the next iteration run first.
                loop.schedule(1, this::expireQueuedTables);
                return;
            }
            TableOwner owner = expirationQueue.remove();
            visitedCount +=
                    1 + owner.getProducers().expireBatches(clusterTimeMs, expirationMs, owner.getHighWatermark());
            recordSize(owner);
        }
    }
}
