package io.tierlog.systemtests.scenarios;

import static io.tierlog.systemtests.harness.Conditions.waitUntil;
import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_LOCAL_TIMESTAMP;
import static org.apache.kafka.common.requests.ListOffsetsRequest.LATEST_TIMESTAMP;
import static org.apache.kafka.common.requests.ListOffsetsRequest.MAX_TIMESTAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.junit.jupiter.api.Test;

/** Timestamp look-ups in both tiers. */
class TimestampScenariosTest extends ScenarioFixture {
    @Test
    void isolatesSlowLookUps() throws Exception {
        startWithTopic(1, Map.of());
        int recordCount = 40 * SEGMENT_RECORD_COUNT;
        traffic.produceRecords(PARTITION, recordCount);
        flushAndEvict(TOPIC);
        bucket.setRules(BucketView.selectDownloads(BucketView.createDelayRule()));
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        cluster.addResource(threads::shutdownNow);
        Map<Long, Future<Long>> lookups = new TreeMap<>();
        for (long offset = 5; offset < recordCount; offset += 50) {
            long timestamp = RecordHistory.FIRST_TIMESTAMP + offset;
            lookups.put(offset, threads.submit(() -> view.findOffset(PARTITION, timestamp)));
        }
        bucket.waitForFaults(Fault.LATENCY, 10);

        // The store answers no GET yet, so the live path completes only if it does not wait for a look-up.
        traffic.produceRecords(PARTITION, 10);
        traffic.readRecords(Map.of(PARTITION, (long) recordCount));
        assertThat(view.findOffset(PARTITION, LATEST_TIMESTAMP)).isEqualTo(recordCount + 10);
        assertThat(lookups.values()).noneMatch(Future::isDone);

        // This latency exceeds the timeout of a look-up, so its retry must use the downloads that it has started.
        bucket.setRules(FaultRule.addLatency(Duration.ofMillis(RawClient.REQUEST_TIMEOUT_MS + 500)));
        for (var lookup : lookups.entrySet()) {
            assertThat(lookup.getValue().get()).isEqualTo(lookup.getKey());
        }
        verifyHistory();
    }

    @Test
    void findsTimestampsInsideBatches() throws Exception {
        List<TopicPartition> partitions = startWithTopic(1, LONG_LOCAL_RETENTION);
        SplittableRandom random = new SplittableRandom(26);
        List<Long> timestamps = new ArrayList<>();
        for (CompressionType codec : CompressionType.values()) {
            KafkaProducer<String, String> producer =
                    traffic.createProducer(Map.of("compression.type", codec.name, "linger.ms", 200));
            // The jitter spans several batches; the trend spreads the answers over all of them.
            traffic.produceRecords(producer, partitions, 3 * SEGMENT_RECORD_COUNT, value -> {
                timestamps.add(RecordHistory.getTimestamp(value) + random.nextInt(40));
                return timestamps.getLast();
            });
        }
        List<RecordBatch> batches = new ArrayList<>();
        waitUntil("every batch is fetched", () -> {
            long offset = batches.isEmpty() ? 0 : batches.getLast().nextOffset();
            batches.addAll(RawClient.listBatches(
                    view.createRawClient(view.findLeader(PARTITION)).fetchPartition(PARTITION, offset, 500)));
            return batches.getLast().nextOffset() == timestamps.size();
        });
        assertThat(batches.stream().filter(batch -> batch.countOrNull() > 5).map(RecordBatch::compressionType))
                .contains(CompressionType.values());

        assertThat(view.findOffset(PARTITION, EARLIEST_LOCAL_TIMESTAMP)).isZero();
        assertLookups(timestamps);
        flushAndEvict(TOPIC);
        assertLookups(timestamps);
        verifyHistory();
    }

    private void assertLookups(List<Long> timestamps) throws Exception {
        long maxTimestamp = Collections.max(timestamps);
        assertThat(view.findOffset(PARTITION, MAX_TIMESTAMP)).isEqualTo(timestamps.indexOf(maxTimestamp));
        for (long timestamp = maxTimestamp + 1; timestamp > RecordHistory.FIRST_TIMESTAMP - 20; timestamp -= 13) {
            long queriedTimestamp = timestamp;
            int expectedOffset = IntStream.range(0, timestamps.size())
                    .filter(offset -> timestamps.get(offset) >= queriedTimestamp)
                    .findFirst()
                    .orElse(-1);
            assertThat(view.findOffset(PARTITION, timestamp))
                    .as("offset for timestamp=%d", timestamp)
                    .isEqualTo(expectedOffset);
        }
    }
}
