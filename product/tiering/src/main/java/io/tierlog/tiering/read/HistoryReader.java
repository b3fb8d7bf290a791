package io.tierlog.tiering.read;

import io.tierlog.storage.TimestampMatch;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The records of one partition outside the tail cache, whichever tier has them. Called on the shard's event loop; futures may complete
 * on any thread. Reads wait for their share of the cold budget, and retry while the store or a repair is unavailable. They fail only
 * when the replica is closed or the offset has expired; a caller ends a read by cancelling its future.
 */
public interface HistoryReader {
    /** Returns verified, whole batches, which the caller takes or discards. */
    CompletableFuture<ColdReadResult> readBatches(ColdReadRequest request);

    /** Returns the first record in {@code [startOffset, limitOffset)} at or after {@code timestamp}, even a hidden one. */
    CompletableFuture<Optional<TimestampMatch>> findTimestamp(long timestamp, long startOffset, long limitOffset);

    /** Returns the first record with the highest timestamp from the log start offset up to {@code limitOffset}. */
    CompletableFuture<Optional<TimestampMatch>> findMaxTimestamp(long limitOffset);
}
