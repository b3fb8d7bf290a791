package io.tierlog.simulation.knownissues;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.objectformat.ObjectKeys;
import io.tierlog.objectformat.TailKey;
import io.tierlog.simulatedio.ExpectedFailure;
import io.tierlog.simulatedio.StoreCall;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Every disk is lost together with a partition's only segment, which no snapshot has. Tail objects have a later record. */
class LostNewestSegmentTest extends KnownIssueFixture {
    /** The tail object with the record of the segment. */
    private String firstTailKey;

    @Test
    void replaysTheRecordsOfTheSegmentFromTailObjects() {
        PartitionId orders = loseSegmentAndDisks(1);

        recoverPartitions();

        assertThat(consumeValues(orders).values()).containsExactly("first", "second");
    }

    @Test
    void stopsAtAHoleAndRetainsTheTailAboveIt() {
        PartitionId orders = loseSegmentAndDisks(130);
        store.getBucket().removeObject(firstTailKey);
        startBrokers(ALL_BROKERS);
        runForSeconds(15);

        sendToController(new ControllerRequest.RecoverPartition(orders));
        runForSeconds(15);

        assertThat(getState(orders).hasWritableLeader()).isFalse();
        assertThat(getState(orders).findUnreadableTail()).isEqualTo(new OffsetRange(0, 2));

        sendToController(new ControllerRequest.RecoverPartition(
                orders, List.of(), /* provenOnly= */ false, /* keepUnproven= */ false, /* skipUnreadable= */ true));
        runForSeconds(15);

        assertThat(getState(orders).hasWritableLeader()).isTrue();
        assertThat(FIRST_BROKERS.stream().flatMap(brokerId -> getNode(brokerId).getDisk().listFiles().stream()))
                .anyMatch(file -> file.toString().contains("retained/" + orders.topicId()));
    }

    @Test
    void replaysTheRecordsOfTheSegmentAfterALongSnapshotOutage() {
        PartitionId orders = loseSegmentAndDisks(130);

        recoverPartitions();

        assertThat(consumeValues(orders).values()).containsExactly("first", "second");
    }

    @Test
    @ExpectedFailure("After two minutes without a snapshot, a stream no longer lists the records of an idle partition")
    void replaysTheLostSegmentOfAnIdlePartitionAfterALongSnapshotOutage() {
        PartitionId orders = loseSegmentAndDisks(130, false);
        recoverPartitions();
        produceValue(orders, "later");

        Map<Long, String> values = consumeValues(orders);

        assertThat(values).containsValue("later");
        assertPromise(() -> assertThat(values).containsValue("first"));
    }

    private PartitionId loseSegmentAndDisks(int delaySeconds) {
        return loseSegmentAndDisks(delaySeconds, true);
    }

    /** After the segment's upload, snapshots keep failing for {@code delaySeconds} before the next record. */
    private PartitionId loseSegmentAndDisks(int delaySeconds, boolean writesSamePartition) {
        PartitionId orders =
                createTopic("orders", FIRST_BROKERS, Map.of("remote.ack.enable", "true", "segment.ms", "3000"));
        PartitionId other = createTopic("other", FIRST_BROKERS, REMOTE_ACK);
        produceValue(other, "first");
        runForSeconds(5);
        refuseStoreCalls(call ->
                call.operation() == StoreCall.Operation.PUT && call.key().startsWith("metadata/"));
        produceValue(orders, "first");
        firstTailKey = store.getBucket().getKeys().stream()
                .filter(tailKey -> TailKey.parseKey(tailKey) != null)
                .max(Comparator.comparingLong(TailKey::parseSequence))
                .orElseThrow();
        simulation.runUntil(() -> getRemoteLog(orders).endOffset() == 1);
        String key = ObjectKeys.formatSegmentKey(
                cluster.getImage().clusterId(),
                orders,
                getRemoteLog(orders).segments().getLast());
        runForSeconds(1);
        produceValue(other, "second");
        runForSeconds(delaySeconds);
        produceValue(writesSamePartition ? orders : other, "second");
        eraseBrokers(ALL_BROKERS);
        store.getBucket().removeObject(key);
        restoreControllers();
        return orders;
    }
}
