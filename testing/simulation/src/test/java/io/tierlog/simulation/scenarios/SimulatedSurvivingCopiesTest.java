package io.tierlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.OffsetRange;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.SimulatedDisk;
import io.tierlog.simulatedio.StoreFault;
import io.tierlog.simulation.check.SurvivalCheck;
import io.tierlog.simulation.client.SimulatedProducer;
import io.tierlog.simulation.cluster.SimulatedBroker;
import io.tierlog.simulation.fault.Operator;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;

/** Disks that are absent, old or the only survivors. The survival check compares each gap with what the disks hold. */
class SimulatedSurvivingCopiesTest extends SimulatedScenarioFixture {
    private Operator operator;
    private SurvivalCheck survivalCheck;

    @Override
    boolean needsLocalAcknowledgements() {
        return true;
    }

    @Override
    int getBrokerCount() {
        return 6;
    }

    @BeforeEach
    void writeRecords() {
        startCluster();
        operator = new Operator(cluster, checker);
        survivalCheck = checker.getSurvivalCheck();
    }

    @RepeatedTest(SEED_COUNT)
    void restoreFindsReplicasThatMovedAfterTheSnapshot() {
        refuseSnapshots();
        List<Integer> targetReplicas = listOtherBrokerIds();
        reassignPartition(targetReplicas);
        producer.produceBatches(10);

        operator.restoreControllers();

        verifyWithoutGap();
        assertThat(getState().replicas()).isEqualTo(targetReplicas);
    }

    @RepeatedTest(SEED_COUNT)
    void restoreFindsTheReplacementOfABrokerThatReturns() {
        refuseSnapshots();
        crashAndAwaitRemoval(secondFollower);
        reassignPartition(List.of(
                leader.getBrokerId(),
                firstFollower.getBrokerId(),
                listOtherBrokerIds().getFirst()));
        crashAndAwaitRemoval(firstFollower);
        producer.produceBatches(10);
        long endOffset = getLog(leader).getEndOffset();

        eraseDisks(List.of(leader));
        operator.restoreControllers();

        store.setFaultInjector(_ -> StoreFault.NONE);
        // The leader could have moved the partition again, to a broker that no surviving disk lists.
        recoverAndVerify(endOffset);
    }

    @RepeatedTest(SEED_COUNT)
    void restoreFindsATopicThatWasCreatedAfterTheSnapshot() {
        refuseSnapshots();
        partitionId = cluster.createTopic("later", 2, Map.of("local.retention.ms", "1"))
                .getLast();
        history = checker.getHistory(partitionId);
        producer = new SimulatedProducer(cluster, history, true);
        producer.produceBatches(5);
        cluster.flushPartition(partitionId, false);
        producer.produceBatches(5);

        operator.restoreControllers();

        verifyWithoutGap();
        assertThat(cluster.getImage().getTopic("later").topicId()).isEqualTo(partitionId.topicId());
    }

    @RepeatedTest(SEED_COUNT)
    void resumesWhenTheDisksReturnAfterAStartWithoutThem() {
        detachDisks();
        awaitReadOnlyElection();

        attachDisks();

        verifyWithoutGap();
    }

    @RepeatedTest(SEED_COUNT)
    void recoveryKeepsTheLogOfTheBrokerThatWasFencedFirst() {
        long endOffset = getLog(leader).getEndOffset();
        crashAndAwaitRemoval(secondFollower);
        eraseDisks(List.of(leader, firstFollower));

        recoverAndVerify(endOffset);
    }

    @RepeatedTest(SEED_COUNT)
    void keepsARemovedReplicaUntilARemainingOneHasLed() {
        long endOffset = getLog(leader).getEndOffset();
        removeTheOnlyIntactReplica();

        assertNever(
                "the last copy was deleted", Duration.ofSeconds(5), () -> secondFollower.findLog(partitionId) == null);

        store.clearFaults();
        cluster.startAllNodes();
        simulation.runFor(Duration.ofSeconds(5));
        finishRecoveryWithoutLoss(endOffset);
    }

    @RepeatedTest(SEED_COUNT)
    void immediateRecoveryWaitsForTheReportOfARemovedReplica() {
        long endOffset = getLog(leader).getEndOffset();
        removeTheOnlyIntactReplica();
        simulation.runFor(Duration.ofMillis(20));

        store.clearFaults();
        cluster.startAllNodes();
        for (int attempt = 0; attempt < 50; attempt++) {
            operator.sendRecovery(partitionId, false);
            simulation.runFor(Duration.ofMillis(10));
        }
        finishRecoveryWithoutLoss(endOffset);
    }

    @RepeatedTest(SEED_COUNT)
    void recoveryKeepsTheOnlyLogThatSurvivesARestore() {
        long endOffset = getLog(leader).getEndOffset();
        simulation.runFor(Duration.ofSeconds(5));
        eraseDisks(List.of(leader, firstFollower));
        operator.restoreControllers();

        recoverAndVerify(endOffset);
    }

    @RepeatedTest(SEED_COUNT)
    void reportsTheLossIfTheIsrReturnsWithOldDisks() {
        long endOffset = getLog(leader).getEndOffset();
        SimulatedDisk.Snapshot oldDisk = firstFollower.getNode().getDisk().takeSnapshot();
        crashAndAwaitRemoval(secondFollower);
        produceWithoutTailObjects();
        simulation.runFor(Duration.ofSeconds(1));
        changeDisks(List.of(leader, firstFollower), broker -> {
            if (broker.equals(leader)) {
                broker.getNode().getDisk().erase();
            } else {
                broker.getNode().getDisk().restoreSnapshot(oldDisk);
            }
        });

        recoverAndVerify(endOffset);
    }

    @RepeatedTest(SEED_COUNT)
    void recoveryCutsRecordsThatALaterLeaderHasReplaced() {
        long endOffset = getLog(leader).getEndOffset();
        network.partitionOneWay(leader.getNode(), firstFollower.getNode());
        network.partitionOneWay(leader.getNode(), secondFollower.getNode());
        SimulatedProducer abandonedProducer = new SimulatedProducer(cluster, history, true);
        abandonedProducer.sendBatch();
        simulation.runUntil(() -> getSyncedOffset(leader) > endOffset);
        abandonedProducer.abandonBatches();
        leader.getNode().losePower();
        simulation.runUntil(() -> !isIsrMember(leader));

        // Without the store, only the committed log tells where the new epoch starts.
        store.setOutage(true);
        producer.produceBatches(1);
        eraseDisks(List.of(firstFollower, secondFollower));
        network.healAll();
        store.setOutage(false);

        recoverAndVerify(endOffset);
    }

    @RepeatedTest(SEED_COUNT)
    void retainsTheRecordsOfDisksThatReturnAfterARecovery() {
        produceWithoutTailObjects();
        detachDisks();
        awaitReadOnlyElection();
        operator.repeatUntil(
                "a writable leader",
                () -> getState().hasWritableLeader(),
                () -> operator.sendRecovery(partitionId, true));
        cluster.waitUntilHealthy();
        // One returning broker is no longer a replica, and deletes its log instead of resetting it.
        SimulatedBroker newReplica = cluster.getBroker(listOtherBrokerIds().getFirst());
        reassignPartition(List.of(leader.getBrokerId(), firstFollower.getBrokerId(), newReplica.getBrokerId()));

        for (SimulatedBroker broker : List.of(leader, firstFollower, secondFollower)) {
            changeDisks(List.of(broker), this::attachDisk);
            restartBroker(broker);
            simulation.runUntil(
                    () -> broker.findLog(partitionId) == null || getLog(broker).getStartOffset() > 0);
            cluster.waitUntilHealthy();
            assertThat(broker.getNode().getDisk().listFiles())
                    .anyMatch(path -> path.toString().contains("/retained/" + partitionId));
        }

        survivalCheck.checkRecovery();
        verifyHistory();
    }

    private void refuseSnapshots() {
        simulation.runFor(Duration.ofSeconds(5));
        store.setFaultInjector(call -> call.key().startsWith("data/") ? StoreFault.NONE : StoreFault.UNAVAILABLE);
    }

    private List<Integer> listOtherBrokerIds() {
        return cluster.getBrokers().stream()
                .map(SimulatedBroker::getBrokerId)
                .filter(brokerId -> !getState().replicas().contains(brokerId))
                .toList();
    }

    private void reassignPartition(List<Integer> replicas) {
        operator.repeatUntil(
                "a reassignment",
                () -> getState().replicas().equals(replicas),
                () -> cluster.sendToController(new ControllerRequest.ReassignPartition(partitionId, replicas)));
    }

    private void crashAndAwaitRemoval(SimulatedBroker broker) {
        broker.getNode().crash();
        simulation.runUntil(() -> !isIsrMember(broker));
    }

    private void changeDisks(List<SimulatedBroker> brokers, Consumer<SimulatedBroker> change) {
        brokers.forEach(broker -> broker.getNode().losePower());
        survivalCheck.destroyDisks(() -> brokers.forEach(change));
    }

    private void eraseDisks(List<SimulatedBroker> brokers) {
        changeDisks(brokers, broker -> broker.getNode().getDisk().erase());
    }

    private void detachDisks() {
        changeDisks(List.of(leader, firstFollower, secondFollower), broker -> {
            survivalCheck.addDetachedDisk(
                    broker.getBrokerId(), broker.getNode().getDisk().takeSnapshot());
            broker.getNode().getDisk().erase();
        });
    }

    private void attachDisks() {
        changeDisks(List.of(leader, firstFollower, secondFollower), this::attachDisk);
    }

    private void attachDisk(SimulatedBroker broker) {
        broker.getNode().getDisk().restoreSnapshot(survivalCheck.takeDetachedDisk(broker.getBrokerId()));
    }

    private void awaitReadOnlyElection() {
        cluster.startAllNodes();
        simulation.runUntil(() -> getState().readOnly()
                && getState().replicas().stream()
                        .allMatch(brokerId -> cluster.getBroker(brokerId).findReadyBroker() != null));
        assertNever(
                "a writable leader was elected",
                Duration.ofSeconds(2),
                () -> getState().hasWritableLeader());
    }

    private void recoverAndVerify(long expectedGapStartOffset) {
        awaitReadOnlyElection();
        operator.repeatUntil(
                "a writable leader",
                () -> getState().hasWritableLeader(),
                () -> operator.sendRecovery(partitionId, false));
        assertThat(getRemoteLog().gaps()).extracting(OffsetRange::startOffset).containsExactly(expectedGapStartOffset);
        verifyHistory();
        survivalCheck.checkRecovery();
    }

    private void verifyWithoutGap() {
        store.setFaultInjector(_ -> StoreFault.NONE);
        verifyHistory();
        assertThat(getRemoteLog().gaps()).isEmpty();
        survivalCheck.checkRecovery();
    }

    private void removeTheOnlyIntactReplica() {
        List<Integer> remainingIds = List.of(leader.getBrokerId(), firstFollower.getBrokerId());
        store.setFaultInjector(call -> call.key().startsWith("metadata/") ? StoreFault.NONE : StoreFault.UNAVAILABLE);
        eraseDisks(List.of(leader, firstFollower));
        cluster.sendToController(new ControllerRequest.ReassignPartition(partitionId, remainingIds));
    }

    private void finishRecoveryWithoutLoss(long endOffset) {
        operator.repeatUntil(
                "a writable leader",
                () -> getState().hasWritableLeader(),
                () -> operator.sendRecovery(partitionId, false));
        assertThat(getRemoteLog().gaps()).allMatch(gap -> gap.startOffset() == endOffset);
        verifyHistory();
    }
}
