package io.tierlog.tiering;

import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.storage.LocalStorage;

/** The tiering of one broker: the workers, budgets and caches that its shards share. Thread-safe. */
@SuppressWarnings({"UnusedVariable", "DoNotCallSuggester"})
public final class BrokerTiering {
    public BrokerTiering(
            NodeEnvironment environment,
            TieringConfig config,
            ObjectStore store,
            ControllerClient controller,
            LocalStorage storage) {}

    /** Returns the tiering of the shard that runs on {@code loop}. */
    public ShardTiering createShardTiering(EventLoop loop) {
        throw new UnsupportedOperationException("createShardTiering is not implemented");
    }

    public TieringStatus getStatus() {
        throw new UnsupportedOperationException("getStatus is not implemented");
    }
}
