package io.tierlog.systemtests.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tierlog.benchmark.compare.TestAuthority;
import io.tierlog.benchmark.load.LoadConfig;
import io.tierlog.benchmark.load.LoadGenerator;
import io.tierlog.benchmark.load.Workload;
import io.tierlog.cli.cluster.NodeDirectory;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.common.Endpoint;
import io.tierlog.common.config.ClusterSecret;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.common.config.SecurityConfig;
import io.tierlog.common.format.FeatureLevels;
import io.tierlog.runtime.security.ClientSettings;
import io.tierlog.server.operator.OperatorClient;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.SecuredCluster;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import io.tierlog.systemtests.protocol.RawConnection;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import javax.net.ssl.SSLSocket;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.SubscriptionPattern;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.quota.ClientQuotaFilter;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SecuredClusterTest {
    @RegisterExtension
    static final TestCluster CLUSTER =
            new TestCluster().setNodeSetting("shard.count", "2").setEnvironmentVariable("TIERLOG_LOG_LEVEL", "DEBUG");

    private static final NodeName BROKER = NodeName.nameBroker(1);

    private static SecuredCluster secured;

    @BeforeAll
    static void startCluster() throws Exception {
        secured = SecuredCluster.start(CLUSTER);
    }

    @AfterAll
    static void assertNoSecretLeaked() throws Exception {
        List<String> outputs = new ArrayList<>();
        for (NodeName node : CLUSTER.getLayout().listNodes()) {
            NodeDirectory directory = CLUSTER.getDirectory().getNode(node);
            outputs.add(Files.readString(directory.getLogFile()));
            outputs.add(
                    directory.findProcess().orElseThrow().info().commandLine().orElseThrow());
            Path privateDirectory = node.equals(NodeName.STORE)
                    ? CLUSTER.getDirectory().getObjectStoreDirectory()
                    : directory.getDataDirectory();
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(privateDirectory)))
                    .isEqualTo("rwx------");
        }
        outputs.add(secured.clients()
                .getAdmin()
                .describeConfigs(List.of(new ConfigResource(ConfigResource.Type.BROKER, "1")))
                .all()
                .get()
                .toString());
        outputs.add(fetchPage(BROKER, "/metrics", "admin:" + SecuredCluster.PASSWORD)
                .body());
        String nodePassword = new ClusterSecret(SecuredCluster.SECRET).deriveNodePassword();
        for (String text :
                List.of(SecuredCluster.SECRET, SecuredCluster.PASSWORD, nodePassword, "-----BEGIN", " ERROR ")) {
            assertThat(outputs.stream().flatMap(String::lines).filter(line -> line.contains(text)))
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512"})
    void acceptsOnlyTheRightPassword(String mechanism) throws Exception {
        for (String credentials :
                List.of("admin:" + SecuredCluster.PASSWORD, "admin:wrong", "nobody:" + SecuredCluster.PASSWORD)) {
            Map<String, String> settings = secured.createSettings(
                    credentials.split(":")[0], credentials.split(":")[1]);
            settings.put("sasl.mechanism", mechanism);
            if (mechanism.equals("PLAIN")) {
                settings.compute(
                        "sasl.jaas.config",
                        (_, text) -> text.replace("scram.ScramLoginModule", "plain.PlainLoginModule"));
            }
            try (TestClients clients = new TestClients(CLUSTER.getBootstrapServers(), settings)) {
                var nodes = clients.getAdmin().describeCluster().nodes();
                if (credentials.equals("admin:" + SecuredCluster.PASSWORD)) {
                    assertThat(nodes.get()).hasSize(3);
                } else {
                    assertThatThrownBy(nodes::get).hasCauseInstanceOf(SaslAuthenticationException.class);
                }
            }
        }
    }

    @Test
    void identifiesAClientByItsCertificate() throws Exception {
        TopicPartition partition = createTopic("depot");
        secured.allowOperation("CN=depot", AclOperation.WRITE, ResourceType.TOPIC, "depot");
        TestClients depot = secured.createClients(createCertificateSettings(secured.authority()));
        assertThat(depot.produceValues(partition, List.of("scan"))).containsExactly(0L);
        assertThatThrownBy(() -> depot.readValues(partition)).isInstanceOf(TopicAuthorizationException.class);

        // The second authority has the name of the first, so the client offers its certificate.
        TestAuthority impostor =
                new TestAuthority(CLUSTER.getDirectory().getPath().resolve("impostor/certificates"));
        OperatorClient client = new OperatorClient(CLUSTER.getBootstrapServers(), createCertificateSettings(impostor));
        assertThatThrownBy(() -> client.sendRequest(new OperatorRequest.DescribeCluster()))
                .isInstanceOf(IOException.class);
    }

    @Test
    void movesTlsConnectionsBetweenShardsWithoutChangingAByte() throws Exception {
        secured.clients().createTopic(new NewTopic("moves", 8, (short) 3));
        Random random = new Random(1);
        for (int index = 0; index < 8; index++) {
            List<String> values = IntStream.range(0, 60)
                    .mapToObj(count -> (count + ";").repeat(1 << random.nextInt(18)))
                    .toList();
            TopicPartition partition = new TopicPartition("moves", index);
            secured.clients().produceValues(partition, values);
            assertThat(secured.clients().readValues(partition).equals(values)).isTrue();
        }
        assertThat(sumMetric("client_connections_migrated_total")).isPositive();
    }

    @Test
    void appliesARevocationAndADeletionToOpenConnections() throws Exception {
        TopicPartition partition = createTopic("revoked");
        secured.clients().produceValues(partition, List.of("before"));
        AclBinding binding = secured.allowOperation("reader", AclOperation.READ, ResourceType.TOPIC, "revoked");
        secured.allowOperation("reader", AclOperation.DESCRIBE, ResourceType.TOPIC, "revoked");
        try (var consumer = secured.createUser("reader").createConsumer(Map.of("fetch.max.wait.ms", 20));
                RawConnection connection = secured.openConnection()) {
            assertThat(SecuredCluster.logIn(connection, "reader", SecuredCluster.PASSWORD))
                    .isEqualTo(Errors.NONE);
            consumer.assign(List.of(partition));
            consumer.seek(partition, 0);
            assertThat(consumer.poll(Conditions.TIMEOUT).count()).isOne();
            // Now the incremental fetches no longer name the partition.
            consumer.poll(Duration.ofMillis(300));
            secured.clients()
                    .getAdmin()
                    .deleteAcls(List.of(binding.toFilter()))
                    .all()
                    .get();
            assertThatThrownBy(() -> consumer.poll(Conditions.TIMEOUT)).isInstanceOf(TopicAuthorizationException.class);

            CLUSTER.runCommand("user", "delete", "--user=reader", "--node-config=" + getConfigFile())
                    .requireSuccess();
            secured.clients()
                    .getOperatorClient()
                    .sendRequest(CLUSTER.getLayout().getAddress(BROKER), new OperatorRequest.DescribeCluster());
            assertThatThrownBy(() -> connection.call(new MetadataRequestData(), 12))
                    .isInstanceOf(IOException.class);
        }
    }

    @Test
    void createsAUserFromTheNodeConfigurationAndRestrictsItsCommands() throws Exception {
        Path file = CLUSTER.getDirectory().getPath().resolve("viewer.properties");
        CLUSTER.runCommand(
                        "user",
                        "set",
                        "--user=viewer",
                        "--output=" + file,
                        "--ca-file=" + secured.authority().getAuthorityFile(),
                        "--node-config=" + getConfigFile())
                .requireSuccess();
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                .isEqualTo("rw-------");
        assertThat(CLUSTER.runCommand("status", "--command-config=" + file).stderr())
                .contains("lacks the permission DESCRIBE on the cluster");
        secured.allowOperation("viewer", AclOperation.DESCRIBE, ResourceType.CLUSTER, "kafka-cluster");
        CLUSTER.runCommand("status", "--command-config=" + file).requireSuccess();
        assertThat(CLUSTER.runCommand("user", "list", "--command-config=" + file)
                        .stdout())
                .contains("viewer");
        assertThat(CLUSTER.runCommand("enable-deletion", "--command-config=" + file)
                        .stderr())
                .contains("lacks the permission ALTER on the cluster");
        Path refusedFile = file.resolveSibling("refused.properties");
        assertThat(CLUSTER.runCommand(
                                "user", "set", "--user=admin", "--output=" + refusedFile, "--command-config=" + file)
                        .stderr())
                .contains("lacks the permission ALTER on the cluster");
        assertThat(refusedFile).doesNotExist();
    }

    @Test
    void reachesEveryBrokerWithTheConfigurationOfANodeThatHasItsOwnCertificate() throws Exception {
        SecurityConfig.TlsFiles files = secured.authority().issueCertificate("other-machine");
        String settings = Files.readString(getConfigFile()).replaceAll("(?m)^tls\\.(certificate|key)\\.file=.*", "")
                + "\ntls.certificate.file=%s\ntls.key.file=%s\n".formatted(files.certificateFile(), files.keyFile());
        Path file = secured.authority().replaceFile("other-machine.properties", settings);
        Conditions.waitUntil(
                "every broker answers",
                () -> !CLUSTER.runCommand("status", "--node-config=" + file)
                        .requireSuccess()
                        .stdout()
                        .contains("does not answer"));

        Path otherAuthority =
                new TestAuthority(CLUSTER.getDirectory().getPath().resolve("unrelated")).getAuthorityFile();
        secured.authority()
                .replaceFile(
                        "other-machine.properties",
                        settings.replaceAll("(?m)^tls\\.ca\\.file=.*", "") + "tls.ca.file=" + otherAuthority);
        assertThat(CLUSTER.runCommand("status", "--node-config=" + file).stderr())
                .contains("SSL handshake failed", "certification path");
    }

    @Test
    void matchesARegularExpressionOnlyWithTopicsThatTheUserMayDescribe() throws Exception {
        TopicPartition granted = createTopic("route-granted");
        TopicPartition withheld = createTopic("route-withheld");
        secured.allowOperation("router", AclOperation.READ, ResourceType.GROUP, "routes");
        secured.allowOperation("router", AclOperation.READ, ResourceType.TOPIC, granted.topic());
        try (var consumer = secured.createUser("router")
                .createConsumer(Map.of("group.id", "routes", "group.protocol", "consumer"))) {
            consumer.subscribe(new SubscriptionPattern("route-.*"));
            waitForAssignment(consumer, Set.of(granted));
            assertThat(secured.clients()
                            .getAdmin()
                            .describeConsumerGroups(List.of("routes"))
                            .all()
                            .get()
                            .get("routes")
                            .members())
                    .flatExtracting(
                            member -> member.targetAssignment().orElseThrow().topicPartitions())
                    .containsExactly(granted);
            secured.allowOperation("router", AclOperation.READ, ResourceType.TOPIC, withheld.topic());
            waitForAssignment(consumer, Set.of(granted, withheld));
        }
    }

    @Test
    void limitsProducersByUserAndConsumersByClientId() throws Exception {
        TopicPartition partition = createTopic("limited");
        TestClients user = secured.createUser("limited");
        secured.allowOperation("limited", AclOperation.WRITE, ResourceType.TOPIC, "limited");
        var userEntity = new ClientQuotaEntity(Map.of(ClientQuotaEntity.USER, "limited"));
        var clientEntity = new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, "replay"));
        var admin = secured.clients().getAdmin();
        admin.alterClientQuotas(List.of(
                        new ClientQuotaAlteration(
                                userEntity, List.of(new ClientQuotaAlteration.Op("producer_byte_rate", 100_000.0))),
                        new ClientQuotaAlteration(
                                clientEntity, List.of(new ClientQuotaAlteration.Op("consumer_byte_rate", 100_000.0)))))
                .all()
                .get();
        assertThat(admin.describeClientQuotas(ClientQuotaFilter.all())
                        .entities()
                        .get())
                .isEqualTo(Map.of(
                        userEntity,
                        Map.of("producer_byte_rate", 100_000.0),
                        clientEntity,
                        Map.of("consumer_byte_rate", 100_000.0)));
        // 600 KB take 6 s, less the burst of 1 s and the last request.
        List<String> values = Collections.nCopies(60, "x".repeat(10_000));
        Duration minimumDuration = Duration.ofMillis(3500);

        secured.clients().produceValues(createTopic("unlimited"), values);
        assertThat(secured.clients().readValues(new TopicPartition("unlimited", 0)))
                .hasSize(60);
        assertThat(sumMetric("client_quota_throttles_total")).isZero();

        long startNanos = System.nanoTime();
        assertThat(user.produceValues(partition, values)).hasSize(60);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(minimumDuration);
        double produceThrottleCount = sumMetric("client_quota_throttles_total");
        assertThat(produceThrottleCount).isPositive();

        try (var consumer = secured.clients().createConsumer(Map.of("client.id", "replay"))) {
            consumer.assign(List.of(partition));
            consumer.seek(partition, 0);
            startNanos = System.nanoTime();
            Conditions.waitUntil("the consumer has read everything", () -> {
                consumer.poll(Duration.ofMillis(100));
                return consumer.position(partition) == values.size();
            });
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(minimumDuration);
        }
        assertThat(sumMetric("client_quota_throttles_total")).isGreaterThan(produceThrottleCount);
    }

    @Test
    void appliesARotatedCertificateWithoutARestart() throws Exception {
        TopicPartition partition = createTopic("rotation");
        int clientPort = CLUSTER.getLayout().getAddress(BROKER).port();
        Certificate oldCertificate = fetchCertificate(clientPort);
        try (RawConnection openConnection = secured.openConnection();
                var producer = secured.clients().createProducer(Map.of())) {
            SecuredCluster.logIn(openConnection, "admin", SecuredCluster.PASSWORD);
            producer.send(new ProducerRecord<>("rotation", "before")).get();

            secured.authority()
                    .replaceFile(
                            "node.key",
                            Files.readString(secured.authority()
                                    .issueCertificate("other")
                                    .keyFile()));
            Conditions.waitUntil(
                    "the broker refuses the wrong key",
                    () -> Files.readString(
                                    CLUSTER.getDirectory().getNode(BROKER).getLogFile())
                            .contains("the key must belong"));
            assertThat(fetchCertificate(clientPort)).isEqualTo(oldCertificate);

            secured.authority().issueCertificate("node");
            for (int port : List.of(
                    clientPort, getHttpPort(BROKER), getHttpPort(CLUSTER.listNodes(NodeName.Kind.CONTROLLER)[0]))) {
                Conditions.waitUntil(
                        "port " + port + " has the new certificate",
                        () -> !fetchCertificate(port).equals(oldCertificate));
            }
            openConnection.call(new ApiVersionsRequestData(), 0);
            producer.send(new ProducerRecord<>("rotation", "after")).get();
        }
        // A restarted broker reaches the other nodes under their new certificates.
        CLUSTER.stopNodes(NodeName.nameBroker(2));
        CLUSTER.startNodes(NodeName.nameBroker(2));
        secured.clients().waitForFullIsr("rotation");
        assertThat(secured.clients().readValues(partition)).containsExactly("before", "after");
    }

    @Test
    void servesHttpOnlyToUsersWhoMayDescribeTheCluster() throws Exception {
        secured.createUser("guest");
        secured.createUser("prometheus");
        secured.allowOperation("prometheus", AclOperation.DESCRIBE, ResourceType.CLUSTER, "kafka-cluster");
        for (NodeName node : List.of(BROKER, CLUSTER.listNodes(NodeName.Kind.CONTROLLER)[0])) {
            Conditions.waitUntil(
                    "the user reads the metrics",
                    () -> fetchPage(node, "/metrics", "prometheus:" + SecuredCluster.PASSWORD)
                            .body()
                            .contains("tls_certificate_expiry"));
            assertThat(fetchPage(node, "/health", null).statusCode()).isEqualTo(200);
            for (String credentials :
                    Arrays.asList(null, "prometheus:", "prometheus:wrong", "guest:" + SecuredCluster.PASSWORD)) {
                for (String path : List.of("/metrics", "/", "/health/../metrics", "/unknown")) {
                    assertThat(fetchPage(node, path, credentials).statusCode()).isEqualTo(401);
                }
            }
        }
    }

    @Test
    void answersNoUnauthenticatedPeerOnAnyPort() throws Exception {
        byte[] handshakeAndFrame = ByteBuffer.allocate(100)
                .putInt(0x544C4E50)
                .putInt(FeatureLevels.SUPPORTED.encode())
                .putInt(0)
                .putInt(84)
                .array();
        for (NodeName node : CLUSTER.getLayout().listNodes()) {
            for (int port : node.equals(NodeName.STORE)
                    ? List.<Integer>of()
                    : CLUSTER.getLayout().listPorts(node)) {
                try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
                    socket.setSoTimeout((int) Conditions.TIMEOUT.toMillis());
                    socket.getOutputStream().write(handshakeAndFrame);
                    // At most a TLS alert.
                    assertThat(socket.getInputStream().read())
                            .as("port=%d", port)
                            .isIn(-1, 21);
                } catch (java.net.SocketException _) {
                    // A close with unread input is a reset.
                }
            }
        }
        Endpoint controller = CLUSTER.getLayout().getAddress(CLUSTER.listNodes(NodeName.Kind.CONTROLLER)[0]);
        assertThat(Programs.runTierlog("controller", "remove", "--id=2", "--controllers=" + controller)
                        .stderr())
                .contains("No controller answers");
        assertThat(Programs.runTierlog("controller", "list", "--config=" + getConfigFile())
                        .requireSuccess()
                        .stdout())
                .contains("LEADER")
                .doesNotContain("UNREACHABLE");
    }

    @Test
    void carriesTheFleetWorkload() throws Exception {
        LoadConfig config = new LoadConfig(CLUSTER.getBootstrapServers(), Workload.FLEET)
                .setPartitionCount(6)
                .setRate(500)
                .setProducerCount(100);
        secured.createSettings("admin", SecuredCluster.PASSWORD).forEach(config::setClientProperty);
        try (LoadGenerator load = LoadGenerator.start(config)) {
            load.waitForDeliveries(1000, Conditions.TIMEOUT);
            load.stop().requireVerified();
        }
    }

    private static TopicPartition createTopic(String name) throws Exception {
        secured.clients().createTopic(new NewTopic(name, 1, (short) 3));
        return new TopicPartition(name, 0);
    }

    private static void waitForAssignment(Consumer<?, ?> consumer, Set<TopicPartition> expected) throws Exception {
        Conditions.waitUntil("the assignment is " + expected, () -> {
            try {
                consumer.poll(Duration.ofMillis(100));
            } catch (TopicAuthorizationException _) {
                // A new ACL reaches the partition's leader and the coordinator at different times.
            }
            return consumer.assignment().equals(expected);
        });
    }

    private static Path getConfigFile() {
        return CLUSTER.getDirectory().getNode(BROKER).getConfigFile();
    }

    private static int getHttpPort(NodeName node) {
        return NodeConfig.load(CLUSTER.getDirectory().getNode(node).getConfigFile())
                .httpPort();
    }

    private static double sumMetric(String name) throws IOException {
        double sum = 0;
        for (NodeName broker : CLUSTER.listNodes(NodeName.Kind.BROKER)) {
            sum += secured.clients()
                    .getOperatorClient()
                    .sendRequest(CLUSTER.getLayout().getAddress(broker), new OperatorRequest.DescribeBroker())
                    .metrics()
                    .get(name);
        }
        return sum;
    }

    private static Map<String, String> createCertificateSettings(TestAuthority issuer) throws Exception {
        SecurityConfig.TlsFiles files = issuer.issueCertificate("depot");
        Map<String, String> settings = new HashMap<>(
                ClientSettings.createForAuthority(secured.authority().getAuthorityFile()));
        settings.putAll(Map.of(
                "security.protocol",
                "SSL",
                "ssl.keystore.type",
                "PEM",
                "ssl.keystore.certificate.chain",
                Files.readString(files.certificateFile()),
                "ssl.keystore.key",
                Files.readString(files.keyFile())));
        return settings;
    }

    private static Certificate fetchCertificate(int port) throws IOException {
        try (SSLSocket socket =
                (SSLSocket) secured.createTlsContext().getSocketFactory().createSocket("127.0.0.1", port)) {
            return socket.getSession().getPeerCertificates()[0];
        }
    }

    private static HttpResponse<String> fetchPage(NodeName node, String path, String credentials) throws Exception {
        HttpRequest.Builder request =
                HttpRequest.newBuilder(URI.create("https://127.0.0.1:" + getHttpPort(node) + path));
        if (credentials != null) {
            request.header(
                    "Authorization",
                    "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(StandardCharsets.UTF_8)));
        }
        try (HttpClient client =
                HttpClient.newBuilder().sslContext(secured.createTlsContext()).build()) {
            return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
        }
    }
}
