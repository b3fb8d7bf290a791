package io.tierlog.simulation.knownissues;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.access.AclEntry;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.ExpectedFailure;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;

/** Open bugs of a {@code restore} or a recovery that needs state which never reached the bucket. */
class IncompleteBucketIssuesTest extends KnownIssueFixture {
    /** The metadata keeps the state of this many batches of a partition without objects. */
    private static final int SAVED_BATCH_COUNT = 256;

    @Test
    @ExpectedFailure("The deletion of a topic is acknowledged before a snapshot has it, so a restore undoes it")
    void revivesNoTopicThatWasDeletedDuringAStoreOutage() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, REMOTE_ACK);
        produceValue(orders, "deleted");
        store.setOutage(true);
        sendToController(new ControllerRequest.DeleteTopic(orders.topicId()));
        eraseBrokers(ALL_BROKERS);
        restoreControllers();
        recoverPartitions();

        assertPromise(() -> assertThat(cluster.getImage().getTopic("orders")).isNull());
    }

    @Test
    @ExpectedFailure("A restore undoes a revocation that took effect during a store outage")
    void keepsARevocationFromAStoreOutage() {
        var binding = new AclEntry(
                ResourceType.TOPIC,
                PatternType.LITERAL,
                "orders",
                "User:former",
                "*",
                AclOperation.READ,
                AclPermissionType.ALLOW);
        sendToController(new ControllerRequest.AlterAcls(List.of(binding), List.of()));
        sendToController(new ControllerRequest.ConfirmSnapshot());
        store.setOutage(true);
        cluster.sendToController(new ControllerRequest.AlterAcls(List.of(), List.of(binding)));
        simulation.runUntil(() -> cluster.getImage().accessControl().acls().isEmpty());
        restoreControllers();
        recoverPartitions();

        assertPromise(
                () -> assertThat(cluster.getImage().accessControl().acls()).isEmpty());
    }

    @Test
    @ExpectedFailure("Without remote.ack.enable, a topic that no snapshot has vanishes with its disks, without a gap")
    void knowsALocallyAcknowledgingTopicFromAStoreOutage() {
        runForSeconds(5);
        store.setOutage(true);
        PartitionId orders = createTopic("orders", FIRST_BROKERS, LOCAL_ACK);
        produceValue(orders, "first");
        eraseBrokers(ALL_BROKERS);
        restoreControllers();
        recoverPartitions();

        assertPromise(() -> assertThat(cluster.getImage().getPartition(orders))
                .as("the partition")
                .isNotNull());
    }

    @Test
    @ExpectedFailure("Without remote.ack.enable, a write is acknowledged before the bucket has it")
    void keepsALocallyAcknowledgedRecordAfterTheLossOfEveryDisk() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, LOCAL_ACK);
        store.setOutage(true);
        long offset = produceValue(orders, "acknowledged");
        eraseBrokers(FIRST_BROKERS);
        recoverPartitions();

        Map<Long, String> values = consumeValues(orders);
        assertPromise(() -> assertThat(values).containsEntry(offset, "acknowledged"));
    }

    @Test
    @ExpectedFailure("Without remote.ack.enable, a restore shows records again that were deleted after its snapshot")
    void servesNoRecordThatWasDeletedDuringAStoreOutage() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, LOCAL_ACK);
        produceValue(orders, "deleted");
        produceValue(orders, "kept");
        cluster.flushPartition(orders, false);
        sendToController(new ControllerRequest.ConfirmSnapshot());
        store.setOutage(true);
        cluster.awaitLeaderCall(orders, service -> service.deleteRecords(orders, -1, 1, 2_000));
        runForSeconds(2);
        assertThat(getRemoteLog(orders).logStartOffset()).isOne();
        restoreControllers();
        recoverPartitions();

        Map<Long, String> values = consumeValues(orders);
        assertPromise(() -> assertThat(values).doesNotContainValue("deleted"));
    }

    @Test
    @ExpectedFailure(
            "Without remote.ack.enable, a recovery does not count a lost broker that no snapshot and no disk knows")
    void servesNoOtherRecordAtAnOffsetThatAnUnknownBrokerHadCommitted() {
        killBrokers(List.of(4));
        sendToController(new ControllerRequest.UnregisterBroker(4));
        PartitionId orders = createTopic("orders", FIRST_BROKERS, LOCAL_ACK);
        produceValue(orders, "first");
        cluster.flushPartition(orders, false);
        runForSeconds(5);
        store.setOutage(true);
        killBrokers(List.of(3, 5, 6));
        runForSeconds(5);
        simulation.getNetwork().partition(getNode(1), getNode(2));
        simulation.await(sendBatch(cluster.connectToBroker(1), orders, createBatch("uncommitted"), false));
        killBrokers(List.of(1));
        startBrokers(List.of(4));
        sendToController(new ControllerRequest.ReassignPartition(orders, List.of(2, 4)));
        produceValue(orders, "committed");
        assertThat(consumeValues(orders)).containsEntry(1L, "committed");
        eraseBrokers(List.of(2, 4));
        simulation.getNetwork().healAll();
        restoreControllers();
        recoverPartitions();

        Map<Long, String> values = consumeValues(orders);
        assertThat(values).containsValue("first");
        assertPromise(() -> assertThat(values).doesNotContainEntry(1L, "uncommitted"));
    }

    @Test
    @ExpectedFailure("After the loss of every disk, the retry of a batch whose state the bucket lacks is stored again")
    void storesARetryOnceAfterManyDeletedBatchesAndTheLossOfEveryDisk() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, REMOTE_ACK);
        long producerId =
                sendToController(new ControllerRequest.AllocateProducerIds()).firstId();
        MemoryRecords batch = createBatch(producerId, 0, "retried");
        assertThat(tryProduceBatch(orders, batch)).contains(0L);
        for (int index = 1; index <= SAVED_BATCH_COUNT; index++) {
            assertThat(tryProduceBatch(orders, createBatch(producerId + index, 0, "other")))
                    .isPresent();
        }
        cluster.flushPartition(orders, false);
        cluster.awaitLeaderCall(orders, service -> service.deleteRecords(orders, -1, SAVED_BATCH_COUNT + 1, 2_000));
        sendToController(new ControllerRequest.PurgeTopic(orders.topicId()));
        runForSeconds(30);
        eraseBrokers(FIRST_BROKERS);
        recoverPartitions();

        Optional<Long> offset = tryProduceBatch(orders, batch);

        assertPromise(
                () -> assertThat(offset.orElse(0L)).as("offset of the retry").isZero());
    }
}
