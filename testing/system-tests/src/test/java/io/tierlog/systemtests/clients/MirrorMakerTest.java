package io.tierlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.Programs;
import io.tierlog.systemtests.harness.ServiceProcess;
import io.tierlog.systemtests.harness.TestClients;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** MirrorMaker 2 moves topics, their settings and a group's position from Apache Kafka, as docs/mirrormaker.md describes. */
@Tag("external")
class MirrorMakerTest extends ApplicationFixture {
    private static final int KAFKA_PORT_OFFSET = 195;
    private static final TopicPartition SCANS = new TopicPartition("scans", 0);
    private static final TopicPartition TRUCKS = new TopicPartition("trucks", 0);

    private final List<String> expectedValues = new ArrayList<>();
    private TestClients kafka;

    @Test
    @Timeout(value = 10, unit = TimeUnit.MINUTES)
    void movesTopicsAndGroupPositionsFromKafka() throws Exception {
        startKafka();
        cluster.start();
        kafka.getAdmin()
                .createTopics(List.of(
                        new NewTopic(SCANS.topic(), 1, (short) 1)
                                .configs(Map.of(
                                        "compression.type",
                                        "zstd",
                                        "remote.storage.enable",
                                        "false",
                                        "max.message.bytes",
                                        "4000000")),
                        new NewTopic(TRUCKS.topic(), 1, (short) 1).configs(Map.of("cleanup.policy", "compact"))))
                .all()
                .get();
        runWithFailures();
    }

    @Override
    ProcessBuilder createInstance(int instanceIndex) throws IOException {
        String manual = Files.readString(Programs.REPOSITORY_ROOT.resolve("docs/mirrormaker.md"));
        String documentedProperties = manual.split("```properties\n", -1)[1].split("```", -1)[0];
        return createProcess(
                "org.apache.kafka.connect.mirror.MirrorMaker",
                "mirror",
                documentedProperties + """
                kafka.bootstrap.servers=%s
                tierlog.bootstrap.servers=%s
                tierlog.plugin.discovery=service_load
                tierlog.offset.flush.interval.ms=500
                tierlog.scheduled.rebalance.max.delay.ms=0
                emit.checkpoints.interval.seconds=1
                sync.group.offsets.interval.seconds=1
                refresh.groups.interval.seconds=5
                """.formatted(getKafkaAddress(0), cluster.getBootstrapServers()));
    }

    @Override
    void writeInput() throws Exception {
        try (var producer = kafka.createProducer(Map.of("max.request.size", 4_000_000))) {
            // It exceeds a producer's default max.request.size.
            expectedValues.add("large".repeat(300_000));
            producer.send(new ProducerRecord<>(SCANS.topic(), expectedValues.getLast()));
            for (int index = 0; index < 300; index++) {
                expectedValues.add("scan " + expectedValues.size());
                producer.send(new ProducerRecord<>(SCANS.topic(), expectedValues.getLast()));
                producer.send(new ProducerRecord<>(TRUCKS.topic(), "truck", expectedValues.getLast()));
            }
        }
        kafka.getAdmin()
                .alterConsumerGroupOffsets("billing", Map.of(SCANS, new OffsetAndMetadata(expectedValues.size())))
                .all()
                .get();
    }

    @Override
    void checkOutput() throws Exception {
        TestClients clients = cluster.getClients();
        assertThat(clients.getAdmin().listTopics().names().get()).contains(SCANS.topic(), TRUCKS.topic());
        assertThat(clients.readValues(SCANS)).isEqualTo(expectedValues);
        assertThat(clients.getAdmin()
                        .describeProducers(List.of(SCANS))
                        .partitionResult(SCANS)
                        .get()
                        .activeProducers())
                .as("idempotent producers")
                .isNotEmpty();
        assertThat(clients.readValues(TRUCKS)).endsWith(expectedValues.getLast());
        assertThat(clients.getAdmin()
                        .listConsumerGroupOffsets("billing")
                        .partitionsToOffsetAndMetadata()
                        .get()
                        .get(SCANS)
                        .offset())
                .isEqualTo(expectedValues.size());
    }

    @Override
    void checkStoredState() throws Exception {
        Conditions.waitUntil(
                "the mirrored topic is compacted",
                () -> cluster.getClients().readValues(TRUCKS).size() == 1);
    }

    private String getKafkaAddress(int listenerIndex) {
        return "127.0.0.1:" + (cluster.getBasePort() + KAFKA_PORT_OFFSET + listenerIndex);
    }

    private void startKafka() throws Exception {
        ProcessBuilder server = createProcess(
                "kafka.Kafka", "kafka", """
                process.roles=broker,controller
                node.id=1
                listeners=PLAINTEXT://%1$s,CONTROLLER://%2$s
                controller.listener.names=CONTROLLER
                controller.quorum.voters=1@%2$s
                log.dirs=%3$s
                log.cleaner.dedupe.buffer.size=2097152
                offsets.topic.num.partitions=1
                offsets.topic.replication.factor=1
                """.formatted(getKafkaAddress(0), getKafkaAddress(1), resolvePath("kafka")));
        ProcessBuilder format = KafkaRelease.KAFKA_4.createJavaProcess("kafka.tools.StorageTool");
        format.command()
                .addAll(List.of(
                        "format",
                        "-t",
                        Uuid.randomUuid().toString(),
                        "-c",
                        server.command().getLast()));
        Programs.runProgram(format, "").requireSuccess();
        cluster.addResource(new ServiceProcess(server, resolvePath("kafka.log")));
        kafka = cluster.addResource(new TestClients(getKafkaAddress(0)));
    }
}
