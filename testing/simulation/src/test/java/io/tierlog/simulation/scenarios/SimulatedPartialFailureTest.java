package io.tierlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.broker.fetch.ReadSession;
import io.tierlog.broker.health.BrokerHealth;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.SimulatedNode;
import io.tierlog.simulation.client.SimulatedProducer;
import io.tierlog.simulation.cluster.SimulatedBroker;
import io.tierlog.simulation.consensus.SimulatedQuorum;
import io.tierlog.storage.SegmentSizes;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** Failures that leave a broker's process, and often its heartbeats, running. */
class SimulatedPartialFailureTest extends SimulatedScenarioFixture {
    private static final Duration CLIENT_REDIRECT_LIMIT = Duration.ofSeconds(15);

    @RepeatedTest(SEED_COUNT)
    void controllerDoesNotHaltForAnEntryThatItsPredecessorForwardedFirst() {
        startCluster();
        SimulatedQuorum quorum = cluster.getControllers().getQuorum();
        quorum.changeLeader();
        SimulatedNode successor = quorum.getLeader();
        network.partitionOneWay(successor, leader.getNode());
        simulation.runFor(Duration.ofMillis(30));

        successor.setBlockedLoops("consensus"::equals);
        firstFollower.findReadyBroker().getControllerClient().sendRequest(new ControllerRequest.AllocateProducerIds());
        simulation.runFor(Duration.ofMillis(30));
        network.healAll();
        simulation.runFor(Duration.ofMillis(500));
        successor.setBlockedLoops(_ -> false);

        assertNever(
                "the controller halted",
                Duration.ofSeconds(2),
                () -> successor.getEnvironment().metrics().getValue("controller_halted") > 0);
        verifyHistory();
    }

    @RepeatedTest(SEED_COUNT)
    void movesTheLeadershipOfABlockedShardWithinTwoSeconds() {
        startCluster();
        simulation.runFor(Duration.ofMillis(simulation.getRandom().nextInt(200)));

        blockShards(leader);

        simulation.runUntil(() -> getState().leaderId() != leader.getBrokerId(), Duration.ofSeconds(2));
        assertThat(getHealth(leader).findFailure().orElseThrow()).contains("blocked");
        new SimulatedProducer(cluster, history, true).produceBatches(3);
        assertNever("A blocked broker rejoined the ISR", Duration.ofSeconds(20), () -> isIsrMember(leader));
        leader.getNode().setBlockedLoops(_ -> false);
        verifyHistory();
        assertThat(getHealth(leader).findFailure()).isEmpty();
    }

    @RepeatedTest(SEED_COUNT / 4)
    void limitsUncommittedRecordsBeforeAStallIsDetected() {
        long capacityBytes = 800_000;
        cluster.getBrokers().forEach(broker -> broker.setCapacityBytes(capacityBytes));
        startCluster();
        stallWal(firstFollower);
        stallWal(secondFollower);

        new SimulatedProducer(cluster, history, false).startProducing(Duration.ofMillis(2));
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(SegmentSizes.estimateBytesFrom(getLog(leader), getLog(leader).getHighWatermark()))
                .isBetween(1L, capacityBytes / 8);
    }

    @RepeatedTest(SEED_COUNT)
    void fencesNoBrokerWhileAllAreDelayedAlike() {
        startCluster();
        for (SimulatedBroker broker : cluster.getBrokers()) {
            blockShards(broker);
            simulation.runFor(Duration.ofMillis(100));
        }

        assertNever("A broker was fenced", Duration.ofSeconds(30), this::hasFencedBroker);
    }

    @RepeatedTest(SEED_COUNT)
    void fencesNoBrokerWhoseShardRunsOnlyOncePerSecond() {
        startCluster();
        for (int count = 0; count < 20; count++) {
            blockShards(leader);
            assertNever("A broker was fenced", Duration.ofSeconds(1), this::hasFencedBroker);
            leader.getNode().setBlockedLoops(_ -> false);
            simulation.runFor(Duration.ofMillis(1));
        }
    }

    @RepeatedTest(SEED_COUNT)
    void withholdsLeadershipFromABrokerWithAnUnreachableReplicationPort(RepetitionInfo repetition) {
        startCluster();
        if (repetition.getCurrentRepetition() % 2 == 0) {
            producer.startProducing(Duration.ofMillis(200));
        }

        network.blockAddress(leader.getReplicationAddress());

        simulation.runUntil(() -> getState().leaderId() != leader.getBrokerId(), Duration.ofSeconds(6));
        assertNever(
                "The unreachable broker leads again",
                Duration.ofSeconds(60),
                () -> getState().leaderId() == leader.getBrokerId());
        assertThat(getState().isr()).hasSize(3);
        assertThat(getHealth(leader).findFailure().orElseThrow()).contains("replication port");
        assertThat(getHealth(firstFollower).findFailure()).isEmpty();
        assertThat(getHealth(firstFollower).getUnreachableBrokerIds()).containsExactly(leader.getBrokerId());

        network.unblockAddress(leader.getReplicationAddress());
        simulation.runUntil(() -> getState().leaderId() == leader.getBrokerId(), Duration.ofSeconds(20));
        producer.stopProducing();
        verifyHistory();
    }

    @RepeatedTest(SEED_COUNT)
    void replacesAnUnreachableLeaderThatIsAloneInItsIsr() {
        startCluster();
        firstFollower.getNode().pause();
        secondFollower.getNode().pause();
        simulation.runUntil(() -> getState().isr().size() == 1);

        network.blockAddress(leader.getReplicationAddress());
        firstFollower.getNode().resume();
        secondFollower.getNode().resume();

        simulation.runUntil(() -> getState().isr().size() == 3, Duration.ofSeconds(15));
        network.unblockAddress(leader.getReplicationAddress());
        verifyHistory();
    }

    @RepeatedTest(SEED_COUNT)
    void endsTheWaitingRequestsOfALeaderThatIsCutOff(RepetitionInfo repetition) {
        startCluster();
        boolean reachesBrokers = repetition.getCurrentRepetition() % 2 == 0;
        var fetch = sendFetch(leader, getLog(leader).getHighWatermark(), "");

        if (reachesBrokers) {
            cluster.getControllers().getNodes().forEach(node -> network.partition(leader.getNode(), node));
        } else {
            network.isolate(leader.getNode());
        }
        simulation.runFor(Duration.ofSeconds(4));
        var latestOffset = cluster.connectToBroker(leader.getBrokerId())
                .callBroker(
                        service -> service.listOffset(partitionId, -1, ListOffsetsRequest.LATEST_TIMESTAMP, 60_000),
                        Duration.ofMinutes(2));

        simulation.runUntil(() -> fetch.isDone() && latestOffset.isDone(), CLIENT_REDIRECT_LIMIT.minusSeconds(4));
        assertThat(fetch.resultNow().error()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        assertThat(((RequestException) latestOffset.exceptionNow()).getError())
                .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(getHealth(leader).getIsolation())
                .isEqualTo(reachesBrokers ? BrokerHealth.Isolation.CERTAIN : BrokerHealth.Isolation.POSSIBLE);
        assertThat(simulation
                        .await(sendFetch(leader, getLog(leader).getHighWatermark() - 1, ""))
                        .records()
                        .isReadable())
                .as("committed records stay readable")
                .isTrue();
        verifyHistory();
        assertThat(getHealth(leader).getIsolation()).isEqualTo(BrokerHealth.Isolation.NONE);
    }

    @RepeatedTest(SEED_COUNT)
    void endsTheWaitingFetchOfAFollowerThatIsCutOff() {
        startCluster();
        var fetch = sendFetch(firstFollower, getLog(leader).getHighWatermark(), firstFollower.getRack());
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(fetch).isNotDone();

        network.isolate(firstFollower.getNode());

        simulation.runUntil(fetch::isDone, CLIENT_REDIRECT_LIMIT);
        assertThat(fetch.resultNow().error()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        verifyHistory();
    }

    @RepeatedTest(SEED_COUNT)
    void servesAnIntactIsrWithoutAQuorum() {
        startCluster();
        cluster.getControllers().getNodes().forEach(SimulatedNode::crash);
        var fetch = sendFetch(leader, getLog(leader).getHighWatermark(), "");

        assertNever(
                "A broker redirects its clients",
                Duration.ofSeconds(40),
                () -> fetch.isDone()
                        || cluster.getBrokers().stream()
                                .anyMatch(broker ->
                                        getHealth(broker).findFailure().isPresent()));
        producer.produceBatches(3);

        assertThat(simulation.await(fetch).records().isReadable()).isTrue();
        verifyHistory();
    }

    /** Sends a fetch that waits for up to five minutes. */
    private CompletableFuture<ReadSession.PartitionRead> sendFetch(SimulatedBroker broker, long offset, String rack) {
        return cluster.connectToBroker(broker.getBrokerId())
                .callBroker(
                        service -> {
                            CompletableFuture<ReadSession.PartitionRead> read = new CompletableFuture<>();
                            ReadSession session = service.openReadSession("client");
                            session.updatePartition(partitionId, offset, -1, -1, 1);
                            session.fetchRecords(new ReadSession.FetchOptions(1, 1, 300_000, true, rack), reads -> {
                                session.close();
                                read.complete(reads.getFirst());
                            });
                            return read;
                        },
                        Duration.ofMinutes(6));
    }

    private boolean hasFencedBroker() {
        return cluster.getImage().brokers().values().stream()
                .anyMatch(broker -> broker.status() != BrokerRegistration.Status.ACTIVE);
    }

    private static void blockShards(SimulatedBroker broker) {
        broker.getNode().setBlockedLoops(name -> name.startsWith("shard-"));
    }

    private static BrokerHealth getHealth(SimulatedBroker broker) {
        return broker.findReadyBroker().getHealth();
    }
}
