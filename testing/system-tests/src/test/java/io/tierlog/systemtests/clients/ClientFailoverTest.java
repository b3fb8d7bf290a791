package io.tierlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.ServiceProcess;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A producer and a group member of each client run while each broker, and so each leader and coordinator, is killed. */
@Tag("external")
class ClientFailoverTest {
    private static final Duration RECORD_INTERVAL = Duration.ofMillis(20);

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1);

    @Test
    void deliversEveryRecordThroughBrokerKills() throws Exception {
        TestClients clients = cluster.start();
        List<Pipeline> pipelines = new ArrayList<>();
        for (ClientProgram client : ClientProgram.values()) {
            pipelines.add(new Pipeline(client));
        }
        waitForProgress(pipelines);
        for (NodeName broker : cluster.listNodes(NodeName.Kind.BROKER)) {
            for (Pipeline pipeline : pipelines) {
                clients.waitForFullIsr(pipeline.topic);
            }
            cluster.killNodes(broker);
            waitForProgress(pipelines);
            cluster.startNodes(broker);
        }
        for (Pipeline pipeline : pipelines) {
            pipeline.finishAndVerify();
        }
    }

    /** Waits until each consumer has printed a record that is written after this call starts. */
    private static void waitForProgress(List<Pipeline> pipelines) throws Exception {
        List<Integer> nextIndexes =
                pipelines.stream().map(pipeline -> pipeline.writtenCount + 1).toList();
        for (int index = 0; index < pipelines.size(); index++) {
            pipelines.get(index).waitForRecord(nextIndexes.get(index));
        }
    }

    /** One client's producer, which receives consecutive numbers at a steady rate, and its consumer. */
    private final class Pipeline {
        private final ClientProgram client;
        private final String topic;
        private final Process producer;
        private final Process consumer;
        private final FutureTask<Void> inputWriter = new FutureTask<>(this::writeInput);
        private volatile int writtenCount;
        private volatile boolean stopping;

        Pipeline(ClientProgram client) throws Exception {
            this.client = client;
            topic = client.name();
            // Sarama sends one record per request here, which cannot keep up with RECORD_INTERVAL if each waits for a
            // PUT.
            Map<String, String> settings =
                    client == ClientProgram.SARAMA ? Map.of("remote.ack.enable", "false") : Map.of();
            cluster.getClients().createTopic(new NewTopic(topic, 1, (short) 3).configs(settings));
            producer = startProgram("produce", Map.of("topic", topic, "codec", "gzip", "failover", true));
            consumer = startProgram(
                    "group",
                    Map.of(
                            "topic",
                            topic,
                            "group",
                            topic,
                            "protocol",
                            client.listGroupProtocols().getLast(),
                            "count",
                            Integer.MAX_VALUE));
            Thread.ofPlatform().daemon().start(inputWriter);
        }

        void waitForRecord(int index) throws Exception {
            Conditions.waitUntil("%s has consumed value=%d".formatted(client, index), () -> {
                assertThat(consumer.isAlive())
                        .as("The consumer runs; %s", readFile("group.log"))
                        .isTrue();
                assertThat(stopping || producer.isAlive())
                        .as("The producer runs; %s", readFile("produce.log"))
                        .isTrue();
                return readConsumedRecords().stream().anyMatch(record -> Integer.parseInt(record.value()) >= index);
            });
        }

        void finishAndVerify() throws Exception {
            stopping = true;
            inputWriter.get();
            assertThat(producer.waitFor(Conditions.TIMEOUT))
                    .as("%s has exited", client)
                    .isTrue();
            assertThat(producer.exitValue())
                    .as("exit code; %s", readFile("produce.log"))
                    .isZero();
            waitForRecord(writtenCount - 1);

            List<PrintedRecord> storedRecords =
                    cluster.getClients().readPartition(new TopicPartition(topic, 0)).stream()
                            .map(PrintedRecord::convertRecord)
                            .toList();
            List<String> storedValues =
                    storedRecords.stream().map(PrintedRecord::value).toList();
            assertThat(
                            client.isIdempotent()
                                    ? storedValues
                                    : storedValues.stream().distinct().toList())
                    .as("values that %s produced", client)
                    .isEqualTo(IntStream.range(0, writtenCount)
                            .mapToObj(Integer::toString)
                            .toList());
            // A member that rejoins its group reads again from the last commit.
            assertThat(readConsumedRecords().stream().distinct().toList())
                    .as("records that %s consumed", client)
                    .isEqualTo(storedRecords);
        }

        private Void writeInput() throws Exception {
            try (BufferedWriter input = producer.outputWriter()) {
                for (int index = 0; !stopping; index++) {
                    input.write("%d truck %d\n".formatted(System.currentTimeMillis(), index));
                    input.flush();
                    writtenCount = index + 1;
                    Thread.sleep(RECORD_INTERVAL);
                }
            }
            return null;
        }

        private Process startProgram(String command, Map<String, ?> options) throws Exception {
            ProcessBuilder builder = client.createProcess(
                            command, Map.of("bootstrap.servers", cluster.getBootstrapServers()), options)
                    .redirectOutput(resolveFile(command + ".out").toFile())
                    .redirectError(resolveFile(command + ".log").toFile());
            return cluster.addResource(new ServiceProcess(builder)).getProcess();
        }

        private List<PrintedRecord> readConsumedRecords() throws IOException {
            return PrintedRecord.parseRecords(readFile("group.out"));
        }

        private String readFile(String suffix) throws IOException {
            return Files.readString(resolveFile(suffix));
        }

        private Path resolveFile(String suffix) {
            return cluster.getDirectory().getPath().resolve(client + "-" + suffix);
        }
    }
}
