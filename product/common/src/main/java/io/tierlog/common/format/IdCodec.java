package io.tierlog.common.format;

import io.netty.buffer.ByteBuf;
import io.tierlog.common.PartitionId;
import java.nio.ByteBuffer;
import java.util.UUID;

/** The encoding of ids in files, objects and frames: 16 bytes, big-endian, and for a partition a 32-bit index after them. */
public final class IdCodec {
    private IdCodec() {}

    public static UUID readId(ByteBuf input) {
        return new UUID(input.readLong(), input.readLong());
    }

    public static UUID readId(ByteBuffer input) {
        return new UUID(input.getLong(), input.getLong());
    }

    public static ByteBuf writeId(ByteBuf output, UUID id) {
        return output.writeLong(id.getMostSignificantBits()).writeLong(id.getLeastSignificantBits());
    }

    public static ByteBuffer writeId(ByteBuffer output, UUID id) {
        return output.putLong(id.getMostSignificantBits()).putLong(id.getLeastSignificantBits());
    }

    public static PartitionId readPartitionId(ByteBuf input) {
        return new PartitionId(readId(input), input.readInt());
    }

    public static void writePartitionId(ByteBuf output, PartitionId partitionId) {
        writeId(output, partitionId.topicId()).writeInt(partitionId.index());
    }
}
