package io.tierlog.benchmark.load;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Emulates a mobile link below TLS: it delays what a client sends by the whole round trip, and limits its rate. Time during
 * which the socket accepts nothing is lost, as on a real link. Owned by the channel's event loop.
 */
final class SlowLink extends ChannelOutboundHandlerAdapter {
    private static final int SEGMENT_BYTES = 1448;
    private static final int MAX_WRITES_PER_SECOND = 25;

    private record PendingWrite(ByteBuf bytes, ChannelPromise promise, long dueNanos) {}

    private final long bytesPerSecond;
    private final long roundTripNanos;
    private final ArrayDeque<PendingWrite> pendingWrites = new ArrayDeque<>();
    private boolean sending;

    SlowLink(long bytesPerSecond, long roundTripNanos) {
        this.bytesPerSecond = bytesPerSecond;
        this.roundTripNanos = roundTripNanos;
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        pendingWrites.addLast(new PendingWrite((ByteBuf) message, promise, System.nanoTime() + roundTripNanos));
        if (!sending) {
            scheduleNextPart(context);
        }
    }

    private void scheduleNextPart(ChannelHandlerContext context) {
        PendingWrite write = pendingWrites.peekFirst();
        sending = write != null;
        if (write != null) {
            int partBytes = (int) Math.min(
                    write.bytes().readableBytes(), Math.max(SEGMENT_BYTES, bytesPerSecond / MAX_WRITES_PER_SECOND));
            long delayNanos = Math.max(0, write.dueNanos() - System.nanoTime())
                    + TimeUnit.SECONDS.toNanos(partBytes) / bytesPerSecond;
            context.executor().schedule(() -> sendPart(context, write, partBytes), delayNanos, TimeUnit.NANOSECONDS);
        }
    }

    private void sendPart(ChannelHandlerContext context, PendingWrite write, int partBytes) {
        context.writeAndFlush(write.bytes().readRetainedSlice(partBytes)).addListener(result -> {
            if (!result.isSuccess()) {
                failWrites();
                return;
            }
            if (!write.bytes().isReadable()) {
                pendingWrites.removeFirst().bytes().release();
                write.promise().trySuccess();
            }
            scheduleNextPart(context);
        });
    }

    private void failWrites() {
        for (PendingWrite write = pendingWrites.pollFirst(); write != null; write = pendingWrites.pollFirst()) {
            write.bytes().release();
            write.promise().tryFailure(new ClosedChannelException());
        }
        sending = false;
    }
}
