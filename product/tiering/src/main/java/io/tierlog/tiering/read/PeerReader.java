package io.tierlog.tiering.read;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.PartitionId;
import java.util.concurrent.CompletableFuture;

/** Reads from the local segments of a partition's other replicas. Called and completed on the shard's event loop. */
public interface PeerReader {
    /**
     * Makes one attempt to read verified batches of {@code epoch}, from the one that contains {@code offset} on: at least
     * one, none at or above {@code limitOffset}, and otherwise at most {@code maxBytes}. The caller releases them.
     */
    CompletableFuture<ByteBuf> readBatches(
            PartitionId partitionId, int epoch, long offset, long limitOffset, int maxBytes);
}
