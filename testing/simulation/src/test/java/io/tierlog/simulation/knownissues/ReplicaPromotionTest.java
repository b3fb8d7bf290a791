package io.tierlog.simulation.knownissues;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.controller.standby.PartitionSurvey;
import io.tierlog.controller.standby.PromotionRecord;
import io.tierlog.controller.standby.ReplicaBucket;
import io.tierlog.controller.standby.ReplicaSurvey;
import io.tierlog.controller.standby.SitePromotion;
import io.tierlog.controller.standby.SkippedRecords;
import io.tierlog.controller.standby.TornTransactions;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.simulatedio.SimulatedNode;
import io.tierlog.simulation.client.ScriptedTransactions;
import io.tierlog.simulation.client.TransactionHistory.Transaction;
import io.tierlog.simulation.client.TransactionalClient;
import io.tierlog.simulation.cluster.SimulatedControllers;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/**
 * A second site takes over from a replica that gets objects and deletions late and in random order. The old site is not fenced, and
 * goes on for a while; all that it does then reaches the replica after the promotion. Each repetition has other delays.
 */
class ReplicaPromotionTest extends KnownIssueFixture {
    private static final int KEY_COUNT = 5;

    private record Write(String value, long acknowledgementTimeMs) {}

    private final Map<PartitionId, NavigableMap<Long, Write>> writes = new LinkedHashMap<>();
    private final List<Transaction> transactions = new ArrayList<>();
    private final NavigableMap<Long, Long> commitTimesMs = new TreeMap<>();
    private Predicate<String> isNeverReplicated = _ -> false;
    private Random random;
    private ScriptedTransactions transactionClients;
    private TransactionalClient producer;
    private PartitionId prices;
    private List<PartitionId> ledgers;
    private PromotionRecord promotion;

    @RepeatedTest(3)
    void servesWhatTheSurveyHasAnnouncedWhateverArrivesLater(RepetitionInfo repetition) throws Exception {
        takeOver(repetition, Duration.ofSeconds(List.of(30, 8, 1).get(repetition.getCurrentRepetition() % 3)));
    }

    @RepeatedTest(2)
    void losesNothingOlderThanTheLagIfDeletionsWaitForIt(RepetitionInfo repetition) throws Exception {
        Duration maxDelay = Duration.ofSeconds(20);
        cluster.getControllers().setReplicationLag(maxDelay);
        cluster.getControllers().getNodes().forEach(SimulatedNode::crash);
        cluster.getControllers().startControllers();

        long cutTimeMs = takeOver(repetition, maxDelay);

        long safeTimeMs = cutTimeMs - maxDelay.plusSeconds(1).toMillis();
        writes.forEach((partitionId, partitionWrites) -> assertThat(partitionWrites.keySet())
                .as("%s", getSurvey(partitionId))
                .noneMatch(offset -> isLost(partitionId, offset)
                        && partitionWrites.get(offset).acknowledgementTimeMs() < safeTimeMs));
        assertThat(fetchCommittedOffset("billing"))
                .isGreaterThanOrEqualTo(commitTimesMs.lowerEntry(safeTimeMs).getValue());
    }

    @RepeatedTest(1)
    void reportsTheTransactionsOfAMissingSegmentThatIsOlderThanTheLag(RepetitionInfo repetition) throws Exception {
        isNeverReplicated =
                key -> key.contains(ledgers.getFirst().topicId() + "_0_" + "0".repeat(19)) && key.endsWith(".segment");

        takeOver(repetition, Duration.ofSeconds(1));

        assertThat(getSurvey(ledgers.getFirst()).lostRanges()).anyMatch(range -> range.containsOffset(0));
    }

    /** Returns the wall clock time at which the replica was cut off. */
    private long takeOver(RepetitionInfo repetition, Duration maxDelay) throws Exception {
        random = new Random(repetition.getCurrentRepetition());
        SimulatedReplica replica = new SimulatedReplica(simulation, maxDelay, random);
        createTopics(repetition.getCurrentRepetition() % 2 == 0);
        writeFor(Duration.ofSeconds(30 + random.nextInt(10)));
        int restartedBrokerId = 1 + random.nextInt(ALL_BROKERS.size());
        killBrokers(List.of(restartedBrokerId));
        writeFor(Duration.ofSeconds(3));
        startBrokers(List.of(restartedBrokerId));
        writeFor(Duration.ofSeconds(random.nextInt(20)));
        long cutNanos = simulation.getNowNanos();
        long cutTimeMs = getWallClockMs();
        writeFor(Duration.ofSeconds(25));
        eraseBrokers(ALL_BROKERS);
        cluster.getControllers().getNodes().forEach(SimulatedNode::losePower);
        runForSeconds(1);
        replica.switchToReplica(cutNanos);
        store.getBucket().getKeys().stream()
                .filter(isNeverReplicated)
                .toList()
                .forEach(store.getBucket()::removeObject);

        cluster.getControllers().restoreFromBucket(this::promoteReplica);
        cluster.getControllers().startControllers();
        recoverPartitions();

        assertRecords();
        assertTornTransactionsAreReported();
        assertGroupOffset();
        Map<String, String> latestPrices = readLatestPrices();
        replica.deliverChanges(Long.MAX_VALUE);
        runForSeconds(5);
        assertLostRecordsAreExported();
        sendToController(new ControllerRequest.EnableDeletion());
        runForSeconds(30);
        assertLostRecordsAreExported();
        assertRecords();
        assertThat(readLatestPrices()).isEqualTo(latestPrices);
        assertEveryObjectIsIntact();
        assertThat(cluster.getControllers().findHaltReason()).isEmpty();
        writes.forEach((partitionId, oldWrites) -> assertThat(
                        tryProduceBatch(partitionId, createKeyedBatch("0 new")).orElseThrow())
                .isGreaterThan(oldWrites.lastKey() + (1L << 39)));
        return cutTimeMs;
    }

    private void createTopics(boolean usesKip890) {
        transactionClients = new ScriptedTransactions(cluster, createOffsetsTopic());
        prices = createTopic(
                "prices",
                List.of(2, 3, 4),
                Map.of("cleanup.policy", "compact", "segment.ms", "2000", "min.cleanable.dirty.ratio", "0.01"));
        for (PartitionId partitionId : List.of(
                createTopic("orders", FIRST_BROKERS, Map.of("segment.ms", "1000")),
                createTopic("scans", LAST_BROKERS, Map.of("segment.ms", "12000")),
                createTopic("audits", List.of(5, 6, 1), Map.of()),
                prices)) {
            writes.put(partitionId, new TreeMap<>());
        }
        ledgers = List.of(
                createTopic("debits", List.of(3, 4, 5), Map.of("segment.ms", "4000")),
                createTopic("credits", List.of(6, 1, 2), Map.of()));
        producer = transactionClients.startProducer(usesKip890, Duration.ofSeconds(20));
    }

    private void writeFor(Duration duration) {
        long endNanos = simulation.getNowNanos() + duration.toNanos();
        while (simulation.getNowNanos() < endNanos) {
            writes.forEach((partitionId, partitionWrites) -> {
                String value = random.nextInt(KEY_COUNT) + " " + partitionWrites.size();
                long offset =
                        tryProduceBatch(partitionId, createKeyedBatch(value)).orElseThrow();
                partitionWrites.put(offset, new Write(value, getWallClockMs()));
            });
            Transaction transaction = producer.beginTransaction();
            ledgers.forEach(ledger -> simulation.await(producer.writeRecord(transaction, ledger)));
            simulation.await(producer.endTransaction(transaction, random.nextInt(3) > 0));
            transactions.add(transaction);
            assertThat(commitOffset("billing", transactions.size())).isTrue();
            commitTimesMs.put(getWallClockMs(), (long) transactions.size());
            simulation.runFor(Duration.ofMillis(200));
        }
    }

    private MetadataImage promoteReplica(ObjectStore replicaStore) throws IOException, InterruptedException {
        SitePromotion.Result result = new SitePromotion(
                        replicaStore, cluster.getImage().clusterId(), _ -> {})
                .restoreImage(new TreeMap<>(), /* isReplicationStopped= */ false);
        promotion = result.record();
        return result.image();
    }

    /** A retry can store an unacknowledged duplicate, so only the acknowledged offsets are compared. */
    private void assertRecords() {
        writes.forEach((partitionId, partitionWrites) -> {
            NavigableMap<Long, String> values = consumeValues(partitionId);
            assertThat(values.keySet()).noneMatch(offset -> isLost(partitionId, offset));
            partitionWrites.forEach((offset, write) -> {
                if (isLost(partitionId, offset)) {
                    assertThat(write.acknowledgementTimeMs()).isGreaterThanOrEqualTo(promotion.lossTimeMs());
                } else if (!partitionId.equals(prices) || values.containsKey(offset)) {
                    assertThat(values).as("%s", getSurvey(partitionId)).containsEntry(offset, write.value());
                }
            });
        });
    }

    private void assertTornTransactionsAreReported() throws Exception {
        List<TornTransactions.Producer> reported =
                TornTransactions.scanTopics(copyBucket(), promotion).listProducers();
        Map<PartitionId, Map<Transaction, Long>> visibleOffsets = new LinkedHashMap<>();
        ledgers.forEach(ledger -> visibleOffsets.put(ledger, transactionClients.readVisible(transactions, ledger)));
        visibleOffsets.forEach((ledger, offsets) -> offsets.forEach((transaction, offset) -> {
            if (!visibleOffsets.values().stream().allMatch(others -> others.containsKey(transaction))) {
                assertThat(reported)
                        .as("the report of offset=%d in %s", offset, getSurvey(ledger))
                        .anyMatch(entry -> entry.offsets()
                                .getOrDefault(getSurvey(ledger).formatName(), new OffsetRange(0, 0))
                                .containsOffset(offset));
            }
        }));
    }

    /** A lost checkpoint takes older commits with it, and the survey shows that as lost offsets. */
    private void assertGroupOffset() {
        PartitionSurvey survey = getSurvey(getOffsetsPartition());
        Map.Entry<Long, Long> safeCommit =
                !survey.missingKeys().isEmpty() && !survey.listKnownLosses().isEmpty()
                        ? null
                        : commitTimesMs.lowerEntry(promotion.lossTimeMs());
        assertThat(fetchCommittedOffset("billing"))
                .isGreaterThanOrEqualTo(safeCommit == null ? -1 : safeCommit.getValue());
    }

    private void assertLostRecordsAreExported() throws Exception {
        ReplicaBucket bucket = new ReplicaBucket(copyBucket());
        for (PartitionId partitionId : writes.keySet()) {
            Map<Long, String> exported = new TreeMap<>();
            SkippedRecords records = new SkippedRecords(bucket, cluster.getImage(), partitionId.topicId(), _ -> true);
            records.visitBatches(
                    partitionId,
                    batch -> batch.forEach(record -> exported.put(record.offset(), Utils.utf8(record.value()))));
            exported.keySet().removeIf(offset -> !records.isSkipped(partitionId, offset));
            assertThat(exported.keySet())
                    .as(
                            "%s has gaps=%s",
                            getSurvey(partitionId), getRemoteLog(partitionId).gaps())
                    .allMatch(offset -> isLost(partitionId, offset));
            writes.get(partitionId).forEach((offset, write) -> {
                if (isLost(partitionId, offset) && !partitionId.equals(prices)) {
                    assertThat(exported).containsEntry(offset, write.value());
                }
            });
        }
    }

    /** The brokers' disks would hide a deleted object from a consumer. */
    private void assertEveryObjectIsIntact() throws Exception {
        assertThat(ReplicaSurvey.surveyReplica(copyBucket(), promotion.clusterId())
                        .getPartitions())
                .allSatisfy(partition -> {
                    assertThat(partition.missingKeys()).isEmpty();
                    assertThat(partition.lostRanges()).isEmpty();
                });
    }

    private Map<String, String> readLatestPrices() {
        Map<String, String> latestValues = new TreeMap<>();
        consumeValues(prices).values().forEach(value -> latestValues.put(value.split(" ", -1)[0], value));
        return latestValues;
    }

    private boolean isLost(PartitionId partitionId, long offset) {
        PartitionSurvey survey = getSurvey(partitionId);
        return offset >= survey.endOffset()
                || survey.lostRanges().stream().anyMatch(range -> range.containsOffset(offset));
    }

    private PartitionSurvey getSurvey(PartitionId partitionId) {
        return promotion.partitions().stream()
                .filter(partition -> partition.partitionId().equals(partitionId))
                .findFirst()
                .orElseThrow();
    }

    private ObjectStore copyBucket() {
        return SimulatedControllers.createBlockingStore(SimulatedControllers.copyBucket(simulation));
    }

    private long getWallClockMs() {
        return cluster.getBrokers().stream()
                .filter(broker -> broker.findReadyBroker() != null)
                .findFirst()
                .orElseThrow()
                .getNode()
                .getEnvironment()
                .clock()
                .getWallClockMillis();
    }

    private MemoryRecords createKeyedBatch(String value) {
        return MemoryRecords.withRecords(
                Compression.NONE,
                new SimpleRecord(getWallClockMs(), Utils.utf8(value.split(" ", -1)[0]), Utils.utf8(value)));
    }
}
