package io.tierlog.systemtests.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Four heavy producers and a small one share a broker, whose store needs over 90 s for the records of the heavy ones. */
class LimitedStoreTest {
    private static final String HEAVY_TOPIC = "heavy";
    private static final TopicPartition SMALL = new TopicPartition("small", 0);
    private static final int STORE_BYTES_PER_SECOND = 400_000;
    private static final int HEAVY_PRODUCER_COUNT = 4;
    private static final int RECORDS_PER_HEAVY_PRODUCER = 125;
    private static final int RANDOM_BYTES_PER_RECORD = 75_000;

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1).setBrokerCount(1);

    private record HeavyClient(
            TopicPartition partition, Producer<String, String> producer, List<Future<RecordMetadata>> writes) {}

    @Test
    void throttlesOnlyTheHeavyProducersAndKeepsEveryAcknowledgedRecord() throws Exception {
        TestClients clients = cluster.start();
        clients.createTopic(new NewTopic(HEAVY_TOPIC, HEAVY_PRODUCER_COUNT, (short) 1)
                .configs(Map.of("segment.bytes", "262144", "local.retention.ms", "1")));
        clients.createTopic(new NewTopic(SMALL.topic(), 1, (short) 1));
        var smallProducer = cluster.addResource(clients.createProducer(Map.of()));
        List<String> smallValues =
                IntStream.range(0, 60).mapToObj(Integer::toString).toList();
        // The broker recognizes a limit by comparing with the delay of these writes.
        sendInSequence(smallProducer, smallValues.subList(0, 50));
        cluster.getStoreFaults().setRules(FaultRule.limitUploads(STORE_BYTES_PER_SECOND));

        List<HeavyClient> heavyClients = IntStream.range(0, HEAVY_PRODUCER_COUNT)
                .mapToObj(index -> startHeavyClient(clients, index))
                .toList();
        Conditions.waitUntil(
                "every heavy producer is throttled",
                () -> heavyClients.stream().allMatch(client -> getMaxThrottleMs(client.producer()) > 0));
        sendInSequence(smallProducer, smallValues.subList(50, smallValues.size()));
        assertThat(heavyClients).anyMatch(client -> !client.writes().getLast().isDone());
        assertThat(getMaxThrottleMs(smallProducer)).isZero();

        for (HeavyClient client : heavyClients) {
            client.producer().close(Duration.ZERO);
            assertThat(clients.getOffset(client.partition(), OffsetSpec.earliestLocal()))
                    .isLessThanOrEqualTo(
                            clients.describePartition(client.partition()).remoteEndOffset());
        }
        cluster.eraseNodes(NodeName.nameBroker(1));
        cluster.getStoreFaults().setRules();
        cluster.startNodes();
        Conditions.waitUntil(
                "the partitions are recovered",
                () -> cluster.runCommand("partition", "recover", "--all", "--accept-data-loss")
                                        .exitCode()
                                == 0
                        && clients
                                .getOperatorClient()
                                .sendRequest(new OperatorRequest.DescribeCluster())
                                .topics()
                                .stream()
                                .flatMap(topic -> topic.partitions().stream())
                                .allMatch(partition -> partition.leaderId() >= 0 && !partition.readOnly()));

        assertThat(clients.readValues(SMALL)).isEqualTo(smallValues);
        for (HeavyClient client : heavyClients) {
            int acknowledgedCount = (int) client.writes().stream()
                    .filter(write -> write.state() == Future.State.SUCCESS)
                    .count();
            // Hashes keep the message of a failure short.
            assertThat(clients.readValues(client.partition()).stream()
                            .limit(acknowledgedCount)
                            .map(String::hashCode))
                    .isEqualTo(IntStream.range(0, acknowledgedCount)
                            .mapToObj(index -> createHeavyValue(index).hashCode())
                            .toList());
        }
    }

    private HeavyClient startHeavyClient(TestClients clients, int partitionIndex) {
        var producer = cluster.addResource(clients.createProducer(Map.of("request.timeout.ms", 60_000)));
        return new HeavyClient(
                new TopicPartition(HEAVY_TOPIC, partitionIndex),
                producer,
                IntStream.range(0, RECORDS_PER_HEAVY_PRODUCER)
                        .mapToObj(index -> producer.send(
                                new ProducerRecord<>(HEAVY_TOPIC, partitionIndex, null, createHeavyValue(index))))
                        .toList());
    }

    private static void sendInSequence(Producer<String, String> producer, List<String> values) throws Exception {
        for (String value : values) {
            producer.send(new ProducerRecord<>(SMALL.topic(), value)).get();
        }
    }

    private static String createHeavyValue(int index) {
        byte[] value = new byte[RANDOM_BYTES_PER_RECORD];
        new Random(index).nextBytes(value);
        return Base64.getEncoder().encodeToString(value);
    }

    private static double getMaxThrottleMs(Producer<?, ?> producer) {
        return producer.metrics().values().stream()
                .filter(metric -> metric.metricName().name().equals("produce-throttle-time-max"))
                .mapToDouble(metric -> (double) metric.metricValue())
                .findFirst()
                .orElseThrow();
    }
}
