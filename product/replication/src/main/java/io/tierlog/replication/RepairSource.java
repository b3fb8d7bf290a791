package io.tierlog.replication;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.IdCodec;
import io.tierlog.common.io.Connection;
import io.tierlog.common.io.ConnectionHandler;
import io.tierlog.storage.LocalSegment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves batches to a replica that repairs a damaged segment. Any replica can serve them, whatever its role, because an
 * epoch and an offset identify a record. Owned by the shard's event loop.
 *
 * <p>A request holds the preamble, the partition, the epoch, the first offset and the end offset. The response is a
 * status byte and, if that is 1, batches. A connection has one request in flight.
 */
final class RepairSource implements ConnectionHandler {
    private static final Logger LOG = LoggerFactory.getLogger(RepairSource.class);
    private static final int REQUEST_BYTES = 58;

    private final ShardReplication shard;
    private final ReplicationContext context;
    private final Connection connection;
    private boolean reading;

    RepairSource(ShardReplication shard, Connection connection) {
        this.shard = shard;
        this.context = shard.getContext();
        this.connection = connection;
    }

    static ByteBuf createRequest(
            ShardReplication shard, PartitionId partitionId, int epoch, long offset, long endOffset) {
        ByteBuf request = shard.getContext().environment().allocator().ioBuffer(REQUEST_BYTES);
        PullProtocol.writePreamble(request, shard.getImage().clusterId());
        IdCodec.writePartitionId(request, partitionId);
        return request.writeInt(epoch).writeLong(offset).writeLong(endOffset);
    }

    @Override
    public void onFrame(ByteBuf request) {
        if (reading || !shard.hasImage()) {
            connection.close();
            return;
        }
        try {
            PullProtocol.checkReadable(request, REQUEST_BYTES);
            PullProtocol.checkPreamble(request, shard.getImage().clusterId());
        } catch (CorruptDataException e) {
            LOG.warn("Refusing a repair request: {}", e.getMessage());
            connection.close();
            return;
        }
        PartitionReplication replica = shard.findLog(IdCodec.readPartitionId(request));
        int epoch = request.readInt();
        long offset = request.readLong();
        long endOffset = request.readLong();
        LocalSegment segment = replica == null ? null : replica.getLog().findSegment(offset);
        if (replica == null || segment == null || segment.getEpoch() != epoch || endOffset <= offset) {
            sendResponse(Unpooled.EMPTY_BUFFER);
            return;
        }
        reading = true;
        context.loop()
                .handleCompletion(
                        context.readSegment(replica.getLog(), segment, offset, endOffset),
                        this::sendResponse,
                        failure -> sendResponse(Unpooled.EMPTY_BUFFER));
    }

    @Override
    public void onClosed() {}

    private void sendResponse(ByteBuf batches) {
        reading = false;
        connection.send(context.environment()
                .allocator()
                .ioBuffer(1 + batches.readableBytes())
                .writeBoolean(batches.isReadable())
                .writeBytes(batches));
        batches.release();
    }
}
