package io.tierlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.systemtests.harness.Conditions;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Kafka Connect in distributed mode keeps its connectors and source offsets in compacted topics. */
@Tag("external")
class DistributedConnectTest extends ApplicationFixture {
    private static final int REST_PORT_OFFSET = 195;

    private final List<String> expectedLines = new ArrayList<>();

    @Test
    @Timeout(value = 10, unit = TimeUnit.MINUTES)
    void copiesAFileThroughATopic() throws Exception {
        cluster.start();
        runWithFailures();
    }

    @Override
    ProcessBuilder createInstance(int instanceIndex) throws IOException {
        return createProcess("org.apache.kafka.connect.cli.ConnectDistributed", "worker", """
                bootstrap.servers=%s
                listeners=%s
                group.id=connect
                config.storage.topic=connect-configs
                offset.storage.topic=connect-offsets
                status.storage.topic=connect-status
                plugin.discovery=service_load
                key.converter=org.apache.kafka.connect.storage.StringConverter
                value.converter=org.apache.kafka.connect.storage.StringConverter
                offset.flush.interval.ms=500
                scheduled.rebalance.max.delay.ms=0
                consumer.metadata.max.age.ms=1000
                """.formatted(
                        cluster.getBootstrapServers(), getRestAddress()));
    }

    @Override
    void writeInput() throws Exception {
        boolean isFirstInput = expectedLines.isEmpty();
        List<String> lines = IntStream.range(0, 500)
                .mapToObj(index -> "scan " + (expectedLines.size() + index))
                .toList();
        Files.write(resolvePath("source.txt"), lines, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        expectedLines.addAll(lines);
        if (isFirstInput) {
            createConnector("source", """
                    {"connector.class": "FileStreamSource", "file": "%s", "topic": "lines",
                     "topic.creation.default.partitions": "1", "topic.creation.default.replication.factor": "3"}
                    """.formatted(resolvePath("source.txt")));
            createConnector("sink", """
                    {"connector.class": "FileStreamSink", "file": "%s", "topics": "lines"}
                    """.formatted(resolvePath("sink.txt")));
        }
    }

    /** A lost source offset would copy the whole file again. */
    @Override
    void checkOutput() throws IOException {
        assertThat(Files.readAllLines(resolvePath("sink.txt"))).isEqualTo(expectedLines);
    }

    private String getRestAddress() {
        return "http://127.0.0.1:" + (cluster.getBasePort() + REST_PORT_OFFSET);
    }

    private void createConnector(String name, String config) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(URI.create(getRestAddress() + "/connectors/" + name + "/config"))
                .header("Content-Type", "application/json")
                .PUT(HttpRequest.BodyPublishers.ofString(config))
                .build();
        try (HttpClient client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            Conditions.waitUntil(
                    "the worker accepts the connector " + name,
                    () -> client.send(request, HttpResponse.BodyHandlers.discarding())
                                            .statusCode()
                                    / 100
                            == 2);
        }
    }
}
