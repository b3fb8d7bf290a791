package io.tierlog.systemtests.protocol;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.simulatedio.ExpectedFailure;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Bursts with remote acknowledgements on a store that is slow but returns no error. */
class SlowStoreIssuesTest {
    private static final int RECORD_COUNT = 16;
    private static final int RANDOM_BYTES_PER_RECORD = 200_000;

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1).setBrokerCount(1);

    /** The store takes one record per second, so the whole burst fits into the producer's request timeout. */
    @Test
    void acknowledgesABurstThatTheStoreTakesWithinTheRequestTimeout() throws Exception {
        List<Future<?>> writes = sendBurst(cluster.start(), 60_000);

        writes.forEach(write -> assertThat(write).succeedsWithin(Conditions.TIMEOUT));
    }

    @Test
    @ExpectedFailure("A burst is appended even if the store cannot take it within the request timeout")
    void storesOnlyTheAcknowledgedRecordsOfABurstThatExceedsTheRequestTimeout() throws Exception {
        TestClients clients = cluster.start();
        List<Future<?>> writes = sendBurst(clients, 10_000);
        Conditions.waitUntil("every write has a result", () -> writes.stream().allMatch(Future::isDone));
        cluster.getStoreFaults().setRules();

        long acknowledgedCount = writes.stream()
                .filter(write -> write.state() == Future.State.SUCCESS)
                .count();
        long endOffset = clients.getOffset(new TopicPartition("events", 0), OffsetSpec.latest());

        assertThat(endOffset).isGreaterThanOrEqualTo(1 + acknowledgedCount);
        assertPromise(() -> assertThat(endOffset).isEqualTo(1 + acknowledgedCount));
    }

    private List<Future<?>> sendBurst(TestClients clients, int requestTimeoutMs) throws Exception {
        clients.createTopic(new NewTopic("events", 1, (short) 1).configs(Map.of("remote.ack.enable", "true")));
        var producer = cluster.addResource(clients.createProducer(Map.of(
                "enable.idempotence",
                false,
                "retries",
                0,
                "request.timeout.ms",
                requestTimeoutMs,
                "max.in.flight.requests.per.connection",
                RECORD_COUNT)));
        clients.produceValues(new TopicPartition("events", 0), List.of("first"));
        cluster.getStoreFaults().setRules(FaultRule.limitUploads(RANDOM_BYTES_PER_RECORD));

        Random random = new Random(1);
        List<Future<?>> writes = new ArrayList<>();
        for (int index = 0; index < RECORD_COUNT; index++) {
            byte[] value = new byte[RANDOM_BYTES_PER_RECORD];
            random.nextBytes(value);
            writes.add(producer.send(
                    new ProducerRecord<>("events", Base64.getEncoder().encodeToString(value))));
        }
        return writes;
    }
}
