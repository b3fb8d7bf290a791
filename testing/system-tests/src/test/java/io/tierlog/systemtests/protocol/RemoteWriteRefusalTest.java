package io.tierlog.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** When writes with {@code remote.ack.enable} are refused, and with which error. */
class RemoteWriteRefusalTest {
    private static final Map<String, String> SETTINGS = Map.of("remote.ack.enable", "true");

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1).setBrokerCount(1);

    @Test
    void acceptsABurstWhileUploadsComplete() throws Exception {
        TestClients clients = cluster.start();
        clients.createTopic(new NewTopic("events", 1, (short) 1).configs(SETTINGS));
        List<KafkaProducer<String, String>> producers = new ArrayList<>();
        for (int index = 0; index < 6; index++) {
            var producer = clients.createProducer(
                    Map.of("enable.idempotence", false, "retries", 0, "max.in.flight.requests.per.connection", 16));
            producers.add(cluster.addResource(producer));
            producer.send(new ProducerRecord<>("events", "first")).get();
        }
        cluster.getStoreFaults().setRules(FaultRule.addLatency(Duration.ofMillis(200)));
        String value = "x".repeat(900_000);

        List<Future<?>> writes = new ArrayList<>();
        for (int index = 0; index < 14; index++) {
            producers.forEach(producer -> writes.add(producer.send(new ProducerRecord<>("events", value))));
        }

        assertThat(writes).allSatisfy(write -> assertThat(write).succeedsWithin(Conditions.TIMEOUT));
    }

    @Test
    void acknowledgesALargeObjectThatTakesLongerThanAStall() throws Exception {
        TestClients clients = cluster.start();
        clients.createTopic(new NewTopic("events", 1, (short) 1).configs(SETTINGS));
        var producer = cluster.addResource(clients.createProducer(Map.of("enable.idempotence", false, "retries", 0)));
        producer.send(new ProducerRecord<>("events", "first")).get();
        byte[] value = new byte[750_000];
        new Random(1).nextBytes(value);
        cluster.getStoreFaults()
                .setRules(FaultRule.addLatency(Duration.ofSeconds(6)).withUriPattern("/tail/"));

        assertThat(producer.send(
                        new ProducerRecord<>("events", Base64.getEncoder().encodeToString(value))))
                .succeedsWithin(Conditions.TIMEOUT);
    }

    @Test
    void refusesRetriesUntilAnExpiredBacklogIsStored() throws Exception {
        TestClients clients = cluster.start();
        RawTopic topic = new RawTopic("events", Uuid.ZERO_UUID);
        clients.createTopic(new NewTopic(topic.name(), 1, (short) 1).configs(SETTINGS));
        ProduceRequestData request = topic.createProduce(0, RawTopic.createBatch("x".repeat(900_000)))
                .setTimeoutMs(4000);

        try (RawConnection connection = new RawConnection(cluster.getLayout().getAddress(NodeName.nameBroker(1)))) {
            Conditions.waitUntil("writes are accepted", () -> sendRecord(connection, topic, 8) == Errors.NONE);
            cluster.getStoreFaults().setRules(FaultRule.injectFault(Fault.STALL).withUriPattern("/tail/"));
            connection.sendRequest(request, 8);
            connection.sendRequest(request, 8);
            for (int index = 0; index < 2; index++) {
                assertThat(RawTopic.getResult(connection.receiveResponse()).errorCode())
                        .isEqualTo(Errors.REQUEST_TIMED_OUT.code());
            }

            assertThat(sendRecord(connection, topic, 8)).isEqualTo(Errors.KAFKA_STORAGE_ERROR);

            cluster.getStoreFaults().setRules();
            Conditions.waitUntil("writes are accepted again", () -> sendRecord(connection, topic, 8) == Errors.NONE);
        }
    }

    @Test
    void refusesAnOldProduceVersionWithAnErrorThatItsClientsRetry() throws Exception {
        TestClients clients = cluster.start();
        RawTopic topic = new RawTopic("events", Uuid.ZERO_UUID);
        clients.createTopic(new NewTopic(topic.name(), 1, (short) 1).configs(SETTINGS));
        cluster.getStoreFaults().setRules(FaultRule.injectFault(Fault.RESET));

        try (RawConnection connection = new RawConnection(cluster.getLayout().getAddress(NodeName.nameBroker(1)))) {
            Conditions.waitUntil(
                    "writes are refused", () -> sendRecord(connection, topic, 8) == Errors.KAFKA_STORAGE_ERROR);

            assertThat(sendRecord(connection, topic, 7)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
        }
    }

    private static Errors sendRecord(RawConnection connection, RawTopic topic, int version) throws IOException {
        return Errors.forCode(
                RawTopic.getResult(connection.call(topic.createProduce(0, RawTopic.createBatch("value")), version))
                        .errorCode());
    }
}
