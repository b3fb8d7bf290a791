package io.tierlog.runtime.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the first request of one connection, and closes it. Owned by the HTTP event loop. */
final class RouteHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
    private static final Logger LOG = LoggerFactory.getLogger(RouteHandler.class);

    /** Forbids inline scripts and every other origin, so that even injected markup could run and load nothing. */
    private static final String CONTENT_SECURITY_POLICY =
            "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

    private final Map<String, HttpServer.Route> routes;
    private boolean requestReceived;

    RouteHandler(Map<String, HttpServer.Route> routes) {
        this.routes = routes;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
        if (requestReceived) {
            return;
        }
        requestReceived = true;
        routeRequest(request)
                .exceptionally(failure -> {
                    LOG.warn("An HTTP request failed", failure);
                    return HttpContent.createText(HttpResponseStatus.INTERNAL_SERVER_ERROR, "See the node's log");
                })
                .thenAccept(content ->
                        context.writeAndFlush(createResponse(content)).addListener(ChannelFutureListener.CLOSE));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug("The HTTP connection from {} failed", context.channel().remoteAddress(), cause);
        context.close();
    }

    private CompletableFuture<HttpContent> routeRequest(FullHttpRequest request) {
        if (request.decoderResult().isFailure()) {
            return refuseRequest(HttpResponseStatus.BAD_REQUEST, "The request is malformed or too long");
        }
        if (!request.method().equals(HttpMethod.GET) && !request.method().equals(HttpMethod.HEAD)) {
            return refuseRequest(HttpResponseStatus.METHOD_NOT_ALLOWED, "Only GET and HEAD are allowed");
        }
        HttpServer.Route route = routes.get(new QueryStringDecoder(request.uri()).rawPath());
        return route == null
                ? refuseRequest(
                        HttpResponseStatus.NOT_FOUND, "The paths of this node are " + new TreeSet<>(routes.keySet()))
                : CompletableFuture.completedFuture(route).thenCompose(HttpServer.Route::createContent);
    }

    private static CompletableFuture<HttpContent> refuseRequest(HttpResponseStatus status, String message) {
        return CompletableFuture.completedFuture(HttpContent.createText(status, message));
    }

    static FullHttpResponse createResponse(HttpContent content) {
        FullHttpResponse response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, content.status(), Unpooled.wrappedBuffer(content.body()));
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, content.contentType())
                .setInt(HttpHeaderNames.CONTENT_LENGTH, content.body().length)
                .set(HttpHeaderNames.ALLOW, "GET, HEAD")
                .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE)
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
                .set("x-content-type-options", "nosniff");
        return response;
    }
}
