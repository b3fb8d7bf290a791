package io.tierlog.tiering.compaction;

import io.tierlog.common.Metrics;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.objectformat.BlockCodec;
import io.tierlog.tiering.health.RetryPolicy;
import io.tierlog.tiering.limit.FairBudget;
import io.tierlog.tiering.read.ColdReads;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;

/** The services and the memory that the compactions of one broker share. Thread-safe. */
public final class CompactionResources {
    /** The passes that may run at once, and the memory of each. */
    record Lane(FairBudget.Share slots, long keyTableBytes, long markBytes) {}

    final CompactorConfig config;
    final int chunkBytes;
    final BlockCodec codec;
    final ColdReads coldReads;
    final ControllerClient controller;
    final RetryPolicy retryPolicy;
    final RandomGenerator random;
    final LongAdder passCount;
    final LongAdder failureCount;
    final LongAdder removedRecordCount;
    final LongAdder readBytes;
    final LongAdder writtenBytes;
    private final Lane smallLane;
    private final Lane largeLane;

    public CompactionResources(
            NodeEnvironment environment,
            CompactorConfig config,
            int chunkBytes,
            BlockCodec codec,
            ColdReads coldReads,
            ControllerClient controller,
            RetryPolicy retryPolicy) {
        this.config = config;
        this.chunkBytes = chunkBytes;
        this.codec = codec;
        this.coldReads = coldReads;
        this.controller = controller;
        this.retryPolicy = retryPolicy;
        this.random = environment.random();
        long memoryBytes = config.memoryBytes();
        // A ninth of the memory remains for the buffers of the three encoders.
        this.smallLane = new Lane(FairBudget.createUndivided(2, 1), memoryBytes / 32, memoryBytes / 64);
        this.largeLane = new Lane(FairBudget.createUndivided(1, 1), memoryBytes * 2 / 3, memoryBytes / 8);
        Metrics metrics = environment.metrics();
        this.passCount = metrics.createCounter("compaction_passes_total", "Compaction passes completed.");
        this.failureCount = metrics.createCounter(
                "compaction_failures_total", "Compaction passes that failed and will be repeated.");
        this.removedRecordCount =
                metrics.createCounter("compaction_removed_records_total", "Records removed by compaction.");
        this.readBytes = metrics.createCounter("compaction_read_bytes_total", "Object bytes downloaded by compaction.");
        this.writtenBytes =
                metrics.createCounter("compaction_written_bytes_total", "The size of the compacted objects committed.");
        metrics.registerGauge(
                "compaction_partitions_waiting",
                "Partitions whose due compaction waits for another one.",
                () -> smallLane.slots().getWaitingCount() + largeLane.slots().getWaitingCount());
    }

    /** Small partitions have their own lane, so that they never wait for a pass that takes minutes. */
    Lane selectLane(CompactionPlan plan) {
        long sizeBytes =
                plan.entries().stream().mapToLong(RemoteSegment::sizeBytes).sum();
        return sizeBytes <= config.memoryBytes() / 2 ? smallLane : largeLane;
    }
}
