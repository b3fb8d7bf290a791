package io.tierlog.runtime.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.tierlog.common.io.Worker;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;

/** Passes on a request for a probe, or one with the Basic credentials of a permitted user. A connection has one attempt. */
final class AuthenticationHandler extends ChannelInboundHandlerAdapter {
    private static final List<String> OPEN_PATHS = List.of("/health", "/ready");
    private static final String SCHEME = "Basic ";

    private final HttpServer.Authorizer authorizer;
    private final FailedLogins failedLogins;
    private final Worker passwordWorker;
    private final boolean encrypted;
    private boolean requestReceived;

    AuthenticationHandler(
            HttpServer.Authorizer authorizer, FailedLogins failedLogins, Worker passwordWorker, boolean encrypted) {
        this.failedLogins = failedLogins;
        this.passwordWorker = passwordWorker;
        this.authorizer = authorizer;
        this.encrypted = encrypted;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        FullHttpRequest request = (FullHttpRequest) message;
        if (requestReceived) {
            request.release();
            return;
        }
        requestReceived = true;
        InetAddress host = ((InetSocketAddress) context.channel().remoteAddress()).getAddress();
        boolean acceptsPassword = encrypted || host.isLoopbackAddress();
        if (OPEN_PATHS.contains(new QueryStringDecoder(request.uri()).rawPath())) {
            context.fireChannelRead(request);
            return;
        }
        // No route takes a body, so the copy holds no buffer during the check.
        FullHttpRequest heldRequest = request.replace(Unpooled.EMPTY_BUFFER);
        request.release();
        if (!acceptsPassword) {
            refuseRequest(context, false);
            return;
        }
        String header = heldRequest.headers().get(HttpHeaderNames.AUTHORIZATION, "");
        // Skipping closed channels bounds the hashes that precede a new one by the connection limit.
        passwordWorker
                .submit(() -> context.channel().isActive() && isAuthorized(header, host))
                .whenCompleteAsync(
                        (authorized, _) -> {
                            if (Boolean.TRUE.equals(authorized)) {
                                context.fireChannelRead(heldRequest);
                            } else {
                                refuseRequest(context, true);
                            }
                        },
                        context.executor());
    }

    private static void refuseRequest(ChannelHandlerContext context, boolean acceptsPassword) {
        FullHttpResponse response = RouteHandler.createResponse(
                acceptsPassword
                        ? HttpContent.createText(
                                HttpResponseStatus.UNAUTHORIZED, "Log in as a user with Describe on the cluster")
                        : HttpContent.createText(
                                HttpResponseStatus.FORBIDDEN,
                                "Without tls.certificate.file, passwords are accepted only from loopback"));
        if (acceptsPassword) {
            response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, SCHEME + "realm=\"Tierlog\", charset=\"UTF-8\"");
        }
        context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
    }

    private boolean isAuthorized(String header, InetAddress host) {
        if (!header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
            return false;
        }
        String[] fields;
        try {
            fields = new String(
                            Base64.getDecoder()
                                    .decode(header.substring(SCHEME.length()).strip()),
                            StandardCharsets.UTF_8)
                    .split(":", 2);
        } catch (IllegalArgumentException _) {
            return false;
        }
        boolean isAllowed = fields.length == 2 && authorizer.allowsUser(fields[0], fields[1], host.getHostAddress());
        if (!isAllowed) {
            failedLogins.recordFailure(host.getHostAddress());
        }
        return isAllowed;
    }
}
