package io.tierlog.simulation.knownissues;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;

/** Open bugs of brokers and snapshots that lack a change of the metadata. */
class StaleMetadataIssuesTest extends KnownIssueFixture {
    @Test
    @ExpectedFailure("Replicas without a controller confirm each other after their partition has been reassigned")
    void reportsNoLowerLatestOffsetAfterEveryReplicaIsReplaced() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, LOCAL_ACK);
        produceValue(orders, "first");
        cluster.flushPartition(orders, true);
        runForSeconds(2);
        assertThat(getState(orders).fullyUploaded()).isTrue();
        isolateBrokers(FIRST_BROKERS);
        runForSeconds(3);
        sendToController(new ControllerRequest.ReassignPartition(orders, LAST_BROKERS));
        long offset = produceValue(orders, "second");

        var latestOffset = awaitResult(cluster.connectToBroker(1)
                .callBroker(
                        service -> service.listOffset(orders, -1, ListOffsetsRequest.LATEST_TIMESTAMP, 5_000),
                        Duration.ofSeconds(10)));

        assertPromise(() ->
                latestOffset.ifPresent(result -> assertThat(result.offset()).isGreaterThan(offset)));
    }

    @Test
    @ExpectedFailure("A sole replica without a controller acknowledges writes into a deleted topic")
    void acknowledgesNoRecordIntoADeletedTopicWithoutAController() {
        PartitionId orders = createTopic("orders", List.of(1), LOCAL_ACK);
        produceValue(orders, "first");
        isolateBrokers(List.of(1));
        sendToController(new ControllerRequest.DeleteTopic(orders.topicId()));

        Optional<Long> offset = awaitResult(sendBatch(cluster.connectToBroker(1), orders, createBatch("second"), true));

        assertPromise(() -> assertThat(offset).isEmpty());
    }

    @Test
    @ExpectedFailure("A restore drops a longer retention that took effect during a store outage")
    void keepsARetentionThatWasRaisedDuringAStoreOutage() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, Map.of("retention.ms", "3600000"));
        store.setOutage(true);
        changeSettings(orders, Map.of("retention.ms", "86400000"));
        restoreControllers();
        recoverPartitions();

        long retentionMs =
                cluster.getImage().getTopic(orders.topicId()).config().retentionMs();
        assertPromise(() -> assertThat(retentionMs).isEqualTo(86_400_000));
    }

    /** Cuts {@code brokerIds} off from the controllers and from every other broker. */
    private void isolateBrokers(List<Integer> brokerIds) {
        disconnectFromControllers(brokerIds);
        for (int otherId : ALL_BROKERS) {
            if (!brokerIds.contains(otherId)) {
                brokerIds.forEach(brokerId -> simulation.getNetwork().partition(getNode(brokerId), getNode(otherId)));
            }
        }
    }
}
