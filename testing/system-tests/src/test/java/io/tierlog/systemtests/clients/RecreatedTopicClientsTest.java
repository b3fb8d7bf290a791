package io.tierlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.Processes;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.ServiceProcess;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A stock consumer is frozen while its topic is removed, created again, and written beyond its position. */
@Tag("external")
class RecreatedTopicClientsTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster().setControllerCount(1).setBrokerCount(1);

    private static TestClients clients;

    @TempDir
    Path directory;

    @BeforeAll
    static void startCluster() throws Exception {
        clients = CLUSTER.setNodeSetting("deletion.delay.ms", "0").start();
    }

    /** kcat buffers its output, so the test cannot wait for its position. */
    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "KCAT")
    void readsEveryRecordOfTheNewTopic(ClientProgram client) throws Exception {
        String topic = client.name();
        Path outputFile = directory.resolve("output");
        Path errorFile = directory.resolve("errors");
        createTopic(topic, "old");
        ProcessBuilder builder = client.createProcess(
                        "consume",
                        Map.of("bootstrap.servers", CLUSTER.getBootstrapServers()),
                        Map.of("topic", topic, "count", 3))
                .redirectOutput(outputFile.toFile())
                .redirectError(errorFile.toFile());
        try (ServiceProcess service = new ServiceProcess(builder)) {
            Process consumer = service.getProcess();
            Conditions.waitUntil(
                    client + " has read the old record",
                    () -> readValues(outputFile).contains("old"));
            assertThat(Processes.sendSignal(consumer.pid(), "STOP")).isTrue();
            clients.getAdmin().deleteTopics(List.of(topic)).all().get();
            createTopic(topic, "first", "second");

            assertThat(Processes.sendSignal(consumer.pid(), "CONT")).isTrue();

            Conditions.waitUntil(
                    client + " has read the last record",
                    () -> !consumer.isAlive() || readValues(outputFile).contains("second"));
            assertThat(readValues(outputFile))
                    .as("%s", Files.readString(errorFile))
                    .containsExactly("old", "first", "second");
        }
    }

    private static void createTopic(String topic, String... values) throws Exception {
        clients.createTopic(new NewTopic(topic, 1, (short) 1));
        try (var producer = clients.createProducer(Map.of())) {
            for (String value : values) {
                producer.send(new ProducerRecord<>(topic, "key", value)).get();
            }
        }
    }

    private static List<String> readValues(Path outputFile) throws IOException {
        return PrintedRecord.parseRecords(Files.readString(outputFile)).stream()
                .map(PrintedRecord::value)
                .toList();
    }
}
