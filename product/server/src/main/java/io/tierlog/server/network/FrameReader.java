package io.tierlog.server.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/**
 * Splits the input of one connection into size-prefixed frames. A frame that arrives in one read is a slice of that
 * read's buffer. Otherwise the connection gets a private buffer of the size that {@link FrameAdmission} allows, and the
 * socket is read directly into it. Owned by the connection's shard.
 */
final class FrameReader {
    static final int INCOMPLETE = -1;

    /** Frames up to this size are read even when the request budgets are exhausted. */
    static final int SMALL_FRAME_BYTES = FrameAdmission.SMALL_FRAME_BYTES;

    /** Space behind a frame for the start of the next. A read that leaves part of it empty shows that the socket is drained. */
    static final int LOOKAHEAD_BYTES = 256;

    private static final int LARGE_FRAME_BYTES = 64 << 10;
    private static final int MIN_FRAME_BYTES = 8;
    private static final int PREFIX_BYTES = Integer.BYTES + Short.BYTES;

    private final ListenerConfig.FrameLimits limits;
    private final ByteBufAllocator allocator;
    private final FrameAdmission admission;

    /** The input that follows a full {@link #buffer}: TLS and a closed peer deliver input while reading is off. */
    private final List<ByteBuf> overflow = new ArrayList<>();

    /** The unconsumed input, which starts at a frame boundary. */
    private @Nullable ByteBuf buffer;

    private int overflowBytes;
    private int privateBytes;
    private int lastFrameBytes;
    private boolean smallFramesOnly;

    FrameReader(ListenerConfig.FrameLimits limits, ByteBufAllocator allocator, FrameAdmission admission) {
        this.limits = limits;
        this.allocator = allocator;
        this.admission = admission;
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
        if (buffer != null || !hasBudget || smallFramesOnly || lastFrameBytes >= LARGE_FRAME_BYTES) {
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
            buffer.writeBytes(input, Math.min(buffer.writableBytes(), input.readableBytes()));
            if (input.isReadable()) {
                overflow.add(input);
                overflowBytes += input.readableBytes();
                return;
            }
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
        return buffer.readableBytes() + overflowBytes - Integer.BYTES >= frameBytes ? frameBytes : INCOMPLETE;
    }

    /** Returns whether the next frame, whose prefix has arrived, is a Produce request. */
    boolean isProduceFrame() {
        return getApiKey() == ApiKeys.PRODUCE.id;
    }

    /** Returns the kind of the next frame, which is complete. */
    RequestKind classifyRequest(int frameBytes) {
        ByteBuf input = Objects.requireNonNull(buffer);
        return RequestKind.classifyRequest(
                input,
                input.readerIndex() + Integer.BYTES,
                Math.min(frameBytes, input.readableBytes() - Integer.BYTES));
    }

    private short getApiKey() {
        ByteBuf input = Objects.requireNonNull(buffer);
        return input.getShort(input.readerIndex() + Integer.BYTES);
    }

    /** Consumes the complete next frame and returns a new reference to it. Called before {@link FrameAdmission#finishFrame}. */
    ByteBuf takeFrame(int frameBytes) {
        lastFrameBytes = frameBytes;
        ByteBuf input = Objects.requireNonNull(buffer);
        if (input.readableBytes() - Integer.BYTES < frameBytes) {
            input = moveToPrivateBuffer(input, 0);
        }
        ByteBuf frame = input.skipBytes(Integer.BYTES).readSlice(frameBytes).retain();
        // The remainder must not keep a reserved buffer alive after the reservation has ended.
        if (overflowBytes > 0 || (admission.getReservedBytes() > 0 && input.isReadable())) {
            moveToPrivateBuffer(input, 0);
        }
        return frame;
    }

    /** Keeps the unconsumed input in a private buffer, with space for more of an incomplete frame if {@code mayGrow}. */
    void retainRemainder(boolean mayGrow) {
        if (buffer == null || !buffer.isReadable()) {
            release();
            return;
        }
        if (getCompleteFrameBytes() != INCOMPLETE) {
            if (privateBytes == 0) {
                moveToPrivateBuffer(buffer, 0);
            }
            return;
        }
        boolean isCompact = privateBytes > 0 && buffer.readerIndex() == 0;
        if (isCompact && buffer.isWritable()) {
            return;
        }
        if (buffer.readableBytes() < PREFIX_BYTES) {
            moveToPrivateBuffer(buffer, LOOKAHEAD_BYTES);
            return;
        }
        int capacityBytes = mayGrow
                ? admission.reserveCapacity(
                        Integer.BYTES + buffer.getInt(buffer.readerIndex()), buffer.readableBytes() + overflowBytes)
                : FrameAdmission.MUST_WAIT;
        if (capacityBytes != FrameAdmission.MUST_WAIT) {
            moveToPrivateBuffer(buffer, capacityBytes + LOOKAHEAD_BYTES);
        } else if (!isCompact) {
            moveToPrivateBuffer(buffer, 0);
        }
    }

    /** Returns for how long the incomplete frame of a long upload need not be read, or 0. */
    int computeReadPauseMs() {
        ByteBuf input = Objects.requireNonNull(buffer);
        int receivedBytes = getReceivedBytes();
        return admission.computeReadPauseMs(
                receivedBytes, Integer.BYTES + input.getInt(input.readerIndex()) - receivedBytes);
    }

    /** Returns the size of the unconsumed input. */
    int getReceivedBytes() {
        return (buffer == null ? 0 : buffer.readableBytes()) + overflowBytes;
    }

    boolean hasInput() {
        return buffer != null;
    }

    /** Returns the memory of the input that no reservation covers. */
    int getUnreservedBytes() {
        return Math.max(0, privateBytes + overflowBytes - admission.getReservedBytes());
    }

    void release() {
        if (buffer != null) {
            buffer.release();
            buffer = null;
        }
        releaseOverflow();
        privateBytes = 0;
    }

    /** Copies all unconsumed input into one new buffer of at least {@code minCapacityBytes}. */
    private ByteBuf moveToPrivateBuffer(ByteBuf source, int minCapacityBytes) {
        int inputBytes = source.readableBytes() + overflowBytes;
        // The buffer must be able to hold a size prefix, which is never read from the overflow.
        privateBytes = Math.max(Math.max(minCapacityBytes, PREFIX_BYTES), inputBytes);
        ByteBuf target = allocator.directBuffer(privateBytes, privateBytes).writeBytes(source);
        source.release();
        if (overflowBytes > 0) {
            overflow.forEach(target::writeBytes);
            releaseOverflow();
        }
        buffer = target;
        return target;
    }

    private void releaseOverflow() {
        if (overflowBytes > 0) {
            overflow.forEach(ByteBuf::release);
            overflow.clear();
            overflowBytes = 0;
        }
    }
}
