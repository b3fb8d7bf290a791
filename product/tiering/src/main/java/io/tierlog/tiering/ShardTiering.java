package io.tierlog.tiering;

import io.tierlog.metadata.MetadataImage;
import io.tierlog.storage.LocalLog;
import io.tierlog.tiering.read.PeerReader;

/** The tiering of the replicas of one shard. Owned by the shard's event loop. */
public interface ShardTiering {
    /** Starts tiering for a replica; {@link PartitionTiering#updateMetadata} follows at once. */
    PartitionTiering openTieredLog(LocalLog log, PeerReader peers);

    /** Passes each new image, before the changes of single partitions. Cluster time in it drives retention. */
    void updateImage(MetadataImage image);

    /**
     * Returns the part of this broker's capacity that data awaiting upload occupies: 0 without a backlog, and 1 or more
     * when writes must be refused. Followers report it to their leaders. It costs one volatile read.
     */
    float getDiskPressure();
}
