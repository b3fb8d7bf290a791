package io.tierlog.replication.protocol;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.LogPosition;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.common.format.IdCodec;
import java.util.UUID;

/**
 * The messages of a replication stream. A frame holds any number of them, each a type byte and its fields.
 *
 * <p>A follower subscribes to a partition under a handle that it never reuses on the stream, so a message for an ended
 * subscription is recognized and ignored. The leader sends only as many bytes as the follower's pulls have granted.
 */
public final class PullProtocol {
    static final short VERSION = 1;

    /** Follower, first: protocol version, cluster id, broker id, broker epoch, connection number. */
    public static final byte HELLO = 1;
    /** Follower: handle, partition, leader epoch, synced end position, size of the local log, whether it needs a repair. */
    public static final byte SUBSCRIBE = 2;
    /** Follower: handle. */
    public static final byte UNSUBSCRIBE = 3;
    /** Follower: handle, synced position. */
    public static final byte PROGRESS = 4;
    /** Follower, last in each frame: granted bytes, last probe received, disk pressure. */
    public static final byte PULL = 5;

    /** Leader, ending the subscription: handle, the leader's end position of the epoch at which the logs diverge. */
    public static final byte TRUNCATE = 11;
    /** Leader, ending the subscription: handle, position, size, producer snapshot. */
    public static final byte RESET = 12;
    /** Leader: handle, epoch. */
    public static final byte EPOCH_MARKER = 13;
    /** Leader: handle, whether the first batch starts a segment, size, batches. */
    public static final byte BATCHES = 14;
    /** Leader: handle, high watermark, visible, stable and stored end offset. The first one confirms that the follower's log is a prefix of the leader's. */
    public static final byte HIGH_WATERMARK = 15;
    /** Leader: probe number, which the next pull returns. */
    public static final byte PROBE = 16;
    /** Leader, ending the subscription of a broker that is no longer a replica: handle. */
    public static final byte END = 17;
    /**
     * Leader, alone in its frame: the messages of a frame in two sections, first without their batches and producer snapshots, and then
     * those. A section has its size, its stored size, and the stored bytes, which are one zstd frame if the sizes differ. Grants count
     * the uncompressed bytes.
     */
    public static final byte COMPRESSED = 18;
    /**
     * Leader: handle, whether the first batch is new and starts a segment, start offset, a block of its segment file. The follower
     * appends the batches that it lacks, and stores the block instead of compressing them.
     */
    public static final byte BLOCK = 19;

    /** Leader: a producer's rate depends on the commit of the preceding batches, so their sync does not wait for the interval. */
    public static final byte SYNC = 20;

    /** The bytes that a leader may send ahead of the follower's appends. */
    public static final int WINDOW_BYTES = 16 << 20;

    private PullProtocol() {}

    public static void writePosition(ByteBuf frame, LogPosition position) {
        frame.writeInt(position.epoch()).writeLong(position.endOffset());
    }

    public static LogPosition readPosition(ByteBuf frame) {
        return new LogPosition(frame.readInt(), frame.readLong());
    }

    /** Writes the protocol version and the cluster id, with which every connection begins. */
    public static void writePreamble(ByteBuf frame, UUID clusterId) {
        IdCodec.writeId(frame.writeShort(VERSION), clusterId);
    }

    public static void checkPreamble(ByteBuf frame, UUID expectedClusterId) throws CorruptDataException {
        short version = frame.readShort();
        if (version != VERSION) {
            throw new CorruptDataException(
                    "The peer uses replication protocol version=%d; this broker supports version=%d"
                            .formatted(version, VERSION));
        }
        UUID clusterId = IdCodec.readId(frame);
        if (!clusterId.equals(expectedClusterId)) {
            throw new CorruptDataException(
                    "The peer belongs to clusterId=%s, not to clusterId=%s".formatted(clusterId, expectedClusterId));
        }
    }

    /** Reads a message type, and checks that the frame holds the message's fixed-size fields. */
    public static byte readMessageType(ByteBuf frame) throws CorruptDataException {
        byte type = frame.readByte();
        checkReadable(frame, getFixedBytes(type));
        return type;
    }

    /** Returns the size of the fields that every message of {@code type} has. */
    static int getFixedBytes(byte type) throws CorruptDataException {
        return switch (type) {
            case SYNC -> 0;
            case HELLO -> 38;
            case SUBSCRIBE -> 49;
            case UNSUBSCRIBE, END -> 4;
            case PROGRESS, PULL, TRUNCATE -> 16;
            case RESET -> 20;
            case EPOCH_MARKER, PROBE -> 8;
            case BATCHES -> 9;
            case BLOCK -> 13;
            case HIGH_WATERMARK -> 36;
            default -> throw createUnexpectedTypeException(type);
        };
    }

    /** Reads a size and returns that many bytes, without a copy. */
    public static ByteBuf readSizedBytes(ByteBuf frame) throws CorruptDataException {
        int sizeBytes = frame.readInt();
        checkReadable(frame, sizeBytes);
        return frame.readSlice(sizeBytes);
    }

    public static void checkReadable(ByteBuf frame, int sizeBytes) throws CorruptDataException {
        if (sizeBytes < 0 || sizeBytes > frame.readableBytes()) {
            throw new CorruptDataException(
                    "A replication message needs sizeBytes=%d, but the frame has readableBytes=%d"
                            .formatted(sizeBytes, frame.readableBytes()));
        }
    }

    public static CorruptDataException createUnexpectedTypeException(byte type) {
        return new CorruptDataException("Unexpected replication message type=" + type);
    }
}
