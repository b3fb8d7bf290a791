package io.tierlog.metadata.decision;

import static io.tierlog.metadata.decision.TestCluster.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.LogPosition;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.BrokerRegistration.Status;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.rpc.BrokerStart;
import io.tierlog.metadata.rpc.ControllerRequest.ElectPreferredLeader;
import io.tierlog.metadata.rpc.ControllerRequest.RecoverPartition;
import io.tierlog.metadata.rpc.ControllerRequest.ReportLog;
import io.tierlog.metadata.rpc.ControllerRequest.ResignLeadership;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class ElectionTest {
    private final TestCluster cluster = new TestCluster(3);
    private final PartitionId partition = cluster.createPartition(1, 2, 3);

    @Test
    void survivesAPowerLossAfterWhichOneBrokerNeverReturns() {
        cluster.silentBrokers.addAll(List.of(2, 3));
        cluster.restartBrokers(1, 2);
        assertThat(getState().eligibleReplicas()).containsExactly(1, 2, 3);
        cluster.reportLog(partition, 1, 0, 80);
        cluster.reportLog(partition, 2, 0, 90);
        assertThat(getState().leaderId()).isEqualTo(2);
    }

    @Test
    void survivesAPowerLossAfterWhichOnlyTheFirstDiskRemains() {
        cluster.silentBrokers.addAll(List.of(2, 3));
        cluster.restartBrokers(1);
        cluster.eraseBrokers(2, 3);
        cluster.reportLog(partition, 1, 0, 80);
        assertThat(getState().hasWritableLeader()).isTrue();
        assertThat(getState().leaderId()).isEqualTo(1);
    }

    @Test
    void electsAFalselySuspectedMemberOnItsReport() {
        cluster.silentBrokers.addAll(List.of(2, 3));
        cluster.restartBrokers(1);
        cluster.reportLog(partition, 3, 0, 80);
        assertThat(getState().leaderId()).isEqualTo(3);
    }

    @Test
    void keepsMembersEligibleOnlyBelowTheMinimum() {
        cluster.setStatus(Status.FENCED, 3);
        assertThat(getState().eligibleReplicas()).isEmpty();
        cluster.setStatus(Status.STOPPING, 2, 1);
        assertThat(getState().isr()).isEmpty();
        assertThat(getState().eligibleReplicas()).containsExactly(1, 2);
        assertThat(getState().leaderEpoch()).isEqualTo(1);

        cluster.setStatus(Status.ACTIVE, 3);
        assertThat(getState().leaderId()).isEqualTo(PartitionState.NO_LEADER);
        cluster.setStatus(Status.ACTIVE, 2);
        assertThat(getState().leaderId()).isEqualTo(2);
        assertThat(getState().eligibleReplicas()).containsExactly(1);
        cluster.proposeIsr(partition, 2, 3);
        assertThat(getState().eligibleReplicas()).isEmpty();
    }

    @Test
    void ranksEveryReportOnceTwoEligibleReplicasHaveReported() {
        cluster.restartBrokers(1, 2, 3);
        assertThat(getState().restartedReplicas()).containsExactly(2, 3);
        cluster.reportLog(partition, 1, 0, 90);
        cluster.reportLog(partition, 2, 0, 80);
        assertThat(getState().hasWritableLeader()).isFalse();
        cluster.reportLog(partition, 3, 0, 10);
        assertThat(getState().leaderId()).isEqualTo(1);
        assertThat(getState().isr()).containsExactly(1);
        assertThat(getState().eligibleReplicas()).containsExactly(2, 3);
    }

    @Test
    void ranksTheMarkerEpochBeforeTheEndOffset() {
        cluster.restartBrokers(1, 2, 3);
        cluster.reportLog(partition, 2, 0, 80);
        cluster.reportLog(partition, 3, 1, 70);
        assertThat(getState().leaderId()).isEqualTo(3);
    }

    @Test
    void ignoresReportsOfEarlierEpochs() {
        cluster.restartBrokers(1, 2, 3);
        cluster.reportLog(partition, 2, 0, 80);
        cluster.restartBrokers(2);
        cluster.reportLog(partition, 3, 0, 70);
        assertThat(getState().hasWritableLeader()).isFalse();
        assertRefused(
                Errors.FENCED_LEADER_EPOCH,
                () -> cluster.sendRequest(new ReportLog(
                        partition, 0, 2, cluster.getBrokerEpoch(2), LogPosition.EMPTY, List.of(), 0, 0, false)));
        assertRefused(
                Errors.STALE_BROKER_EPOCH,
                () -> cluster.sendRequest(new ReportLog(
                        partition, getState().leaderEpoch(), 2, 1, LogPosition.EMPTY, List.of(), 0, 0, false)));
    }

    @Test
    void electsTheOnlyEligibleReplicaAfterDamage() {
        cluster.restartBrokers(1, 2);
        cluster.registerBroker(cluster.createStart(3, cluster.image.getBroker(3).directoryId(), null, true));
        assertThat(getState().eligibleReplicas()).containsExactly(2);
        cluster.reportLog(partition, 2, 0, 5);
        assertThat(getState().leaderId()).isEqualTo(2);
    }

    @Test
    void neverElectsALogThatEndsBelowTheRemoteEnd() {
        cluster.uploadSegment(partition, 100);
        cluster.restartBrokers(1, 2);
        cluster.eraseBrokers(3);
        cluster.reportLog(partition, 2, 0, 99);
        assertThat(getState().readOnly()).isTrue();
        assertThat(getState().eligibleReplicas()).isEmpty();
    }

    @Test
    void resumesAFullyUploadedPartitionAfterEveryDiskIsErased() {
        cluster.uploadSegment(partition, 100);
        cluster.markFullyUploaded(partition);
        cluster.setStatus(Status.STOPPING, 1, 2, 3);
        cluster.eraseBrokers(1, 2, 3);
        assertThat(getState().hasWritableLeader()).isTrue();
        assertThat(getState().resetEpoch()).isEqualTo(getState().leaderEpoch());
        assertThat(getState().fullyUploaded()).isTrue();
        assertThat(cluster.getRemoteLog(partition).gaps()).isEmpty();
    }

    @Test
    void servesReadOnlyUntilEligibleReplicasReturn() {
        cluster.setStatus(Status.FENCED, 1, 2, 3);
        cluster.restartBrokers(1);
        cluster.runOperation(entry -> entry.electWithoutUnavailableReplicas(brokerId -> brokerId == 2));
        assertThat(getState().leaderId()).isEqualTo(PartitionState.NO_LEADER);
        cluster.runOperation(entry -> entry.electWithoutUnavailableReplicas(_ -> true));
        assertThat(getState().readOnly()).isTrue();
        assertThat(getState().isr()).isEmpty();

        cluster.restartBrokers(2, 3);
        cluster.reportLog(partition, 2, 0, 5);
        cluster.reportLog(partition, 3, 0, 6);
        assertThat(getState().hasWritableLeader()).isTrue();
        assertThat(getState().leaderId()).isEqualTo(3);
    }

    @Test
    void recoversOnlyAfterTheGapIsInASnapshot() {
        cluster.uploadSegment(partition, 100);
        assertRefused(Errors.ELECTION_NOT_NEEDED, () -> cluster.sendRequest(new RecoverPartition(partition)));
        cluster.eraseBrokers(1, 2, 3);
        cluster.reportEmptyLogs(partition, 1, 2, 3);
        OffsetRange gap = cluster.sendRequest(new RecoverPartition(partition));
        long gapIndex = cluster.image.position().index();
        assertThat(gap).isEqualTo(new OffsetRange(100, 100 + (1L << 24)));
        assertThat(cluster.sendRequest(new RecoverPartition(partition))).isEqualTo(gap);

        cluster.restartBrokers(1, 2, 3);
        cluster.runOperation(entry -> entry.confirmSnapshot(gapIndex - 1));
        assertThat(getState().readOnly()).isTrue();
        cluster.runOperation(entry -> entry.confirmSnapshot(gapIndex));
        assertThat(getState().hasWritableLeader()).isTrue();
        assertThat(getState().resetEpoch()).isEqualTo(getState().leaderEpoch());
        assertThat(cluster.getRemoteLog(partition).skipGaps(100))
                .isEqualTo(cluster.getRemoteLog(partition).endOffset());
    }

    @Test
    void refusesRecoveryWhileARunningBrokerHoldsTheTail() {
        cluster.setStatus(Status.FENCED, 1, 2, 3);
        cluster.restartBrokers(1, 2);
        assertRefused(Errors.ELECTION_NOT_NEEDED, () -> cluster.sendRequest(new RecoverPartition(partition)));
    }

    @Test
    void registersOncePerStartAndRefusesAnotherCluster() {
        BrokerStart start = cluster.createStart(1, cluster.createId(), null, false);
        long brokerEpoch = cluster.registerBroker(start);
        cluster.proposeIsr(partition, 1, 2, 3);
        assertThat(cluster.registerBroker(start)).isEqualTo(brokerEpoch);
        assertThat(getState().isr()).contains(1);
        assertRefused(
                Errors.INCONSISTENT_CLUSTER_ID,
                () -> cluster.registerBroker(new BrokerStart(
                        cluster.createId(),
                        1,
                        cluster.createId(),
                        start.directoryId(),
                        start.clientAddress(),
                        null,
                        start.clientAddress(),
                        null,
                        1,
                        false,
                        0)));
    }

    @Test
    void movesLeadershipVoluntarilyOnlyToResponsiveMembers() {
        cluster.silentBrokers.addAll(List.of(2, 3));
        assertRefused(
                Errors.ELIGIBLE_LEADERS_NOT_AVAILABLE, () -> cluster.sendRequest(new ResignLeadership(partition, 0)));
        cluster.silentBrokers.remove(3);
        cluster.sendRequest(new ResignLeadership(partition, 0));
        assertThat(getState().leaderId()).isEqualTo(3);

        cluster.silentBrokers.add(1);
        assertRefused(
                Errors.PREFERRED_LEADER_NOT_AVAILABLE, () -> cluster.sendRequest(new ElectPreferredLeader(partition)));
        cluster.silentBrokers.clear();
        cluster.sendRequest(new ElectPreferredLeader(partition));
        assertThat(getState().leaderId()).isEqualTo(1);
        assertRefused(Errors.ELECTION_NOT_NEEDED, () -> cluster.sendRequest(new ElectPreferredLeader(partition)));
    }

    @Test
    void returnsToPreferredLeadersGradually() {
        List<PartitionId> partitions =
                new ArrayList<>(List.of(partition, cluster.createPartition(2, 1, 3), cluster.createPartition(2, 3, 1)));
        while (partitions.size() < 302) {
            partitions.add(cluster.createPartition(1, 2, 3));
        }
        partitions.forEach(partitionId -> cluster.sendRequest(new ResignLeadership(partitionId, 0)));
        Supplier<Stream<Integer>> listPreferredLeaders = () -> partitions.stream()
                .map(cluster::getState)
                .filter(state -> state.leaderId() == state.replicas().getFirst())
                .map(PartitionState::leaderId);

        cluster.runOperation(entry -> entry.balanceLeaders(Map.of(), 8, false));
        assertThat(listPreferredLeaders.get()).containsExactlyInAnyOrder(1, 1, 1, 2);
        cluster.runOperation(entry -> entry.balanceLeaders(Map.of(), 2, false));
        assertThat(listPreferredLeaders.get()).hasSize(6);
    }

    private PartitionState getState() {
        return cluster.getState(partition);
    }
}
