package io.tierlog.objectstore.s3;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import io.tierlog.objectstore.ObjectStoreException;
import io.tierlog.objectstore.ObjectStoreException.Reason;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One HTTP connection of a {@link RangeClient}, with at most one request in flight. Owned by its channel's event loop. */
final class RangeConnection extends SimpleChannelInboundHandler<HttpObject> {
    private record Exchange(RangeDownload download, CompletableFuture<Boolean> result, Future<?> timer) {}

    private final Channel channel;
    private final Consumer<RangeConnection> releaseConnection;
    private final long startNanos = System.nanoTime();
    private @Nullable Exchange exchange;
    private boolean isReusable;

    /** {@code releaseConnection} receives the connection whenever it can take another request. */
    RangeConnection(Channel channel, Consumer<RangeConnection> releaseConnection) {
        this.channel = channel;
        this.releaseConnection = releaseConnection;
    }

    /** Thread-safe. */
    Channel getChannel() {
        return channel;
    }

    /** Sends {@code request}, and completes {@code result} as {@link RangeClient#downloadRange} does. */
    void sendRequest(HttpRequest request, RangeDownload download, Duration timeout, CompletableFuture<Boolean> result) {
        if (!channel.isActive()) {
            result.complete(false);
            return;
        }
        Future<?> timer = channel.eventLoop()
                .schedule(
                        () -> failExchange(new ObjectStoreException(
                                Reason.TIMED_OUT, "The timeout=%s has expired".formatted(timeout), null)),
                        timeout.toNanos(),
                        TimeUnit.NANOSECONDS);
        exchange = new Exchange(download, result, timer);
        channel.writeAndFlush(request, channel.voidPromise());
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) throws IOException {
        if (message.decoderResult().isFailure()) {
            throw new IOException(
                    "The response is invalid", message.decoderResult().cause());
        }
        if (exchange == null) {
            channel.close();
        } else if (message instanceof HttpResponse response) {
            readHeaders(exchange.download(), response);
        } else if (message instanceof HttpContent content) {
            readContent(exchange.download().getTarget(), content);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        exceptionCaught(context, new EOFException("The connection was closed during the response"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (exchange != null && exchange.download().hasResponse()) {
            failExchange(cause);
        } else {
            declineExchange();
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent && exchange == null) {
            channel.close();
        }
    }

    private void readHeaders(RangeDownload download, HttpResponse response) {
        HttpResponseStatus status = response.status();
        if (status.equals(HttpResponseStatus.PARTIAL_CONTENT)
                && download.matchesContentRange(response.headers().get(HttpHeaderNames.CONTENT_RANGE))) {
            download.recordResponse();
            isReusable = HttpUtil.isKeepAlive(response)
                    && System.nanoTime() - startNanos < S3Clients.MAX_CONNECTION_AGE.toNanos();
        } else if (status.equals(HttpResponseStatus.TOO_MANY_REQUESTS)
                || status.equals(HttpResponseStatus.SERVICE_UNAVAILABLE)) {
            failExchange(new ObjectStoreException(Reason.THROTTLED, "HTTP " + status, null));
        } else if (status.code() >= HttpResponseStatus.INTERNAL_SERVER_ERROR.code()) {
            failExchange(new ObjectStoreException(Reason.UNAVAILABLE, "HTTP " + status, null));
        } else {
            declineExchange();
        }
    }

    private void readContent(ByteBuffer target, HttpContent content) throws IOException {
        ByteBuf bytes = content.content();
        boolean isLast = content instanceof LastHttpContent;
        if (bytes.readableBytes() > target.remaining() || (isLast && bytes.readableBytes() < target.remaining())) {
            throw new IOException("The response has bodyBytes=%d, expected %d"
                    .formatted(target.position() + bytes.readableBytes(), target.limit()));
        }
        target.put(bytes.nioBuffer());
        if (isLast) {
            finishExchange(isReusable).complete(true);
        }
    }

    private void declineExchange() {
        finishExchange(false).complete(false);
    }

    private void failExchange(Throwable cause) {
        finishExchange(false).completeExceptionally(cause);
    }

    /** Returns the result to complete. The connection no longer touches the target then. */
    private CompletableFuture<Boolean> finishExchange(boolean keepsConnection) {
        Exchange finished = exchange;
        exchange = null;
        if (keepsConnection) {
            releaseConnection.accept(this);
        } else {
            channel.close();
        }
        if (finished == null) {
            return new CompletableFuture<>();
        }
        finished.timer().cancel(false);
        return finished.result();
    }
}
