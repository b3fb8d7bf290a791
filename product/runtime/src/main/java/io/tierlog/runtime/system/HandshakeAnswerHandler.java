package io.tierlog.runtime.system;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.tierlog.common.format.FeatureLevels;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the feature levels with which the peer answers the handshake of an opened channel, and then leaves the pipeline. */
final class HandshakeAnswerHandler extends ChannelInboundHandlerAdapter {
    private final ReceiveBufferAllocator receiveAllocator;
    private final Consumer<@Nullable FeatureLevels> onAnswer;
    private final ByteBuf answer;

    /** {@code onAnswer} adds the handler that receives all further input. It gets null if the channel closes first. */
    HandshakeAnswerHandler(
            ByteBufAllocator allocator,
            ReceiveBufferAllocator receiveAllocator,
            Consumer<@Nullable FeatureLevels> onAnswer) {
        this.receiveAllocator = receiveAllocator;
        this.onAnswer = onAnswer;
        this.answer = allocator.ioBuffer(Integer.BYTES, Integer.BYTES);
        // Reading exactly the answer leaves the following bytes, which may be those of TLS, for the next handler.
        receiveAllocator.setTarget(answer);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ((ByteBuf) message).release();
        if (!answer.isWritable()) {
            FeatureLevels peerLevels = FeatureLevels.decode(answer.readInt());
            context.pipeline().remove(this);
            onAnswer.accept(peerLevels);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        onAnswer.accept(null);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        context.close();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        receiveAllocator.setTarget(null);
        answer.release();
    }
}
