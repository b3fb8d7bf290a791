package io.tierlog.runtime.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.tierlog.runtime.system.NettyTransport;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the number and the lifetime of the HTTP port's connections. A connection has one timeout to send its request,
 * and then stays open for as long as its response makes progress. Owned by the HTTP event loop.
 */
final class HttpConnections {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final int maxCount;
    private final LinkedHashSet<Channel> channelsWithoutRequest = new LinkedHashSet<>();
    private final LinkedHashSet<Channel> channelsWithRequest = new LinkedHashSet<>();

    HttpConnections(int maxCount) {
        this.maxCount = maxCount;
    }

    /** Returns the handler that must receive the decoded request of {@code channel}. */
    ChannelHandler addChannel(Channel channel) {
        if (channelsWithoutRequest.size() + channelsWithRequest.size() >= maxCount) {
            // Refusing the new connection, or always closing one without a request, would let clients fail the probes.
            boolean keepsResponses = channelsWithRequest.size() <= maxCount / 2;
            (keepsResponses ? channelsWithoutRequest : channelsWithRequest)
                    .removeFirst()
                    .close();
        }
        channelsWithoutRequest.add(channel);
        Future<?> timer = channel.eventLoop()
                .scheduleWithFixedDelay(
                        () -> closeIfStalled(channel), TIMEOUT.toMillis(), TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        channel.closeFuture().addListener(_ -> {
            channelsWithoutRequest.remove(channel);
            channelsWithRequest.remove(channel);
            timer.cancel(false);
        });
        return new RequestObserver();
    }

    private void closeIfStalled(Channel channel) {
        if (channelsWithoutRequest.contains(channel)
                || !NettyTransport.hasSentRecently(channel, TIMEOUT.dividedBy(2))) {
            channel.close();
        }
    }

    private final class RequestObserver extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object request) {
            if (channelsWithoutRequest.remove(context.channel())) {
                channelsWithRequest.add(context.channel());
            }
            context.fireChannelRead(request);
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            // A client that has closed its output after the request still reads the response.
            if (event instanceof ChannelInputShutdownEvent && channelsWithoutRequest.contains(context.channel())) {
                context.close();
            }
            context.fireUserEventTriggered(event);
        }
    }
}
