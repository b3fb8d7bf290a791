package io.tierlog.runtime.http;

import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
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
    private final boolean encrypted;
    private boolean requestReceived;

    AuthenticationHandler(HttpServer.Authorizer authorizer, boolean encrypted) {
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
        if (OPEN_PATHS.contains(new QueryStringDecoder(request.uri()).rawPath())
                || (acceptsPassword && isAuthorized(request.headers().get(HttpHeaderNames.AUTHORIZATION, ""), host))) {
            context.fireChannelRead(request);
            return;
        }
        request.release();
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
        return fields.length == 2 && authorizer.allowsUser(fields[0], fields[1], host.getHostAddress());
    }
}
