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

    /** See {@link io.tierlog.storage.DiskBudget#getPressure}. */
    float getDiskPressure();
}
