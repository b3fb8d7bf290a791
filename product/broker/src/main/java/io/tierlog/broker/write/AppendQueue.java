package io.tierlog.broker.write;

import io.tierlog.common.Metrics;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.replication.protocol.TickQueue;
import io.tierlog.storage.DiskBudget;
import io.tierlog.storage.LogStore;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.LongAdder;
import org.apache.kafka.common.protocol.Errors;

/**
 * Passes the batches for one shard to their partitions in arrival order, and holds them back while the log store is
 * full. The callers bound its size. Owned by the shard's event loop.
 */
public final class AppendQueue {
    /** Finds the writers of one shard. */
    public interface WriterLookup {
        /** Returns the writer of a partition in {@code leaderEpoch} (-1: any), or throws the error for the producer. */
        PartitionWriter requireWriter(PartitionId partitionId, int leaderEpoch);
    }

    private final WriterLookup writers;
    private final LogStore logStore;
    private final DiskBudget diskBudget;
    private final ArrayDeque<AppendOperation> deferredOperations = new ArrayDeque<>();
    private final LongAdder appendedBytes;
    private final LongAdder appendedRecords;
    private final TickQueue ticks = new TickQueue();
    private long uncommittedBytes;
    private boolean waitingForSpace;

    public AppendQueue(LogStore logStore, DiskBudget diskBudget, Metrics metrics, WriterLookup writers) {
        this.logStore = logStore;
        this.diskBudget = diskBudget;
        this.writers = writers;
        this.appendedBytes = metrics.createCounter(
                "produced_bytes_total", "Bytes of the batches that this broker appended as a leader");
        this.appendedRecords =
                metrics.createCounter("produced_records_total", "Records that this broker appended as a leader");
    }

    void submitOperation(AppendOperation operation) {
        if (deferredOperations.isEmpty()
                && logStore.hasAppendCapacity(operation.getBatch().readableBytes())) {
            executeOperation(operation);
        } else {
            deferredOperations.add(operation);
            waitForSpace();
        }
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

    /** Calls {@link PartitionWriter#onTick} once, at the next tick. */
    void requestTick(PartitionWriter writer) {
        ticks.addTask(writer::onTick);
    }

    public void onTick() {
        AppendOperation.expireOperations(deferredOperations);
        ticks.runTasks();
    }

    private void waitForSpace() {
        if (!waitingForSpace) {
            waitingForSpace = true;
            logStore.runWhenSpaceIsFreed(this::executeDeferredOperations);
        }
    }

    private void executeDeferredOperations() {
        while (!deferredOperations.isEmpty()
                && logStore.hasAppendCapacity(
                        deferredOperations.getFirst().getBatch().readableBytes())) {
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
        writer.awaitAcknowledgement(operation);
    }
}
