package io.tierlog.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.cli.cluster.PortRange;
import io.tierlog.common.Endpoint;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.SecuredCluster;
import io.tierlog.systemtests.harness.ServiceProcess;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A secured cluster behind HAProxy, set up as in docs/load-balancer.md, with replication on addresses of its own. */
@Tag("external")
class LoadBalancerTest {
    private static final String PUBLIC_HOST = "localhost";
    private static final int BROKER_COUNT = 3;

    /** From the balancer's bootstrap port to the external listener of a broker. */
    private static final int BACKEND_PORT_OFFSET = 10;

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1);

    private int bootstrapPort;

    @Test
    void servesEachListenerItsOwnAddressesAcrossALeaderFailure() throws Exception {
        SecuredCluster secured = SecuredCluster.start(cluster);
        bootstrapPort = cluster.addResource(PortRange.reserveRange()).getBasePort();
        restartBrokersWithExternalListeners();
        startBalancer();
        TestClients devices = cluster.addResource(new TestClients(
                PUBLIC_HOST + ":" + bootstrapPort,
                secured.createSettings(SecuredCluster.SUPER_USER_NAME, SecuredCluster.PASSWORD)));
        RawTopic topic = RawTopic.create(devices, 1, Map.of());
        TopicPartition partition = new TopicPartition(topic.name(), 0);
        secured.clients().waitForFullIsr(topic.name());

        assertThat(listBrokers(devices))
                .containsExactlyInAnyOrder(getPublicAddress(1), getPublicAddress(2), getPublicAddress(3));
        assertThat(listBrokers(secured.clients())).contains(cluster.getLayout().getAddress(NodeName.nameBroker(1)));
        devices.produceValues(partition, List.of("before"));
        checkAddressesInResponses(secured, topic);
        cluster.killNodes(NodeName.nameBroker(1));
        devices.produceValues(partition, List.of("after"));

        List<String> values = new ArrayList<>();
        try (KafkaConsumer<String, String> consumer =
                devices.createConsumer(Map.of("group.id", "devices", "auto.offset.reset", "earliest"))) {
            consumer.subscribe(List.of(topic.name()));
            Conditions.waitUntil("the group has read both records", () -> {
                consumer.poll(Duration.ofMillis(200)).forEach(record -> values.add(record.value()));
                return values.size() >= 2;
            });
            consumer.commitSync();
        }
        assertThat(values).containsExactly("before", "after");
    }

    /** The private addresses are reachable in this test, so a client would not notice one in a response. */
    private void checkAddressesInResponses(SecuredCluster secured, RawTopic topic) throws Exception {
        try (RawConnection follower = new RawConnection(
                secured.createTlsContext().getSocketFactory().createSocket(PUBLIC_HOST, bootstrapPort + 2))) {
            assertThat(SecuredCluster.logIn(follower, SecuredCluster.SUPER_USER_NAME, SecuredCluster.PASSWORD))
                    .isEqualTo(Errors.NONE);

            MetadataResponseData metadata = follower.call(topic.createMetadata(), 12);
            assertThat(metadata.brokers())
                    .hasSize(BROKER_COUNT)
                    .allMatch(broker ->
                            new Endpoint(broker.host(), broker.port()).equals(getPublicAddress(broker.nodeId())));

            ProduceResponseData refusal = follower.call(topic.createProduce(0, RawTopic.createBatch("refused")), 13);
            assertThat(refusal.nodeEndpoints())
                    .extracting(leader -> new Endpoint(leader.host(), leader.port()))
                    .containsExactly(getPublicAddress(1));

            FetchResponseData redirection = follower.call(createFetchWithOldEpoch(topic), 17);
            assertThat(redirection.nodeEndpoints())
                    .extracting(leader -> new Endpoint(leader.host(), leader.port()))
                    .containsExactly(getPublicAddress(1));

            Conditions.waitUntil("the coordinator has its public address", () -> {
                FindCoordinatorResponseData coordinator =
                        follower.call(new FindCoordinatorRequestData().setKey("devices"), 3);
                return new Endpoint(coordinator.host(), coordinator.port())
                        .equals(getPublicAddress(coordinator.nodeId()));
            });
        }
    }

    private void restartBrokersWithExternalListeners() throws Exception {
        cluster.stopNodes(cluster.listNodes(NodeName.Kind.BROKER));
        for (int brokerId = 1; brokerId <= BROKER_COUNT; brokerId++) {
            Files.writeString(
                    cluster.getDirectory()
                            .getNode(NodeName.nameBroker(brokerId))
                            .getConfigFile(),
                    """

                    external.listen.address=127.0.0.1:%d
                    external.advertised.address=%s
                    replication.advertised.host=127.0.1.%d
                    """.formatted(bootstrapPort + BACKEND_PORT_OFFSET + brokerId, getPublicAddress(brokerId), brokerId),
                    StandardOpenOption.APPEND);
        }
        cluster.startNodes();
        int replicationPort =
                cluster.getLayout().listPorts(NodeName.nameBroker(1)).get(1);
        new Socket("127.0.1.1", replicationPort).close();
        assertThat(PortRange.isPortListening(replicationPort))
                .as("on the client host")
                .isFalse();
    }

    private void startBalancer() throws Exception {
        StringBuilder config = new StringBuilder("""
                global
                  maxconn 200
                  nbthread 1
                defaults
                  mode tcp
                  option redispatch
                  timeout connect 5s
                  timeout client 11m
                  timeout server 11m
                listen bootstrap
                  bind 127.0.0.1:%d
                """.formatted(bootstrapPort));
        for (int brokerId = 1; brokerId <= BROKER_COUNT; brokerId++) {
            int httpPort =
                    cluster.getLayout().listPorts(NodeName.nameBroker(brokerId)).getLast();
            config.append("  server broker-%d 127.0.0.1:%d check port %d check-ssl ca-file %s\n"
                    .formatted(brokerId, bootstrapPort + BACKEND_PORT_OFFSET + brokerId, httpPort, getAuthorityFile()));
        }
        config.append("  option httpchk GET /ready\n");
        for (int brokerId = 1; brokerId <= BROKER_COUNT; brokerId++) {
            config.append("listen broker-%d\n  bind 127.0.0.1:%d\n  server broker 127.0.0.1:%d\n"
                    .formatted(brokerId, bootstrapPort + brokerId, bootstrapPort + BACKEND_PORT_OFFSET + brokerId));
        }
        Path directory = cluster.getDirectory().getPath();
        Path configFile = Files.writeString(directory.resolve("haproxy.cfg"), config);
        cluster.addResource(new ServiceProcess(
                new ProcessBuilder(Programs.findProgram("haproxy"), "-db", "-f", configFile.toString()),
                directory.resolve("haproxy.log")));
        Conditions.waitUntil("HAProxy listens", () -> PortRange.isPortListening(bootstrapPort));
    }

    private Path getAuthorityFile() {
        return cluster.getDirectory().getPath().resolve("certificates/ca.pem");
    }

    private static FetchRequestData createFetchWithOldEpoch(RawTopic topic) {
        FetchRequestData request = topic.createFetch(0, 0);
        request.topics().getFirst().partitions().getFirst().setCurrentLeaderEpoch(0);
        return request;
    }

    private Endpoint getPublicAddress(int brokerId) {
        return new Endpoint(PUBLIC_HOST, bootstrapPort + brokerId);
    }

    private static List<Endpoint> listBrokers(TestClients clients) throws Exception {
        return clients.getAdmin().describeCluster().nodes().get().stream()
                .map(node -> new Endpoint(node.host(), node.port()))
                .toList();
    }
}
