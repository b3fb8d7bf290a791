package io.tierlog.broker.partition;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.MetadataImage;

/** The partitions of one shard. Used on that shard's event loop. */
public interface PartitionLookup {
    /** Returns the image that the shard has applied. */
    MetadataImage getImage();

    /** Returns the local replica of a partition, and otherwise throws the error that a client should get. */
    ServedPartition getPartition(PartitionId partitionId);
}
