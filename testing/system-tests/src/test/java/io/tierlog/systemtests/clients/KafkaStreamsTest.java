package io.tierlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stateful Kafka Streams job with a repartition topic, a RocksDB store and a compacted changelog. */
@Tag("external")
class KafkaStreamsTest extends ApplicationFixture {
    private static final int TRUCK_COUNT = 50;
    private static final int REPORTS_PER_INPUT = 20;
    private static final TopicPartition OUTPUT = new TopicPartition("latest", 0);

    private String guarantee;
    private int reportCount;

    @ParameterizedTest
    @ValueSource(strings = {"at_least_once", "exactly_once_v2"})
    @Timeout(value = 10, unit = TimeUnit.MINUTES)
    void keepsTheLatestPositionOfEachTruck(String processingGuarantee) throws Exception {
        guarantee = processingGuarantee;
        TestClients clients = cluster.start();
        clients.createTopic(new NewTopic("positions", 3, (short) 3));
        clients.createTopic(new NewTopic(OUTPUT.topic(), 1, (short) 3).configs(Map.of("cleanup.policy", "compact")));
        runWithFailures();
    }

    @Override
    ProcessBuilder createInstance(int instanceIndex) throws IOException {
        return createProcess("src/test/resources/applications/LatestPositions.java", "streams", """
                application.id=dispatch
                bootstrap.servers=%s
                processing.guarantee=%s
                state.dir=%s
                default.key.serde=org.apache.kafka.common.serialization.Serdes$StringSerde
                default.value.serde=org.apache.kafka.common.serialization.Serdes$StringSerde
                commit.interval.ms=200
                repartition.purge.interval.ms=500
                session.timeout.ms=6000
                heartbeat.interval.ms=1000
                topic.segment.ms=1000
                topic.min.cleanable.dirty.ratio=0
                """.formatted(
                        cluster.getBootstrapServers(), guarantee, resolvePath("state-" + instanceIndex)));
    }

    @Override
    void writeInput() throws IOException {
        try (var producer = cluster.getClients().createProducer(Map.of())) {
            for (int index = 0; index < REPORTS_PER_INPUT; index++) {
                reportCount++;
                for (int truck = 0; truck < TRUCK_COUNT; truck++) {
                    producer.send(new ProducerRecord<>(
                            "positions", "gateway-" + truck % 7, "truck-%d km-%d".formatted(truck, reportCount)));
                }
            }
        }
    }

    /** No instance crashes, so the counts are exact under both guarantees; a lost state would restart them at 1. */
    @Override
    void checkOutput() throws IOException {
        Map<String, String> stateByTruck = new HashMap<>();
        try (var consumer = cluster.getClients().createConsumer(Map.of("isolation.level", "read_committed"))) {
            consumer.assign(List.of(OUTPUT));
            consumer.seekToBeginning(List.of(OUTPUT));
            long endOffset = consumer.endOffsets(List.of(OUTPUT)).get(OUTPUT);
            while (consumer.position(OUTPUT) < endOffset) {
                consumer.poll(Duration.ofMillis(200)).forEach(record -> stateByTruck.put(record.key(), record.value()));
            }
        }
        assertThat(stateByTruck.values())
                .hasSize(TRUCK_COUNT)
                .containsOnly("km-%d %d".formatted(reportCount, reportCount));
    }

    @Override
    void checkStoredState() throws Exception {
        TestClients clients = cluster.getClients();
        Conditions.waitUntil("the changelog has one record for each truck", () -> {
            int recordCount = 0;
            for (int index = 0; index < 3; index++) {
                recordCount += clients.readPartition(new TopicPartition("dispatch-trucks-changelog", index))
                        .size();
            }
            return recordCount == TRUCK_COUNT;
        });
        assertThat(clients.getOffset(new TopicPartition("dispatch-trucks-repartition", 0), OffsetSpec.earliest()))
                .as("the offset up to which the job has purged its repartition topic")
                .isPositive();
    }
}
