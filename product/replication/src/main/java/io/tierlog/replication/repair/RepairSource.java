package io.tierlog.replication.repair;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.IdCodec;
import io.tierlog.common.io.Connection;
import io.tierlog.common.io.ConnectionHandler;
import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.replication.protocol.ClusterView;
import io.tierlog.replication.protocol.PullProtocol;
import io.tierlog.replication.protocol.RangeReader;
import io.tierlog.storage.LocalLog;
import io.tierlog.storage.LocalSegment;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves batches to a replica that repairs a damaged segment, or cannot read them from the store.
 * Any replica can serve them, whatever its role, because an
 * epoch and an offset identify a record. Owned by the shard's event loop.
 *
 * <p>A request holds the preamble, the partition, the epoch, the first offset and the end offset. The response is a
 * status byte and, if that is 1, batches. A connection has one request in flight.
 */
public final class RepairSource implements ConnectionHandler {
    private static final Logger LOG = LoggerFactory.getLogger(RepairSource.class);
    private static final int REQUEST_BYTES = 58;

    private final ByteBufAllocator allocator;
    private final EventLoop loop;
    private final ClusterView cluster;
    private final RangeReader rangeReader;
    private final Function<PartitionId, @Nullable LocalLog> logLookup;
    private final Connection connection;
    private boolean reading;

    public RepairSource(
            ByteBufAllocator allocator,
            EventLoop loop,
            ClusterView cluster,
            RangeReader rangeReader,
            Function<PartitionId, @Nullable LocalLog> logLookup,
            Connection connection) {
        this.allocator = allocator;
        this.loop = loop;
        this.cluster = cluster;
        this.rangeReader = rangeReader;
        this.logLookup = logLookup;
        this.connection = connection;
    }

    /** Returns the index of the service of {@code broker} that serves {@code partitionId}. */
    static int getServiceIndex(BrokerRegistration broker, PartitionId partitionId) {
        return broker.shardCount() + partitionId.getShardIndex(broker.shardCount());
    }

    static ByteBuf createRequest(
            ByteBufAllocator allocator,
            UUID clusterId,
            PartitionId partitionId,
            int epoch,
            long offset,
            long endOffset) {
        ByteBuf request = allocator.ioBuffer(REQUEST_BYTES);
        PullProtocol.writePreamble(request, clusterId);
        IdCodec.writePartitionId(request, partitionId);
        return request.writeInt(epoch).writeLong(offset).writeLong(endOffset);
    }

    @Override
    public void onFrame(ByteBuf request) {
        if (reading || !cluster.hasImage()) {
            connection.close();
            return;
        }
        try {
            PullProtocol.checkReadable(request, REQUEST_BYTES);
            PullProtocol.checkPreamble(request, cluster.getClusterId());
        } catch (CorruptDataException e) {
            LOG.warn("Refusing a repair request: {}", e.getMessage());
            connection.close();
            return;
        }
        LocalLog log = logLookup.apply(IdCodec.readPartitionId(request));
        int epoch = request.readInt();
        long offset = request.readLong();
        long endOffset = request.readLong();
        LocalSegment segment = log == null ? null : log.findSegment(offset);
        if (log == null || segment == null || segment.getEpoch() != epoch || endOffset <= offset) {
            sendResponse(Unpooled.EMPTY_BUFFER);
            return;
        }
        reading = true;
        loop.handleCompletion(
                rangeReader.readIntactRange(log, segment, offset, endOffset),
                this::sendResponse,
                failure -> sendResponse(Unpooled.EMPTY_BUFFER));
    }

    @Override
    public void onClosed() {}

    private void sendResponse(ByteBuf batches) {
        reading = false;
        connection.send(allocator
                .ioBuffer(1 + batches.readableBytes())
                .writeBoolean(batches.isReadable())
                .writeBytes(batches));
        batches.release();
    }
}
