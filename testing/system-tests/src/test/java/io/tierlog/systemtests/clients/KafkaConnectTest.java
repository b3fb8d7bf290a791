package io.tierlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.ServiceProcess;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Kafka Connect, unchanged and in standalone mode, copies a file through a topic that it creates itself. */
@Tag("external")
class KafkaConnectTest {
    private static final TopicPartition PARTITION = new TopicPartition("lines", 0);

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1);

    @Test
    void copiesFileAndResumesAfterRestart() throws Exception {
        TestClients clients = cluster.start();
        Path directory = cluster.getDirectory().getPath();
        ProcessBuilder worker = createWorker(directory);
        List<String> expectedLines = new ArrayList<>();
        for (int run = 0; run < 2; run++) {
            List<String> lines = IntStream.range(run * 1000, (run + 1) * 1000)
                    .mapToObj(index -> "scan " + index)
                    .toList();
            Files.write(directory.resolve("source.txt"), lines, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
            expectedLines.addAll(lines);
            try (ServiceProcess service = new ServiceProcess(worker, directory.resolve("connect.log"))) {
                Conditions.waitUntil(
                        "the sink has committed offset=" + expectedLines.size(),
                        () -> clients.getAdmin()
                                        .listConsumerGroupOffsets("connect-sink")
                                        .partitionsToOffsetAndMetadata()
                                        .get()
                                        .get(PARTITION)
                                        .offset()
                                >= expectedLines.size());
                service.getProcess().destroy();
                assertThat(service.getProcess().waitFor(Conditions.TIMEOUT))
                        .as("The worker has stopped")
                        .isTrue();
            }
            assertThat(Files.readAllLines(directory.resolve("sink.txt"))).isEqualTo(expectedLines);
        }
        assertThat(clients.readValues(PARTITION)).isEqualTo(expectedLines);
        assertThat(directory.resolve("connect.log")).content().doesNotContain("ERROR");
    }

    private ProcessBuilder createWorker(Path directory) throws IOException {
        Path workerFile = Files.writeString(directory.resolve("worker.properties"), """
                bootstrap.servers=%s
                listeners=http://127.0.0.1:0
                plugin.discovery=service_load
                key.converter=org.apache.kafka.connect.storage.StringConverter
                value.converter=org.apache.kafka.connect.storage.StringConverter
                offset.storage.file.filename=%s
                offset.flush.interval.ms=500
                consumer.metadata.max.age.ms=1000
                """.formatted(
                        cluster.getBootstrapServers(), directory.resolve("source.offsets")));
        Path sourceFile = Files.writeString(directory.resolve("source.properties"), """
                name=source
                connector.class=FileStreamSource
                file=%s
                topic=%s
                topic.creation.default.partitions=1
                topic.creation.default.replication.factor=3
                """.formatted(
                        directory.resolve("source.txt"), PARTITION.topic()));
        Path sinkFile = Files.writeString(
                directory.resolve("sink.properties"), """
                name=sink
                connector.class=FileStreamSink
                file=%s
                topics=%s
                """.formatted(directory.resolve("sink.txt"), PARTITION.topic()));
        ProcessBuilder builder =
                KafkaRelease.KAFKA_4.createJavaProcess("org.apache.kafka.connect.cli.ConnectStandalone");
        builder.command().addAll(List.of(workerFile.toString(), sourceFile.toString(), sinkFile.toString()));
        return builder;
    }
}
