package io.tierlog.localstore.proxy;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.List;

/** Serves {@link FaultControl} as JSON on the proxy's own port. No bucket name can start with an underscore. */
final class ControlApi {
    static final String PATH_PREFIX = "/_proxy/";
    static final ObjectMapper JSON = new ObjectMapper();
    private static final String PREFIX_TRAFFIC_OPERATION = "GET traffic/";

    private ControlApi() {}

    static FullHttpResponse handleRequest(FaultProxy proxy, BufferedRequest request) throws IOException {
        String operation =
                request.header().method() + " " + request.header().uri().substring(PATH_PREFIX.length());
        try {
            return switch (operation) {
                case "PUT rules" -> {
                    List<FaultRule> rules = List.of(JSON.readValue(request.body(), FaultRule[].class));
                    proxy.setRules(rules);
                    yield createResponse(HttpResponseStatus.OK, rules);
                }
                case "POST held-requests" -> createResponse(HttpResponseStatus.OK, proxy.deliverHeldRequests());
                case "GET statistics" -> createResponse(HttpResponseStatus.OK, proxy.getStatistics());
                case "GET put-durations" ->
                    createResponse(
                            HttpResponseStatus.OK,
                            proxy.getTrafficCounter().getPutDurations().getBucketCounts());
                case "GET traffic" ->
                    createResponse(
                            HttpResponseStatus.OK, proxy.getTrafficCounter().getTotalTraffic());
                case String path
                when path.startsWith(PREFIX_TRAFFIC_OPERATION) ->
                    createResponse(
                            HttpResponseStatus.OK,
                            proxy.getTrafficCounter()
                                    .getPrefixTraffic(path.substring(PREFIX_TRAFFIC_OPERATION.length())));
                default -> createResponse(HttpResponseStatus.NOT_FOUND, "Unknown operation: " + operation);
            };
        } catch (JsonProcessingException invalid) {
            return createResponse(HttpResponseStatus.BAD_REQUEST, invalid.getOriginalMessage());
        }
    }

    private static FullHttpResponse createResponse(HttpResponseStatus status, Object body) throws IOException {
        return ProxySession.createResponse(status, "application/json", JSON.writeValueAsString(body));
    }
}
