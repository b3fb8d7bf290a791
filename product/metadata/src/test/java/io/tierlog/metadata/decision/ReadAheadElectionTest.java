package io.tierlog.metadata.decision;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.EpochStart;
import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.BrokerRegistration.Status;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.ReadAhead;
import io.tierlog.metadata.TailExtent;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Elections among restarted replicas of a topic with {@code remote.ack.enable}, whose bucket ends at offset 100 of epoch 0. */
class ReadAheadElectionTest {
    private static final LogPosition STORED_END = new LogPosition(0, 100);

    private final TestCluster cluster = new TestCluster(3);
    private final PartitionId partition = cluster.createPartition(1, 2, 3);

    @BeforeEach
    void storeRecords() {
        cluster.changeSetting(partition, "remote.ack.enable", "true");
        cluster.image = cluster.image.applyEntry(
                cluster.image.position(),
                List.of(new MetadataRecord.TailEndsConfirmed(List.of(new TailExtent(partition, 0, STORED_END)))));
    }

    @Test
    void skipsTheMarginAboveTheStoredEnd() {
        restartAndReport();

        assertThat(getState().hasWritableLeader()).isTrue();
        assertThat(getState().getSkipTarget()).isEqualTo(100 + ReadAhead.MARGIN);
    }

    @Test
    void skipsNothingForAReplicaThatKeptRunning() {
        cluster.restartBrokers(1);

        assertThat(getState().hasWritableLeader()).isTrue();
        assertThat(getState().getSkipTarget()).isZero();
    }

    @Test
    void skipsNothingAfterAReleaseOfTheStoredEnd() {
        releaseReadAhead(STORED_END);

        restartAndReport();

        assertThat(getState().hasWritableLeader()).isTrue();
        assertThat(getState().getSkipTarget()).isZero();
    }

    @Test
    void skipsIfTheBucketHasPassedTheRelease() {
        releaseReadAhead(new LogPosition(0, 99));

        restartAndReport();

        assertThat(getState().getSkipTarget()).isEqualTo(100 + ReadAhead.MARGIN);
    }

    @Test
    void keepsTheSkipTargetAcrossARestore() {
        restartAndReport();

        cluster.image = Restoration.createFirstImage(cluster.image, 1, Map.of());

        assertThat(getState().getSkipTarget()).isEqualTo(100 + ReadAhead.MARGIN);
    }

    @Test
    void electsNoLogWhoseLaterEpochReplacesAStoredRecord() {
        cluster.image = Restoration.createFirstImage(cluster.image, 1, Map.of());
        cluster.restartBrokers(1, 2, 3);

        cluster.sendRequest(new ControllerRequest.ReportLog(
                partition,
                getState().leaderEpoch(),
                1,
                cluster.getBrokerEpoch(1),
                new LogPosition(1, 120),
                List.of(new EpochStart(0, 0), new EpochStart(1, 90)),
                120,
                90,
                false));
        cluster.reportLog(partition, 2, 0, 100);
        cluster.reportLog(partition, 3, 0, 95);

        assertThat(getState().isr()).containsExactly(2);
    }

    @Test
    void requiresAReportFromAReplicaThatRanBeforeTheSkip() {
        cluster.changeSetting(partition, "min.insync.replicas", "3");
        cluster.sendRequest(cluster.createProposal(partition, List.of(1, 2, 3), 3, -1));
        cluster.setStatus(Status.FENCED, 3, 2, 1);
        cluster.restartBrokers(1, 2);
        cluster.reportLog(partition, 1, 0, 100);
        cluster.reportLog(partition, 2, 0, 100);
        assertThat(getState().isr()).containsExactly(1);
        cluster.setStatus(Status.FENCED, 1, 2);

        cluster.setStatus(Status.ACTIVE, 3);

        assertThat(getState().eligibleReplicas()).contains(3);
        assertThat(getState().hasWritableLeader()).isFalse();
    }

    private void releaseReadAhead(LogPosition position) {
        cluster.sendRequest(
                new ControllerRequest.ReleaseReadAhead(List.of(new ControllerRequest.StoredEnd(partition, position))));
    }

    private void restartAndReport() {
        cluster.setStatus(Status.FENCED, 1, 2, 3);
        cluster.restartBrokers(1, 2, 3);
        for (int brokerId = 1; brokerId <= 3; brokerId++) {
            cluster.reportLog(partition, brokerId, 0, 110);
        }
    }

    private PartitionState getState() {
        return cluster.getState(partition);
    }
}
