package io.tierlog.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.server.status.ClusterStatus;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class SlowWritesTest {
    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1).setBrokerCount(1);

    @Test
    void namesASlowStoreAndAProducerWithOneRequestInFlight() throws Exception {
        TestClients clients = cluster.start();
        clients.createTopic(new NewTopic("events", 1, (short) 1));
        cluster.getStoreFaults()
                .setRules(FaultRule.addLatency(Duration.ofMillis(1100))
                        .withMethod("PUT")
                        .withUriPattern("/tail/"));

        var producer = clients.createProducer(
                Map.of("client.id", "a\nb", "batch.size", 1, "max.in.flight.requests.per.connection", 1));
        try {
            for (int index = 0; index < 200; index++) {
                producer.send(new ProducerRecord<>("events", "value"));
            }
            Conditions.waitUntil("both causes are found", () -> {
                ClusterStatus status = ClusterStatus.fetchStatus(clients.getOperatorClient());
                if (!status.problems().toString().contains("Broker 1 waits for a slow store")
                        || !status.slowdowns().toString().contains("'a?b' at 127.0.0.1")) {
                    throw new IllegalStateException(
                            "problems=%s, slowdowns=%s".formatted(status.problems(), status.slowdowns()));
                }
                return true;
            });

            Conditions.waitUntil(
                    "the command and the metrics have both",
                    () -> Stream.of("needs attention", "slow store", "max.in.flight.requests.per.connection=5")
                                    .allMatch(cluster.runCommand("status").stdout()::contains)
                            && Monitoring.getPath(cluster, NodeName.nameBroker(1), "/metrics")
                                    .body()
                                    .contains("tierlog_slow_writes{cause=\"store\"} 1"));
            assertThat(Monitoring.getPath(cluster, NodeName.nameBroker(1), "/status.json")
                            .body())
                    .contains("slow store");
        } finally {
            producer.close(Duration.ZERO);
        }
    }
}
