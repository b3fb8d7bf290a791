package io.tierlog.tiering.upload;

import io.tierlog.common.Metrics;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.Threads;
import io.tierlog.common.io.Worker;
import io.tierlog.objectformat.BlockCodec;
import io.tierlog.objectformat.SegmentEncoder;
import io.tierlog.objectformat.SegmentFooter;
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

    final UploadConfig config;
    final FairBudget.Share slots = FairBudget.createUndivided(SLOT_COUNT, PARTITION_SLOT_COUNT);
    final FairBudget.Share memory;
    final BufferPool buffers;
    final RepairInputs.Cache repairInputs;
    final LongAdder segmentCount;
    final LongAdder batchBytes;
    final LongAdder objectBytes;
    final LongAdder restartCount;
    final LongAdder pageCount;

    private final BlockCodec codec;
    private final int chunkBytes;
    private final BooleanSupplier hasUploadPriority;
    private final Worker normalWorker;
    private final Worker priorityWorker;

    /** Creates the resources; while {@code hasUploadPriority} holds, segments are encoded at the live path's priority. */
    public UploadResources(
            NodeEnvironment environment,
            UploadConfig config,
            int chunkBytes,
            BlockCodec codec,
            long repairCacheBytes,
            BooleanSupplier hasUploadPriority) {
        this.config = config;
        this.chunkBytes = chunkBytes;
        this.codec = codec;
        this.hasUploadPriority = hasUploadPriority;
        long memoryBytes = config.memoryBytes();
        this.memory = FairBudget.createUndivided(memoryBytes, memoryBytes / 2);
        this.buffers = new BufferPool(environment.allocator(), memoryBytes);
        this.repairInputs = new RepairInputs.Cache(repairCacheBytes);
        Threads threads = environment.threads();
        int threadCount = Math.clamp(threads.getProcessorCount() / 2, 2, 8);
        this.normalWorker = threads.createWorker("upload", threadCount, Threads.Priority.BACKGROUND);
        this.priorityWorker = threads.createWorker("upload-priority", threadCount, Threads.Priority.LIVE_COMPUTATION);
        Metrics metrics = environment.metrics();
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
        return Math.clamp(segmentBytes / config.partBytes(), 1, MAX_SEGMENT_SLOT_COUNT);
    }

    SegmentEncoder createEncoder(SegmentFooter.Identity identity, SegmentEncoder.Source source) {
        return new SegmentEncoder(codec, chunkBytes, identity, source);
    }

    Worker selectWorker() {
        return hasUploadPriority.getAsBoolean() ? priorityWorker : normalWorker;
    }
}
