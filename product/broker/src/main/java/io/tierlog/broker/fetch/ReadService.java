package io.tierlog.broker.fetch;

import io.tierlog.broker.admin.ListedOffset;
import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import java.util.concurrent.CompletableFuture;

/**
 * What the protocol layer calls to answer consumers, on a broker or on a reader. It is called on one event loop, for any
 * partition. Futures complete on any thread, and fail with {@link RequestException}. A leader epoch of -1 is not checked.
 */
public interface ReadService {
    ReadSession openReadSession(ReadClient client);

    /** Opens a session for a reader that has its own share of the cold reads. */
    default ReadSession openReadSession(String clientKey) {
        return openReadSession(new ReadClient(clientKey, clientKey));
    }

    /**
     * Answers ListOffsets; {@code timestamp} is a time or one of the protocol's negative constants. The latest offset
     * proves that {@code leaderEpoch} was still current after the call.
     */
    default CompletableFuture<ListedOffset> listOffset(
            PartitionId partitionId, int leaderEpoch, long timestamp, int timeoutMs) {
        return listOffset(partitionId, leaderEpoch, timestamp, false, timeoutMs);
    }

    /** With {@code readCommitted}, the partition ends at its last stable offset. */
    CompletableFuture<ListedOffset> listOffset(
            PartitionId partitionId, int leaderEpoch, long timestamp, boolean readCommitted, int timeoutMs);

    /** Answers OffsetForLeaderEpoch with the highest epoch up to {@code requestedEpoch} and its end offset. */
    CompletableFuture<LogPosition> findEpochEnd(PartitionId partitionId, int leaderEpoch, int requestedEpoch);
}
