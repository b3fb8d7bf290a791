package io.tierlog.server.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.protocol.Writable;
import org.apache.kafka.common.record.internal.BaseRecords;

/**
 * Collects the responses of one connection for one gathering socket write. Large record buffers are sent in place. One
 * instance serves all connections of a shard, one after the other.
 */
public final class ResponseWriter implements Writable {
    /** Below this size a copy costs less than another entry in the gathering write. */
    private static final int MIN_ZERO_COPY_BYTES = 4096;

    private static final int INITIAL_CAPACITY_BYTES = 256;

    /** A buffer that is sent before the byte at {@code index} of the encoded fields. */
    private record Insertion(int index, ByteBuf records) {}

    private final ByteBufAllocator allocator;
    private final List<Insertion> insertions = new ArrayList<>();
    private ByteBuf fields = Unpooled.EMPTY_BUFFER;
    private int insertedBytes;
    private int frameSizeIndex;
    private int frameStartBytes;

    ResponseWriter(ByteBufAllocator allocator) {
        this.allocator = allocator;
    }

    /** Writes the size prefix, which {@link #endFrame} fills in, and the response header. */
    public void beginFrame(int correlationId, boolean flexibleHeader) {
        allocateFields();
        frameSizeIndex = fields.writerIndex();
        fields.writeInt(0);
        frameStartBytes = getSizeBytes();
        fields.writeInt(correlationId);
        if (flexibleHeader) {
            fields.writeByte(0);
        }
    }

    public void endFrame() {
        fields.setInt(frameSizeIndex, getSizeBytes() - frameStartBytes);
    }

    /** Writes a frame that has no response header. */
    public void writeRawFrame(byte[] content) {
        allocateFields();
        fields.writeInt(content.length).writeBytes(content);
    }

    public void writeMessage(Message message, short version) {
        // The generated write methods read the encoded strings from the cache that the size computation fills.
        ObjectSerializationCache cache = new ObjectSerializationCache();
        message.size(cache, version);
        message.write(this, cache, version);
    }

    @Override
    public void writeRecords(BaseRecords records) {
        if (!(records instanceof BufferRecords(ByteBuf buffer))) {
            Writable.super.writeRecords(records);
            return;
        }
        if (buffer.readableBytes() < MIN_ZERO_COPY_BYTES) {
            fields.writeBytes(buffer, buffer.readerIndex(), buffer.readableBytes());
            buffer.release();
        } else {
            insertions.add(new Insertion(fields.writerIndex(), buffer));
            insertedBytes += buffer.readableBytes();
        }
    }

    @Override
    public void writeByte(byte value) {
        fields.writeByte(value);
    }

    @Override
    public void writeShort(short value) {
        fields.writeShort(value);
    }

    @Override
    public void writeInt(int value) {
        fields.writeInt(value);
    }

    @Override
    public void writeLong(long value) {
        fields.writeLong(value);
    }

    @Override
    public void writeDouble(double value) {
        fields.writeDouble(value);
    }

    @Override
    public void writeByteArray(byte[] value) {
        fields.writeBytes(value);
    }

    @Override
    public void writeByteBuffer(ByteBuffer value) {
        fields.writeBytes(value.duplicate());
    }

    @Override
    public void writeUnsignedVarint(int value) {
        writeUnsignedVarlong(Integer.toUnsignedLong(value));
    }

    @Override
    public void writeVarint(int value) {
        writeUnsignedVarint((value << 1) ^ (value >> 31));
    }

    @Override
    public void writeVarlong(long value) {
        writeUnsignedVarlong((value << 1) ^ (value >> 63));
    }

    /** Omits the first byte of the first frame's size, if there is a frame; throws unless that byte is 0. */
    void skipLeadingZero() {
        if (fields.isReadable() && fields.readByte() != 0) {
            throw new IllegalStateException("A response with sizeBytes=%d exceeds the 16 MiB that can follow a probe"
                    .formatted(getSizeBytes()));
        }
    }

    int getSizeBytes() {
        return fields.writerIndex() + insertedBytes;
    }

    /** Sends everything that was written, which must not be empty. */
    ChannelFuture sendTo(Channel channel) {
        // A write that fails calls back into the connection, so this writer is reset first.
        ByteBuf remainingFields = fields;
        List<Insertion> sentInsertions = insertions.isEmpty() ? List.of() : List.copyOf(insertions);
        reset();
        for (Insertion insertion : sentInsertions) {
            channel.write(
                    remainingFields.readRetainedSlice(insertion.index() - remainingFields.readerIndex()),
                    channel.voidPromise());
            channel.write(insertion.records(), channel.voidPromise());
        }
        return channel.writeAndFlush(remainingFields);
    }

    /** Releases everything that was written. */
    void discard() {
        fields.release();
        insertions.forEach(insertion -> insertion.records().release());
        reset();
    }

    private void allocateFields() {
        if (fields.capacity() == 0) {
            fields = allocator.directBuffer(INITIAL_CAPACITY_BYTES);
        }
    }

    private void reset() {
        fields = Unpooled.EMPTY_BUFFER;
        insertions.clear();
        insertedBytes = 0;
    }

    private void writeUnsignedVarlong(long value) {
        long remaining = value;
        while ((remaining & ~0x7FL) != 0) {
            fields.writeByte((int) (remaining & 0x7F) | 0x80);
            remaining >>>= 7;
        }
        fields.writeByte((int) remaining);
    }
}
