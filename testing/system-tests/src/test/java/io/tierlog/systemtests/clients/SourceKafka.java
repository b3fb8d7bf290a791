package io.tierlog.systemtests.clients;

import io.tierlog.benchmark.compare.TestAuthority;
import io.tierlog.common.config.SecurityConfig;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.ServiceProcess;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Utils;

/** Two brokers of Apache Kafka, on spare ports of a test cluster. Broker 1 is the controller too. Links use the SASL_SSL listeners. */
final class SourceKafka {
    static final String PASSWORD = "source-secret-5f3a9c";
    private static final int FIRST_PORT_OFFSET = 192;

    private final TestCluster cluster;
    private final Path directory;
    private final Map<Integer, ServiceProcess> processes = new HashMap<>();
    private final TestAuthority authority;
    private final TestClients clients;

    SourceKafka(TestCluster cluster) throws Exception {
        this.cluster = cluster;
        this.directory =
                Files.createDirectories(cluster.getDirectory().getPath().resolve("source"));
        this.authority = new TestAuthority(directory.resolve("certificates"));
        SecurityConfig.TlsFiles files = authority.issueCertificate("kafka");
        Path keyStore = Files.writeString(
                directory.resolve("key.pem"),
                Files.readString(files.keyFile()) + Files.readString(files.certificateFile()));
        String clusterId = Uuid.randomUuid().toString();
        for (int nodeId = 1; nodeId <= 2; nodeId++) {
            Files.writeString(getConfigFile(nodeId), """
                    process.roles=%s
                    node.id=%d
                    listeners=PLAINTEXT://%s,SASL_SSL://%s%s
                    listener.security.protocol.map=PLAINTEXT:PLAINTEXT,SASL_SSL:SASL_SSL,CONTROLLER:PLAINTEXT
                    controller.listener.names=CONTROLLER
                    controller.quorum.voters=1@%s
                    log.dirs=%s
                    ssl.keystore.type=PEM
                    ssl.keystore.location=%s
                    sasl.enabled.mechanisms=PLAIN
                    listener.name.sasl_ssl.plain.sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required user_link="%s";
                    auto.create.topics.enable=false
                    log.cleaner.dedupe.buffer.size=2097152
                    log.cleaner.backoff.ms=100
                    log.index.size.max.bytes=65536
                    offsets.topic.num.partitions=1
                    offsets.topic.replication.factor=2
                    transaction.state.log.num.partitions=1
                    transaction.state.log.replication.factor=2
                    transaction.state.log.min.isr=1
                    """.formatted(
                            nodeId == 1 ? "broker,controller" : "broker",
                            nodeId,
                            getAddress(nodeId),
                            getAddress(nodeId + 2),
                            nodeId == 1 ? ",CONTROLLER://" + getAddress(0) : "",
                            getAddress(0),
                            getDataDirectory(nodeId),
                            keyStore,
                            PASSWORD));
            ProcessBuilder format = KafkaRelease.KAFKA_4.createJavaProcess("kafka.tools.StorageTool");
            format.command()
                    .addAll(List.of(
                            "format",
                            "--cluster-id=" + clusterId,
                            "-c",
                            getConfigFile(nodeId).toString()));
            Programs.runProgram(format, "").requireSuccess();
            startBroker(nodeId);
        }
        this.clients = cluster.addResource(new TestClients(getAddress(1)));
        Conditions.waitUntil(
                "Kafka has two brokers",
                () -> clients.getAdmin().describeCluster().nodes().get().size() == 2);
    }

    TestClients getClients() {
        return clients;
    }

    /** Returns the options of {@code link create} that name this cluster. */
    List<String> createLinkOptions(String password) throws IOException {
        Path file = Files.writeString(
                directory.resolve("client.properties"), """
                security.protocol=SASL_SSL
                sasl.mechanism=PLAIN
                sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required username="link" password="%s";
                ssl.truststore.type=PEM
                ssl.truststore.location=%s
                client.id=ignored
                """.formatted(password, authority.getAuthorityFile()));
        return List.of("--source-bootstrap-server=" + getAddress(3), "--source-config=" + file);
    }

    void startBroker(int nodeId) throws IOException {
        ProcessBuilder server = KafkaRelease.KAFKA_4.createJavaProcess("kafka.Kafka");
        server.command().add(getConfigFile(nodeId).toString());
        processes.put(
                nodeId,
                cluster.addResource(new ServiceProcess(server, directory.resolve("kafka-%d.log".formatted(nodeId)))));
    }

    /** Restarts broker 2 without the records of {@code partition}, which moves its other leaderships to broker 1. */
    void restartWithoutRecords(TopicPartition partition) throws Exception {
        Process process = processes.get(2).getProcess();
        process.destroy();
        process.waitFor();
        Utils.delete(getDataDirectory(2).resolve(partition.toString()).toFile());
        startBroker(2);
    }

    private String getAddress(int index) {
        return "127.0.0.1:" + (cluster.getBasePort() + FIRST_PORT_OFFSET + index);
    }

    private Path getConfigFile(int nodeId) {
        return directory.resolve("kafka-%d.properties".formatted(nodeId));
    }

    private Path getDataDirectory(int nodeId) {
        return directory.resolve("data").resolve("kafka-" + nodeId).toAbsolutePath();
    }
}
