package io.tierlog.tiering;

import io.tierlog.common.io.Clock;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.objectformat.BlockCodec;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.tiering.context.ReadInputs;
import io.tierlog.tiering.health.RetryPolicy;
import io.tierlog.tiering.health.StoreHealth;
import io.tierlog.tiering.read.ColdReadConfig;
import io.tierlog.tiering.read.ColdReads;
import io.tierlog.tiering.read.PeerReader;
import io.tierlog.tiering.read.ReplicaReader;
import io.tierlog.tiering.scrub.DamageReporter;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The tiering of a reader: only cold reads, which yield to no live traffic. Thread-safe. */
public final class ReaderTiering {
    /** A failure that no call has followed for this long is no longer reported, since an idle reader makes no call. */
    private static final long FAILURE_EXPIRY_MS = 10_000;

    private static final PeerReader NO_PEERS =
            (_, _, _, _, _) -> CompletableFuture.failedFuture(new IOException("A reader uses no replica"));

    private final Clock clock;
    private final StoreHealth health;
    private final RetryPolicy retryPolicy;
    private final EventLoop loop;
    private final ColdReads coldReads;

    /** {@code mayBeReplica} is that of {@link StoreHealth}. */
    public ReaderTiering(NodeEnvironment environment, ColdReadConfig config, ObjectStore store, boolean mayBeReplica) {
        this.clock = environment.clock();
        this.health = new StoreHealth(clock, environment.metrics(), mayBeReplica);
        this.retryPolicy = new RetryPolicy(clock, environment.random(), environment.metrics());
        this.loop = environment.threads().createEventLoop("tiering");
        this.coldReads = new ColdReads(
                environment,
                config,
                TieringConfig.DEFAULT_CHUNK_BYTES,
                store,
                health,
                new BlockCodec(environment.allocator()),
                loop,
                () -> false);
    }

    /** Starts to record the damaged objects that reads find. {@code imageSupplier} is thread-safe. */
    public void startDamageReports(ControllerClient controller, Supplier<MetadataImage> imageSupplier) {
        loop.execute(new DamageReporter(loop, health, controller, imageSupplier)::reportDamage);
    }

    public ReplicaReader createReader(ReadInputs partition) {
        return new ReplicaReader(retryPolicy, health, coldReads, NO_PEERS, partition);
    }

    /** Returns why reads from the store currently fail, or null. */
    public @Nullable String findFailure() {
        List<String> damagedObjects = health.getDamagedObjects();
        if (!damagedObjects.isEmpty()) {
            return "the object %s is missing or corrupt".formatted(damagedObjects.getFirst());
        }
        StoreHealth.Failure failure = health.getLastFailure();
        return failure != null
                        && failure.current()
                        && clock.getWallClockMillis() - failure.wallClockMs() < FAILURE_EXPIRY_MS
                ? "its requests fail, and its log has the error"
                : null;
    }
}
