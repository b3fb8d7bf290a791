package io.tierlog.server.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.Objects;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/**
 * Splits the input of one connection into size-prefixed frames. A frame that arrives in one read is a slice of that
 * read's buffer. Otherwise the connection gets a private buffer of the frame's size, and the socket is read directly into
 * it. Owned by the connection's shard.
 */
final class FrameReader {
    static final int INCOMPLETE = -1;

    /** Frames up to this size are read even when the shard's request budget is exhausted. */
    static final int SMALL_FRAME_BYTES = 4096;

    /** A private buffer is at most this multiple of the bytes received, so that a size prefix alone reserves nothing. */
    private static final int MAX_RESERVATION_FACTOR = 16;

    /** Space behind a frame for the start of the next. A read that leaves part of it empty shows that the socket is drained. */
    private static final int LOOKAHEAD_BYTES = 256;

    private static final int LARGE_FRAME_BYTES = 64 << 10;
    private static final int MIN_FRAME_BYTES = 8;
    private static final int PREFIX_BYTES = Integer.BYTES + Short.BYTES;

    private final ListenerConfig.FrameLimits limits;
    private final ByteBufAllocator allocator;

    /** The unconsumed input, which starts at a frame boundary. */
    private @Nullable ByteBuf buffer;

    private int privateBytes;
    private int lastFrameBytes;
    private boolean smallFramesOnly;

    FrameReader(ListenerConfig.FrameLimits limits, ByteBufAllocator allocator) {
        this.limits = limits;
        this.allocator = allocator;
    }

    /** Limits frames to {@link #SMALL_FRAME_BYTES}, for a client that has not authenticated. */
    void setSmallFramesOnly(boolean enabled) {
        smallFramesOnly = enabled;
    }

    /** Returns a new reference to the buffer for the next socket read. */
    ByteBuf acquireReadBuffer(SharedReadBuffer sharedBuffer, boolean hasBudget) {
        if (buffer != null && buffer.isWritable()) {
            return buffer.retain();
        }
        if (!hasBudget || smallFramesOnly || lastFrameBytes >= LARGE_FRAME_BYTES) {
            // What this read receives of a large frame has to be copied.
            return allocator.directBuffer(SMALL_FRAME_BYTES, SMALL_FRAME_BYTES);
        }
        return sharedBuffer.acquire();
    }

    /** Takes over one reference to {@code input}. {@link #retainRemainder} must follow before the next read on the shard. */
    @SuppressWarnings("ReferenceEquality")
    void addInput(ByteBuf input) {
        if (buffer == null) {
            buffer = input;
            return;
        }
        if (input != buffer) {
            ByteBuf target = buffer.writableBytes() >= input.readableBytes()
                    ? buffer
                    : moveToPrivateBuffer(buffer, 2 * buffer.readableBytes() + input.readableBytes());
            target.writeBytes(input);
        }
        input.release();
    }

    /** Returns the size of the next frame, or {@link #INCOMPLETE}; throws if its size prefix is invalid. */
    int getCompleteFrameBytes() {
        if (buffer == null || buffer.readableBytes() < PREFIX_BYTES) {
            return INCOMPLETE;
        }
        int frameBytes = buffer.getInt(buffer.readerIndex());
        int maxFrameBytes = isProduceFrame() ? limits.maxProduceBytes() : limits.maxOtherBytes();
        maxFrameBytes = smallFramesOnly ? SMALL_FRAME_BYTES : maxFrameBytes;
        if (frameBytes < MIN_FRAME_BYTES || frameBytes > maxFrameBytes) {
            throw new InvalidRequestException("Request size=%d is outside the range from %d to %d bytes"
                    .formatted(frameBytes, MIN_FRAME_BYTES, maxFrameBytes));
        }
        return buffer.readableBytes() - Integer.BYTES >= frameBytes ? frameBytes : INCOMPLETE;
    }

    /** Returns whether the next frame, whose prefix has arrived, is a Produce request. */
    boolean isProduceFrame() {
        ByteBuf input = Objects.requireNonNull(buffer);
        return input.getShort(input.readerIndex() + Integer.BYTES) == ApiKeys.PRODUCE.id;
    }

    /** Consumes the complete next frame and returns a new reference to it. */
    ByteBuf takeFrame(int frameBytes) {
        lastFrameBytes = frameBytes;
        return Objects.requireNonNull(buffer)
                .skipBytes(Integer.BYTES)
                .readSlice(frameBytes)
                .retain();
    }

    /**
     * Keeps the unconsumed input in a private buffer, with space for more of an incomplete frame if the budget allows.
     * Returns false if the next read has to wait for the budget.
     */
    boolean retainRemainder(boolean hasBudget) {
        if (buffer == null || !buffer.isReadable()) {
            release();
            return true;
        }
        int bufferedBytes = buffer.readableBytes();
        if (getCompleteFrameBytes() != INCOMPLETE) {
            if (privateBytes == 0) {
                moveToPrivateBuffer(buffer, bufferedBytes);
            }
            return true;
        }
        if (privateBytes > 0 && buffer.readerIndex() == 0 && buffer.isWritable()) {
            return true;
        }
        int capacityBytes = computeCapacity(buffer);
        boolean allowed = hasBudget || capacityBytes <= SMALL_FRAME_BYTES + LOOKAHEAD_BYTES;
        if (allowed || privateBytes == 0 || buffer.readerIndex() > 0) {
            moveToPrivateBuffer(buffer, allowed ? capacityBytes : bufferedBytes);
        }
        return allowed;
    }

    boolean hasInput() {
        return buffer != null;
    }

    /** Returns the capacity of the private buffer. */
    int getPrivateBytes() {
        return privateBytes;
    }

    void release() {
        if (buffer != null) {
            buffer.release();
            buffer = null;
        }
        privateBytes = 0;
    }

    private int computeCapacity(ByteBuf input) {
        if (input.readableBytes() < PREFIX_BYTES) {
            return LOOKAHEAD_BYTES;
        }
        long allowedBytes = Math.max((long) MAX_RESERVATION_FACTOR * input.readableBytes(), 2L * lastFrameBytes);
        return (int) Math.min(Integer.BYTES + input.getInt(input.readerIndex()), allowedBytes) + LOOKAHEAD_BYTES;
    }

    private ByteBuf moveToPrivateBuffer(ByteBuf source, int capacityBytes) {
        ByteBuf target = allocator.directBuffer(capacityBytes, capacityBytes).writeBytes(source);
        source.release();
        buffer = target;
        privateBytes = capacityBytes;
        return target;
    }
}
