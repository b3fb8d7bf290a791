package io.tierlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.RequestException;
import io.tierlog.metadata.access.Requester;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulation.cluster.SimulatedBroker;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.RepeatedTest;

/** A broker whose image lacks a change gives no answer that contradicts the acknowledged change. */
class SimulatedStaleImageTest extends SimulatedScenarioFixture {
    @RepeatedTest(SEED_COUNT / 4)
    void acknowledgesAChangeOnlyAfterEveryShardHasAppliedIt() {
        cluster.getControllers().setDeletionDelay(Duration.ofHours(1));
        startCluster();
        for (ControllerRequest<?> change : List.of(
                new ControllerRequest.DeleteTopic(partitionId.topicId()),
                new ControllerRequest.UndeleteTopic(partitionId.topicId(), "events")
                        .withRequester(new Requester("User:operator", "127.0.0.1")),
                new ControllerRequest.AlterTopicSettings(
                        partitionId.topicId(),
                        new TreeMap<>(Map.of("max.message.bytes", "50000")),
                        List.of(),
                        false,
                        false),
                new ControllerRequest.AlterAcls(List.of(), List.of()))) {
            leader.getNode().setBlockedLoops(name -> name.startsWith("shard-"));
            CompletableFuture<?> result = sendRequest(change);
            assertNever(change + " was acknowledged", Duration.ofMillis(400), result::isDone);

            leader.getNode().setBlockedLoops(_ -> false);
            simulation.await(result);
        }
        verifyHistory();
    }

    @RepeatedTest(SEED_COUNT / 4)
    void delaysTheAnswersThatRevealADeletionUntilAPausedBrokerIsFenced() {
        cluster.getControllers().setDeletionDelay(Duration.ofHours(1));
        startCluster();
        leader.getNode().pause();
        List<CompletableFuture<?>> results = List.of(
                sendRequest(new ControllerRequest.DeleteTopic(partitionId.topicId())),
                sendRequest(new ControllerRequest.DeleteTopic(partitionId.topicId())),
                sendRequest(new ControllerRequest.CreateTopic("events", 1, 2, List.of(), new TreeMap<>(), false)));

        simulation.runUntil(() -> results.stream().anyMatch(CompletableFuture::isDone));

        assertThat(secondFollower.findReadyBroker().getLogServices())
                .noneMatch(service -> service.getImage().isBrokerActive(leader.getBrokerId()));
        simulation.await(results.getFirst());
        assertThat(simulation.awaitFailure(results.get(1))).isInstanceOf(RequestException.class);
        simulation.await(results.getLast());
    }

    @RepeatedTest(SEED_COUNT / 2)
    void replacedIsrOfAFullyUploadedPartitionProvesNoOffset() {
        startCluster();
        cluster.flushPartition(partitionId, true);
        secondFollower.getNode().crash();
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(getState().fullyUploaded()).isTrue();
        for (SimulatedBroker broker : List.of(leader, firstFollower)) {
            cluster.getControllers().getNodes().forEach(node -> network.partition(broker.getNode(), node));
        }
        restartBroker(secondFollower);
        simulation.runUntil(
                () -> getState().hasWritableLeader() && getState().leaderId() == secondFollower.getBrokerId());

        var latestOffset = cluster.connectToBroker(leader.getBrokerId())
                .callBroker(
                        service -> service.listOffset(partitionId, -1, ListOffsetsRequest.LATEST_TIMESTAMP, 10_000),
                        Duration.ofMinutes(1));

        assertThat(simulation.awaitFailure(latestOffset)).isInstanceOf(RequestException.class);
        verifyHistory();
    }

    @RepeatedTest(SEED_COUNT / 4)
    void replacedLeaderReportsNoUndeletedOffsetAsOutOfRange() {
        cluster.getControllers().setDeletionDelay(Duration.ofHours(1));
        startCluster();
        history.allowDeletionBelow(2);
        cluster.awaitLeaderCall(partitionId, service -> service.deleteRecords(partitionId, -1, 2, 5000, null));
        assertThat(fetchFirstOffset(leader)).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
        cluster.getControllers().getNodes().forEach(node -> network.partition(leader.getNode(), node));

        simulation.await(sendRequest(new ControllerRequest.UndeleteTopic(partitionId.topicId(), "events")
                .withRequester(new Requester("User:operator", "127.0.0.1"))));

        assertThat(fetchFirstOffset(leader)).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        verifyHistory();
    }

    @RepeatedTest(3)
    void fencedFollowerReportsNoUndeletedOffsetAsOutOfRange() {
        cluster.getControllers().setDeletionDelay(Duration.ofHours(1));
        startCluster();
        clientRack = "depot";
        history.allowDeletionBelow(2);
        cluster.awaitLeaderCall(partitionId, service -> service.deleteRecords(partitionId, -1, 2, 5000, null));
        assertThat(fetchFirstOffset(secondFollower)).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
        cluster.getControllers().getNodes().forEach(node -> network.partition(secondFollower.getNode(), node));

        simulation.await(sendRequest(new ControllerRequest.UndeleteTopic(partitionId.topicId(), "events")
                .withRequester(new Requester("User:operator", "127.0.0.1"))));

        for (int attempt = 0; attempt < 20; attempt++) {
            assertThat(fetchFirstOffset(secondFollower)).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
            simulation.runFor(Duration.ofMillis(200));
        }
        verifyHistory();
    }

    private Errors fetchFirstOffset(SimulatedBroker broker) {
        return simulation
                .await(startFetch(broker.getBrokerId(), "client", 0, Duration.ofSeconds(1), 1))
                .getFirst()
                .error();
    }

    private CompletableFuture<?> sendRequest(ControllerRequest<?> request) {
        return firstFollower.findReadyBroker().getControllerClient().sendRequest(request);
    }
}
