package io.tierlog.localstore.proxy;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;

/** Controls a fault proxy that runs in another process. */
public final class FaultProxyClient implements FaultControl {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final URI endpoint;

    public FaultProxyClient(URI endpoint) {
        this.endpoint = endpoint;
    }

    @Override
    public void setRules(List<FaultRule> rules) throws IOException {
        sendRequest("PUT", "rules", ControlApi.JSON.writeValueAsString(rules));
    }

    @Override
    public List<Integer> deliverHeldRequests() throws IOException {
        return List.of(ControlApi.JSON.readValue(sendRequest("POST", "held-requests", ""), Integer[].class));
    }

    @Override
    public ProxyStatistics getStatistics() throws IOException {
        return ControlApi.JSON.readValue(sendRequest("GET", "statistics", ""), ProxyStatistics.class);
    }

    /** Returns {@link ProxyStatistics#total}, at a cost that does not grow with the number of keys. */
    public ProxyStatistics.Traffic getTraffic() throws IOException {
        return ControlApi.JSON.readValue(sendRequest("GET", "traffic", ""), ProxyStatistics.Traffic.class);
    }

    /** Returns the traffic of the keys that start with {@code prefix} and a slash. {@code prefix} has no slash. */
    public ProxyStatistics.Traffic getPrefixTraffic(String prefix) throws IOException {
        return ControlApi.JSON.readValue(sendRequest("GET", "traffic/" + prefix, ""), ProxyStatistics.Traffic.class);
    }

    /** Returns the {@link io.tierlog.common.Histogram} bucket counts of the time that PUTs took beyond their injected latency. */
    public long[] getPutDurationCounts() throws IOException {
        return ControlApi.JSON.readValue(sendRequest("GET", "put-durations", ""), long[].class);
    }

    private String sendRequest(String method, String resource, String body) throws IOException {
        URI uri = endpoint.resolve(ControlApi.PATH_PREFIX + resource);
        HttpRequest request = HttpRequest.newBuilder(uri)
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .timeout(TIMEOUT)
                .build();
        HttpResponse<String> response;
        try (HttpClient client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            response = client.send(request, HttpResponse.BodyHandlers.ofString());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException(method + " " + uri + " was interrupted");
        } catch (IOException failure) {
            throw new IOException(
                    "Cannot reach a fault proxy at endpoint=%s: %s".formatted(endpoint, failure), failure);
        }
        if (response.statusCode() != 200) {
            throw new IOException(
                    "%s %s returned status=%d: %s".formatted(method, uri, response.statusCode(), response.body()));
        }
        return response.body();
    }
}
