package io.tierlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.metadata.PartitionState;
import io.tierlog.simulatedio.PowerLossMode;
import io.tierlog.simulatedio.SimulatedDisk;
import io.tierlog.simulation.client.SimulatedProducer;
import io.tierlog.simulation.cluster.SimulatedBroker;
import io.tierlog.storage.LocalSegment;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** The replication scenarios that depend on one exact moment, or on the loss of unsynced writes. */
class SimulatedElectionScenariosTest extends SimulatedScenarioFixture {
    /** Longer than the controller waits for an unavailable replica. */
    private static final Duration OBSERVATION_DURATION = Duration.ofSeconds(30);

    @RepeatedTest(SEED_COUNT)
    void scenario02FollowerRestartThenLeaderLoss() {
        startCluster();
        store.setOutage(true);
        secondFollower.getNode().crash();
        simulation.runUntil(() -> getState().isr().size() == 2);
        long committedOffset = commitWithoutTelling(firstFollower);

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
    void scenario03LaggingReplica() {
        startCluster();
        store.setOutage(true);
        SimulatedBroker laggingReplica = secondFollower;
        stallWal(laggingReplica);
        network.partition(leader.getNode(), laggingReplica.getNode());
        network.resetConnections(leader.getNode(), laggingReplica.getNode());
        simulation.runUntil(() -> !isIsrMember(laggingReplica));
        long committedOffset = commitWithoutTelling(firstFollower);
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
    void scenario04EmptyDiskSameBrokerId() {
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
    void scenario05PowerLossOfTheLastIsrMember() {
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
    void scenario05LastIsrMemberLosesSyncedWrites() {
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
    private long commitWithoutTelling(SimulatedBroker follower) {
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
