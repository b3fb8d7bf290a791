package io.tierlog.systemtests.scenarios;

import static io.tierlog.systemtests.harness.Conditions.waitUntil;
import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_LOCAL_TIMESTAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.cli.cluster.NodeName;
import io.tierlog.cli.node.JvmOptions;
import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.systemtests.harness.Conditions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.Test;

/** Fetches at the tier boundary, over many partitions, and from a store that returns damaged bytes. */
class ReadScenariosTest extends ScenarioFixture {
    @Test
    void readsAcrossTheTierBoundary() throws Exception {
        List<TopicPartition> partitions = startWithTopic(1, Map.of("local.retention.ms", "100"));
        BackgroundTask producer = traffic.startProducer(partitions, 30);
        Set<Long> boundaries = ConcurrentHashMap.newKeySet();
        BackgroundTask lookups = traffic.startTask(() -> {
            long boundary = view.findOffset(PARTITION, EARLIEST_LOCAL_TIMESTAMP);
            // With a single producer and partition, a record's id is its offset.
            for (long offset = Math.max(0, boundary - 1);
                    offset <= boundary + 1 && offset < history.getEndOffset(PARTITION);
                    offset++) {
                assertThat(view.findOffset(PARTITION, RecordHistory.FIRST_TIMESTAMP + offset))
                        .isEqualTo(offset);
            }
        });
        List<BackgroundTask> readers = new ArrayList<>(List.of(lookups));
        for (int distance : List.of(0, 1)) {
            Map<TopicPartition, Long> positions = RecordingClients.createPositions(partitions, 0);
            KafkaConsumer<String, String> consumer = traffic.createConsumer(positions);
            readers.add(cluster.addResource(new BackgroundTask(
                    Duration.ZERO,
                    () -> {
                        long boundary = view.findOffset(PARTITION, EARLIEST_LOCAL_TIMESTAMP);
                        positions.put(PARTITION, Math.max(0, boundary - distance));
                        consumer.seek(PARTITION, positions.get(PARTITION));
                        traffic.readRecords(consumer, positions);
                        boundaries.add(boundary);
                    },
                    consumer)));
        }

        while (boundaries.size() < 15) {
            for (BackgroundTask reader : readers) {
                reader.waitForSteps(1);
            }
        }
        producer.stop();
        for (BackgroundTask reader : readers) {
            reader.stop();
        }
        assertThat(view.sumMetric("tiering_remote_read_bytes_total")).isPositive();
        verifyHistory();
    }

    @Test
    void servesWideRemoteFetches() throws Exception {
        // The smallest broker. Together, the consumers ask one broker for more than its direct memory.
        cluster.setEnvironmentVariable(JvmOptions.BROKER_MEMORY_VARIABLE, "512");
        List<TopicPartition> partitions = startWithTopic(300, Map.of());
        int remoteCount = 120;
        traffic.produceRecords(partitions, remoteCount);
        flushAndEvict(TOPIC);
        NodeName leader = NodeName.nameBroker(1);
        moveLeadership(TOPIC, leader);
        traffic.produceRecords(partitions, 2);
        Map<TopicPartition, Long> startOffsets = partitions.stream()
                .collect(Collectors.toMap(
                        partition -> partition, partition -> partition.partition() % 3 == 0 ? (long) remoteCount : 0));

        List<Callable<Void>> readers = new ArrayList<>(Collections.nCopies(16, () -> {
            traffic.readRecords(startOffsets);
            return null;
        }));
        readers.add(() -> {
            readWithinLimits(startOffsets, 300_000, 40_000);
            return null;
        });
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (Future<Void> reader : threads.invokeAll(readers)) {
                reader.get();
            }
        }

        assertThat(view.listResponsiveBrokers()).containsExactly(view.listBrokers());
        assertThat(cluster.getDirectory().getNode(leader).getLogFile())
                .content()
                .doesNotContain("OutOfMemoryError", "OutOfDirectMemoryError");
        verifyHistory();
    }

    @Test
    void neverServesDamagedRemoteBytes() throws Exception {
        List<TopicPartition> partitions = startWithTopic(1, Map.of());
        traffic.produceRecords(PARTITION, 100 * SEGMENT_RECORD_COUNT);
        flushAndEvict(TOPIC);
        Map<TopicPartition, Long> positions = RecordingClients.createPositions(partitions, 0);
        try (KafkaConsumer<String, String> consumer = traffic.createConsumer(positions)) {
            // The first GETs of a cold read are those of manifest pages and footers.
            for (Fault fault : List.of(Fault.CORRUPT_RESPONSE, Fault.TRUNCATE_RESPONSE)) {
                bucket.setRules(BucketView.selectDownloads(FaultRule.injectFault(fault)));
                waitUntil("fault=" + fault + " has hit an index", () -> {
                    traffic.pollRecords(consumer, positions);
                    return bucket.getFaultCount(fault) >= 2;
                });
                assertThat(positions).containsEntry(PARTITION, 0L);
            }
            bucket.setRules(
                    BucketView.selectDownloads(FaultRule.injectFault(Fault.CORRUPT_RESPONSE))
                            .withProbability(0.2),
                    BucketView.selectDownloads(FaultRule.injectFault(Fault.TRUNCATE_RESPONSE))
                            .withProbability(0.2));
            long startNanos = System.nanoTime();
            while (positions.get(PARTITION) < history.getEndOffset(PARTITION) / 2) {
                assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Conditions.TIMEOUT);
                traffic.pollRecords(consumer, positions);
            }
            assertThat(view.sumMetric("tiering_damaged_responses_total")).isGreaterThan(5);

            bucket.clearRules();
            traffic.readRecords(consumer, positions);
        }
        verifyHistory();
    }

    /** Reads to the end with raw fetches, and checks the size of each response. No batch exceeds either limit. */
    private void readWithinLimits(Map<TopicPartition, Long> startOffsets, int maxBytes, int partitionMaxBytes)
            throws Exception {
        Map<TopicPartition, Long> positions = new LinkedHashMap<>(startOffsets);
        long progressNanos = System.nanoTime();
        while (!positions.isEmpty()) {
            assertThat(Duration.ofNanos(System.nanoTime() - progressNanos))
                    .as("time without progress at positions=%s", positions)
                    .isLessThan(Conditions.TIMEOUT);
            RawClient client = view.createRawClient(
                    view.findLeader(positions.keySet().iterator().next()));
            var responses = client.fetchPartitions(positions, maxBytes, partitionMaxBytes, 500);
            int responseBytes =
                    responses.stream().mapToInt(FetchResponse::recordsSize).sum();
            assertThat(responseBytes).isLessThanOrEqualTo(maxBytes);
            if (responseBytes > 0) {
                progressNanos = System.nanoTime();
            }
            for (var response : responses) {
                assertThat(FetchResponse.recordsSize(response)).isLessThanOrEqualTo(partitionMaxBytes);
                if (RawClient.checkSuccessOrRetriable(response.errorCode())) {
                    positions.compute(new TopicPartition(TOPIC, response.partitionIndex()), (partition, offset) -> {
                        long nextOffset = traffic.observeResponse(partition, offset, response);
                        return nextOffset < history.getEndOffset(partition) ? nextOffset : null;
                    });
                }
            }
        }
    }
}
