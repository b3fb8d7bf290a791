package io.tierlog.tiering.scrub;

import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.objectformat.BlockCodec;
import io.tierlog.tiering.context.TieringInputs;
import io.tierlog.tiering.health.RetryPolicy;
import io.tierlog.tiering.health.StoreHealth;
import io.tierlog.tiering.read.ColdReads;
import io.tierlog.tiering.upload.ObjectRepair;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The budgets that the background checks of one broker share. Thread-safe. Each kind of check has its own rate, so that none
 * starves another, and all of them take their share of the cold budget as one client.
 */
public final class Scrubber {
    static final String CLIENT_KEY = "scrubber";

    private final NodeEnvironment environment;
    private final ScrubConfig config;
    private final int chunkBytes;
    private final StoreHealth health;
    private final BlockCodec codec;
    private final RetryPolicy retryPolicy;
    private final ColdReads coldReads;
    private final ObjectRepair objectRepair;
    private final BooleanSupplier hasUploadPriority;
    private final ReadPacer newObjectPacer;
    private final ReadPacer oldObjectPacer;
    private final ReadPacer localPacer;
    private final LongAdder checkedObjectCount;
    private final LongAdder repairedObjectCount;

    /** Creates the scrubber; while {@code hasUploadPriority} holds, it starts only the repair of known damage. */
    public Scrubber(
            NodeEnvironment environment,
            ScrubConfig config,
            int chunkBytes,
            StoreHealth health,
            BlockCodec codec,
            RetryPolicy retryPolicy,
            ColdReads coldReads,
            ObjectRepair objectRepair,
            BooleanSupplier hasUploadPriority) {
        this.environment = environment;
        this.config = config;
        this.chunkBytes = chunkBytes;
        this.health = health;
        this.codec = codec;
        this.retryPolicy = retryPolicy;
        this.coldReads = coldReads;
        this.objectRepair = objectRepair;
        this.hasUploadPriority = hasUploadPriority;

        this.newObjectPacer = new ReadPacer(environment, "new_objects", (double) config.bytesPerSecond());
        this.oldObjectPacer = new ReadPacer(environment, "old_objects", config.bytesPerSecond() / 8.0);
        this.localPacer = new ReadPacer(environment, "local_segments", config.bytesPerSecond() / 4.0);
        this.checkedObjectCount = environment
                .metrics()
                .createCounter("scrub_intact_objects_total", "Checks that found a segment object intact");
        this.repairedObjectCount = environment
                .metrics()
                .createCounter("scrub_repaired_objects_total", "Damaged objects rewritten from a local copy");
    }

    public ReplicaScrubber createReplicaScrubber(TieringInputs replica) {
        Map<String, CompletableFuture<ObjectCheck.Progress>> runningChecks = new HashMap<>();
        Function<ReadPacer, ObjectCheck> createCheck = pacer -> new ObjectCheck(
                replica,
                health,
                coldReads,
                objectRepair,
                codec,
                retryPolicy,
                pacer,
                chunkBytes,
                checkedObjectCount,
                repairedObjectCount,
                runningChecks);
        return new ReplicaScrubber(
                replica,
                config,
                environment.clock(),
                environment.random(),
                health,
                coldReads,
                localPacer,
                createCheck.apply(newObjectPacer),
                createCheck.apply(oldObjectPacer));
    }

    /** Starts to check the {@code replicas} of the shard on {@code loop}; the collection is a live view that it owns. */
    public void startShard(EventLoop loop, Collection<? extends ScrubbedReplica> replicas) {
        if (config.bytesPerSecond() == 0) {
            return;
        }
        BooleanSupplier never = () -> false;
        Stream.of(
                        new ScrubLoop(
                                loop,
                                config.getDamagePollInterval(),
                                retryPolicy,
                                replicas,
                                never,
                                ReplicaScrubber::recheckDamage),
                        new ScrubLoop(
                                loop,
                                config.getPollInterval(),
                                retryPolicy,
                                replicas,
                                hasUploadPriority,
                                ReplicaScrubber::checkNewObject),
                        new ScrubLoop(
                                loop,
                                config.getPollInterval(),
                                retryPolicy,
                                replicas,
                                hasUploadPriority,
                                ReplicaScrubber::checkOldObject),
                        new ScrubLoop(
                                loop,
                                config.getPollInterval(),
                                retryPolicy,
                                replicas,
                                hasUploadPriority,
                                ReplicaScrubber::checkLocalSegment))
                .forEach(scrubLoop -> loop.execute(scrubLoop::scheduleRound));
    }
}
