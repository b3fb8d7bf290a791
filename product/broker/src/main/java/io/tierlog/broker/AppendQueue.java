package io.tierlog.broker;

import io.tierlog.common.Metrics;
import io.tierlog.common.RequestException;
import io.tierlog.storage.LogStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.apache.kafka.common.protocol.Errors;

/**
 * Passes the batches for one shard to their partitions in arrival order, and holds them back while the log store is
 * full. The callers bound its size. Owned by the shard's event loop.
 */
final class AppendQueue {
    private final Shard shard;
    private final LogStore logStore;
    private final ArrayDeque<AppendOperation> deferredOperations = new ArrayDeque<>();
    private final LongAdder appendedBytes;
    private final LongAdder appendedRecords;
    private List<PartitionWriter> waitingWriters = new ArrayList<>();
    private boolean waitingForSpace;

    AppendQueue(Shard shard) {
        this.shard = shard;
        this.logStore = shard.getContext().logStore();
        Metrics metrics = shard.getContext().environment().metrics();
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

    void countAppend(int sizeBytes, long recordCount) {
        appendedBytes.add(sizeBytes);
        appendedRecords.add(recordCount);
    }

    /** Calls {@link PartitionWriter#onTick} once, at the next tick. */
    void requestTick(PartitionWriter writer) {
        waitingWriters.add(writer);
    }

    void onTick() {
        AppendOperation.expireOperations(deferredOperations);
        List<PartitionWriter> writers = waitingWriters;
        waitingWriters = new ArrayList<>();
        writers.forEach(PartitionWriter::onTick);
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
            Replica replica = shard.getReplica(operation.getPartitionId());
            replica.checkLeaderEpoch(operation.getLeaderEpoch());
            writer = replica.requireWriter();
            writer.appendBatch(operation);
        } catch (RequestException e) {
            if (writer != null
                    && (e.getError() == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER
                            || e.getError() == Errors.UNKNOWN_PRODUCER_ID)) {
                writer.refuseAfterConfirmation(operation, e);
            } else {
                operation.failAppend(e);
            }
            return;
        }
        writer.awaitAcknowledgement(operation);
    }
}
