package io.tierlog.broker.partition;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.MetadataImage;
import java.util.concurrent.CompletableFuture;

/** The partitions of one shard. Used on that shard's event loop. */
public interface PartitionLookup {
    /** Returns the image that the shard has applied. */
    MetadataImage getImage();

    /** Completes on any thread, once an image with everything that was committed before the call is queued on the shard. */
    CompletableFuture<?> confirmImage();

    /** Returns the local replica of a partition, and otherwise throws the error that a client should get. */
    ServedPartition getPartition(PartitionId partitionId);
}
