package io.tierlog.systemtests.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.ThreadReference;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.AttachingConnector;
import io.tierlog.cli.cluster.ClusterLayout;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.cli.node.JvmOptions;
import io.tierlog.common.Endpoint;
import io.tierlog.systemtests.clients.ClientProgram;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.ServiceProcess;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import io.tierlog.systemtests.operations.Monitoring;
import io.tierlog.systemtests.protocol.RawConnection;
import java.io.EOFException;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.UnaryOperator;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ElectionNotNeededException;
import org.apache.kafka.common.errors.PreferredLeaderNotAvailableException;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Failures of broker 1 that leave its process running. The simulator checks how soon the cluster reacts to them. */
class PartialFailureTest {
    private static final Logger LOG = LoggerFactory.getLogger(PartialFailureTest.class);
    private static final NodeName BROKER = NodeName.nameBroker(1);
    private static final NodeName[] OTHER_BROKERS = {NodeName.nameBroker(2), NodeName.nameBroker(3)};
    private static final TopicPartition LED = new TopicPartition("events", 0);
    private static final TopicPartition FOLLOWED = new TopicPartition("events", 1);

    /** The ports of the cluster's reserved range from this one on belong to no node. */
    private static final int SPARE_PORT_OFFSET = 196;

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1);

    private TestClients clients;

    @BeforeEach
    void startCluster() throws Exception {
        clients = cluster.start();
        clients.createTopic(new NewTopic(LED.topic(), Map.of(0, List.of(1, 2, 3), 1, List.of(2, 1, 3))));
    }

    @Test
    void movesLeadershipAwayFromABlockedShardAndFailsReadiness() throws Exception {
        int debugPort = cluster.getBasePort() + SPARE_PORT_OFFSET;
        cluster.setEnvironmentVariable(
                JvmOptions.EXTRA_OPTIONS_VARIABLE,
                TestCluster.NODE_ENVIRONMENT.get(JvmOptions.EXTRA_OPTIONS_VARIABLE)
                        + " -agentlib:jdwp=transport=dt_socket,server=y,suspend=n,quiet=y,address=127.0.0.1:"
                        + debugPort);
        restartBroker(UnaryOperator.identity());
        VirtualMachine process = attachDebugger(debugPort);
        ThreadReference shard = process.allThreads().stream()
                .filter(thread -> thread.name().contains("shard-0"))
                .findFirst()
                .orElseThrow();

        try (TestClients healthy =
                new TestClients(cluster.getLayout().getAddress(OTHER_BROKERS[0]).toString())) {
            Conditions.waitUntil(
                    "broker 1 leads", () -> healthy.describePartition(LED).leaderId() == 1);
            Path logFile = cluster.getDirectory().getNode(OTHER_BROKERS[0]).getLogFile();
            // The restart has logged the same change.
            int logLength = Files.readString(logFile).length();
            shard.suspend();
            long startNanos = System.nanoTime();
            Conditions.waitUntil(
                    "another broker leads", () -> healthy.describePartition(LED).leaderId() != 1);
            // The simulator checks the limit of 2 s, which a loaded machine can exceed.
            LOG.info("The leadership moved after {} ms", (System.nanoTime() - startNanos) / 1_000_000);
            waitForReadiness(503, "blocked");
            Conditions.waitUntil(
                    "broker 2 logs the ISR change",
                    () -> Files.readString(logFile)
                            .substring(logLength)
                            .contains("The ISR changed from [1, 2, 3] to [2, 3]"));
            assertThat(healthy.produceValues(LED, List.of("value"))).containsExactly(0L);
        }
        process.dispose();
        clients.waitForFullIsr(LED.topic());
        waitForReadiness(200, "");
    }

    @Test
    void reportsAnUnreachableReplicationPortAndWithholdsLeadership() throws Exception {
        List<LossyRelay> relays = new ArrayList<>();
        for (int port : cluster.getLayout().listPorts(BROKER).subList(0, 2)) {
            relays.add(cluster.addResource(
                    new LossyRelay(new Endpoint("127.0.0.2", port), new Endpoint(ClusterLayout.HOST, port))));
        }
        restartBroker(settings -> settings + "\nadvertised.host=127.0.0.2\n");

        relays.getLast().setRefusing(true);

        waitForReadiness(503, "replication port");
        waitForLog(OTHER_BROKERS[0], "of brokerId=1 is unreachable");
        Conditions.waitUntil(
                "status names the port",
                () -> cluster.runCommand("status")
                        .stdout()
                        .contains("The replication port of broker 1 is unreachable from the brokers [2, 3]"));
        clients.produceValues(LED, List.of("value"));
        clients.waitForFullIsr(LED.topic());
        assertThatThrownBy(this::electPreferredLeader).hasCauseInstanceOf(PreferredLeaderNotAvailableException.class);

        relays.getLast().setRefusing(false);
        waitForReadiness(200, "");
        Conditions.waitUntil(
                "broker 1 leads again", () -> clients.describePartition(LED).leaderId() == 1);
    }

    @Test
    void movesClientsOffALeaderAndFollowerThatIsCutOff() throws Exception {
        LossyRelay relay = relayControllerConnection();
        Map<String, Object> settings = Map.of(
                "bootstrap.servers", cluster.getLayout().getAddress(BROKER).toString(), "client.rack", "remote");
        try (var producer = clients.createProducer(
                        Map.of("bootstrap.servers", settings.get("bootstrap.servers"), "acks", "1"));
                var leaderReader = clients.createConsumer(settings);
                var followerReader = clients.createConsumer(settings)) {
            Map<TopicPartition, KafkaConsumer<String, String>> readers =
                    Map.of(LED, leaderReader, FOLLOWED, followerReader);
            for (var reader : readers.entrySet()) {
                producer.send(new ProducerRecord<>(LED.topic(), reader.getKey().partition(), null, "before"))
                        .get();
                reader.getValue().assign(List.of(reader.getKey()));
                reader.getValue().seek(reader.getKey(), 0);
                assertThat(pollValue(reader.getValue())).isEqualTo("before");
            }

            cutOffBroker(relay);
            waitForReadiness(503, "reaches neither");

            for (var reader : readers.entrySet()) {
                producer.send(new ProducerRecord<>(LED.topic(), reader.getKey().partition(), null, "after"))
                        .get();
                assertThat(pollValue(reader.getValue())).isEqualTo("after");
            }
        }
    }

    @Test
    void closesTheCoordinatorConnectionsOfABrokerThatIsCutOff() throws Exception {
        cutOffBroker(relayControllerConnection());
        waitForReadiness(503, "reaches neither");

        for (ApiMessage request : List.of(
                new OffsetCommitRequestData().setGroupId("billing"),
                new EndTxnRequestData().setTransactionalId("billing"),
                new InitProducerIdRequestData().setTransactionalId(null))) {
            Conditions.waitUntil("broker 1 closes the connection at " + request, Duration.ofSeconds(40), () -> {
                try (RawConnection connection =
                        new RawConnection(cluster.getLayout().getAddress(BROKER))) {
                    return catchThrowable(() -> connection.call(request, 3)) instanceof EOFException;
                }
            });
        }
    }

    @Test
    @Tag("external")
    void movesTheGroupMembersOfEveryClientOffABrokerThatIsCutOff(@TempDir Path outputDirectory) throws Exception {
        LossyRelay relay = relayControllerConnection();
        produceKeyedValue(clients, "before");
        List<Path> outputFiles = new ArrayList<>();
        for (ClientProgram client : ClientProgram.values()) {
            Path outputFile = outputDirectory.resolve(client.name());
            ProcessBuilder member = client.createProcess(
                            "group",
                            Map.of("bootstrap.servers", cluster.getBootstrapServers()),
                            Map.of(
                                    "topic",
                                    LED.topic(),
                                    "group",
                                    client,
                                    "protocol",
                                    client.listGroupProtocols().getLast(),
                                    "count",
                                    Integer.MAX_VALUE))
                    .redirectErrorStream(true)
                    .redirectOutput(outputFile.toFile());
            cluster.addResource(new ServiceProcess(member));
            outputFiles.add(outputFile);
        }
        waitForOutput(outputFiles, "key before");

        cutOffBroker(relay);

        try (TestClients healthy =
                new TestClients(cluster.getLayout().getAddress(OTHER_BROKERS[0]).toString())) {
            produceKeyedValue(healthy, "after");
        }
        waitForOutput(outputFiles, "key after");
    }

    private static void produceKeyedValue(TestClients source, String value) throws Exception {
        try (var producer = source.createProducer(Map.of())) {
            producer.send(new ProducerRecord<>(LED.topic(), LED.partition(), "key", value))
                    .get();
        }
    }

    private static void waitForOutput(Collection<Path> files, String text) throws Exception {
        for (Path file : files) {
            Conditions.waitUntil(
                    file + " contains " + text, () -> Files.readString(file).contains(text));
        }
    }

    /** Restarts broker 1 in its own rack, with a relay in place of the controller's address. */
    private LossyRelay relayControllerConnection() throws Exception {
        Endpoint controller = cluster.getLayout().getAddress(NodeName.nameController(1));
        LossyRelay relay = cluster.addResource(new LossyRelay(controller));
        restartBroker(settings -> settings.replace("@" + controller, "@" + relay.getAddress()) + "\nrack=remote\n");
        return relay;
    }

    /** Broker 1 keeps the old replication ports of the others, and they never connect to a fenced broker. */
    private void cutOffBroker(LossyRelay controllerRelay) throws Exception {
        controllerRelay.setRefusing(true);
        cluster.killNodes(OTHER_BROKERS);
        for (int index = 0; index < OTHER_BROKERS.length; index++) {
            String setting = "\nreplication.port=" + (cluster.getBasePort() + SPARE_PORT_OFFSET + index);
            editSettings(OTHER_BROKERS[index], text -> text + setting);
        }
        cluster.startNodes(OTHER_BROKERS);
    }

    private void restartBroker(UnaryOperator<String> settingsChange) throws Exception {
        cluster.stopNodes(BROKER);
        editSettings(BROKER, settingsChange);
        cluster.startNodes(BROKER);
        clients.waitForFullIsr(LED.topic());
        Conditions.waitUntil("broker 1 leads", () -> {
            electPreferredLeader();
            return clients.describePartition(LED).leaderId() == 1;
        });
    }

    private void electPreferredLeader() throws Exception {
        Optional<Throwable> failure = clients.getAdmin()
                .electLeaders(ElectionType.PREFERRED, Set.of(LED))
                .partitions()
                .get()
                .get(LED);
        if (failure.isPresent() && !(failure.get() instanceof ElectionNotNeededException)) {
            throw new ExecutionException(failure.get());
        }
    }

    private void editSettings(NodeName node, UnaryOperator<String> change) throws IOException {
        Path file = cluster.getDirectory().getNode(node).getConfigFile();
        Files.writeString(file, change.apply(Files.readString(file)));
    }

    private void waitForReadiness(int expectedStatus, String expectedText) throws Exception {
        Conditions.waitUntil("/ready answers " + expectedStatus + " " + expectedText, () -> {
            HttpResponse<String> response = Monitoring.getPath(cluster, BROKER, "/ready");
            return response.statusCode() == expectedStatus && response.body().contains(expectedText);
        });
    }

    private void waitForLog(NodeName node, String text) throws Exception {
        waitForOutput(List.of(cluster.getDirectory().getNode(node).getLogFile()), text);
    }

    private static String pollValue(KafkaConsumer<String, String> consumer) {
        return assertThat(consumer.poll(Conditions.TIMEOUT))
                .hasSize(1)
                .actual()
                .iterator()
                .next()
                .value();
    }

    private static VirtualMachine attachDebugger(int port) throws Exception {
        AttachingConnector connector = Bootstrap.virtualMachineManager().attachingConnectors().stream()
                .filter(candidate -> candidate.transport().name().equals("dt_socket"))
                .findFirst()
                .orElseThrow();
        var arguments = connector.defaultArguments();
        arguments.get("hostname").setValue(ClusterLayout.HOST);
        arguments.get("port").setValue(Integer.toString(port));
        return connector.attach(arguments);
    }
}
