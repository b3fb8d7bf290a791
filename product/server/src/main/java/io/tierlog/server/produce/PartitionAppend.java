package io.tierlog.server.produce;

import io.netty.buffer.ByteBuf;
import io.tierlog.broker.write.AppendCallback;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.WindowLimit;
import io.tierlog.common.format.RecordBatches;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.access.Permissions;
import io.tierlog.server.api.ImageQueries;
import io.tierlog.server.api.LeaderHint;
import java.util.Objects;
import java.util.UUID;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.record.internal.CompressionType;
import org.jspecify.annotations.Nullable;

/** One partition of a Produce request: where its records are in the frame, and the outcome of their append. */
final class PartitionAppend implements AppendCallback {
    private final ProduceCodec.TopicKey topic;
    private final int index;
    private final int recordsIndex;
    private final int recordsBytes;

    private @Nullable ProduceExchange exchange;
    private @Nullable PartitionId partitionId;
    private @Nullable RequestException failure;
    private WindowLimit windowLimit = WindowLimit.NONE;
    private boolean remoteAckEnabled;
    private long baseOffset = -1;
    private long logAppendTimeMs = -1;
    private long logStartOffset = -1;

    PartitionAppend(ProduceCodec.TopicKey topic, int index, int recordsIndex, int recordsBytes) {
        this.topic = topic;
        this.index = index;
        this.recordsIndex = recordsIndex;
        this.recordsBytes = recordsBytes;
    }

    /** Sets the exchange whose {@code finishAppend} is called at the end of this append. */
    void setExchange(ProduceExchange owner) {
        exchange = owner;
    }

    /** Finds the partition and checks the permission to write to it, or throws {@link RequestException}. */
    PartitionId resolvePartition(MetadataImage image, Permissions permissions) {
        UUID topicId = topic.topicId();
        Topic topicById = topicId == null ? null : ImageQueries.requireTopic(image, topicId);
        String name = topicById == null ? Objects.requireNonNull(topic.name()) : topicById.name();
        permissions.requireTopic(name, AclOperation.WRITE);
        ImageQueries.requireUserTopic(name, "write to");
        Topic resolvedTopic = topicById == null ? ImageQueries.requireTopic(image, name) : topicById;
        partitionId = ImageQueries.requirePartition(resolvedTopic, index);
        remoteAckEnabled = resolvedTopic.config().remoteAckEnabled();
        return partitionId;
    }

    /** Returns the partition that {@link #resolvePartition} has found, or null. */
    @Nullable
    PartitionId getPartitionId() {
        return partitionId;
    }

    int getRecordsBytes() {
        return recordsBytes;
    }

    /** Returns the setting of the topic that {@link #resolvePartition} has found. */
    boolean isRemoteAckEnabled() {
        return remoteAckEnabled;
    }

    /** Returns the count in the batch header, which is not validated yet, or 0 without a header. */
    int getDeclaredRecordCount(ByteBuf frame) {
        return recordsBytes < RecordBatches.HEADER_BYTES
                ? 0
                : Math.max(RecordBatches.getRecordCount(frame, recordsIndex), 0);
    }

    /** Returns the timestamp of the first record, which is not validated yet. */
    long getDeclaredTimestamp(ByteBuf frame) {
        return recordsBytes < RecordBatches.HEADER_BYTES
                ? RecordBatches.NO_TIMESTAMP
                : RecordBatches.getBaseTimestamp(frame, recordsIndex);
    }

    boolean hasZstdRecords(ByteBuf frame) {
        return recordsBytes >= RecordBatches.HEADER_BYTES
                && RecordBatches.getCodecId(frame, recordsIndex) == CompressionType.ZSTD.id;
    }

    ByteBuf retainRecords(ByteBuf frame) {
        return frame.slice(recordsIndex, recordsBytes).retain();
    }

    @Override
    public void onAppended(long baseOffset, long logAppendTimeMs, long logStartOffset, int throttleTimeMs) {
        this.baseOffset = baseOffset;
        this.logAppendTimeMs = logAppendTimeMs;
        this.logStartOffset = logStartOffset;
        Objects.requireNonNull(exchange).finishAppend(throttleTimeMs);
    }

    void setWindowLimit(WindowLimit limit) {
        windowLimit = limit;
    }

    @Override
    public WindowLimit getWindowLimit() {
        return windowLimit;
    }

    @Override
    public boolean isRoundTripBound() {
        return exchange != null && exchange.isRoundTripBound();
    }

    @Override
    public void onFailed(RequestException failure) {
        this.failure = failure;
        ProduceExchange owner = Objects.requireNonNull(exchange);
        // As in Kafka, a refusal carries the log start offset, which producers use to explain a sequence error.
        if (partitionId != null) {
            Partition partition = owner.getImage().getPartition(partitionId);
            logStartOffset = partition == null ? -1 : partition.remoteLog().logStartOffset();
        }
        owner.failAppend();
    }

    @Nullable
    LeaderHint findLeaderHint(MetadataImage image) {
        return failure == null || partitionId == null
                ? null
                : LeaderHint.findHint(image, partitionId, failure.getError());
    }

    ProduceCodec.TopicKey getTopic() {
        return topic;
    }

    int getIndex() {
        return index;
    }

    @Nullable
    RequestException getFailure() {
        return failure;
    }

    long getBaseOffset() {
        return baseOffset;
    }

    long getLogAppendTimeMs() {
        return logAppendTimeMs;
    }

    long getLogStartOffset() {
        return logStartOffset;
    }
}
