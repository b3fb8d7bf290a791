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
import io.netty.channel.uring.IoUring;
import io.netty.channel.uring.IoUringBufferRingConfig;
import io.netty.channel.uring.IoUringChannelOption;
import io.netty.channel.uring.IoUringFixedBufferRingAllocator;
import io.netty.channel.uring.IoUringIoHandler;
import io.netty.channel.uring.IoUringIoHandlerConfig;
import io.netty.channel.uring.IoUringServerSocketChannel;
import io.netty.channel.uring.IoUringSocketChannel;
import java.time.Duration;

/** The Netty transport of every {@link NettyEventLoop}: epoll on Linux, NIO elsewhere. */
public final class NettyTransport {
    public static final boolean IS_EPOLL = Epoll.isAvailable();

    /** Off by default: it gains nothing over epoll, so turn it on only to repeat journal/interval-polling.md. */
    public static final boolean IS_IO_URING = Boolean.getBoolean("tierlog.io_uring") && IoUring.isAvailable();

    private static final short BUFFER_GROUP_ID = 1;
    public static final ChannelFactory<ServerSocketChannel> SERVER_CHANNEL_FACTORY = IS_IO_URING
            ? IoUringServerSocketChannel::new
            : IS_EPOLL ? EpollServerSocketChannel::new : NioServerSocketChannel::new;
    public static final ChannelFactory<SocketChannel> CHANNEL_FACTORY =
            IS_IO_URING ? IoUringSocketChannel::new : IS_EPOLL ? EpollSocketChannel::new : NioSocketChannel::new;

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

    /** Makes {@code channel} receive with one multishot operation into its loop's buffer ring. */
    public static void enableBufferRing(Channel channel) {
        if (IS_IO_URING) {
            channel.config().setOption(IoUringChannelOption.IO_URING_BUFFER_GROUP_ID, BUFFER_GROUP_ID);
        }
    }

    static IoHandlerFactory createIoHandlerFactory() {
        if (IS_IO_URING) {
            return IoUringIoHandler.newFactory(new IoUringIoHandlerConfig()
                    .setRingSize(4096)
                    .setBufferRingConfig(IoUringBufferRingConfig.builder()
                            .bufferGroupId(BUFFER_GROUP_ID)
                            .bufferRingSize((short) 2048)
                            .batchSize(1024)
                            .allocator(new IoUringFixedBufferRingAllocator(4096))
                            .build()));
        }
        return IS_EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }
}
