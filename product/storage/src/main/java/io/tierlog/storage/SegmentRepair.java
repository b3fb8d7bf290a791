package io.tierlog.storage;

import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;

/** The replacement of one damaged segment file. Owned by the shard's event loop; one call is pending at a time. */
public interface SegmentRepair {
    /** Verifies and writes the next batches, and releases them. */
    CompletableFuture<Void> appendBatches(ByteBuf batches);

    /** Durably replaces the file. Fails if the batches differ from the segment's, or if the segment has been removed. */
    CompletableFuture<Void> commitRepair();

    /** Discards what has been written. */
    void abortRepair();
}
