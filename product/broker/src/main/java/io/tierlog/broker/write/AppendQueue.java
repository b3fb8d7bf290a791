package io.tierlog.broker.write;

import io.tierlog.common.Metrics;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.io.Worker;
import io.tierlog.storage.DiskBudget;
import io.tierlog.storage.LogStore;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.apache.kafka.common.protocol.Errors;

/**
 * Passes the batches for one shard to their partitions, those of each partition in arrival order. When the log store is
 * nearly full, the partitions with the most traffic wait first, so that the remaining space serves the others and this
 * shard's followers. The callers bound its size. Owned by the shard's event loop.
 */
public final class AppendQueue {
    /** What a partition may append to a nearly full log store in one tick. */
    private static final int ALLOWANCE_BYTES = 64 << 10;

    /** Finds the writers of one shard. */
    public interface WriterLookup {
        /** Returns the writer of a partition in {@code leaderEpoch} (-1: any), or throws the error for the producer. */
        PartitionWriter requireWriter(PartitionId partitionId, int leaderEpoch);
    }

    private final WriterLookup writers;
    private final Runnable commitExpediter;
    private final Worker comparisonWorker;
    private final LogStore logStore;
    private final DiskBudget diskBudget;
    private final ArrayDeque<AppendOperation> deferredOperations = new ArrayDeque<>();
    private final LongAdder appendedBytes;
    private final LongAdder appendedRecords;
    private final ShardWaits waits = new ShardWaits();

    /** The bytes that arrived at a nearly full log store. A partition with a deferred batch exceeds the allowance. */
    private final Map<PartitionId, Long> chargedBytes = new HashMap<>();

    /** Allowances are renewed only while the deferred batches advance too, so that neither side starves. */
    private boolean hasDeferredProgress;

    private long uncommittedBytes;

    private boolean waitingForSpace;

    public AppendQueue(
            LogStore logStore,
            DiskBudget diskBudget,
            Metrics metrics,
            Runnable commitExpediter,
            Worker comparisonWorker,
            WriterLookup writers) {
        this.comparisonWorker = comparisonWorker;
        this.commitExpediter = commitExpediter;
        this.logStore = logStore;
        this.diskBudget = diskBudget;
        this.writers = writers;
        this.appendedBytes = metrics.createCounter(
                "produced_bytes_total", "Bytes of the batches that this broker appended as a leader");
        this.appendedRecords =
                metrics.createCounter("produced_records_total", "Records that this broker appended as a leader");
    }

    void submitOperation(AppendOperation operation) {
        if ((deferredOperations.isEmpty() && hasCapacityWithReserve(operation)) || chargeAllowance(operation)) {
            executeOperation(operation);
        } else {
            exhaustAllowance(operation);
            deferredOperations.add(operation);
            waitForSpace();
        }
    }

    private boolean hasCapacityWithReserve(AppendOperation operation) {
        return logStore.hasAppendCapacity(operation.getBatch().readableBytes() + logStore.getAppendLimitBytes() / 4);
    }

    /** Returns whether {@code operation} may use the reserve, ahead of the deferred batches of other partitions. */
    private boolean chargeAllowance(AppendOperation operation) {
        int sizeBytes = operation.getBatch().readableBytes();
        return chargedBytes.merge(operation.getPartitionId(), (long) sizeBytes, Long::sum) <= ALLOWANCE_BYTES
                && logStore.hasAppendCapacity(sizeBytes);
    }

    private void exhaustAllowance(AppendOperation operation) {
        chargedBytes.put(operation.getPartitionId(), ALLOWANCE_BYTES + 1L);
    }

    void recordRefusal(AppendOperation operation) {
        logStore.recordRefusedBatch(operation.getPartitionId(), operation.getBatch());
    }

    Worker getComparisonWorker() {
        return comparisonWorker;
    }

    DiskBudget getDiskBudget() {
        return diskBudget;
    }

    /** Changes and returns the bytes that this shard's leaders hold above high watermarks that cannot advance. */
    long changeUncommittedBytes(long changeBytes) {
        uncommittedBytes += changeBytes;
        return uncommittedBytes;
    }

    void countAppend(int sizeBytes, long recordCount) {
        appendedBytes.add(sizeBytes);
        appendedRecords.add(recordCount);
    }

    public ShardWaits getWaits() {
        return waits;
    }

    public void onTick() {
        AppendOperation.expireOperations(deferredOperations);
        if (hasDeferredProgress || deferredOperations.isEmpty()) {
            hasDeferredProgress = false;
            chargedBytes.clear();
            deferredOperations.forEach(this::exhaustAllowance);
        }
        waits.onTick();
    }

    private void waitForSpace() {
        if (!waitingForSpace) {
            waitingForSpace = true;
            logStore.runWhenSpaceIsFreed(this::executeDeferredOperations);
        }
    }

    private void executeDeferredOperations() {
        while (!deferredOperations.isEmpty() && hasCapacityWithReserve(deferredOperations.getFirst())) {
            hasDeferredProgress = true;
            executeOperation(deferredOperations.removeFirst());
        }
        waitingForSpace = false;
        if (!deferredOperations.isEmpty()) {
            waitForSpace();
        }
    }

    private void executeOperation(AppendOperation operation) {
        PartitionWriter writer = null;
        try {
            writer = writers.requireWriter(operation.getPartitionId(), operation.getLeaderEpoch());
            writer.appendBatch(operation);
        } catch (RequestException e) {
            if (writer != null && e.getError() == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER) {
                writer.refuseAfterConfirmation(operation, e);
            } else {
                operation.failAppend(e);
            }
            return;
        }
        if (operation.isExpedited()) {
            commitExpediter.run();
        }
        writer.awaitAcknowledgement(operation);
    }
}
