package io.tierlog.metadata.decision;

import static io.tierlog.metadata.decision.TestCluster.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.BrokerRegistration.Status;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.rpc.ControllerRequest.AlterPartition;
import io.tierlog.metadata.rpc.ControllerRequest.ChangeIsrMember;
import io.tierlog.metadata.rpc.ControllerRequest.IsrMember;
import io.tierlog.metadata.rpc.ControllerRequest.PartitionVersion;
import io.tierlog.metadata.rpc.ControllerRequest.ReassignPartition;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class ReplicaSetTest {
    private final TestCluster cluster = new TestCluster(6);
    private final PartitionId partition = cluster.createPartition(1, 2, 3);

    @Test
    void consumesThePartitionEpochOfARefusedProposal() {
        cluster.setStatus(Status.FENCED, 3);
        AlterPartition proposal = cluster.createProposal(partition, List.of(1, 2, 3), 2, -1);
        assertRefused(Errors.INELIGIBLE_REPLICA, () -> cluster.sendRequest(proposal));
        cluster.setStatus(Status.ACTIVE, 3);
        assertRefused(Errors.INVALID_UPDATE_VERSION, () -> cluster.sendRequest(proposal));
        assertThat(getState().isr()).containsExactly(1, 2);
    }

    @Test
    void refusesANewMemberThatHasRestartedSinceItCaughtUp() {
        cluster.proposeIsr(partition, 1, 2);
        AlterPartition proposal = cluster.createProposal(partition, List.of(1, 2, 3), 2, -1);
        cluster.eraseBrokers(3);
        assertRefused(Errors.INELIGIBLE_REPLICA, () -> cluster.sendRequest(proposal));
    }

    @Test
    void changesOneMemberLikeAProposalForEachPartition() {
        PartitionId otherPartition = cluster.createPartition(1, 2, 3);
        PartitionId expectedPartition = cluster.createPartition(1, 2, 3);

        cluster.sendRequest(createMemberChange(2, false, partition, otherPartition, partition));
        cluster.proposeIsr(expectedPartition, 1, 3);
        assertThat(getState())
                .isEqualTo(cluster.getState(otherPartition))
                .isEqualTo(cluster.getState(expectedPartition));

        cluster.sendRequest(createMemberChange(2, true, partition));
        cluster.proposeIsr(expectedPartition, 1, 2, 3);
        assertThat(getState()).isEqualTo(cluster.getState(expectedPartition));
    }

    @Test
    void appliesNoMemberChangeToAnotherPartitionEpoch() {
        ChangeIsrMember removal = createMemberChange(2, false, partition);
        cluster.proposeIsr(partition, 1, 2, 3);
        PartitionState state = getState();

        cluster.sendRequest(removal);

        assertThat(getState()).isEqualTo(state);
    }

    @Test
    void consumesThePartitionEpochOfARefusedMemberChange() {
        assertMemberChangeRefused(createMemberChange(1, false, partition));
        cluster.proposeIsr(partition, 1, 2);
        assertMemberChangeRefused(createMemberChange(2, false, partition));
        assertMemberChangeRefused(createMemberChange(4, true, partition));
        IsrMember erasedMember = new IsrMember(3, cluster.getBrokerEpoch(3));
        cluster.eraseBrokers(3);
        assertMemberChangeRefused(new ChangeIsrMember(
                erasedMember, true, createMemberChange(3, true, partition).partitions()));
    }

    private void assertMemberChangeRefused(ChangeIsrMember request) {
        PartitionState state = getState();
        cluster.sendRequest(request);
        assertThat(getState().isr()).isEqualTo(state.isr());
        assertThat(getState().partitionEpoch()).isEqualTo(state.partitionEpoch() + 1);
    }

    private ChangeIsrMember createMemberChange(int brokerId, boolean joins, PartitionId... partitionIds) {
        return new ChangeIsrMember(
                new IsrMember(brokerId, cluster.getBrokerEpoch(brokerId)),
                joins,
                Stream.of(partitionIds)
                        .map(id -> new PartitionVersion(id, cluster.getState(id).partitionEpoch()))
                        .toList());
    }

    @Test
    void refusesMalformedProposals() {
        assertRefused(Errors.INVALID_REQUEST, () -> cluster.proposeIsr(partition, 2, 3));
        assertRefused(Errors.INVALID_REQUEST, () -> cluster.proposeIsr(partition, 1, 1));
        assertRefused(Errors.INVALID_REQUEST, () -> cluster.proposeIsr(partition, 1, 4));
        assertRefused(
                Errors.INVALID_REQUEST,
                () -> cluster.sendRequest(cluster.createProposal(partition, List.of(1), 1, -1)));
    }

    @Test
    void changesTheMinimumOnlyThroughAProposal() {
        cluster.changeSetting(partition, "min.insync.replicas", "5");
        assertThat(getState().minIsrSize()).isEqualTo(2);
        cluster.sendRequest(cluster.createProposal(partition, List.of(1, 2), 3, -1));
        assertThat(getState().minIsrSize()).isEqualTo(3);
        assertThat(getState().eligibleReplicas()).containsExactly(3);
    }

    @Test
    void setsFullyUploadedOnlyAtTheRemoteEnd() {
        cluster.sendRequest(cluster.createProposal(partition, List.of(1, 2, 3), 2, 7));
        assertThat(getState().fullyUploaded()).isFalse();
        cluster.markFullyUploaded(partition);
        assertThat(getState().fullyUploaded()).isTrue();
        cluster.proposeIsr(partition, 1, 2, 3);
        assertThat(getState().fullyUploaded()).isFalse();
    }

    @Test
    void completesAReassignmentWhenEveryNewReplicaIsInSync() {
        reassignPartition(List.of(4, 5, 3));
        cluster.proposeIsr(partition, 1, 2, 3, 4);
        assertThat(getState().replicas()).containsExactly(4, 5, 3, 1, 2);
        cluster.proposeIsr(partition, 1, 2, 3, 4, 5);
        assertThat(getState().replicas()).containsExactly(4, 5, 3);
        assertThat(getState().isr())
                .containsExactly(4, 5, 3)
                .contains(getState().leaderId());
        assertThat(getState().leaderEpoch()).isEqualTo(1);
    }

    @Test
    void removesAReplicaOnlyIfTheMinimumHolds() {
        cluster.proposeIsr(partition, 1, 3);
        reassignPartition(List.of(1, 2));
        assertThat(getState().removingReplicas()).containsExactly(3);
        cluster.proposeIsr(partition, 1, 2, 3);
        assertThat(getState().replicas()).containsExactly(1, 2);
    }

    @Test
    void lowersTheMinimumAfterTheReplicaCount() {
        reassignPartition(List.of(2));
        assertThat(getState().leaderId()).isEqualTo(2);
        assertThat(getState().minIsrSize()).isEqualTo(2);
        cluster.sendRequest(cluster.createProposal(partition, List.of(2), 1, -1));
        assertThat(getState().minIsrSize()).isEqualTo(1);
    }

    @Test
    void refusesACancellationThatDropsTheUpToDateCopies() {
        assertRefused(Errors.NO_REASSIGNMENT_IN_PROGRESS, () -> reassignPartition(null));
        reassignPartition(List.of(4, 5, 6));
        cluster.proposeIsr(partition, 1, 4);
        assertRefused(Errors.INVALID_REPLICA_ASSIGNMENT, () -> reassignPartition(null));
        reassignPartition(List.of(1, 5, 6));
        assertThat(getState().isr()).contains(4);
        cluster.proposeIsr(partition, 1, 2, 4);
        reassignPartition(null);
        assertThat(getState().replicas()).containsExactlyInAnyOrder(1, 2, 3);
        assertThat(getState().isr()).containsExactly(1, 2);
    }

    private void reassignPartition(List<Integer> targetReplicas) {
        cluster.sendRequest(new ReassignPartition(partition, targetReplicas));
    }

    private PartitionState getState() {
        return cluster.getState(partition);
    }
}
