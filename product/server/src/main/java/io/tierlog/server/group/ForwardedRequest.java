package io.tierlog.server.group;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import io.tierlog.broker.Broker;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.access.Requester;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.EnumSet;
import java.util.Set;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * A group request that a reader has received from an authenticated client, on its way to the coordinator's replication port.
 * The response frame is {@code requestId} and the body of the Kafka response, which is empty if the broker has none. If a commit has taken
 * effect and awaits the bucket, a frame with the bitwise complement of {@code requestId} precedes it.
 *
 * @param connectionOffsetNanos when the reader accepted the client's connection, relative to the start of its connection to the broker
 * @param request the Kafka request with its header
 */
public record ForwardedRequest(long requestId, long connectionOffsetNanos, Requester requester, ByteBuffer request) {
    /** The group request types that readers forward. They also send ListOffsets to leaders. */
    public static final Set<ApiKeys> API_KEYS = Collections.unmodifiableSet(EnumSet.of(
            ApiKeys.JOIN_GROUP,
            ApiKeys.SYNC_GROUP,
            ApiKeys.HEARTBEAT,
            ApiKeys.LEAVE_GROUP,
            ApiKeys.CONSUMER_GROUP_HEARTBEAT,
            ApiKeys.OFFSET_COMMIT,
            ApiKeys.OFFSET_FETCH,
            ApiKeys.DESCRIBE_GROUPS,
            ApiKeys.CONSUMER_GROUP_DESCRIBE));

    private static final byte VERSION = 2;

    /** Returns the index of the service on the replication port of {@code broker}: the second extra one. */
    static int getServiceIndex(BrokerRegistration broker) {
        return Broker.getExtraServiceIndex(broker.shardCount()) + 1;
    }

    public static ForwardedRequest decodeFrame(ByteBuf frame) throws IOException {
        try (ByteBufInputStream input = new ByteBufInputStream(frame)) {
            int version = input.readByte();
            if (version != VERSION) {
                throw new IOException("A forwarded request has the unsupported version=" + version);
            }
            return new ForwardedRequest(
                    input.readLong(),
                    input.readLong(),
                    new Requester(input.readUTF(), input.readUTF()),
                    ByteBuffer.wrap(input.readAllBytes()));
        }
    }

    ByteBuf encodeFrame() throws IOException {
        try (ByteBufOutputStream output = new ByteBufOutputStream(Unpooled.buffer())) {
            output.writeByte(VERSION);
            output.writeLong(requestId);
            output.writeLong(connectionOffsetNanos);
            output.writeUTF(requester.principal());
            output.writeUTF(requester.address());
            return output.buffer().writeBytes(request.duplicate());
        }
    }
}
