package io.tierlog.systemtests.scenarios;

import static io.tierlog.systemtests.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.broker.ReplicaStatus;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.server.operator.ClusterDescription.PartitionEntry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Brokers whose disks fill because uploads are slow or impossible. */
class DiskPressureScenariosTest extends ScenarioFixture {
    private static final long CAPACITY_BYTES = 32 << 20;
    private static final int PARTITION_COUNT = 4;
    private static final int RECORDS_PER_SECOND = 6000;
    private static final int UPLOAD_RECORDS_PER_SECOND = RECORDS_PER_SECOND * 8 / 10;
    private static final int INGEST_WINDOW_SECONDS = 20;
    private static final int MAX_INGEST_WINDOW_COUNT = 6;

    private List<TopicPartition> partitions;
    private BackgroundTask diskMonitor;

    DiskPressureScenariosTest() {
        cluster.useLocalAcknowledgements();
    }

    @BeforeEach
    void startSmallBrokers() throws Exception {
        cluster.setNodeSetting("local.capacity.bytes", String.valueOf(CAPACITY_BYTES));
        partitions = startWithTopic(PARTITION_COUNT, Map.of("segment.bytes", "524288", "local.retention.ms", "1"));
        traffic.produceRecords(partitions, 500);
        flushAndEvict(TOPIC);
        diskMonitor = traffic.startTask(() -> {
            for (NodeName broker : view.listBrokers()) {
                assertThat(view.measureDataBytes(broker))
                        .as("bytes on %s", broker)
                        .isLessThanOrEqualTo(CAPACITY_BYTES);
                assertOnlyUploadedRecordsEvicted(broker);
            }
        });
    }

    @Test
    void recoversFromAFullDisk() throws Exception {
        long remoteEndOffset = history.getEndOffset(PARTITION);
        view.killNodes(NodeName.STORE);
        Set<Errors> errors = ConcurrentHashMap.newKeySet();
        List<BackgroundTask> writers = startUnthrottledWriters(100, errors);
        waitForRefusal();
        for (BackgroundTask writer : writers) {
            writer.waitForSteps(20);
            writer.stop();
        }
        assertThat(errors).contains(Errors.NONE, Errors.KAFKA_STORAGE_ERROR);
        for (NodeName broker : view.listBrokers()) {
            assertThat(view.measureDataBytes(broker)).isGreaterThan(CAPACITY_BYTES / 2);
        }
        traffic.readRecords(RecordingClients.createPositions(partitions, remoteEndOffset));

        cluster.startNodes(NodeName.STORE);
        traffic.produceRecords(partitions, 100);
        waitForDrainedBacklog();
        diskMonitor.stop();
        verifyHistory();
    }

    @Test
    void throttlesAndThenRefusesProducersWhenUploadsFallBehind() throws Exception {
        double storedRatio =
                view.sumMetric("tiering_stored_bytes_total") / view.sumMetric("tiering_uploaded_bytes_total");
        limitUploads(UPLOAD_RECORDS_PER_SECOND, storedRatio);
        BackgroundTask consumer = traffic.startConsumer(partitions);
        KafkaProducer<String, String> stockProducer = traffic.createProducer(Map.of("batch.size", 65_536));
        BackgroundTask producer = startPacedProducer(stockProducer);

        int uploadRecordsPerSecond = waitForThrottling(stockProducer, storedRatio);
        producer.waitForSteps(10);

        // Throttling alone holds a cooperative producer at the upload rate, so a refusal needs others.
        Set<Errors> errors = ConcurrentHashMap.newKeySet();
        List<BackgroundTask> writers = startUnthrottledWriters(400, errors);
        waitUntil("a write is refused while uploads run", () -> errors.contains(Errors.KAFKA_STORAGE_ERROR));
        readUploadBacklog();
        for (BackgroundTask writer : writers) {
            writer.stop();
        }
        producer.stop();
        if (uploadRecordsPerSecond < UPLOAD_RECORDS_PER_SECOND) {
            limitUploads(UPLOAD_RECORDS_PER_SECOND, storedRatio);
        }
        waitForDrainedBacklog();

        producer = startPacedProducer(stockProducer);
        bucket.setRules(FaultRule.injectFault(Fault.RESET));
        waitForRefusal();
        readUploadBacklog()
                .forEach((partition, offset) -> assertThat(offset).isLessThan(history.getEndOffset(partition)));

        bucket.clearRules();
        producer.waitForSteps(10);
        producer.stop();
        waitForDrainedBacklog();
        consumer.stop();
        diskMonitor.stop();
        verifyHistory();
    }

    /**
     * Waits until {@code producer} is throttled, and returns the upload limit in records per second. On a loaded machine
     * the producer stays below its rate, and no backlog forms; the limit is halved after each such window.
     */
    private int waitForThrottling(KafkaProducer<String, String> producer, double storedRatio) throws Exception {
        int uploadRecordsPerSecond = UPLOAD_RECORDS_PER_SECOND;
        List<Long> ingestRates = new ArrayList<>();
        while (ingestRates.size() < MAX_INGEST_WINDOW_COUNT) {
            long initialRecordCount = countWrittenRecords();
            long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(INGEST_WINDOW_SECONDS);
            waitUntil("the ingest window ends", () -> isThrottled(producer) || System.nanoTime() - endNanos >= 0);
            if (isThrottled(producer)) {
                return uploadRecordsPerSecond;
            }
            ingestRates.add((countWrittenRecords() - initialRecordCount) / INGEST_WINDOW_SECONDS);
            if (ingestRates.getLast() - uploadRecordsPerSecond < RECORDS_PER_SECOND / 10) {
                uploadRecordsPerSecond /= 2;
                limitUploads(uploadRecordsPerSecond, storedRatio);
            }
        }
        throw new AssertionError("The producer was not throttled: ingestRates=%s, uploadRecordsPerSecond=%d"
                .formatted(ingestRates, uploadRecordsPerSecond));
    }

    private static boolean isThrottled(KafkaProducer<String, String> producer) {
        return producer.metrics().entrySet().stream()
                .anyMatch(metric -> metric.getKey().name().equals("produce-throttle-time-max")
                        && (double) metric.getValue().metricValue() > 0);
    }

    /** Replacing the limit also lets the uploads in flight finish at full speed. */
    private void limitUploads(int recordsPerSecond, double storedRatio) throws IOException {
        bucket.setRules(FaultRule.limitUploads((long) (storedRatio * recordsPerSecond * RecordHistory.VALUE_BYTES)));
    }

    private long countWrittenRecords() {
        return partitions.stream().mapToLong(history::getEndOffset).sum();
    }

    /** Starts writers that ignore throttling, so that only the refusal protects the disks. */
    private List<BackgroundTask> startUnthrottledWriters(int batchRecordCount, Set<Errors> errors) {
        return partitions.stream()
                .map(partition -> traffic.startTask(
                        () -> errors.add(traffic.sendBatch(view.findLeader(partition), partition, batchRecordCount))))
                .toList();
    }

    /** Reads the records that only the brokers hold, and returns their start offsets. */
    private Map<TopicPartition, Long> readUploadBacklog() throws Exception {
        Map<TopicPartition, Long> remoteEndOffsets = new HashMap<>();
        for (TopicPartition partition : partitions) {
            remoteEndOffsets.put(partition, view.describePartition(partition).remoteEndOffset());
        }
        assertThat(partitions).anyMatch(partition -> remoteEndOffsets.get(partition) < history.getEndOffset(partition));
        traffic.readRecords(remoteEndOffsets);
        return remoteEndOffsets;
    }

    /** Starts to write {@link #RECORDS_PER_SECOND}; it does not make up for the time that it is throttled. */
    private BackgroundTask startPacedProducer(KafkaProducer<String, String> producer) {
        int stepsPerSecond = 5;
        return cluster.addResource(new BackgroundTask(
                Duration.ZERO,
                () -> {
                    long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(1) / stepsPerSecond;
                    traffic.produceRecords(producer, partitions, RECORDS_PER_SECOND / stepsPerSecond / PARTITION_COUNT);
                    TimeUnit.NANOSECONDS.sleep(endNanos - System.nanoTime());
                },
                () -> {}));
    }

    private void waitForRefusal() throws Exception {
        waitUntil(
                "writes are refused",
                () -> view.sumMetric("tiering_refused_writes_total") > 0
                        && traffic.sendBatch(view.findLeader(PARTITION), PARTITION, 1) == Errors.KAFKA_STORAGE_ERROR);
    }

    /** Waits until nothing but the open segments awaits upload. */
    private void waitForDrainedBacklog() throws Exception {
        for (NodeName broker : view.listBrokers()) {
            waitUntil(
                    broker + " has no backlog",
                    () -> view.listReplicas(broker, TOPIC).stream()
                            .allMatch(replica -> replica.backlogBytes() <= 524_288));
        }
    }

    private void assertOnlyUploadedRecordsEvicted(NodeName broker) throws IOException, InterruptedException {
        List<ReplicaStatus> replicas = view.listReplicas(broker, TOPIC);
        List<PartitionEntry> states = view.describeTopic(broker, TOPIC).partitions();
        for (ReplicaStatus replica : replicas) {
            assertThat(replica.localStartOffset())
                    .isLessThanOrEqualTo(
                            states.get(replica.partitionId().index()).remoteEndOffset());
        }
    }
}
