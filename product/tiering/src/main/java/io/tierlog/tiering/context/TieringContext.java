package io.tierlog.tiering.context;

import io.tierlog.common.Backoff;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.objectformat.BlockCodec;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.tiering.TieringConfig;
import io.tierlog.tiering.health.StoreHealth;

/** What all parts of one broker's tiering share. Every member is thread-safe. */
public record TieringContext(
        NodeEnvironment environment,
        TieringConfig config,
        ObjectStore store,
        ControllerClient controller,
        BlockCodec codec,
        StoreHealth health) {
    public long getMonotonicNanos() {
        return environment.clock().getMonotonicNanos();
    }

    /** Returns the backoff for retries of store calls and controller requests. */
    public Backoff createBackoff() {
        return Backoff.createForStoreCalls(environment.random());
    }
}
