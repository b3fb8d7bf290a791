package io.tierlog.systemtests.standby;

import static io.tierlog.systemtests.standby.ReplicaReaderFixture.READER;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.systemtests.harness.BucketReplicator;
import io.tierlog.systemtests.harness.Conditions;
import io.tierlog.systemtests.harness.TestClients;
import io.tierlog.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Consumers follow a reader while its replica gets objects and deletions late and in random order. They must return exactly the
 * acknowledged records, except those that DeleteRecords or compaction may remove, and {@code standby status} must not understate the loss. The properties {@code standby.*} select a longer run.
 */
class BucketReaderLoadTest {
    private static final long SEED = Long.getLong("standby.seed", 1);
    private static final Duration MAX_DELAY = Duration.ofSeconds(Long.getLong("standby.delay.seconds", 4));
    private static final Duration LOAD_DURATION = Duration.ofSeconds(Long.getLong("standby.load.seconds", 20));
    private static final Duration SEGMENT_PAUSE = Duration.ofSeconds(10);
    private static final int NODE_COUNT = Integer.getInteger("standby.nodes", 1);

    /** Only this partition loses records to DeleteRecords. */
    private static final TopicPartition EXPIRING_PARTITION = new TopicPartition("events", 0);

    private static final TopicPartition COMPACTED_PARTITION = new TopicPartition("state", 0);
    private static final List<TopicPartition> PARTITIONS = List.of(
            EXPIRING_PARTITION, new TopicPartition("events", 1), new TopicPartition("events", 2), COMPACTED_PARTITION);

    private record Write(String key, String value, boolean committed, long acknowledgedTimeMs) {}

    /** The consumer got {@code value} at {@code offset}; or, if that is null, was told that the log starts there. */
    private record Read(TopicPartition partition, long offset, String value) {}

    @RegisterExtension
    final TestCluster cluster = new TestCluster()
            .setControllerCount(NODE_COUNT)
            .setBrokerCount(NODE_COUNT)
            .setReaderCount(1)
            .setNodeSetting("deletion.delay.ms", "0");

    private final Map<TopicPartition, NavigableMap<Long, Write>> writes = new HashMap<>();
    private final Map<TopicPartition, Long> finalOffsets = new ConcurrentHashMap<>();
    private long deletedEndOffset;

    @Test
    void returnsEveryRetainedRecordOnce() throws Exception {
        TestClients clients = cluster.start();
        clients.createTopic(new NewTopic("events", 3, (short) NODE_COUNT).configs(Map.of("segment.bytes", "65536")));
        clients.createTopic(new NewTopic("state", 1, (short) NODE_COUNT)
                .configs(Map.of("segment.bytes", "65536", "cleanup.policy", "compact")));
        ReplicaReaderFixture replica = ReplicaReaderFixture.start(cluster, MAX_DELAY, SEED);
        TestClients readerClients = cluster.createReaderClients();
        ExecutorService executor = Executors.newCachedThreadPool();
        cluster.addResource(executor::shutdownNow);
        Future<List<Read>> uncommittedReads = executor.submit(() -> followTopic(readerClients, "read_uncommitted"));
        Future<List<Read>> committedReads = executor.submit(() -> followTopic(readerClients, "read_committed"));
        Future<List<JsonNode>> statuses = executor.submit(() -> {
            // With a short delay, segments would nearly always arrive before their metadata.
            Thread.sleep(LOAD_DURATION.dividedBy(2).minus(SEGMENT_PAUSE));
            replica.replicator().withholdChanges(change -> change.key().startsWith("data/"));
            Thread.sleep(SEGMENT_PAUSE);
            replica.replicator().resumeDelivery();
            cluster.killNodes(READER);
            cluster.launchNodes(READER);
            List<JsonNode> results = new ArrayList<>();
            do {
                results.add(replica.runStatus("--json").parseJson());
                Thread.sleep(5000);
            } while (finalOffsets.isEmpty());
            return results;
        });

        Future<?> faults = executor.submit(this::restartRandomNodes);

        writeTransactions(clients);
        faults.get();
        for (TopicPartition partition : PARTITIONS) {
            finalOffsets.put(partition, writes.get(partition).lastKey() + 1);
        }
        Conditions.waitUntil("the consumers have reached the end", Conditions.TIMEOUT.plus(MAX_DELAY), () -> {
            // The last markers are written after the producer's commit has returned.
            clients.flushTopic("events");
            clients.flushTopic("state");
            // Uploads alone are copied to the bucket's metadata only every 60 s.
            clients.createTopic(new NewTopic("marker-" + System.nanoTime(), 1, (short) 1));
            Thread.sleep(1000);
            return uncommittedReads.isDone() && committedReads.isDone();
        });

        checkReads(uncommittedReads.get(), false);
        checkReads(committedReads.get(), true);
        statuses.get().forEach(this::checkStatus);
        replica.assertNoWriteAndNoDamage();
        Conditions.waitUntil(
                "a deletion has arrived",
                () -> replica.replicator().listDeliveredChanges().stream().anyMatch(BucketReplicator.Change::deletion));
        System.out.printf(
                "readCount=%d, changeCount=%d, compactedObjectCount=%d, pageCount=%d, repeatedReadCount=%.0f%n",
                uncommittedReads.get().size() + committedReads.get().size(),
                replica.replicator().listDeliveredChanges().size(),
                countDeliveredObjects(replica, ".compacted"),
                countDeliveredObjects(replica, ".page"),
                replica.getMetric("tiering_retried_failures_total"));
    }

    private static long countDeliveredObjects(ReplicaReaderFixture replica, String suffix) {
        return replica.replicator().listDeliveredChanges().stream()
                .filter(change -> !change.deletion() && change.key().endsWith(suffix))
                .count();
    }

    /** A cluster of several nodes loses a controller and a broker every 20 s. */
    private Void restartRandomNodes() throws Exception {
        Random random = new Random(SEED);
        long deadlineNanos = System.nanoTime() + LOAD_DURATION.minusSeconds(30).toNanos();
        while (NODE_COUNT > 1 && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(20_000);
            NodeName[] nodes = {
                NodeName.nameController(1 + random.nextInt(NODE_COUNT)),
                NodeName.nameBroker(1 + random.nextInt(NODE_COUNT))
            };
            cluster.killNodes(nodes);
            cluster.startNodes(nodes);
        }
        return null;
    }

    private void writeTransactions(TestClients clients) throws Exception {
        Random random = new Random(SEED);
        long deadlineNanos = System.nanoTime() + LOAD_DURATION.toNanos();
        try (var producer = clients.createProducer(Map.of("transactional.id", "writer"))) {
            producer.initTransactions();
            for (int index = 0; System.nanoTime() - deadlineNanos < 0; index++) {
                producer.beginTransaction();
                Map<ProducerRecord<String, String>, Future<RecordMetadata>> sends = new HashMap<>();
                for (int position = 0; position < 100; position++) {
                    String value = index + "-" + position + "-" + "x".repeat(random.nextInt(1000));
                    TopicPartition partition = PARTITIONS.get(position % PARTITIONS.size());
                    var record = new ProducerRecord<>(
                            partition.topic(), partition.partition(), "key-" + random.nextInt(2000), value);
                    sends.put(record, producer.send(record));
                }
                producer.flush();
                long acknowledgedTimeMs = System.currentTimeMillis();
                boolean committed = random.nextInt(4) > 0;
                if (committed) {
                    producer.commitTransaction();
                } else {
                    producer.abortTransaction();
                }
                for (var send : sends.entrySet()) {
                    RecordMetadata result = send.getValue().get();
                    writes.computeIfAbsent(new TopicPartition(result.topic(), result.partition()), _ -> new TreeMap<>())
                            .put(
                                    result.offset(),
                                    new Write(
                                            send.getKey().key(), send.getKey().value(), committed, acknowledgedTimeMs));
                }
                if (index % 20 == 1) {
                    deletedEndOffset = writes.get(EXPIRING_PARTITION).lastKey() / 2;
                    clients.getAdmin()
                            .deleteRecords(Map.of(EXPIRING_PARTITION, RecordsToDelete.beforeOffset(deletedEndOffset)))
                            .all()
                            .get();
                }
                Thread.sleep(50);
            }
        }
    }

    private List<Read> followTopic(TestClients clients, String isolationLevel) throws Exception {
        List<Read> reads = new ArrayList<>();
        try (var consumer = clients.createConsumer(Map.of("isolation.level", isolationLevel))) {
            consumer.assign(PARTITIONS);
            PARTITIONS.forEach(partition -> consumer.seek(partition, 0));
            while (PARTITIONS.stream()
                    .anyMatch(partition ->
                            consumer.position(partition) < finalOffsets.getOrDefault(partition, Long.MAX_VALUE))) {
                try {
                    for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(200))) {
                        reads.add(new Read(
                                new TopicPartition(record.topic(), record.partition()),
                                record.offset(),
                                record.value()));
                    }
                } catch (OffsetOutOfRangeException e) {
                    assertThat(e.partitions()).containsOnly(EXPIRING_PARTITION);
                    // A restarted reader can have older metadata than the one that has refused the position.
                    long startOffset = Math.max(
                            consumer.position(EXPIRING_PARTITION),
                            clients.getOffset(EXPIRING_PARTITION, OffsetSpec.earliest()));
                    reads.add(new Read(EXPIRING_PARTITION, startOffset, null));
                    consumer.seek(EXPIRING_PARTITION, startOffset);
                }
            }
        }
        return reads;
    }

    /** Each record from before the reported time is below the end that a takeover keeps, or that it reports as lost. */
    private void checkStatus(JsonNode status) {
        System.out.printf("standby status: lagMs=%s%n", status.get("lagMs"));
        long completeTimeMs = status.get("completeTimeMs").asLong(0);
        writes.forEach((partition, partitionWrites) -> {
            long knownEndOffset = status.get("partitions")
                    .valueStream()
                    .filter(entry -> entry.get("topic").asText().equals(partition.topic())
                            && entry.at("/partitionId/index").asInt() == partition.partition())
                    .mapToLong(entry -> entry.get("knownEndOffset").asLong())
                    .findFirst()
                    .orElse(0);
            assertThat(partitionWrites.tailMap(knownEndOffset).values())
                    .as("the unreported loss of %s in %s", partition, status)
                    .allMatch(write -> write.acknowledgedTimeMs() >= completeTimeMs);
        });
    }

    private void checkReads(List<Read> reads, boolean readCommitted) {
        for (TopicPartition partition : PARTITIONS) {
            NavigableMap<Long, Write> expected = new TreeMap<>(writes.get(partition));
            expected.values().removeIf(write -> readCommitted && !write.committed());
            Map<String, Long> lastOffsets = new HashMap<>();
            expected.forEach((offset, write) ->
                    lastOffsets.compute(write.key(), (_, last) -> write.committed() ? offset : last));
            Predicate<Map.Entry<Long, Write>> isCompactable = entry -> partition.equals(COMPACTED_PARTITION)
                    && !entry.getKey().equals(lastOffsets.get(entry.getValue().key()));
            for (Read read : reads) {
                if (!read.partition().equals(partition)) {
                    continue;
                }
                if (read.value() == null) {
                    assertThat(read.offset()).isLessThanOrEqualTo(deletedEndOffset);
                    expected.headMap(read.offset()).clear();
                } else {
                    expected.headMap(read.offset()).entrySet().removeIf(isCompactable);
                    Map.Entry<Long, Write> next = expected.pollFirstEntry();
                    assertThat(read)
                            .isEqualTo(new Read(
                                    partition, next.getKey(), next.getValue().value()));
                }
            }
            expected.entrySet().removeIf(isCompactable);
            assertThat(expected).as("the unread records of %s", partition).isEmpty();
        }
    }
}
