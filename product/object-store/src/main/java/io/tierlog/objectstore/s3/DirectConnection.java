package io.tierlog.objectstore.s3;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.concurrent.Future;
import io.tierlog.objectstore.ObjectStoreException;
import io.tierlog.objectstore.ObjectStoreException.Reason;
import io.tierlog.objectstore.UploadPacer;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One HTTP connection of a {@link DirectClient}, with at most one request in flight. Owned by its channel's event loop. */
final class DirectConnection extends SimpleChannelInboundHandler<HttpObject> {
    /** It bounds the copies that TLS makes, and the time for which one body occupies the loop. */
    private static final int MAX_WRITE_BYTES = 256 << 10;

    private static final class Exchange {
        final DirectRequest request;
        final ByteBuffer unsentBody;
        final CompletableFuture<Boolean> result;
        final Future<?> timer;
        final long startNanos = System.nanoTime();
        ChannelFuture lastWrite;
        boolean isAccepted;
        boolean isKeptAlive;

        Exchange(DirectRequest request, CompletableFuture<Boolean> result, Future<?> timer, ChannelFuture headerWrite) {
            this.request = request;
            this.unsentBody = request.getBody();
            this.result = result;
            this.timer = timer;
            this.lastWrite = headerWrite;
        }
    }

    private final Channel channel;
    private final Consumer<DirectConnection> releaseConnection;
    private final long startNanos = System.nanoTime();
    private @Nullable Exchange exchange;

    /** {@code releaseConnection} receives the connection whenever it can take another request. */
    DirectConnection(Channel channel, Consumer<DirectConnection> releaseConnection) {
        this.channel = channel;
        this.releaseConnection = releaseConnection;
    }

    /** Thread-safe. */
    Channel getChannel() {
        return channel;
    }

    /** Sends {@code headers} and the body of {@code request}, and completes {@code result} as {@link DirectClient#sendRequest} does. */
    void sendRequest(HttpRequest headers, DirectRequest request, Duration timeout, CompletableFuture<Boolean> result) {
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
        exchange = new Exchange(request, result, timer, channel.write(headers));
        writeBody(exchange);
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
            readHeaders(exchange, response);
        } else if (message instanceof HttpContent content) {
            readContent(exchange, content);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        exceptionCaught(context, new EOFException("The connection was closed during the response"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (exchange != null && exchange.isAccepted) {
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

    /** Writes as much as the pacer grants at once, and continues when the socket has taken that, or after the pacer's delay. */
    @SuppressWarnings("ReferenceEquality")
    private void writeBody(Exchange sending) {
        if (exchange != sending) {
            return;
        }
        ByteBuffer body = sending.unsentBody;
        int grantedBytes = 0;
        long delayNanos = 0;
        while (delayNanos == 0 && grantedBytes < Math.min(MAX_WRITE_BYTES, body.remaining())) {
            int sizeBytes = Math.min(PacedInputStream.RESERVATION_BYTES, body.remaining() - grantedBytes);
            delayNanos = sending.request.getPacer().reserveBytes(sizeBytes);
            grantedBytes += delayNanos == 0 ? sizeBytes : 0;
        }
        if (delayNanos == UploadPacer.ABANDON) {
            failExchange(PacedInputStream.createAbandonment());
            return;
        }
        ByteBuf bytes = Unpooled.wrappedBuffer(body.slice(body.position(), grantedBytes));
        boolean isLast = !body.position(body.position() + grantedBytes).hasRemaining();
        long pauseNanos = delayNanos;
        sending.lastWrite = channel.write(isLast ? new DefaultLastHttpContent(bytes) : new DefaultHttpContent(bytes));
        // A failed write closes the channel, after the read of a response that may explain it.
        sending.lastWrite.addListener(write -> {
            if (write.isSuccess() && !isLast) {
                var _ = channel.eventLoop().schedule(() -> writeBody(sending), pauseNanos, TimeUnit.NANOSECONDS);
            }
        });
        channel.flush();
    }

    private void readHeaders(Exchange current, HttpResponse response) {
        HttpResponseStatus status = response.status();
        try {
            current.isAccepted = current.request.acceptResponse(response);
        } catch (IOException failure) {
            failExchange(failure);
            return;
        }
        if (current.isAccepted) {
            current.isKeptAlive = HttpUtil.isKeepAlive(response);
        } else if (status.equals(HttpResponseStatus.TOO_MANY_REQUESTS)
                || status.equals(HttpResponseStatus.SERVICE_UNAVAILABLE)) {
            failExchange(new ObjectStoreException(Reason.THROTTLED, "HTTP " + status, null));
        } else if (status.code() >= HttpResponseStatus.INTERNAL_SERVER_ERROR.code()
                && !status.equals(HttpResponseStatus.NOT_IMPLEMENTED)) {
            failExchange(new ObjectStoreException(Reason.UNAVAILABLE, "HTTP " + status, null));
        } else {
            declineExchange();
        }
    }

    private void readContent(Exchange current, HttpContent content) throws IOException {
        current.request.readContent(content);
        if (content instanceof LastHttpContent) {
            long nowNanos = System.nanoTime();
            finishExchange(
                    current.request.keepsConnection(nowNanos - current.startNanos)
                            && current.isKeptAlive
                            && !current.unsentBody.hasRemaining()
                            && current.lastWrite.isSuccess()
                            && nowNanos - startNanos < S3Clients.MAX_CONNECTION_AGE.toNanos(),
                    result -> result.complete(true));
        }
    }

    private void declineExchange() {
        finishExchange(false, result -> result.complete(false));
    }

    private void failExchange(Throwable cause) {
        finishExchange(false, result -> result.completeExceptionally(cause));
    }

    /** Runs {@code completion} when the connection no longer touches the buffers of the request. */
    private void finishExchange(boolean keepsConnection, Consumer<CompletableFuture<Boolean>> completion) {
        Exchange finished = exchange;
        exchange = null;
        if (keepsConnection) {
            releaseConnection.accept(this);
        } else if (channel.isOpen()) {
            // This passes over the TLS handler, which would first wait for the pending writes.
            channel.pipeline().firstContext().close();
        }
        if (finished != null) {
            finished.timer.cancel(false);
            finished.lastWrite.addListener(_ -> completion.accept(finished.result));
        }
    }
}
