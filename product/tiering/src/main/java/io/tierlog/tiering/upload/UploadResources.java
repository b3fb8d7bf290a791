package io.tierlog.tiering.upload;

import io.tierlog.common.Metrics;
import io.tierlog.common.io.Threads;
import io.tierlog.common.io.Worker;
import io.tierlog.tiering.context.TieringContext;
import io.tierlog.tiering.limit.BufferPool;
import io.tierlog.tiering.limit.FairBudget;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;

/** The threads, memory and concurrency that the uploads of one broker share, fairly among partitions. Thread-safe. */
public final class UploadResources {
    private static final int SLOT_COUNT = 64;
    private static final int PARTITION_SLOT_COUNT = 24;

    /** A large segment takes several slots, so that few large segments share the bandwidth and each finishes soon. */
    private static final int MAX_SEGMENT_SLOT_COUNT = 6;

    final TieringContext context;
    final FairBudget slots = new FairBudget(SLOT_COUNT, PARTITION_SLOT_COUNT);
    final FairBudget memory;
    final BufferPool buffers;
    final RepairInputs.Cache repairInputs;
    final LongAdder segmentCount;
    final LongAdder batchBytes;
    final LongAdder objectBytes;
    final LongAdder restartCount;
    final LongAdder pageCount;

    private final BooleanSupplier hasUploadPriority;
    private final Worker normalWorker;
    private final Worker priorityWorker;

    /** Creates the resources; while {@code hasUploadPriority} holds, segments are encoded at the live path's priority. */
    public UploadResources(TieringContext context, BooleanSupplier hasUploadPriority) {
        this.context = context;
        this.hasUploadPriority = hasUploadPriority;
        long memoryBytes = context.config().uploads().memoryBytes();
        this.memory = new FairBudget(memoryBytes, memoryBytes / 2);
        this.buffers = new BufferPool(context.environment().allocator(), memoryBytes);
        this.repairInputs = new RepairInputs.Cache(context.config().coldReads().indexCacheBytes() / 2);
        Threads threads = context.environment().threads();
        int threadCount = Math.clamp(threads.getProcessorCount() / 2, 2, 8);
        this.normalWorker = threads.createWorker("upload", threadCount, Threads.Priority.BACKGROUND);
        this.priorityWorker = threads.createWorker("upload-priority", threadCount, Threads.Priority.LIVE);
        Metrics metrics = context.environment().metrics();
        this.segmentCount =
                metrics.createCounter("tiering_uploaded_segments_total", "Segment objects written to the store.");
        this.batchBytes =
                metrics.createCounter("tiering_uploaded_bytes_total", "Batch bytes in the segment objects written.");
        this.objectBytes =
                metrics.createCounter("tiering_stored_bytes_total", "The size of the segment objects written.");
        this.restartCount = metrics.createCounter(
                "tiering_upload_restarts_total", "Uploads abandoned and restarted under a new key.");
        this.pageCount = metrics.createCounter("tiering_manifest_pages_total", "Manifest pages committed.");
        metrics.registerGauge(
                "tiering_uploads_waiting", "Segments that wait for an upload slot.", slots::getWaitingCount);
    }

    int computeSlotCount(long segmentBytes) {
        return Math.clamp(segmentBytes / context.config().uploads().partBytes(), 1, MAX_SEGMENT_SLOT_COUNT);
    }

    Worker selectWorker() {
        return hasUploadPriority.getAsBoolean() ? priorityWorker : normalWorker;
    }
}
