package io.tierlog.runtime.system;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.time.Duration;

/** The Netty transport of every {@link NettyEventLoop}: epoll on Linux, NIO elsewhere. */
public final class NettyTransport {
    public static final boolean IS_EPOLL = Epoll.isAvailable();
    public static final ChannelFactory<ServerSocketChannel> SERVER_CHANNEL_FACTORY =
            IS_EPOLL ? EpollServerSocketChannel::new : NioServerSocketChannel::new;
    public static final ChannelFactory<SocketChannel> CHANNEL_FACTORY =
            IS_EPOLL ? EpollSocketChannel::new : NioSocketChannel::new;

    private NettyTransport() {}

    /**
     * Returns whether the kernel has sent new data on {@code channel} within {@code period}. A socket with a large send
     * buffer becomes writable much less often than a slow peer reads. Always false without epoll.
     */
    public static boolean hasSentRecently(Channel channel, Duration period) {
        if (!(channel instanceof EpollSocketChannel socket) || !socket.isActive()) {
            return false;
        }
        EpollTcpInfo info = socket.tcpInfo();
        return info.retransmits() == 0 && info.lastDataSent() <= period.toMillis();
    }

    static IoHandlerFactory createIoHandlerFactory() {
        return IS_EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }
}
