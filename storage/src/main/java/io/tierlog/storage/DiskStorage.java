package io.tierlog.storage;

import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import java.io.IOException;
import java.util.List;

/** Opens the data directory of a broker. */
public final class DiskStorage {
    private DiskStorage() {}

    /** Recovers the directory, or initializes an empty one. Blocking; called during start-up. */
    @SuppressWarnings("DoNotCallSuggester")
    public static LocalStorage open(NodeEnvironment environment, StorageConfig config, List<EventLoop> shardLoops)
            throws IOException {
        throw new UnsupportedOperationException(
                "Local storage is not implemented yet: directory=" + config.directory());
    }
}
