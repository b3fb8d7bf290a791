package io.tierlog.tiering;

import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.objectformat.BlockCodec;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.storage.LocalStorage;
import io.tierlog.tiering.context.TieringContext;
import io.tierlog.tiering.health.StoreHealth;
import io.tierlog.tiering.pressure.DiskMonitor;
import io.tierlog.tiering.read.ColdReads;
import io.tierlog.tiering.scrub.Scrubber;
import io.tierlog.tiering.upload.UploadResources;
import io.tierlog.tiering.verify.HistoryVerifier;

/** The tiering of one broker: the workers, budgets and caches that its shards share. Thread-safe. */
public final class BrokerTiering {
    private final TieringContext context;
    private final LocalStorage storage;
    private final DiskMonitor diskMonitor;
    private final UploadResources uploadResources;
    private final ColdReads coldReads;
    private final HistoryVerifier verifier;
    private final Scrubber scrubber;

    public BrokerTiering(
            NodeEnvironment environment,
            TieringConfig config,
            ObjectStore store,
            ControllerClient controller,
            LocalStorage storage) {
        EventLoop loop = environment.threads().createEventLoop("tiering");
        this.context = new TieringContext(
                environment,
                config,
                store,
                controller,
                new BlockCodec(environment.allocator()),
                new StoreHealth(environment.clock(), environment.metrics()));
        this.storage = storage;
        this.diskMonitor = new DiskMonitor(environment, config, storage, loop);
        this.uploadResources = new UploadResources(context, diskMonitor::hasUploadPriority);
        this.coldReads = new ColdReads(context, loop, diskMonitor::hasUploadPriority);
        this.scrubber = new Scrubber(context, coldReads, uploadResources, diskMonitor::hasUploadPriority);
        this.verifier = new HistoryVerifier(context, loop, coldReads);
    }

    /** Returns the tiering of the shard that runs on {@code loop}. */
    public ShardTiering createShardTiering(EventLoop loop) {
        TieringScheduler shard = new TieringScheduler(context, diskMonitor, uploadResources, coldReads, scrubber, loop);
        scrubber.startShard(loop, shard.getReplicas());
        coldReads.addShardLoop(loop);
        diskMonitor.addPressureListener(() -> loop.execute(shard::evaluateAllReplicas));
        return shard;
    }

    public HistoryVerifier getVerifier() {
        return verifier;
    }

    public TieringStatus getStatus() {
        StoreHealth.Failure failure = context.health().getLastFailure();
        return new TieringStatus(
                diskMonitor.getBacklogBytes(),
                storage.getLogBytes(),
                diskMonitor.getCapacityBytes(),
                diskMonitor.getPressure(),
                diskMonitor.estimateTimeUntilFullMs(),
                failure == null ? null : failure.message(),
                failure == null ? -1 : failure.wallClockMs(),
                failure != null && failure.current(),
                context.health().getDamagedObjects());
    }
}
