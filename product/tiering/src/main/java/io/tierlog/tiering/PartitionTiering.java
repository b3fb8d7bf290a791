package io.tierlog.tiering;

import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.TopicConfig;
import io.tierlog.tiering.read.HistoryReader;
import io.tierlog.tiering.retention.RetentionPreview;
import java.util.concurrent.CompletableFuture;

/**
 * One replica's history across both tiers. On every replica it closes and evicts the segments that the metadata log has
 * committed; on the leader it also uploads, seals manifest pages and applies retention. Owned by the shard's event
 * loop; futures may complete on any thread.
 */
public interface PartitionTiering extends HistoryReader {
    /** The value of {@link #getWriteDelayMs} that refuses the write. */
    int REFUSE_WRITE = -1;

    /** Passes the current metadata, whenever the topic's settings or the remote chain have changed. */
    void updateMetadata(Topic topic, RemoteLog remoteLog);

    /** Starts the leader's work. The local log is valid, and continues the remote chain. */
    void startLeading(int leaderEpoch);

    /** Reports that the leader's epoch marker is committed, so that the segment which it closed ends there on every replica. */
    void onEpochMarkerCommitted();

    void stopLeading();

    /** Follows {@link #startLeading} on a writable leader, whose epoch may have begun with a skip. Its segment then closes by age too. */
    void adoptOpenSegment();

    /** Precedes each append of the leader, and closes the open segment if {@code sizeBytes} do not fit. It is on the hot path. */
    void prepareAppend(int sizeBytes);

    /** Closes the leader's segment that holds the record before {@code endOffset}, if it is open. */
    void closeSegmentBelow(long endOffset);

    /** Like {@link #closeSegmentBelow}, but the close is delayed if the previous such call has caused one recently. */
    void requestCloseBelow(long endOffset);

    /** Reports a higher high watermark, or a newly closed or damaged segment. It is on the hot path and must be cheap. */
    void onLogChanged();

    /** Returns a reader that ignores the local log, which on a read-only leader may have diverged. */
    HistoryReader getRemoteReader();

    /** Returns the producer state that the last remote segment holds, or an empty array if there is none. */
    CompletableFuture<byte[]> readRemoteProducerSnapshot();

    /**
     * Decides on a write of {@code sizeBytes} to the leader under disk pressure. It is on the hot path.
     *
     * @param diskPressure the highest {@link ShardTiering#getDiskPressure} among the leader and its ISR
     * @return how long to throttle the producer, 0 for not at all, or {@link #REFUSE_WRITE}
     */
    int getWriteDelayMs(float diskPressure, int sizeBytes);

    /** Returns the bytes of the local batches at or above the remote end offset. */
    long getBacklogBytes();

    /** Returns how long the oldest closed segment has been waiting for its upload, or 0. */
    long getBacklogAgeMs();

    /** Returns the local segment and the object that hold {@code offset}. It makes one attempt to load a manifest page. */
    CompletableFuture<OffsetLocation> locateOffset(long offset);

    /** Returns what retention would delete now under {@code config}. It makes one attempt to load each manifest page. */
    CompletableFuture<RetentionPreview> previewRetention(TopicConfig config);

    /** Stops all work, before the log is deleted. */
    void close();
}
