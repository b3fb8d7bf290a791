package io.tierlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import io.tierlog.systemtests.protocol.RawConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Idempotent stock producers keep running while the broker loses their state. */
@Tag("external")
class UnknownProducerTest {
    private static final List<ClientProgram> CLIENTS = List.of(
            ClientProgram.JAVA_4,
            ClientProgram.JAVA_3,
            ClientProgram.CONFLUENT_KAFKA,
            ClientProgram.KAFKAJS,
            ClientProgram.SARAMA);
    private static final int ROUND_RECORD_COUNT = 50;

    @RegisterExtension
    final TestCluster cluster = new TestCluster().setControllerCount(1);

    private final Map<ClientProgram, Process> producers = new EnumMap<>(ClientProgram.class);
    private TestClients clients;

    @Test
    void producersContinueInATopicThatWasCreatedAgain() throws Exception {
        startProducers();
        writeAndVerify(0, 0);

        clients.getAdmin()
                .deleteTopics(CLIENTS.stream().map(ClientProgram::name).toList())
                .all()
                .get();
        createTopics();

        writeAndVerify(1, 1);
        finishProducers();
    }

    @Test
    void producersContinueAfterTheirStateHasExpired() throws Exception {
        cluster.setNodeSetting("producer.id.expiration.ms", "2000");
        startProducers();
        writeAndVerify(0, 0);

        for (ClientProgram client : CLIENTS) {
            waitUntilProducersExpire(new TopicPartition(client.name(), 0));
        }

        writeAndVerify(0, 1);
        finishProducers();
    }

    private void startProducers() throws Exception {
        clients = cluster.start();
        createTopics();
        for (ClientProgram client : CLIENTS) {
            Process producer = client.createProcess(
                            "produce",
                            Map.of("bootstrap.servers", cluster.getBootstrapServers()),
                            Map.of("topic", client.name(), "codec", "none", "failover", true))
                    .redirectErrorStream(true)
                    .redirectOutput(getOutputFile(client).toFile())
                    .start();
            cluster.addResource(producer::destroyForcibly);
            producers.put(client, producer);
        }
    }

    private void createTopics() throws Exception {
        for (ClientProgram client : CLIENTS) {
            clients.createTopic(new NewTopic(client.name(), Map.of(0, List.of(1, 2, 3))));
        }
    }

    /** The lowest id counts as expired as soon as any producer has expired. Increasing sequences are never appended. */
    private void waitUntilProducersExpire(TopicPartition partition) throws Exception {
        AtomicInteger sequence = new AtomicInteger(1000);
        try (RawConnection connection = new RawConnection(cluster.getLayout().getAddress(NodeName.nameBroker(1)))) {
            Conditions.waitUntil("the producer of " + partition + " has expired", () -> {
                MemoryRecords batch = MemoryRecords.withIdempotentRecords(
                        Compression.NONE, 0, (short) 0, sequence.incrementAndGet(), new SimpleRecord(new byte[1]));
                ProduceRequestData request =
                        new ProduceRequestData().setAcks((short) -1).setTimeoutMs(60_000);
                request.topicData()
                        .add(new TopicProduceData()
                                .setName(partition.topic())
                                .setPartitionData(List.of(new PartitionProduceData().setRecords(batch))));
                ProduceResponseData response = connection.call(request, 9);
                return response.responses()
                        .iterator()
                        .next()
                        .partitionResponses()
                        .getFirst()
                        .errorMessage()
                        .contains("its state has expired");
            });
        }
    }

    /** Writes the records of {@code round}, and expects each topic to hold those from {@code firstRound} on, once and in order. */
    private void writeAndVerify(int firstRound, int round) throws Exception {
        List<String> expectedValues = IntStream.range(firstRound * ROUND_RECORD_COUNT, (round + 1) * ROUND_RECORD_COUNT)
                .mapToObj(index -> "value-" + index)
                .toList();
        for (Process producer : producers.values()) {
            for (String value :
                    expectedValues.subList(expectedValues.size() - ROUND_RECORD_COUNT, expectedValues.size())) {
                producer.outputWriter().write(System.currentTimeMillis() + " key " + value + "\n");
                producer.outputWriter().flush();
            }
        }
        for (ClientProgram client : CLIENTS) {
            TopicPartition partition = new TopicPartition(client.name(), 0);
            Conditions.waitUntil(
                    client + " has written its records",
                    () -> !producers.get(client).isAlive()
                            || clients.getOffset(partition, OffsetSpec.latest())
                                            - clients.getOffset(partition, OffsetSpec.earliest())
                                    >= expectedValues.size());
            assertThat(clients.readValues(partition))
                    .as("%s, which printed: %s", client, Files.readString(getOutputFile(client)))
                    .isEqualTo(expectedValues);
        }
    }

    private void finishProducers() throws Exception {
        for (ClientProgram client : CLIENTS) {
            Process producer = producers.get(client);
            producer.outputWriter().close();
            assertThat(producer.waitFor(Conditions.TIMEOUT)).isTrue();
            assertThat(producer.exitValue())
                    .as("%s, which printed: %s", client, Files.readString(getOutputFile(client)))
                    .isZero();
        }
    }

    private Path getOutputFile(ClientProgram client) {
        return cluster.getDirectory().getPath().resolve(client + ".out");
    }
}
