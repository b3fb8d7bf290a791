package io.tierlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Every node, the store included, gets SIGKILL at once while producers write and segments upload. */
class FullCrashTest {
    private static final String TOPIC = "events";
    private static final int PARTITION_COUNT = 6;
    private static final int CRASH_COUNT = 3;
    private static final int RECORDS_PER_ROUND = 5000;

    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    private record Position(int partition, long offset) {}

    private final Map<Integer, Position> acknowledged = new ConcurrentHashMap<>();
    private final Queue<Exception> failures = new ConcurrentLinkedQueue<>();
    private volatile boolean stopRequested;

    @Test
    void keepsEveryAcknowledgedRecordOnceAtItsOffset() throws Exception {
        TestClients clients = cluster.start();
        clients.createTieredTopic(TOPIC, PARTITION_COUNT);
        int sentCount;
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            var producer = cluster.addResource(
                    clients.createProducer(Map.of("delivery.timeout.ms", 300_000, "max.block.ms", 300_000)));
            var writer = executor.submit(() -> writeRecords(producer));
            try {
                for (int round = 0; round < CRASH_COUNT; round++) {
                    waitForMoreAcknowledgements();
                    cluster.killNodes();
                    cluster.startNodes();
                }
                waitForMoreAcknowledgements();
            } finally {
                stopRequested = true;
            }
            sentCount = writer.get();
            producer.flush();
        }
        assertThat(failures).isEmpty();
        assertThat(acknowledged).hasSize(sentCount);
        assertThat(readPositions(clients)).isEqualTo(acknowledged);
        clients.flushAndEvict(TOPIC);
        assertThat(readPositions(clients)).isEqualTo(acknowledged);
    }

    private void waitForMoreAcknowledgements() throws Exception {
        int expectedCount = acknowledged.size() + RECORDS_PER_ROUND;
        Conditions.waitUntil(
                expectedCount + " records are acknowledged",
                () -> acknowledged.size() >= expectedCount || !failures.isEmpty());
    }

    /** Keeps a bounded number of records in flight, and returns how many it sent. */
    private int writeRecords(KafkaProducer<String, String> producer) throws InterruptedException {
        Semaphore inFlight = new Semaphore(100);
        int sentCount = 0;
        while (!stopRequested) {
            if (inFlight.tryAcquire(100, TimeUnit.MILLISECONDS)) {
                int sequence = sentCount++;
                producer.send(
                        new ProducerRecord<>(TOPIC, Integer.toString(sequence), createValue(sequence)),
                        (metadata, failure) -> {
                            if (failure == null) {
                                acknowledged.put(sequence, new Position(metadata.partition(), metadata.offset()));
                            } else {
                                failures.add(failure);
                            }
                            inFlight.release();
                        });
            }
        }
        return sentCount;
    }

    private static Map<Integer, Position> readPositions(TestClients clients) throws Exception {
        Map<Integer, Position> positions = new HashMap<>();
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            for (var record : clients.readPartition(new TopicPartition(TOPIC, partition))) {
                int sequence = Integer.parseInt(record.key());
                assertThat(record.value()).isEqualTo(createValue(sequence));
                assertThat(positions.put(sequence, new Position(partition, record.offset())))
                        .as("earlier position of record %d", sequence)
                        .isNull();
            }
        }
        return positions;
    }

    private static String createValue(int sequence) {
        return ("event " + sequence + ";").repeat(30);
    }
}
