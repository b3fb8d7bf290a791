package io.tierlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.localstore.proxy.ProxyStatistics;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Stock Java clients write and read while segments upload, and later read the same records from the store. */
class MainJobTest {
    private static final String TOPIC = "events";
    private static final int PARTITION_COUNT = 4;
    private static final int RECORD_COUNT = 10_000;

    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    private record StoredRecord(int partition, long offset, long timestampMs, String key, String value) {
        static StoredRecord copyRecord(ConsumerRecord<String, String> record) {
            return new StoredRecord(
                    record.partition(), record.offset(), record.timestamp(), record.key(), record.value());
        }
    }

    @Test
    void deliversSameRecordsFromBothTiersOfEmbeddedStore() throws Exception {
        runMainJob();
    }

    @Test
    @Tag("external")
    void deliversSameRecordsFromBothTiersOfMinio() throws Exception {
        cluster.useMinio();
        runMainJob();
    }

    private void runMainJob() throws Exception {
        TestClients clients = cluster.start();
        cluster.getStoreFaults()
                .setRules(
                        FaultRule.addLatency(Duration.ofMillis(30)),
                        FaultRule.injectFault(Fault.THROTTLE).withInterval(11),
                        FaultRule.injectFault(Fault.SERVER_ERROR).withInterval(13));
        clients.createTopic(new NewTopic(TOPIC, PARTITION_COUNT, (short) 3).configs(Map.of("segment.bytes", "65536")));

        List<StoredRecord> acknowledged = produceRecords(clients);
        assertThat(readRecords(clients)).isEqualTo(acknowledged);
        clients.waitForPartitions(
                TOPIC, "an uploaded segment", partition -> partition.metadata().remoteEndOffset() > 0);
        assertThat(clients.getOffset(new TopicPartition(TOPIC, 0), OffsetSpec.earliestLocal()))
                .isZero();

        cluster.runCommand("topic", "alter", "--topic", TOPIC, "--config", "local.retention.ms=1000")
                .requireSuccess();
        clients.flushAndEvict(TOPIC);
        long initialDownloadedBytes =
                cluster.getStoreFaults().getStatistics().total().downloadedBytes();
        assertThat(readRecords(clients)).isEqualTo(acknowledged);
        ProxyStatistics statistics = cluster.getStoreFaults().getStatistics();
        assertThat(statistics.total().downloadedBytes()).isGreaterThan(initialDownloadedBytes);
        assertThat(statistics.getFaultCount(Fault.THROTTLE)).isPositive();
        assertThat(statistics.getFaultCount(Fault.SERVER_ERROR)).isPositive();
    }

    /** Returns the acknowledged records by partition and offset. */
    private static List<StoredRecord> produceRecords(TestClients clients) throws Exception {
        List<CompletableFuture<StoredRecord>> sends = new ArrayList<>();
        try (var producer = clients.createProducer(Map.of())) {
            for (int index = 0; index < RECORD_COUNT; index++) {
                String key = "truck-" + index % 100;
                String value = ("event " + index + ";").repeat(20);
                CompletableFuture<StoredRecord> send = new CompletableFuture<>();
                sends.add(send);
                producer.send(new ProducerRecord<>(TOPIC, key, value), (metadata, failure) -> {
                    if (failure == null) {
                        send.complete(new StoredRecord(
                                metadata.partition(), metadata.offset(), metadata.timestamp(), key, value));
                    } else {
                        send.completeExceptionally(failure);
                    }
                });
            }
        }
        return sends.stream()
                .map(CompletableFuture::join)
                .sorted(Comparator.comparingInt(StoredRecord::partition).thenComparingLong(StoredRecord::offset))
                .toList();
    }

    private static List<StoredRecord> readRecords(TestClients clients) throws Exception {
        List<StoredRecord> records = new ArrayList<>();
        for (int index = 0; index < PARTITION_COUNT; index++) {
            clients.readPartition(new TopicPartition(TOPIC, index))
                    .forEach(record -> records.add(StoredRecord.copyRecord(record)));
        }
        return records;
    }
}
