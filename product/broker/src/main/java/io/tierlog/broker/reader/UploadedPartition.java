package io.tierlog.broker.reader;

import io.tierlog.broker.partition.RemotePartition;
import io.tierlog.common.PartitionId;
import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.StableOffsets;
import io.tierlog.storage.LocalLog;
import io.tierlog.tiering.ReaderTiering;
import io.tierlog.tiering.context.ReadInputs;
import io.tierlog.tiering.read.HistoryReader;
import io.tierlog.tiering.read.ReplicaReader;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The records that a reader serves of one partition: those of its committed segments. Owned by a shard's event loop. */
final class UploadedPartition implements RemotePartition, ReadInputs {
    private final EventLoop loop;
    private final PartitionId partitionId;
    private final Supplier<MetadataImage> imageSupplier;
    private final ReplicaReader reader;
    private RemoteLog remoteLog;
    private boolean closed;

    UploadedPartition(
            EventLoop loop,
            PartitionId partitionId,
            Supplier<MetadataImage> imageSupplier,
            ReaderTiering tiering,
            RemoteLog remoteLog) {
        this.loop = loop;
        this.partitionId = partitionId;
        this.imageSupplier = imageSupplier;
        this.remoteLog = remoteLog;
        this.reader = tiering.createReader(this);
    }

    void setRemoteLog(RemoteLog newRemoteLog) {
        remoteLog = newRemoteLog;
    }

    void closePartition() {
        closed = true;
        reader.failPendingReads();
    }

    @Override
    public EventLoop getEventLoop() {
        return loop;
    }

    @Override
    public PartitionId getPartitionId() {
        return partitionId;
    }

    @Override
    public @Nullable LocalLog getLog() {
        return null;
    }

    @Override
    public RemoteLog getRemoteLog() {
        return remoteLog;
    }

    @Override
    public MetadataImage getImage() {
        return imageSupplier.get();
    }

    @Override
    public boolean isClosed() {
        return closed;
    }

    /** A restore can still undo an unpublished gap, and DeleteRecords can remove records before their upload. */
    @Override
    public long getHighWatermark() {
        MetadataImage.UnpublishedGap gap = getImage().unpublishedGaps().get(partitionId);
        return Math.max(
                remoteLog.logStartOffset(),
                gap == null ? remoteLog.endOffset() : gap.offsets().startOffset());
    }

    @Override
    public long getLastStableOffset() {
        return Math.min(StableOffsets.findLastStableOffset(remoteLog), getHighWatermark());
    }

    /** The brokers may have any later offset, so a consumer beyond the high watermark waits, and is never out of range. */
    @Override
    public long getEndOffset() {
        return Long.MAX_VALUE;
    }

    @Override
    public HistoryReader getHistoryReader() {
        return reader;
    }
}
