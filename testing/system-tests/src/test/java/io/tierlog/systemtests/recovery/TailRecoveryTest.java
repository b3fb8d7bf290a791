package io.tierlog.systemtests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.CommandResult;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** SIGKILL and erasure of every broker under load, with stock clients and default settings. */
class TailRecoveryTest {
    private static final Duration RECOVERY_POINT = Duration.ofSeconds(2);
    private static final int PARTITION_COUNT = 3;
    private static final int MAX_RECORD_COUNT = 100_000;

    private record Acknowledgement(long offset, long timeNanos) {}

    @RegisterExtension
    final TestCluster cluster = new TestCluster().useLocalAcknowledgements().setControllerCount(1);

    private final Map<String, Acknowledgement> acknowledgements = new ConcurrentHashMap<>();
    private TestClients clients;

    @BeforeEach
    void createTopics() throws Exception {
        clients = cluster.start();
        clients.createTopic(new NewTopic("positions", PARTITION_COUNT, (short) 3));
        clients.createTopic(
                new NewTopic("invoices", PARTITION_COUNT, (short) 3).configs(Map.of("remote.ack.enable", "true")));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsAcknowledgedRecordsWhenEveryDiskIsLost(boolean withControllers) throws Exception {
        Map<TopicPartition, OffsetAndMetadata> commits =
                Map.of(new TopicPartition("positions", 0), new OffsetAndMetadata(7));
        clients.getAdmin().alterConsumerGroupOffsets("billing", commits).all().get();
        AtomicBoolean stopped = new AtomicBoolean();
        long killNanos;
        Set<String> earlyValues;
        try (var positionProducer = clients.createProducer(Map.of());
                var invoiceProducer = clients.createProducer(Map.of())) {
            CompletableFuture<Void> load = CompletableFuture.runAsync(() -> {
                for (int index = 0; index < MAX_RECORD_COUNT && !stopped.get(); index++) {
                    sendRecord(positionProducer, "positions", index);
                    sendRecord(invoiceProducer, "invoices", index);
                    LockSupport.parkNanos(1_000_000);
                }
            });
            Conditions.waitUntil("10,000 records are acknowledged", () -> acknowledgements.size() >= 10_000);
            killNanos = System.nanoTime();
            cluster.eraseNodes(cluster.listNodes(NodeName.Kind.BROKER));
            stopped.set(true);
            load.get();
            earlyValues = Set.copyOf(acknowledgements.keySet());
            if (withControllers) {
                cluster.eraseNodes(cluster.listNodes(NodeName.Kind.CONTROLLER));
                RecoveryData.restoreCluster(cluster).requireSuccess();
            }
            assertThat(RecoveryData.listSegmentKeys(cluster)).isEmpty();
            cluster.startNodes();
            Conditions.waitUntil(
                    "every partition is read-only",
                    () -> clients.fetchStatus().topics().stream()
                            .flatMap(topic -> topic.partitions().stream())
                            .allMatch(partition -> partition.metadata().readOnly()));

            CommandResult recovery = cluster.runCommand("partition", "recover", "--all", "--accept-data-loss")
                    .requireSuccess();

            assertThat(recovery.stderr()).contains("bucket: tail objects up to offset");
            assertThat(recovery.stdout()).contains("Partition positions-0 skips the offsets");
            // Closing the producers waits for the retries of the batches that were in flight.
        }

        Map<String, Long> offsetsByValue = readOffsetsByValue();
        acknowledgements.forEach((value, acknowledgement) -> {
            boolean mayBeLost = value.startsWith("positions")
                    && earlyValues.contains(value)
                    && killNanos - acknowledgement.timeNanos() < RECOVERY_POINT.toNanos();
            if (!mayBeLost) {
                assertThat(offsetsByValue.get(value)).as(value).isEqualTo(acknowledgement.offset());
            }
        });
        assertThat(clients.getAdmin()
                        .listConsumerGroupOffsets("billing")
                        .partitionsToOffsetAndMetadata()
                        .get())
                .isEqualTo(commits);
        cluster.runCommand("enable-deletion").requireSuccess();
        cluster.runCommand("flush").requireSuccess();
        Conditions.waitUntil(
                "only seals remain",
                () -> cluster.listObjects("tail/").stream().allMatch(object -> object.sizeBytes() == 0));
    }

    private void sendRecord(KafkaProducer<String, String> producer, String topic, int index) {
        String value = topic + "-" + index;
        producer.send(new ProducerRecord<>(topic, index % PARTITION_COUNT, null, value), (metadata, error) -> {
            if (error == null && metadata.hasOffset()) {
                acknowledgements.put(value, new Acknowledgement(metadata.offset(), System.nanoTime()));
            }
        });
    }

    private Map<String, Long> readOffsetsByValue() throws Exception {
        Map<String, Long> offsetsByValue = new HashMap<>();
        for (String topic : List.of("positions", "invoices")) {
            for (int index = 0; index < PARTITION_COUNT; index++) {
                for (var logRecord : clients.readPartition(new TopicPartition(topic, index))) {
                    assertThat(offsetsByValue.put(logRecord.value(), logRecord.offset()))
                            .as("an earlier offset of %s", logRecord.value())
                            .isNull();
                }
            }
        }
        return offsetsByValue;
    }
}
