package io.tierlog.simulation.knownissues;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.coordinator.state.CommitSender;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.simulatedio.ExpectedFailure;
import io.tierlog.simulatedio.SimulatedBucket;
import io.tierlog.simulatedio.SimulatedNode;
import io.tierlog.simulatedio.StoreCall;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Open bugs of {@code restore}. */
class RestoreIssuesTest extends KnownIssueFixture {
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
    @ExpectedFailure("A topic that no snapshot has vanishes with its disks, without a gap")
    void knowsEveryTopicThatHasAcknowledgedARecord() {
        runForSeconds(5);
        store.setOutage(true);
        PartitionId orders = createTopic("orders", FIRST_BROKERS, Map.of());
        Optional<Long> offset = tryProduceBatch(orders, createBatch("first"));
        eraseBrokers(ALL_BROKERS);
        restoreControllers();
        recoverPartitions();

        assertPromise(() -> offset.ifPresent(_ -> assertThat(cluster.getImage().getPartition(orders))
                .as("the partition")
                .isNotNull()));
    }

    @Test
    void servesNoOtherRecordAtAnOffsetThatWasRead() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, LOCAL_ACK);
        List<Integer> followerIds = List.of(2, 3);
        produceValue(orders, "first");
        cluster.flushPartition(orders, false);
        runForSeconds(5);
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
        restoreControllers();
        recoverPartitions();

        Map<Long, String> values = consumeValues(orders);
        assertThat(values).containsValue("first");
        assertThat(values).doesNotContainEntry(1L, "uncommitted");
    }

    @Test
    void servesAnObjectThatIsPutBackAfterARestore() {
        PartitionId orders =
                createTopic("orders", FIRST_BROKERS, Map.of("segment.ms", "1000", "local.retention.ms", "1"));
        refuseStoreCalls(call ->
                call.operation() == StoreCall.Operation.PUT && call.key().startsWith("metadata/"));
        List<String> expectedValues = List.of("first", "second", "third");
        for (String value : expectedValues) {
            long offset = produceValue(orders, value);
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
        bucket.putObject(key, content);
        runForSeconds(60);

        Map<Long, String> values = consumeValues(orders);
        assertThat(values).containsValue("first");
        assertThat(values.values()).containsExactlyElementsOf(expectedValues);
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
