package io.tierlog.metadata.decision;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.BrokerRegistration.Status;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.rpc.ControllerRequest.RecoverPartition;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Elections after a restore whose snapshot has replicas that were erased and have not caught up. */
class RestorationTest {
    private final TestCluster cluster = new TestCluster(3);
    private final PartitionId partition = cluster.createPartition(1, 2, 3);

    @Test
    void keepsALostTailReadOnly() {
        eraseAllBrokers();
        assertThat(getState().readOnly()).isTrue();

        restoreCluster();
        restartWithEmptyLogs(1, 2, 3);

        assertThat(getState().readOnly()).isTrue();
        assertThat(cluster.sendRequest(new RecoverPartition(partition)).endOffset())
                .isEqualTo(PartitionState.OFFSET_CEILING_DISTANCE);
    }

    @Test
    void waitsForTheOnlyCompleteReplica() {
        cluster.proposeIsr(partition, 1, 2);
        cluster.eraseBrokers(2);

        assertRestoreWaitsForBroker1();
    }

    @Test
    void doesNotCountAReplicaThatWasErasedBetweenTwoRestores() {
        restoreCluster();
        cluster.eraseBrokers(2);

        restoreCluster();
        restartWithEmptyLogs(2);
        restartWithLog(3, 0, 40);
        restartWithLog(1, 0, 60);

        assertThat(getState().readOnly()).isTrue();
        assertThat(cluster.sendRequest(new RecoverPartition(partition)).startOffset())
                .isEqualTo(60);
    }

    @Test
    void electsAfterAllReportsIfTheSnapshotHasNoTail() {
        eraseAllBrokers();
        cluster.reportEmptyLogs(partition, 1, 2, 3);
        long gapEndOffset = cluster.sendRequest(new RecoverPartition(partition)).endOffset();
        int nextEpoch = getState().leaderEpoch() + 1;

        restoreCluster();
        restartWithLog(1, nextEpoch, gapEndOffset + 5);
        restartWithLog(2, nextEpoch, gapEndOffset + 10);
        assertThat(getState().hasWritableLeader()).isFalse();
        restartWithEmptyLogs(3);

        assertThat(getState().hasWritableLeader()).isTrue();
        assertThat(getState().leaderId()).isEqualTo(2);
    }

    private void assertRestoreWaitsForBroker1() {
        restoreCluster();
        restartWithEmptyLogs(2);
        restartWithLog(3, 0, 40);
        assertThat(getState().hasWritableLeader()).isFalse();

        restartWithLog(1, 0, 60);
        assertThat(getState().hasWritableLeader()).isTrue();
        assertThat(getState().leaderId()).isEqualTo(1);
    }

    private void eraseAllBrokers() {
        cluster.setStatus(Status.FENCED, 1, 2, 3);
        cluster.eraseBrokers(1, 2, 3);
    }

    private void restoreCluster() {
        cluster.image = Restoration.createFirstImage(cluster.image, cluster.image.generation() + 1, Map.of());
    }

    private void restartWithEmptyLogs(int... brokerIds) {
        for (int brokerId : brokerIds) {
            restartWithLog(brokerId, LogPosition.NO_EPOCH, 0);
        }
    }

    private void restartWithLog(int brokerId, int epoch, long endOffset) {
        cluster.restartBrokers(brokerId);
        cluster.reportLog(partition, brokerId, epoch, endOffset);
    }

    private PartitionState getState() {
        return cluster.getState(partition);
    }
}
