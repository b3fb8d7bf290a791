package io.tierlog.simulation.knownissues;

import static io.tierlog.simulatedio.ExpectedFailures.assertPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.ExpectedFailure;
import io.tierlog.simulatedio.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;

/** Open bugs of brokers and snapshots that lack a change of the metadata. */
class StaleMetadataIssuesTest extends KnownIssueFixture {
    @Test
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

        latestOffset.ifPresent(result -> assertThat(result.offset()).isGreaterThan(offset));
    }

    @Test
    void acknowledgesNoRecordIntoADeletedTopicWithoutAController() {
        PartitionId orders = createTopic("orders", List.of(1), LOCAL_ACK);
        produceValue(orders, "first");
        isolateBrokers(List.of(1));
        simulation.await(getControllerClient(2).sendRequest(new ControllerRequest.DeleteTopic(orders.topicId())));

        Optional<Long> offset = awaitResult(sendBatch(cluster.connectToBroker(1), orders, createBatch("second"), true));

        assertThat(offset).isEmpty();
    }

    /** The majority cannot tell its isolation from a lost quorum, in which it must serve. */
    @Test
    void acknowledgesNoDeletionWhileAnIsolatedMajorityServesTheTopic() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, LOCAL_ACK);
        produceValue(orders, "first");
        isolateBrokers(List.of(1, 2, 3, 4));

        assertThat(sendThroughLastBroker(new ControllerRequest.DeleteTopic(orders.topicId())))
                .isEqualTo(Errors.REQUEST_TIMED_OUT);
        assertThat(sendThroughLastBroker(new ControllerRequest.AlterAcls(List.of(), List.of())))
                .isEqualTo(Errors.REQUEST_TIMED_OUT);
        assertThat(sendThroughLastBroker(buildCreation("orders"))).isEqualTo(Errors.REQUEST_TIMED_OUT);
        assertThat(sendThroughLastBroker(buildCreation("events"))).isEqualTo(Errors.NONE);
        assertThat(writeToFirstBroker(orders)).isPresent();

        simulation.getNetwork().healAll();
        assertThat(sendThroughLastBroker(new ControllerRequest.AlterAcls(List.of(), List.of())))
                .isEqualTo(Errors.NONE);
        MetadataImage image = cluster.getBroker(1)
                .findReadyBroker()
                .getLogServices()
                .getFirst()
                .getImage();
        assertThat(image.getVisibleTopic(orders.topicId())).isNull();
    }

    @Test
    void acknowledgesADeletionAfterMostBrokersWereCutOffInTurn() {
        PartitionId orders = createTopic("orders", List.of(1), LOCAL_ACK);
        produceValue(orders, "first");
        for (int brokerId : List.of(4, 3, 2, 1)) {
            disconnectFromControllers(List.of(brokerId));
            List.of(5, 6).forEach(otherId -> simulation.getNetwork().partition(getNode(brokerId), getNode(otherId)));
            runForSeconds(2);
        }

        assertThat(sendThroughLastBroker(new ControllerRequest.DeleteTopic(orders.topicId())))
                .isEqualTo(Errors.NONE);

        assertThat(writeToFirstBroker(orders)).isEmpty();
    }

    @Test
    void acknowledgesNoRecordIntoADeletedTopicAfterTheQuorumIsLostToo() {
        PartitionId orders = createTopic("orders", List.of(1), LOCAL_ACK);
        produceValue(orders, "first");
        isolateBrokers(List.of(1));
        assertThat(sendThroughLastBroker(new ControllerRequest.DeleteTopic(orders.topicId())))
                .isEqualTo(Errors.NONE);

        cluster.getControllers().getNodes().forEach(SimulatedNode::crash);
        runForSeconds(10);
        simulation.getNetwork().healAll();
        runForSeconds(10);

        assertThat(writeToFirstBroker(orders)).isEmpty();
    }

    @Test
    void keepsServingWithOnlyTheControllerOrOnlyAMajorityOfTheBrokers() {
        PartitionId orders = createTopic("orders", List.of(1), LOCAL_ACK);
        produceValue(orders, "first");
        killBrokers(List.of(3, 4, 5, 6));
        runForSeconds(30);
        assertThat(writeToFirstBroker(orders)).isPresent();

        startBrokers(List.of(3, 4));
        runForSeconds(3);
        cluster.getControllers().getNodes().forEach(SimulatedNode::crash);

        for (int secondCount = 0; secondCount < 30; secondCount++) {
            runForSeconds(1);
            assertThat(writeToFirstBroker(orders)).isPresent();
        }
    }

    @Test
    @ExpectedFailure("Without authentication, an isolated broker serves the committed records of a deleted topic")
    void servesNoRecordOfADeletedTopicOnAnIsolatedBroker() {
        PartitionId orders = createTopic("orders", List.of(1), LOCAL_ACK);
        produceValue(orders, "first");
        isolateBrokers(List.of(1));
        simulation.await(getControllerClient(2).sendRequest(new ControllerRequest.DeleteTopic(orders.topicId())));

        Map<Long, String> values = awaitResult(cluster.connectToBroker(1)
                        .callBroker(service -> fetchValues(service, orders, 0, ""), Duration.ofSeconds(10)))
                .orElse(Map.of());

        assertPromise(() -> assertThat(values).isEmpty());
    }

    @Test
    void acknowledgesNoRecordIntoARecreatedTopicOnABrokerThatReachesItsPeers() {
        PartitionId orders = createTopic("orders", List.of(1), LOCAL_ACK);
        produceValue(orders, "first");
        disconnectFromControllers(List.of(1));
        var deletion = getControllerClient(2).sendRequest(new ControllerRequest.DeleteTopic(orders.topicId()));
        var creation = getControllerClient(2)
                .sendRequest(new ControllerRequest.CreateTopic("orders", 1, 3, List.of(), new TreeMap<>(), false));
        simulation.runUntil(() -> deletion.isDone() || creation.isDone());

        assertThat(awaitResult(sendBatch(cluster.connectToBroker(1), orders, createBatch("second"), true)))
                .isEmpty();
        assertThat(deletion).isCompleted();
        assertThat(creation).isCompleted();
    }

    @Test
    void completesManyDelayedChangesAndBlocksNoOtherRequest() {
        killBrokers(List.of(1));
        runForSeconds(1);
        List<CompletableFuture<ControllerRequest.Done>> changes = Stream.generate(
                        () -> getControllerClient(2).sendRequest(new ControllerRequest.AlterAcls(List.of(), List.of())))
                .limit(3000)
                .toList();
        var barrier = getControllerClient(2).sendRequest(new ControllerRequest.ReadBarrier());

        runForSeconds(2);
        assertThat(barrier).isCompleted();
        runForSeconds(10);
        assertThat(changes).allMatch(change -> change.state() == Future.State.SUCCESS);
    }

    @Test
    void delaysOnlyTheDeletionsThatFollowAFailureWithinTenSeconds() {
        PartitionId orders = createTopic("orders", FIRST_BROKERS, LOCAL_ACK);
        PartitionId events = createTopic("events", FIRST_BROKERS, LOCAL_ACK);
        killBrokers(List.of(1));
        var deletion = getControllerClient(2).sendRequest(new ControllerRequest.DeleteTopic(orders.topicId()));
        var alteration = getControllerClient(2)
                .sendRequest(new ControllerRequest.AlterTopicSettings(
                        events.topicId(), new TreeMap<>(Map.of("segment.ms", "60000")), List.of(), false, false));
        runForSeconds(2);
        assertThat(alteration).isCompleted();
        runForSeconds(9);
        assertThat(deletion).isCompleted();

        var laterDeletion = getControllerClient(2).sendRequest(new ControllerRequest.DeleteTopic(events.topicId()));

        runForSeconds(1);
        assertThat(laterDeletion).isCompleted();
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

    private Optional<Long> writeToFirstBroker(PartitionId partitionId) {
        return awaitResult(sendBatch(cluster.connectToBroker(1), partitionId, createBatch("second"), true));
    }

    private Errors sendThroughLastBroker(ControllerRequest<?> request) {
        return simulation.await(getControllerClient(6)
                .sendRequest(request)
                .handle((_, failure) -> failure == null ? Errors.NONE : ((RequestException) failure).getError()));
    }

    private static ControllerRequest.CreateTopic buildCreation(String name) {
        return new ControllerRequest.CreateTopic(name, -1, -1, List.of(List.of(6)), new TreeMap<>(), false);
    }

    private ControllerClient getControllerClient(int brokerId) {
        return cluster.getBroker(brokerId).findReadyBroker().getControllerClient();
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
