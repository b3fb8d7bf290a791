package io.tierlog.localstore.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.ReferenceCountUtil;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Relays the requests of one client connection to one back end, on its own thread. */
final class ProxySession implements Closeable {
    private final FaultProxy proxy;
    private final TrafficCounter counter;
    private final HttpConnection client;
    private final List<BandwidthLimit> bandwidthLimits = new ArrayList<>();
    private @Nullable HttpConnection backend;
    private String path = "";

    ProxySession(FaultProxy proxy, TrafficCounter counter, HttpConnection client) {
        this.proxy = proxy;
        this.counter = counter;
        this.client = client;
    }

    /** Serves one request and returns whether the client connection stays open. */
    boolean serveRequest() throws IOException, InterruptedException {
        HttpRequest request = (HttpRequest) client.readObject();
        if (HttpUtil.is100ContinueExpected(request)) {
            HttpUtil.set100ContinueExpected(request, false);
            client.writeObject(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
        if (request.uri().startsWith(ControlApi.PATH_PREFIX)) {
            client.writeObject(ControlApi.handleRequest(proxy, BufferedRequest.readBody(request, client)));
            return true;
        }
        path = new QueryStringDecoder(request.uri()).rawPath();
        counter.countRequest(path, request.method().name());
        Fault fault = applyRules(request);
        return switch (fault) {
            case THROTTLE -> answerWithError(HttpResponseStatus.SERVICE_UNAVAILABLE, "SlowDown");
            case SERVER_ERROR -> answerWithError(HttpResponseStatus.INTERNAL_SERVER_ERROR, "InternalError");
            case ACCESS_DENIED -> answerWithError(HttpResponseStatus.FORBIDDEN, "AccessDenied");
            case CONFLICT -> answerWithError(HttpResponseStatus.CONFLICT, "ConditionalRequestConflict");
            case ERROR_AFTER_SUCCESS_STATUS -> answerWithError(HttpResponseStatus.OK, "InternalError");
            case RESET -> {
                client.enableReset();
                yield false;
            }
            case STALL -> {
                relayRequestBody(null);
                yield waitForClientTimeout();
            }
            case HOLD -> {
                proxy.holdRequest(BufferedRequest.readBody(request, client));
                yield waitForClientTimeout();
            }
            case null, default -> forwardRequest(request, fault);
        };
    }

    @Override
    public void close() throws IOException {
        client.close();
        if (backend != null) {
            backend.close();
        }
    }

    /** Reads up to the header of the final response, skipping informational ones. */
    static HttpResponse readResponseHeader(HttpConnection server) throws IOException {
        while (true) {
            Object object = server.readObject();
            if (object instanceof HttpResponse response
                    && response.status().codeClass() != HttpStatusClass.INFORMATIONAL) {
                return response;
            }
            ReferenceCountUtil.release(object);
        }
    }

    static FullHttpResponse createResponse(HttpResponseStatus status, String contentType, String body) {
        FullHttpResponse response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, status, Unpooled.copiedBuffer(body, StandardCharsets.UTF_8));
        response.headers().set(HttpHeaderNames.CONTENT_TYPE, contentType);
        HttpUtil.setContentLength(response, response.content().readableBytes());
        return response;
    }

    /** Waits for the latencies, collects the bandwidth limits, and returns the first other fault. */
    private @Nullable Fault applyRules(HttpRequest request) throws InterruptedException {
        bandwidthLimits.clear();
        Fault firstFault = null;
        for (ActiveRule rule : proxy.getActiveRules()) {
            boolean cumulative =
                    rule.getFault() == Fault.LATENCY || rule.getFault().isBandwidthLimit();
            if ((!cumulative && firstFault != null)
                    || !rule.selectRequest(request.method().name(), request.uri())) {
                continue;
            }
            counter.countFault(rule.getFault());
            switch (rule.getFault()) {
                case LATENCY -> rule.waitForLatency();
                case BANDWIDTH_LIMIT, CONNECTION_BANDWIDTH_LIMIT -> bandwidthLimits.add(rule.getBandwidthLimit());
                default -> firstFault = rule.getFault();
            }
        }
        return firstFault;
    }

    private boolean answerWithError(HttpResponseStatus status, String errorCode)
            throws IOException, InterruptedException {
        relayRequestBody(null);
        client.writeObject(createResponse(
                status,
                "application/xml",
                "<Error><Code>" + errorCode + "</Code><Message>Injected by the fault proxy</Message></Error>"));
        return true;
    }

    /** Blocks until the client closes the connection, which ends the session with an exception, or sends more. */
    private boolean waitForClientTimeout() throws IOException {
        ReferenceCountUtil.release(client.readObject());
        return false;
    }

    private boolean forwardRequest(HttpRequest request, @Nullable Fault fault)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        if (backend == null) {
            backend = proxy.connectToBackend();
        }
        backend.writeObject(request);
        relayRequestBody(backend);
        HttpResponse response = readResponseHeader(backend);
        if (request.method().equals(HttpMethod.PUT)) {
            counter.getPutDurations().recordDuration(System.nanoTime() - startNanos);
        }
        if (fault == Fault.LOSE_RESPONSE) {
            // The body, not the status line, marks the end of CompleteMultipartUpload.
            HttpContent fragment;
            do {
                fragment = backend.readContent();
                fragment.release();
            } while (!(fragment instanceof LastHttpContent));
            client.enableReset();
            return false;
        }
        boolean keepAlive = HttpUtil.isKeepAlive(request) && HttpUtil.isKeepAlive(response);
        long faultPosition = fault == null ? -1 : HttpUtil.getContentLength(response, 0L) / 2;
        client.writeObject(response);
        return relayResponseBody(backend, fault, faultPosition) && keepAlive;
    }

    /** Copies the request body to {@code destination}, or discards it if that is null. */
    private void relayRequestBody(@Nullable HttpConnection destination) throws IOException, InterruptedException {
        HttpContent fragment;
        do {
            fragment = client.readContent();
            try {
                int byteCount = fragment.content().readableBytes();
                waitForBandwidth(byteCount);
                counter.countBytes(path, byteCount, 0);
                if (destination != null) {
                    destination.writeObject(fragment.retain());
                }
            } finally {
                fragment.release();
            }
        } while (!(fragment instanceof LastHttpContent));
    }

    /** Injects {@code fault} at the body's byte {@code faultPosition}. Returns false if it truncated the body. */
    private boolean relayResponseBody(HttpConnection source, @Nullable Fault fault, long faultPosition)
            throws IOException, InterruptedException {
        long position = 0;
        HttpContent fragment;
        do {
            fragment = source.readContent();
            try {
                ByteBuf content = fragment.content();
                int byteCount = content.readableBytes();
                if (faultPosition >= position && faultPosition < position + byteCount) {
                    if (fault == Fault.TRUNCATE_RESPONSE) {
                        return false;
                    }
                    int index = content.readerIndex() + (int) (faultPosition - position);
                    content.setByte(index, ~content.getByte(index));
                }
                position += byteCount;
                waitForBandwidth(byteCount);
                counter.countBytes(path, 0, byteCount);
                client.writeObject(fragment.retain());
            } finally {
                fragment.release();
            }
        } while (!(fragment instanceof LastHttpContent));
        return true;
    }

    private void waitForBandwidth(int byteCount) throws InterruptedException {
        for (BandwidthLimit limit : bandwidthLimits) {
            limit.waitForBandwidth(byteCount);
        }
    }
}
