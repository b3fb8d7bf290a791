package io.tierlog.cli.cluster;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tierlog.common.Endpoint;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes and ports of a local cluster, saved as {@code cluster.json}. Relative to {@code basePort}, broker N uses
 * N - 1, N + 49 and N + 99, controller N the three ports from 150 + 3 (N - 1), reader N the ports N + 169 and N + 179, and the local store 190 and 191.
 *
 * @param s3Endpoint null for the local store
 * @param brokerCpus one CPU list per broker, in the syntax of taskset; empty if brokers are not pinned
 */
public record ClusterLayout(
        int brokerCount,
        int controllerCount,
        int basePort,
        @Nullable URI s3Endpoint,
        String bucket,
        List<String> brokerCpus,
        int readerCount) {
    public static final String HOST = "127.0.0.1";
    public static final String LOCAL_BUCKET = "tierlog";
    public static final int PORT_COUNT = 200;

    private static final int FORMAT_VERSION = 1;
    private static final int MAX_BROKER_COUNT = 50;
    private static final int MAX_CONTROLLER_COUNT = 7;
    private static final int REPLICATION_PORT_OFFSET = 50;
    private static final int HTTP_PORT_OFFSET = 100;
    private static final int CONTROLLER_PORT_OFFSET = 150;
    private static final int MAX_READER_COUNT = 10;
    private static final int READER_PORT_OFFSET = 170;
    private static final int STORE_PORT_OFFSET = 190;

    public ClusterLayout {
        checkRange("--brokers", brokerCount, MAX_BROKER_COUNT);
        checkRange("--controllers", controllerCount, MAX_CONTROLLER_COUNT);
        checkRange("--base-port", basePort, 65_536 - PORT_COUNT);
        // The ports of the seventh controller overlap those of the first reader.
        int maxReaderCount = controllerCount < MAX_CONTROLLER_COUNT ? MAX_READER_COUNT : 0;
        if (readerCount < 0 || readerCount > maxReaderCount) {
            throw new IllegalArgumentException("--readers must be from 0 to %d with %d controllers, but is %d"
                    .formatted(maxReaderCount, controllerCount, readerCount));
        }
        brokerCpus = List.copyOf(brokerCpus);
        if (!brokerCpus.isEmpty()
                && (brokerCpus.size() != brokerCount
                        || !brokerCpus.stream().allMatch(cpus -> cpus.matches("\\d+(-\\d+)?")))) {
            throw new IllegalArgumentException(
                    "--broker-cpus needs one CPU or range, such as 0-1, for each of the %d brokers, but is '%s'"
                            .formatted(brokerCount, String.join(",", brokerCpus)));
        }
    }

    /** Creates a layout without readers. */
    public ClusterLayout(
            int brokerCount,
            int controllerCount,
            int basePort,
            @Nullable URI s3Endpoint,
            String bucket,
            List<String> brokerCpus) {
        this(brokerCount, controllerCount, basePort, s3Endpoint, bucket, brokerCpus, 0);
    }

    public List<NodeName> listNodes() {
        List<NodeName> nodes = new ArrayList<>();
        IntStream.rangeClosed(1, brokerCount).mapToObj(NodeName::nameBroker).forEach(nodes::add);
        IntStream.rangeClosed(1, controllerCount)
                .mapToObj(NodeName::nameController)
                .forEach(nodes::add);
        IntStream.rangeClosed(1, readerCount).mapToObj(NodeName::nameReader).forEach(nodes::add);
        if (s3Endpoint == null) {
            nodes.add(NodeName.STORE);
        }
        return nodes;
    }

    public List<NodeName> listNodes(NodeName.Kind kind) {
        return listNodes().stream().filter(node -> node.kind() == kind).toList();
    }

    /** Returns the Kafka address of a broker or a reader, the RPC address of a controller, or the S3 address of the store. */
    public Endpoint getAddress(NodeName node) {
        return new Endpoint(HOST, listPorts(node).getFirst());
    }

    /** Returns every port of {@code node}. Except for the store, the last one is its HTTP port. */
    public List<Integer> listPorts(NodeName node) {
        return switch (node.kind()) {
            case BROKER -> {
                int port = basePort + node.id() - 1;
                yield List.of(port, port + REPLICATION_PORT_OFFSET, port + HTTP_PORT_OFFSET);
            }
            case CONTROLLER -> {
                int port = basePort + CONTROLLER_PORT_OFFSET + 3 * (node.id() - 1);
                yield List.of(port, port + 1, port + 2);
            }
            case READER -> {
                int port = basePort + READER_PORT_OFFSET + node.id() - 1;
                yield List.of(port, port + MAX_READER_COUNT);
            }
            case STORE -> List.of(basePort + STORE_PORT_OFFSET, basePort + STORE_PORT_OFFSET + 1);
        };
    }

    @JsonIgnore
    public String getBootstrapServers() {
        return formatAddresses(NodeName.Kind.BROKER);
    }

    /** Returns the bootstrap servers of the jobs that replay history; empty without readers. */
    @JsonIgnore
    public String getReaderServers() {
        return formatAddresses(NodeName.Kind.READER);
    }

    private String formatAddresses(NodeName.Kind kind) {
        return listNodes(kind).stream().map(node -> getAddress(node).toString()).collect(Collectors.joining(","));
    }

    @JsonIgnore
    public URI getStoreEndpoint() {
        return s3Endpoint != null ? s3Endpoint : URI.create("http://" + getAddress(NodeName.STORE));
    }

    /** Returns the settings of a broker, controller or reader that follow from the layout. */
    SortedMap<String, String> createNodeSettings(NodeName node) {
        SortedMap<String, String> settings = new TreeMap<>();
        settings.put("role", node.kind().name().toLowerCase(Locale.ROOT));
        settings.put("node.id", Integer.toString(node.id()));

        settings.put(
                "controllers",
                listNodes(NodeName.Kind.CONTROLLER).stream()
                        .map(controller -> controller.id() + "@" + getAddress(controller))
                        .collect(Collectors.joining(",")));
        settings.put("listen.address", getAddress(node).toString());
        if (node.kind() == NodeName.Kind.READER) {
            settings.put("http.port", listPorts(node).getLast().toString());
        }
        settings.put("store.endpoint", getStoreEndpoint().toString());
        settings.put("store.bucket", bucket);
        return settings;
    }

    String encodeJson() throws IOException {
        return new ObjectMapper()
                .writerWithDefaultPrettyPrinter()
                .writeValueAsString(new TreeMap<>(Map.of("version", FORMAT_VERSION, "layout", this)));
    }

    static ClusterLayout readFile(Path file) throws IOException {
        ObjectMapper mapper = new ObjectMapper();
        JsonNode document = mapper.readTree(file.toFile());
        if (document.path("version").asInt() != FORMAT_VERSION) {
            throw new IOException("%s has version=%s; this release reads version=%d"
                    .formatted(file, document.path("version"), FORMAT_VERSION));
        }
        return mapper.treeToValue(document.required("layout"), ClusterLayout.class);
    }

    private static void checkRange(String option, int value, int maxValue) {
        if (value < 1 || value > maxValue) {
            throw new IllegalArgumentException("%s must be from 1 to %d, but is %d".formatted(option, maxValue, value));
        }
    }
}
