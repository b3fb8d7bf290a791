package io.tierlog.tiering;

import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.Threads;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.objectformat.BlockCodec;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.storage.DiskBudget;
import io.tierlog.storage.LocalStorage;
import io.tierlog.storage.RetainedCopies;
import io.tierlog.tiering.compaction.CompactionResources;
import io.tierlog.tiering.health.RetryPolicy;
import io.tierlog.tiering.health.StoreHealth;
import io.tierlog.tiering.pressure.DiskMonitor;
import io.tierlog.tiering.read.ColdReads;
import io.tierlog.tiering.schedule.UploadGate;
import io.tierlog.tiering.scrub.Scrubber;
import io.tierlog.tiering.segment.EarlyCloseBudget;
import io.tierlog.tiering.tail.TailReplayer;
import io.tierlog.tiering.tail.TailUploader;
import io.tierlog.tiering.upload.ObjectRepair;
import io.tierlog.tiering.upload.UploadClient;
import io.tierlog.tiering.upload.UploadResources;
import io.tierlog.tiering.verify.HistoryVerifier;
import java.util.function.BooleanSupplier;

/** The tiering of one broker: the workers, budgets and caches that its shards share. Thread-safe. */
public final class BrokerTiering {
    private final NodeEnvironment environment;
    private final StoreHealth health;
    private final LocalStorage storage;
    private final DiskMonitor diskMonitor;
    private final PartitionComponents components;
    private final ColdReads coldReads;
    private final HistoryVerifier verifier;
    private final Scrubber scrubber;
    private final UploadGate uploadGate;
    private final TailUploader tailUploader;
    private final TailReplayer tailReplayer;
    private final RetainedCopies retainedCopies;

    public BrokerTiering(
            int brokerId,
            NodeEnvironment environment,
            TieringConfig config,
            int tailMaxPutsPerSecond,
            ObjectStore store,
            ControllerClient controller,
            LocalStorage storage) {
        EventLoop loop = environment.threads().createEventLoop("tiering");
        BlockCodec codec = new BlockCodec(environment.allocator());
        RetryPolicy retryPolicy = new RetryPolicy(environment.clock(), environment.random(), environment.metrics());
        this.environment = environment;
        this.health = new StoreHealth(environment.clock(), environment.metrics());
        this.storage = storage;
        this.retainedCopies = new RetainedCopies(
                environment.disk(),
                environment.threads().createWorker("retained-copies", 1, Threads.Priority.BACKGROUND),
                config.dataDirectory());
        this.diskMonitor =
                new DiskMonitor(environment, config.dataDirectory(), config.localCapacityBytes(), storage, loop);
        BooleanSupplier hasUploadPriority = diskMonitor::hasUploadPriority;
        UploadResources uploadResources = new UploadResources(
                environment,
                config.uploads(),
                config.chunkBytes(),
                codec,
                config.coldReads().indexCacheBytes() / 2,
                hasUploadPriority);
        this.uploadGate = new UploadGate(environment.clock(), environment.metrics(), diskMonitor::getPressure);
        UploadClient uploadClient =
                new UploadClient(store, health, uploadGate, controller, retryPolicy, environment::generateId);
        this.coldReads = new ColdReads(
                environment,
                config.coldReads(),
                config.chunkBytes(),
                store,
                health,
                codec,
                loop,
                () -> hasUploadPriority.getAsBoolean() || uploadGate.getTailLimitBytesPerSecond() > 0);
        this.tailReplayer = new TailReplayer(
                loop,
                store,
                coldReads.createObjectReader("tail-replay"),
                codec,
                retryPolicy,
                retainedCopies,
                config.coldReads().maxRangeBytes(),
                config.coldReads().indexCacheBytes());
        this.scrubber = new Scrubber(
                environment,
                config.scrub(),
                config.chunkBytes(),
                health,
                codec,
                retryPolicy,
                coldReads,
                new ObjectRepair(uploadResources, uploadClient, codec, tailReplayer),
                hasUploadPriority);
        this.tailUploader = new TailUploader(
                brokerId,
                environment,
                store,
                health,
                controller,
                uploadGate,
                codec,
                config.chunkBytes(),
                config.uploads().getTailObjectBytes(),
                tailMaxPutsPerSecond);
        this.verifier = new HistoryVerifier(store, health, codec, retryPolicy, loop, coldReads);
        this.components = new PartitionComponents(
                controller,
                health,
                retryPolicy,
                coldReads,
                uploadResources,
                uploadClient,
                scrubber,
                retainedCopies,
                new CompactionResources(
                        environment,
                        config.compactor(),
                        config.chunkBytes(),
                        codec,
                        coldReads,
                        controller,
                        retryPolicy),
                new EarlyCloseBudget(diskMonitor::getCapacityBytes),
                environment);
    }

    /** Returns the tiering of the shard that runs on {@code loop}. */
    public ShardTiering createShardTiering(EventLoop loop) {
        TieringScheduler shard = new TieringScheduler(
                environment.clock(), environment.metrics(), diskMonitor, coldReads, components, loop);
        scrubber.startShard(loop, shard.getReplicas());
        coldReads.addShardLoop(loop);
        diskMonitor.addShard(() -> loop.execute(shard::evaluateAllReplicas));
        return shard;
    }

    public UploadGate getUploadGate() {
        return uploadGate;
    }

    public TailUploader getTailUploader() {
        return tailUploader;
    }

    public TailReplayer getTailReplayer() {
        return tailReplayer;
    }

    public DiskBudget getDiskBudget() {
        return diskMonitor;
    }

    public HistoryVerifier getVerifier() {
        return verifier;
    }

    public TieringStatus getStatus() {
        StoreHealth.Failure failure = health.getLastFailure();
        return new TieringStatus(
                diskMonitor.getBacklogBytes(),
                storage.getLogBytes(),
                diskMonitor.getCapacityBytes(),
                diskMonitor.getBacklogPressure(),
                diskMonitor.getPressure() == DiskBudget.FULL_PRESSURE,
                diskMonitor.estimateTimeUntilFullMs(),
                failure == null ? null : failure.message(),
                failure == null ? -1 : failure.wallClockMs(),
                failure != null && failure.current(),
                health.getDamagedObjects(),
                tailUploader.computeRecoveryPointMs());
    }

    public RetainedCopies getRetainedCopies() {
        return retainedCopies;
    }
}
