package io.tierlog.common.system;

import io.netty.channel.ChannelFactory;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.uring.IoUring;
import io.netty.channel.uring.IoUringIoHandler;
import io.netty.channel.uring.IoUringServerSocketChannel;
import io.netty.channel.uring.IoUringSocketChannel;

/** The Netty transport of every {@link NettyEventLoop}: io_uring on Linux, NIO elsewhere. */
public final class NettyTransport {
    public static final boolean IS_IO_URING = IoUring.isAvailable();
    public static final ChannelFactory<ServerSocketChannel> SERVER_CHANNEL_FACTORY =
            IS_IO_URING ? IoUringServerSocketChannel::new : NioServerSocketChannel::new;
    public static final ChannelFactory<SocketChannel> CHANNEL_FACTORY =
            IS_IO_URING ? IoUringSocketChannel::new : NioSocketChannel::new;

    private NettyTransport() {}

    static IoHandlerFactory createIoHandlerFactory() {
        return IS_IO_URING ? IoUringIoHandler.newFactory() : NioIoHandler.newFactory();
    }
}
