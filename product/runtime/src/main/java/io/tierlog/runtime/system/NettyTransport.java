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

    private static final int TCP_ESTABLISHED = 1;

    /** Covers the kernel's timer tick, and a preemption between the caller's clock reading and the system call. */
    private static final int KERNEL_CLOCK_TOLERANCE_MS = 100;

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

    /**
     * Returns whether the peer of {@code channel} has sent neither FIN nor RST, and has acknowledged all output, the last of
     * which was written {@code writeAge} ago. Without epoll, only whether the channel is active.
     */
    public static boolean hasDeliveredOutput(Channel channel, Duration writeAge) {
        if (!(channel instanceof EpollSocketChannel socket) || !socket.isActive()) {
            return channel.isActive();
        }
        EpollTcpInfo info = socket.tcpInfo();
        // Output that the kernel has not sent yet does not count as unacknowledged.
        return info.state() == TCP_ESTABLISHED
                && info.unacked() == 0
                && info.lastDataSent() <= writeAge.toMillis() + KERNEL_CLOCK_TOLERANCE_MS;
    }

    public static IoHandlerFactory createIoHandlerFactory() {
        return IS_EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }
}
