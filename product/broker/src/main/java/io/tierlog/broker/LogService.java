package io.tierlog.broker;

import io.netty.buffer.ByteBuf;
import io.tierlog.broker.fetch.ReadService;
import io.tierlog.broker.write.AppendCallback;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.io.EventLoop;
import io.tierlog.coordinator.TransactionService;
import io.tierlog.coordinator.participant.ProducerIdentity;
import io.tierlog.coordinator.participant.TransactionRequest;
import io.tierlog.coordinator.participant.TransactionalWrite;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.TopicConfig;
import io.tierlog.metadata.rpc.ChangeOrigin;
import io.tierlog.tiering.OffsetLocation;
import io.tierlog.tiering.retention.RetentionPreview;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the protocol layer calls. There is one per shard, and it is called on that shard's event loop, for any partition:
 * it forwards work to the shard that owns the partition. Callbacks run on the calling shard, possibly within the call.
 * Futures complete on any thread, and fail with {@link RequestException}. A leader epoch of -1 is not checked.
 */
public interface LogService extends ReadService {

    EventLoop getEventLoop();

    /** Returns the image that this shard has applied. */
    MetadataImage getImage();

    /** Calls {@code listener} on this shard with each later image, after the shard has applied it. */
    void addImageListener(Consumer<MetadataImage> listener);

    /**
     * Validates and appends the records of one partition of a Produce request, and releases them. The caller bounds the bytes in flight.
     *
     * @param waitForIsr answers after the commit ({@code acks=all}); otherwise after the leader's sync
     * @return completes on this shard, usually within the call, when the batch has its position in the partition's order. A
     *     later batch can overtake a compressed one until then
     */
    default CompletableFuture<Void> appendBatch(
            PartitionId partitionId,
            int leaderEpoch,
            ByteBuf records,
            boolean waitForIsr,
            int timeoutMs,
            AppendCallback callback) {
        return appendBatch(partitionId, leaderEpoch, records, waitForIsr, timeoutMs, null, callback);
    }

    /** Like the other form, for a request with a transactional id if {@code transaction} is not null. */
    CompletableFuture<Void> appendBatch(
            PartitionId partitionId,
            int leaderEpoch,
            ByteBuf records,
            boolean waitForIsr,
            int timeoutMs,
            @Nullable TransactionalWrite transaction,
            AppendCallback callback);

    /**
     * Appends the verified, consecutive {@code batches} of a link if they start at the end of the log, and releases them. It answers as
     * for {@code acks=all}.
     */
    void importBatches(
            PartitionId partitionId, int leaderEpoch, ByteBuf batches, int timeoutMs, AppendCallback callback);

    /** Makes {@code service} answer the transaction requests that the whole broker receives for the offsets topic. */
    void setTransactionService(TransactionService service);

    /** Sends {@code request} to the leader of its partition. Not available on a connection loop. */
    CompletableFuture<TransactionRequest.Response> sendTransactionRequest(TransactionRequest request);

    /** Returns up to {@code maxCount} producers of the local replica, leader or not, with the first offset of each one's open transaction, or -1. */
    CompletableFuture<Map<ProducerIdentity, Long>> listProducers(PartitionId partitionId, int maxCount);

    /** Aborts the transaction that {@code producer} has open in a partition that this broker leads, unless it is committed. */
    CompletableFuture<?> abortTransaction(PartitionId partitionId, ProducerIdentity producer);

    /** Hides the records below {@code offset}, or below the high watermark for -1, and returns the log start offset. */
    CompletableFuture<Long> deleteRecords(
            PartitionId partitionId, int leaderEpoch, long offset, int timeoutMs, @Nullable ChangeOrigin origin);

    /** Like the method above, without an event in the audit log. */
    default CompletableFuture<Long> deleteRecords(
            PartitionId partitionId, int leaderEpoch, long offset, int timeoutMs) {
        return deleteRecords(partitionId, leaderEpoch, offset, timeoutMs, null);
    }

    /** Completes once no WAL, spare or reused file of this broker holds a record of a segment that it has removed. */
    CompletableFuture<Void> eraseRemovedRecords();

    /**
     * Completes when every record that was committed before the call is uploaded.
     *
     * @param stopWrites for a full stop: also refuses further writes for 15 s, and records that everything is uploaded
     */
    CompletableFuture<Void> flushPartition(PartitionId partitionId, boolean stopWrites, int timeoutMs);

    /** Returns the end offset of the leader's log, including the records that are not committed. */
    CompletableFuture<Long> getEndOffset(PartitionId partitionId);

    /** Starts or schedules the upload of the committed records, if this broker is the writable leader. */
    void requestUpload(PartitionId partitionId);

    /** Completes when every record that was committed before the call is in the bucket, in a tail object or a segment. */
    CompletableFuture<Long> awaitBucket(PartitionId partitionId, int leaderEpoch, int timeoutMs);

    /** Returns where the local replica, leader or not, finds {@code offset}. The future may also fail with an IOException. */
    CompletableFuture<OffsetLocation> locateOffset(PartitionId partitionId, long offset);

    /** Returns what the leader would delete now under {@code config}. The future may also fail with an IOException. */
    CompletableFuture<RetentionPreview> previewRetention(PartitionId partitionId, TopicConfig config);

    /** Returns the first offset, visible or hidden, at or after {@code timestamp}, or else the latest offset. */
    CompletableFuture<Long> findRetainedOffset(PartitionId partitionId, long timestamp, int timeoutMs);

    /** Describes the replicas of all shards. */
    CompletableFuture<List<ReplicaStatus>> describeReplicas();
}
