package io.tierlog.tiering.scrub;

import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.tiering.context.TieringContext;
import io.tierlog.tiering.read.ColdReads;
import io.tierlog.tiering.upload.UploadResources;
import java.util.Collection;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * The budgets that the background checks of one broker share. Thread-safe. Each kind of check has its own rate, so that none
 * starves another, and all of them take their share of the cold budget as one client. See {@code journal/scrubber.md}.
 */
public final class Scrubber {
    static final String CLIENT_KEY = "scrubber";

    final TieringContext context;
    final ScrubConfig config;
    final ColdReads coldReads;
    final UploadResources uploadResources;
    final BooleanSupplier hasUploadPriority;
    final ReadPacer newObjectPacer;
    final ReadPacer oldObjectPacer;
    final ReadPacer localPacer;
    final LongAdder checkedObjectCount;
    final LongAdder repairedObjectCount;

    /** Creates the scrubber; while {@code hasUploadPriority} holds, it starts only the repair of known damage. */
    public Scrubber(
            TieringContext context,
            ColdReads coldReads,
            UploadResources uploadResources,
            BooleanSupplier hasUploadPriority) {
        this.context = context;
        this.config = context.config().scrub();
        this.coldReads = coldReads;
        this.uploadResources = uploadResources;
        this.hasUploadPriority = hasUploadPriority;
        NodeEnvironment environment = context.environment();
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

    /** Starts to check the {@code replicas} of the shard on {@code loop}; the collection is a live view that it owns. */
    public void startShard(EventLoop loop, Collection<? extends ScrubbedReplica> replicas) {
        if (config.bytesPerSecond() == 0) {
            return;
        }
        BooleanSupplier never = () -> false;
        Stream.of(
                        new ScrubLoop(loop, config, replicas, never, ReplicaScrubber::recheckDamage),
                        new ScrubLoop(loop, config, replicas, hasUploadPriority, ReplicaScrubber::checkNewObject),
                        new ScrubLoop(loop, config, replicas, hasUploadPriority, ReplicaScrubber::checkOldObject),
                        new ScrubLoop(loop, config, replicas, hasUploadPriority, ReplicaScrubber::checkLocalSegment))
                .forEach(scrubLoop -> loop.execute(scrubLoop::scheduleRound));
    }
}
