package io.tierlog.metadata;

import java.util.UUID;

/** One data directory of one broker. */
public record ReplicaDirectory(int brokerId, UUID directoryId) {}
