package io.tierlog.systemtests.operations;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** HTTP requests to the nodes of a test cluster and to the programs that monitor it. */
public final class Monitoring {
    static final ObjectMapper MAPPER = new ObjectMapper();

    /** A port of the cluster's reserved range that no node uses. */
    static final int SPARE_PORT_OFFSET = 198;

    private Monitoring() {}

    static URI getNodeUri(TestCluster cluster, NodeName node, String path) throws IOException {
        return URI.create(
                "http://127.0.0.1:" + cluster.getLayout().listPorts(node).getLast() + path);
    }

    static List<NodeName> listServers(TestCluster cluster) throws IOException {
        return cluster.getLayout().listNodes().stream()
                .filter(node -> node.kind() != NodeName.Kind.STORE)
                .toList();
    }

    static HttpResponse<String> sendRequest(HttpRequest.Builder request) throws IOException, InterruptedException {
        try (HttpClient client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            return client.send(request.timeout(Conditions.TIMEOUT).build(), HttpResponse.BodyHandlers.ofString());
        }
    }

    public static HttpResponse<String> getPath(TestCluster cluster, NodeName node, String path)
            throws IOException, InterruptedException {
        return sendRequest(HttpRequest.newBuilder(getNodeUri(cluster, node, path)));
    }

    static JsonNode getJson(URI uri) throws IOException, InterruptedException {
        return MAPPER.readTree(sendRequest(HttpRequest.newBuilder(uri)).body());
    }

    /** Returns the value of {@code series}, a metric's name with its labels. */
    public static double getMetric(TestCluster cluster, NodeName node, String series)
            throws IOException, InterruptedException {
        return getPath(cluster, node, "/metrics")
                .body()
                .lines()
                .filter(line -> line.startsWith(series + " "))
                .mapToDouble(line ->
                        Double.parseDouble(line.substring(series.length()).replace("Inf", "Infinity")))
                .findFirst()
                .orElseThrow(() -> new IOException(node + " has no series " + series));
    }

    static void waitUntilReady(TestCluster cluster, NodeName node) throws IOException, InterruptedException {
        Conditions.waitUntil(
                node + " is ready", () -> getPath(cluster, node, "/ready").statusCode() == 200);
    }

    /** Returns values that fill several of the smallest segments. */
    static List<String> createValues(int valueCount) {
        Random random = new Random(valueCount);
        return IntStream.range(0, valueCount)
                .mapToObj(index -> index + ":"
                        + random.longs(60).mapToObj(Long::toHexString).collect(Collectors.joining()))
                .toList();
    }
}
