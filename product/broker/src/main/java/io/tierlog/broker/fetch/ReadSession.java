package io.tierlog.broker.fetch;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.common.transaction.AbortedTransaction;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The partitions that one consumer reads, with its position in each. It tracks which of them have changed, so a fetch
 * costs nothing for the others. A fetch without a session uses a short-lived one. Used on the shard that opened it.
 */
public interface ReadSession {
    /**
     * The result for one partition.
     *
     * @param records whole batches, possibly none; the receiver releases them
     * @param divergingPosition where the consumer's last fetched epoch ends, if its offset lies beyond that
     * @param preferredReplicaId the follower in the client's rack that it should read from instead, or -1
     * @param abortedTransactions those that overlap {@code records}, for a {@code read_committed} fetch
     */
    record PartitionRead(
            PartitionId partitionId,
            Errors error,
            long highWatermark,
            long logStartOffset,
            ByteBuf records,
            @Nullable LogPosition divergingPosition,
            int preferredReplicaId,
            long lastStableOffset,
            List<AbortedTransaction> abortedTransactions) {
        /** Returns this result with a prefix of its records, or a copy of them. */
        public PartitionRead withRecords(ByteBuf newRecords) {
            return new PartitionRead(
                    partitionId,
                    error,
                    highWatermark,
                    logStartOffset,
                    newRecords,
                    divergingPosition,
                    preferredReplicaId,
                    lastStableOffset,
                    newRecords.isReadable() ? abortedTransactions : List.of());
        }
    }

    /**
     * The parameters of one fetch.
     *
     * @param maxBytes exceeded only by the first batch of the response
     * @param allowFollower whether the client understands reads from a follower
     * @param clientRack empty if the client has none
     * @param allowEmptyBatches whether the client understands a partition whose batches have no records
     * @param allowRedirect whether the leader may name a follower in {@code clientRack} as the preferred replica
     */
    record FetchOptions(
            int minBytes,
            int maxBytes,
            int maxWaitMs,
            boolean allowFollower,
            String clientRack,
            boolean readCommitted,
            boolean allowEmptyBatches,
            boolean allowRedirect) {
        /** Creates the options of a {@code read_uncommitted} fetch. */
        public FetchOptions(int minBytes, int maxBytes, int maxWaitMs, boolean allowFollower, String clientRack) {
            this(minBytes, maxBytes, maxWaitMs, allowFollower, clientRack, false, true, allowFollower);
        }
    }

    /** Adds a partition or changes its position. A fetch does not move the position. Epochs of -1 are not checked. */
    void updatePartition(
            PartitionId partitionId, long fetchOffset, int leaderEpoch, int lastFetchedEpoch, int maxBytes);

    void removePartition(PartitionId partitionId);

    /**
     * Calls {@code callback} once, with the partitions that are new to the session or have records, an error, or changed
     * offsets. Until then, only {@link #close} may be called.
     */
    void fetchRecords(FetchOptions options, Consumer<List<PartitionRead>> callback);

    /** Ends the session; a pending fetch completes without partitions. */
    void close();
}
