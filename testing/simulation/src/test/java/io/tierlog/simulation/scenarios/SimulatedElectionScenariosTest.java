package io.tierlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.broker.fetch.ReadSession;
import io.tierlog.common.LogPosition;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.PartitionState;
import io.tierlog.simulatedio.PowerLossMode;
import io.tierlog.simulatedio.SimulatedDisk;
import io.tierlog.simulation.client.SimulatedProducer;
import io.tierlog.simulation.cluster.SimulatedBroker;
import io.tierlog.storage.LocalSegment;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.RetriableException;
import org.junit.jupiter.api.RepeatedTest;

/** The replication scenarios that depend on one exact moment, or on the loss of unsynced writes. */
class SimulatedElectionScenariosTest extends SimulatedScenarioFixture {
    /** Longer than the controller waits for an unavailable replica. */
    private static final Duration OBSERVATION_DURATION = Duration.ofSeconds(30);

    @Override
    boolean needsLocalAcknowledgements() {
        return true;
    }

    @RepeatedTest(SEED_COUNT)
    void keepsRecordsAfterFollowerRestartAndLeaderLoss() {
        startCluster();
        store.setOutage(true);
        secondFollower.getNode().crash();
        simulation.runUntil(() -> getState().isr().size() == 2);
        long committedOffset = commitWithoutNotifying(firstFollower);

        firstFollower.getNode().losePower(PowerLossMode.LOSE_ALL);
        restartBroker(firstFollower);
        assertThat(getLog(firstFollower).getHighWatermark()).isLessThan(committedOffset);
        leader.getNode().losePower();
        leader.getNode().getDisk().erase();
        network.healAll();
        cluster.startAllNodes();

        simulation.runUntil(
                () -> getState().hasWritableLeader() && getState().leaderId() == firstFollower.getBrokerId());
        assertThat(getLog(firstFollower).getEndOffset()).isEqualTo(committedOffset);
        verifyHistory();
    }

    @RepeatedTest(SEED_COUNT)
    void neverElectsALaggingReplica() {
        startCluster();
        store.setOutage(true);
        SimulatedBroker laggingReplica = secondFollower;
        stallWal(laggingReplica);
        network.partition(leader.getNode(), laggingReplica.getNode());
        network.resetConnections(leader.getNode(), laggingReplica.getNode());
        simulation.runUntil(() -> !isIsrMember(laggingReplica));
        long committedOffset = commitWithoutNotifying(firstFollower);
        long oldHighWatermark = getLog(firstFollower).getHighWatermark();

        leader.getNode().losePower();
        simulation.runUntil(() -> getState().leaderId() == firstFollower.getBrokerId());
        assertNever("the lagging replica joined the ISR", Duration.ofSeconds(3), () -> isIsrMember(laggingReplica));
        assertThat(getSyncedOffset(laggingReplica)).isEqualTo(oldHighWatermark).isLessThan(committedOffset);
        assertThat(getLog(firstFollower).getHighWatermark()).isEqualTo(oldHighWatermark);

        firstFollower.getNode().losePower();
        laggingReplica.getNode().losePower(PowerLossMode.LOSE_ALL);
        laggingReplica.getNode().resumeWorkers();
        restartBroker(laggingReplica);
        assertNever("the lagging replica was elected", OBSERVATION_DURATION, () -> isIsrMember(laggingReplica));
        verifyHistory();
    }

    @RepeatedTest(SEED_COUNT)
    void neverElectsAnEmptyDiskWithAKnownBrokerId() {
        startCluster();
        store.setOutage(true);
        SimulatedBroker joiningBroker = secondFollower;
        // After a graceful stop, the leader proposes the broker's return as soon as it has caught up.
        joiningBroker.stopGracefully();
        simulation.runUntil(() -> !joiningBroker.getNode().isRunning());
        producer.produceBatches(10);
        simulation.runFor(Duration.ofSeconds(3));
        joiningBroker.startBroker();
        simulation.runUntil(() -> getSyncedOffset(joiningBroker) == history.getReportedLatestOffset());

        // The proposal that adds the broker waits in the network while the broker returns with an empty disk.
        cluster.getControllers()
                .getNodes()
                .forEach(controller -> network.partitionOneWay(leader.getNode(), controller));
        simulation.runFor(Duration.ofMillis(200));
        assertThat(isIsrMember(joiningBroker)).isFalse();
        joiningBroker.getNode().losePower();
        joiningBroker.getNode().getDisk().erase();
        network.partition(joiningBroker.getNode(), leader.getNode());
        network.partition(joiningBroker.getNode(), firstFollower.getNode());
        restartBroker(joiningBroker);
        PartitionState stateBefore = getState();
        cluster.getControllers().getNodes().forEach(controller -> network.heal(leader.getNode(), controller));

        // The controller refuses a proposal by raising the partition epoch alone.
        simulation.runUntil(() -> getState().partitionEpoch() > stateBefore.partitionEpoch());
        assertThat(getState().leaderEpoch()).isEqualTo(stateBefore.leaderEpoch());
        assertThat(getState().isr()).isEqualTo(stateBefore.isr());
        leader.getNode().losePower();
        assertNever("the empty broker was counted", OBSERVATION_DURATION, () -> isIsrMember(joiningBroker));
        verifyHistory();
    }

    @RepeatedTest(SEED_COUNT)
    void survivesPowerLossOfTheLastIsrMember() {
        startCluster();
        long committedOffset = leaveLeaderAloneInIsr();
        SimulatedProducer leaderOnlyProducer = new SimulatedProducer(cluster, history, false);
        leaderOnlyProducer.produceBatches(3);
        long syncedOffset = getSyncedOffset(leader);
        assertThat(syncedOffset).isGreaterThan(committedOffset);

        // After the checkpoint the disk is idle, so the power fails while the WAL writes the next append.
        simulation.runFor(Duration.ofSeconds(15));
        PowerLossMode mode = simulation.getSeed() % 2 == 0 ? PowerLossMode.LOSE_ALL : PowerLossMode.TEAR;

        leader.getNode().losePowerAtDiskOperation(1, mode);
        leaderOnlyProducer.sendBatch();
        simulation.runUntil(() -> getLog(leader).getEndOffset() > syncedOffset);
        simulation.runUntil(() -> !leader.getNode().isRunning());
        leaderOnlyProducer.abandonBatches();

        assertThat(leaderOnlyProducer.getAcknowledgedBatchCount()).isEqualTo(3);

        restartBroker(leader);
        assertThat(getSyncedOffset(leader))
                .isBetween(syncedOffset, mode == PowerLossMode.LOSE_ALL ? syncedOffset : Long.MAX_VALUE);
        verifyHistory();
    }

    @RepeatedTest(SEED_COUNT)
    void keepsRecordsWhenTheLastIsrMemberLosesSyncedWrites() {
        startCluster();
        SimulatedDisk.Snapshot oldDisk = leader.getNode().getDisk().takeSnapshot();
        long committedOffset = leaveLeaderAloneInIsr();
        leader.getNode().losePower();
        leader.getNode().getDisk().restoreSnapshot(oldDisk);
        restartBroker(leader);
        assertThat(getSyncedOffset(leader)).isLessThan(committedOffset);
        assertNever(
                "the rolled-back broker was elected",
                OBSERVATION_DURATION,
                () -> getState().hasWritableLeader()
                        && getState().restartedReplicas().contains(leader.getBrokerId()));
        assertThat(getState().hasWritableLeader()).isFalse();

        cluster.startAllNodes();
        cluster.waitUntilHealthy();
        cluster.getBrokers()
                .forEach(broker -> assertThat(getSyncedOffset(broker)).isEqualTo(committedOffset));
        verifyHistory();
    }

    @RepeatedTest(SEED_COUNT)
    void keepsALeaderWhoseDamagedSegmentBlocksARolledBackFollower() {
        startCluster();
        store.setOutage(true);
        SimulatedDisk.Snapshot oldDisk = secondFollower.getNode().getDisk().takeSnapshot();
        while (getLog(leader).getSegments().size() < 6) {
            producer.produceBatches(10);
        }
        simulation.runFor(Duration.ofSeconds(1));
        firstFollower.getNode().crash();
        simulation.runUntil(() -> !isIsrMember(firstFollower));
        secondFollower.getNode().losePower();
        secondFollower.getNode().getDisk().restoreSnapshot(oldDisk);
        LocalSegment segment = getLog(leader).getSegments().get(1);
        leader.getNode().getDisk().truncateFile(segment.getPath(), 100);

        restartBroker(secondFollower);
        simulation.runUntil(segment::isDamaged);
        assertNever(
                "the only eligible replica with every record withdrew",
                Duration.ofSeconds(5),
                () -> !isIsrMember(leader));
        verifyHistory();
    }

    @RepeatedTest(SEED_COUNT)
    void staleLeaderReportsNoTruncation() {
        startCluster();
        int staleEpoch = getState().leaderEpoch();
        network.isolate(leader.getNode());
        simulation.runUntil(() -> getState().hasWritableLeader() && getState().leaderEpoch() > staleEpoch);
        producer.produceBatches(3);
        int consumedEpoch = getState().leaderEpoch();

        assertRetriableEpochEnd(leader, consumedEpoch);
        LogPosition epochEnd =
                cluster.awaitLeaderCall(partitionId, service -> service.findEpochEnd(partitionId, -1, consumedEpoch));
        assertThat(epochEnd).isEqualTo(new LogPosition(consumedEpoch, history.getReportedLatestOffset()));
        verifyHistory();
    }

    /** The stale leader's log ends before records of the previous epoch that its successor has committed. */
    @RepeatedTest(SEED_COUNT)
    void leaderWithUncommittedEpochMarkerReportsNoTruncation() {
        startCluster();
        store.setOutage(true);
        int firstEpoch = getState().leaderEpoch();
        SimulatedBroker staleLeader = cluster.getBroker(getState().replicas().get(1));
        SimulatedBroker successor = cluster.getBroker(getState().replicas().get(2));
        network.partition(staleLeader.getNode(), leader.getNode());
        network.partition(staleLeader.getNode(), successor.getNode());
        producer.sendBatch();
        simulation.runUntil(() -> getSyncedOffset(successor) > getSyncedOffset(staleLeader));
        leader.getNode().losePower();
        simulation.runUntil(() -> getLog(staleLeader).getLastEpoch() > firstEpoch);
        network.isolate(staleLeader.getNode());
        simulation.runUntil(() -> getState().leaderId() == successor.getBrokerId());
        restartBroker(leader);

        simulation.runUntil(producer::isIdle);
        readHistory();
        assertThat(history.getConsumedEndOffsets().get(firstEpoch))
                .isGreaterThan(getLog(staleLeader).getEpochs().getLast().startOffset());

        assertRetriableEpochEnd(staleLeader, firstEpoch);
        var fetch = cluster.connectToBroker(staleLeader.getBrokerId())
                .callBroker(
                        service -> {
                            CompletableFuture<List<ReadSession.PartitionRead>> reads = new CompletableFuture<>();
                            ReadSession session = service.openReadSession("live");
                            session.updatePartition(
                                    partitionId, history.getReportedLatestOffset(), -1, firstEpoch, 1 << 20);
                            session.fetchRecords(
                                    new ReadSession.FetchOptions(1, 1 << 20, 0, false, ""), reads::complete);
                            return reads;
                        },
                        OBSERVATION_DURATION);
        assertThat(simulation.await(fetch)).singleElement().matches(read -> read.divergingPosition() == null);
        verifyHistory();
    }

    /** The follower queues what it receives, so the stream must end before that memory grows with the time. */
    @RepeatedTest(SEED_COUNT / 4)
    void sendsNothingToFollowerWhoseDiskHangs() {
        startCluster();
        stallWal(secondFollower);
        producer.startProducing(Duration.ofMillis(20));
        simulation.runFor(OBSERVATION_DURATION);
        long sentBytes = network.getSentBytes(leader.getNode(), secondFollower.getNode());
        long latestOffset = history.getReportedLatestOffset();
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(history.getReportedLatestOffset()).isGreaterThan(latestOffset);
        // Per second, the leader sends five probe requests of 20 bytes, and one response of 7 bytes to the idle
        // follower.
        assertThat(network.getSentBytes(leader.getNode(), secondFollower.getNode()))
                .isPositive()
                .isEqualTo(sentBytes + 5 * (5 * 20 + 7));

        producer.stopProducing();
        secondFollower.getNode().resumeWorkers();
        verifyHistory();
    }

    private void assertRetriableEpochEnd(SimulatedBroker broker, int epoch) {
        var answer = cluster.connectToBroker(broker.getBrokerId())
                .callBroker(service -> service.findEpochEnd(partitionId, -1, epoch), OBSERVATION_DURATION);
        assertThat(simulation.awaitFailure(answer))
                .isInstanceOfSatisfying(
                        RequestException.class,
                        failure -> assertThat(failure.getError().exception()).isInstanceOf(RetriableException.class));
    }

    /** Commits records that only the brokers hold, stops both followers, and returns the high watermark. */
    private long leaveLeaderAloneInIsr() {
        store.setOutage(true);
        producer.produceBatches(20);
        firstFollower.getNode().crash();
        secondFollower.getNode().crash();
        simulation.runUntil(() -> getState().isr().equals(List.of(leader.getBrokerId())));
        return history.getReportedLatestOffset();
    }

    /** Commits one batch, cuts the link before {@code follower} learns of the commit, and returns the end offset. */
    private long commitWithoutNotifying(SimulatedBroker follower) {
        simulation.runFor(Duration.ofSeconds(1));
        long previousEndOffset = getLog(follower).getEndOffset();
        producer.sendBatch();
        simulation.runUntil(() -> getLog(follower).getEndOffset() > previousEndOffset);
        network.partitionOneWay(leader.getNode(), follower.getNode());
        simulation.runUntil(producer::isIdle);
        assertThat(getLog(follower).getHighWatermark()).isEqualTo(previousEndOffset);
        return history.getReportedLatestOffset();
    }
}
