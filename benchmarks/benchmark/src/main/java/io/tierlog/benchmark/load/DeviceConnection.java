package io.tierlog.benchmark.load;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.ApiMessage;

/** One connection of a device, with blocking calls. Owned by the device's thread. */
final class DeviceConnection implements AutoCloseable {
    /** Twice the default of stock clients, so that the default backlog has ample time on the slowest link. */
    private static final int REQUEST_TIMEOUT_SECONDS = 60;

    /** An empty element ends the connection. */
    private final BlockingQueue<Optional<byte[]>> responses = new LinkedBlockingQueue<>();

    private final Channel channel;
    private int nextCorrelationId;

    /** Connects; the TLS handshake and the login precede the first request. */
    DeviceConnection(Bootstrap bootstrap, InetSocketAddress address, FleetSecurity security, SlowLink link)
            throws IOException, InterruptedException {
        ChannelFuture connection = bootstrap
                .clone()
                .handler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel created) {
                        created.pipeline().addLast(FleetProtocol.createFrameDecoder());
                        security.secureChannel(created, address);
                        SslHandler sslHandler = created.pipeline().get(SslHandler.class);
                        if (sslHandler != null) {
                            sslHandler.setHandshakeTimeout(REQUEST_TIMEOUT_SECONDS, TimeUnit.SECONDS);
                        }
                        created.pipeline().addFirst(link).addLast(new ResponseHandler());
                    }
                })
                .connect(address)
                .await();
        if (!connection.isSuccess()) {
            throw new IOException("Cannot connect to address=" + address, connection.cause());
        }
        channel = connection.channel();
    }

    /** Sends {@code request} and reads its answer into {@code response}. */
    <T extends ApiMessage> T sendRequest(ApiMessage request, int version, T response)
            throws IOException, InterruptedException {
        int correlationId = nextCorrelationId++;
        channel.writeAndFlush(FleetProtocol.encodeRequest(channel.alloc(), request, (short) version, correlationId));
        Optional<byte[]> frame = responses.poll(REQUEST_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        if (frame == null) {
            throw new IOException("No response within %d s".formatted(REQUEST_TIMEOUT_SECONDS));
        }
        byte[] bytes = frame.orElseThrow(() -> new IOException("The connection has closed"));
        return FleetProtocol.decodeResponse(ByteBuffer.wrap(bytes), response, (short) version, correlationId);
    }

    @Override
    public void close() {
        channel.close();
    }

    private final class ResponseHandler extends SimpleChannelInboundHandler<ByteBuf> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
            responses.add(Optional.of(ByteBufUtil.getBytes(frame)));
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            responses.add(Optional.empty());
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }
}
