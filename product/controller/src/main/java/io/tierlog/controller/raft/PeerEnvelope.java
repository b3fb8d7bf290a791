package io.tierlog.controller.raft;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.format.CorruptDataException;
import io.tierlog.metadata.wire.MessageCodec;
import java.io.IOException;

/** One frame on the Raft port: a call id, which a reply shares with its request, and a message. */
record PeerEnvelope(long callId, PeerMessage message) {
    private static final MessageCodec<PeerMessage> CODEC = new MessageCodec<>(PeerMessage.class);

    static PeerEnvelope decodeFrame(ByteBuf frame) throws IOException {
        if (frame.readableBytes() < Long.BYTES) {
            throw new CorruptDataException("A Raft frame has only %d bytes".formatted(frame.readableBytes()));
        }
        return new PeerEnvelope(frame.readLong(), CODEC.decodeFrame(frame));
    }

    ByteBuf encodeFrame(int featureLevel) {
        return Unpooled.wrappedBuffer(Unpooled.copyLong(callId), CODEC.encodeFrame(message, featureLevel));
    }
}
