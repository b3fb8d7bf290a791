package io.tierlog.simulation.knownissues;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.coordinator.state.CommitSender;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.objectformat.TailKey;
import io.tierlog.simulatedio.ExpectedFailure;
import io.tierlog.simulatedio.SimulatedBucket;
import io.tierlog.simulatedio.SimulatedDisk;
import io.tierlog.simulatedio.SimulatedNode;
import io.tierlog.simulatedio.StoreCall;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Open bugs of {@code restore}. */
class RestoreIssuesTest extends KnownIssueFixture {
    /** The highest timestamp of its partition, in the object that is missing during a restore. */
    private static final long MISSING_TIMESTAMP = 5000;

    @Test
    void revivesNoDeletedGroup() {
        restoreAfterSkippedUploads(call -> call.key().startsWith("data/"));

        long offset = fetchCommittedOffset("deleted");
        assertThat(offset).isEqualTo(-1);
    }

    @Test
    void reportsNoSupersededCommitAsLost() {
        PartitionId offsetsPartition = restoreAfterSkippedUploads(_ -> true);

        assertThat(getRemoteLog(offsetsPartition).gaps()).isNotEmpty();
        assertThat(getRemoteLog(offsetsPartition).listLostRanges()).isEmpty();
    }

    @Test
    void knowsEveryTopicThatHasAcknowledgedARecord() {
        runForSeconds(5);
        store.setOutage(true);
        PartitionId orders = createTopic("orders", FIRST_BROKERS, Map.of());
        Optional<Long> offset = tryProduceBatch(orders, createBatch("first"));
        eraseBrokers(ALL_BROKERS);
        restoreControllers();
        recoverPartitions();

        offset.ifPresent(_ -> assertThat(cluster.getImage().getPartition(orders))
                .as("the partition")
                .isNotNull());
    }

    @Test
    void servesNoOtherRecordAtAnOffsetThatWasRead() {
        PartitionId orders = recoverWithAReplacedRecord(false);

        Map<Long, String> values = consumeValues(orders);
        assertThat(values).containsValue("first");
        assertThat(values).doesNotContainEntry(1L, "uncommitted");
    }

    /** The surviving disk has committed records that an election among older disks has replaced, and the restore lacks that election. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void prefersTheTailObjectsToTheHighWatermarkOfAReplacedLog(boolean releasesReadAhead) {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, REMOTE_ACK);
        produceValue(orders, "first");
        cluster.flushPartition(orders, false);
        runForSeconds(5);
        List<SimulatedDisk.Snapshot> oldDisks = FIRST_BROKERS.stream()
                .map(brokerId -> getNode(brokerId).getDisk().takeSnapshot())
                .toList();
        if (releasesReadAhead) {
            // The next leader then skips nothing. No consumer reads the replaced records.
            sendToController(new ControllerRequest.ReleaseReadAhead(List.of(new ControllerRequest.StoredEnd(
                    orders, new LogPosition(getState(orders).leaderEpoch(), 1)))));
        }
        cluster.getControllers().getNodes().forEach(SimulatedNode::crash);
        store.setOutage(true);
        for (int index = 0; index < 4; index++) {
            simulation.await(sendBatch(cluster.connectToBroker(1), orders, createBatch("replaced"), false));
            runForSeconds(1);
        }
        killBrokers(FIRST_BROKERS);
        SimulatedDisk.Snapshot replacedDisk = getNode(1).getDisk().takeSnapshot();
        FIRST_BROKERS.forEach(brokerId -> getNode(brokerId).getDisk().restoreSnapshot(oldDisks.get(brokerId - 1)));
        runForSeconds(1);
        refuseStoreCalls(call -> call.operation() == StoreCall.Operation.PUT && TailKey.parseKey(call.key()) != null);
        store.setOutage(false);
        cluster.getControllers().startControllers();
        startBrokers(FIRST_BROKERS);
        runForSeconds(5);
        refuseStoreCalls(call ->
                call.operation() == StoreCall.Operation.PUT && call.key().startsWith("metadata/"));
        long offset = produceValue(orders, "acknowledged");
        eraseBrokers(FIRST_BROKERS);
        getNode(1).getDisk().restoreSnapshot(replacedDisk);
        restoreControllers();

        recoverPartitions();

        assertThat(consumeValues(orders)).isEqualTo(Map.of(0L, "first", offset, "acknowledged"));
    }

    @Test
    void servesAnObjectThatIsPutBackAfterARestore() {
        PartitionId orders = putObjectBackAfterARestore(0);

        Map<Long, String> values = consumeValues(orders);
        assertThat(values).containsValue("first");
        assertThat(values.values()).containsExactly("first", "second", "third");
    }

    @Test
    @ExpectedFailure("After a restore without two broker disks, a partition with two complete replicas gets a gap")
    void reportsNoLossOfAPartitionWithTwoCompleteReplicas() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, Map.of());
        produceValue(orders, "first");
        runForSeconds(5);
        eraseBrokers(List.of(3, 4));
        restoreControllers();
        recoverPartitions();

        assertThat(consumeValues(orders)).containsValue("first");
        assertPromise(() -> assertThat(getRemoteLog(orders).listLostRanges()).isEmpty());
    }

    @Test
    @ExpectedFailure("After a restore, a partition that only new brokers know can be added again before they start")
    void reusesNoOffsetOfAPartitionOnBrokersThatTheSnapshotLacks() {
        killBrokers(LAST_BROKERS);
        LAST_BROKERS.forEach(brokerId -> sendToController(new ControllerRequest.UnregisterBroker(brokerId)));
        PartitionId added =
                new PartitionId(createTopic("orders", FIRST_BROKERS, LOCAL_ACK).topicId(), 1);
        store.setOutage(true);
        killBrokers(FIRST_BROKERS);
        startBrokers(LAST_BROKERS);
        sendToController(new ControllerRequest.CreatePartitions(added.topicId(), 2, List.of(LAST_BROKERS), false));
        long offset = produceValue(added, "first");
        restoreControllers();
        startBrokers(FIRST_BROKERS);
        sendToController(new ControllerRequest.CreatePartitions(added.topicId(), 2, List.of(FIRST_BROKERS), false));

        long nextOffset = produceValue(added, "second");

        assertPromise(() -> assertThat(nextOffset).isGreaterThan(offset));
    }

    @Test
    @ExpectedFailure("After a restore, old copies of disks count as proof that no later leader has replaced a record")
    void servesNoOtherRecordAtAnOffsetThatWasReadAfterOldDisksReturn() {
        PartitionId orders = recoverWithAReplacedRecord(true);

        Map<Long, String> values = consumeValues(orders);
        assertThat(values).containsValue("first");
        assertPromise(() -> assertThat(values).doesNotContainEntry(1L, "uncommitted"));
    }

    @Test
    void skipsNoMissingObjectInASearchByTime() {
        PartitionId orders = putObjectBackAfterARestore(partitionId ->
                assertThat(searchOffset(partitionId, MISSING_TIMESTAMP)).isEmpty());

        assertThat(searchOffset(orders, MISSING_TIMESTAMP)).contains(1L);
    }

    @Test
    @ExpectedFailure("A placeholder in a manifest page ignores the return of its object")
    void servesAnObjectThatIsPutBackAfterItsPlaceholderIsInAPage() {
        PartitionId orders = putObjectBackAfterARestore(50);

        Map<Long, String> values = consumeValues(orders);
        assertThat(values).containsValue("first");
        assertPromise(() -> assertThat(values).containsValue("second"));
    }

    @Test
    @ExpectedFailure(
            "After a restore, a deleted topic keeps its name if all its replicas missed the deletion and start first")
    void givesARecreatedTopicItsNameIfNoReplicaKnowsOfTheDeletion() {
        PartitionId deleted = createTopic("orders", FIRST_BROKERS, LOCAL_ACK);
        produceValue(deleted, "deleted");
        runForSeconds(5);
        store.setOutage(true);
        killBrokers(FIRST_BROKERS);
        runForSeconds(5);
        sendToController(new ControllerRequest.DeleteTopic(deleted.topicId()));
        PartitionId current = createTopic("orders", LAST_BROKERS, LOCAL_ACK);
        produceValue(current, "current");
        restoreControllers();
        startBrokers(FIRST_BROKERS);
        runForSeconds(5);
        startBrokers(LAST_BROKERS);
        runForSeconds(15);

        assertPromise(() ->
                assertThat(cluster.getImage().getTopic("orders").topicId()).isEqualTo(current.topicId()));
    }

    @Test
    void erasesATopicThatWasPurgedBeforeTheSnapshot() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, LOCAL_ACK);
        produceValue(orders, "first");
        runForSeconds(15);
        killBrokers(List.of(3));
        BooleanSupplier hasLog = () -> getNode(3).getDisk().listFiles().stream()
                .anyMatch(file -> file.toString().contains("logs/" + orders.topicId()));
        assertThat(hasLog.getAsBoolean()).isTrue();
        sendToController(new ControllerRequest.DeleteTopic(orders.topicId()));
        sendToController(new ControllerRequest.PurgeTopic(orders.topicId()));
        runForSeconds(60);
        sendToController(new ControllerRequest.ConfirmSnapshot());
        restoreControllers();
        recoverPartitions();
        sendToController(new ControllerRequest.EnableDeletion());
        runForSeconds(60);

        assertThat(hasLog.getAsBoolean()).as("broker 3 has the log").isFalse();
    }

    @Test
    void keepsTheOffsetsOfATopicWhoseBrokersStartAfterDeletionIsEnabled() {
        createOffsetsTopic();
        store.setOutage(true);
        produceValue(createTopic("orders", LAST_BROKERS, LOCAL_ACK), "first");
        assertThat(commitOffset("billing", 1)).isTrue();
        restoreControllers();
        startBrokers(FIRST_BROKERS);
        runForSeconds(15);
        sendToController(new ControllerRequest.EnableDeletion());
        runForSeconds(70);
        assertThat(cluster.getImage().getTopic("orders")).isNull();
        startBrokers(LAST_BROKERS);
        runForSeconds(15);

        assertThat(fetchCommittedOffset("billing")).isEqualTo(1);
    }

    /** Broker 1 has a record at offset 1 that the other two replicas replace before they lose their disks. */
    private PartitionId recoverWithAReplacedRecord(boolean returnsOldDisks) {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, LOCAL_ACK);
        List<Integer> followerIds = List.of(2, 3);
        produceValue(orders, "first");
        cluster.flushPartition(orders, false);
        runForSeconds(5);
        List<SimulatedDisk.Snapshot> oldDisks = followerIds.stream()
                .map(brokerId -> getNode(brokerId).getDisk().takeSnapshot())
                .toList();
        store.setOutage(true);
        cluster.getControllers().getNodes().forEach(SimulatedNode::crash);
        killBrokers(followerIds);
        simulation.await(sendBatch(cluster.connectToBroker(1), orders, createBatch("uncommitted"), false));
        killBrokers(List.of(1));
        cluster.getControllers().startControllers();
        startBrokers(followerIds);
        runForSeconds(20);
        produceValue(orders, "committed");
        assertThat(consumeValues(orders)).containsEntry(1L, "committed");
        eraseBrokers(followerIds);
        if (returnsOldDisks) {
            followerIds.forEach(brokerId -> getNode(brokerId).getDisk().restoreSnapshot(oldDisks.get(brokerId - 2)));
        }
        restoreControllers();
        recoverPartitions();
        return orders;
    }

    /** The object with the value "second" is missing until {@code laterSegmentCount} segments after the restore. */
    private PartitionId putObjectBackAfterARestore(int laterSegmentCount) {
        return putObjectBackAfterARestore(orders -> {
            for (int index = 0; index < laterSegmentCount; index++) {
                produceValue(orders, "later");
                cluster.flushPartition(orders, false);
            }
        });
    }

    private PartitionId putObjectBackAfterARestore(Consumer<PartitionId> whileMissing) {
        PartitionId orders =
                createTopic("orders", FIRST_BROKERS, Map.of("segment.ms", "1000", "local.retention.ms", "1"));
        refuseStoreCalls(call ->
                call.operation() == StoreCall.Operation.PUT && call.key().startsWith("metadata/"));
        for (String value : List.of("first", "second", "third")) {
            var record = new SimpleRecord(value.equals("second") ? MISSING_TIMESTAMP : 0, Utils.utf8(value));
            long offset = tryProduceBatch(orders, MemoryRecords.withRecords(Compression.NONE, record))
                    .orElseThrow();
            simulation.runUntil(() -> FIRST_BROKERS.stream()
                    .allMatch(brokerId ->
                            cluster.getBroker(brokerId).findLog(orders).getStartOffset() > offset));
        }
        runForSeconds(15);
        SimulatedBucket bucket = store.getBucket();
        String key = bucket.getKeys().stream()
                .filter(name -> name.endsWith(".segment")
                        && ObjectKeys.parseKey(name).upload().startOffset() == 1)
                .findFirst()
                .orElseThrow();
        byte[] content = bucket.findObject(key);
        bucket.removeObject(key);
        restoreControllers();
        recoverPartitions();
        whileMissing.accept(orders);
        bucket.putObject(key, content);
        runForSeconds(60);
        return orders;
    }

    private Optional<Long> searchOffset(PartitionId partitionId, long timestamp) {
        return awaitResult(cluster.callLeader(
                        partitionId, service -> service.listOffset(partitionId, -1, timestamp, 5_000)))
                .map(result -> result.offset());
    }

    /** Restores with every broker disk, after the deletion of a group in a range of the offsets topic that is never uploaded. */
    private PartitionId restoreAfterSkippedUploads(Predicate<StoreCall> isRefused) {
        PartitionId offsetsPartition = createOffsetsTopic();
        createTopic("orders", FIRST_BROKERS, LOCAL_ACK);
        assertThat(commitOffset("deleted", 100)).isTrue();
        cluster.flushPartition(offsetsPartition, false);
        refuseStoreCalls(isRefused);
        assertThat(callCoordinator(
                        coordinator -> coordinator.deleteGroup("deleted", new CommitSender("admin", null, 0))))
                .isPresent();
        commitOffsetsUntil(() -> !getRemoteLog(offsetsPartition).gaps().isEmpty());
        runForSeconds(120);
        assertThat(fetchCommittedOffset("deleted")).isEqualTo(-1);
        assertThat(getRemoteLog(offsetsPartition).listLostRanges()).isEmpty();
        restoreControllers();
        startBrokers(ALL_BROKERS);
        cluster.waitUntilHealthy();
        runForSeconds(5);
        return offsetsPartition;
    }
}
