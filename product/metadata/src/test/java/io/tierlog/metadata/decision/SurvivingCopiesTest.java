package io.tierlog.metadata.decision;

import static io.tierlog.metadata.decision.TestCluster.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.LogPosition;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.AssignmentSnapshot;
import io.tierlog.metadata.BrokerRegistration.Status;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** Elections and recoveries after disks were absent, rolled back or lost, and after a restore from an old snapshot. */
class SurvivingCopiesTest {
    private final TestCluster cluster = new TestCluster(6);
    private final PartitionId partition = cluster.createPartition(1, 2, 3);

    @Test
    void electsADirectoryThatReturnsBeforeAnythingIsCommitted() {
        UUID directoryId = cluster.image.getBroker(3).directoryId();
        loseAllDisks();
        assertThat(getState().readOnly()).isTrue();

        startWithDirectory(3, directoryId);
        cluster.reportLog(partition, 3, 0, 80);

        assertThat(getState().isr()).containsExactly(3);
    }

    @Test
    void doesNotElectADirectoryThatWasAbsentWhileTheIsrHadItsMinimumSize() {
        UUID directoryId = cluster.image.getBroker(2).directoryId();
        cluster.proposeIsr(partition, 1, 2);
        cluster.eraseBrokers(2);
        cluster.proposeIsr(partition, 1, 3);
        loseAllDisks();

        startWithDirectory(2, directoryId);
        cluster.reportLog(partition, 2, 0, 80);

        assertThat(getState().readOnly()).isTrue();
    }

    @Test
    void electsOnlyALogThatReachesTheCommittedOffset() {
        cluster.proposeIsr(partition, 1, 2);
        recordCommit(0, 100);
        cluster.eraseBrokers(1);
        cluster.restartBrokers(2);

        cluster.reportLog(partition, 2, 0, 99);
        assertThat(getState().readOnly()).isTrue();

        cluster.restartBrokers(2);
        cluster.reportLog(partition, 2, 0, 100);
        assertThat(getState().isr()).containsExactly(2);
    }

    @Test
    void recoveryUploadsTheLongestLogOfAnyBrokerBeforeItRecordsTheGap() {
        recordCommit(0, 100);
        loseAllDisks();
        cluster.reportEmptyLogs(partition, 1, 2);
        cluster.reportLog(partition, 4, 0, 90);
        assertRefused(Errors.REPLICA_NOT_AVAILABLE, this::recoverPartition);
        cluster.reportLog(partition, 3, 0, 70);

        OffsetRange gap = recoverPartition();

        assertThat(gap.startOffset()).isEqualTo(90);
        assertThat(getState().isUploadingForRecovery(4)).isTrue();
        cluster.uploadSegment(partition, 50);
        assertThat(cluster.getRemoteLog(partition).gaps()).isEmpty();
        cluster.restartBrokers(4);
        assertThat(getState().isUploadingForRecovery(4)).isFalse();
        cluster.reportLog(partition, 4, 0, 90);
        cluster.uploadSegment(partition, 90);
        assertThat(cluster.getRemoteLog(partition).gaps()).containsExactly(gap);
    }

    @Test
    void restoreWaitsForTheReplicasThatABrokerHasStored() {
        MetadataImage snapshot = cluster.image;
        cluster.sendRequest(new ControllerRequest.ReassignPartition(partition, List.of(4, 5, 6)));
        cluster.proposeIsr(partition, 1, 4, 5, 6);
        AssignmentSnapshot stored = AssignmentSnapshot.fromImage(cluster.image);
        restoreSnapshot(snapshot, Map.of());

        cluster.restartBrokers(2, 3);
        cluster.reportLog(partition, 2, 0, 10);
        cluster.reportLog(partition, 3, 0, 10);
        assertThat(getState().hasWritableLeader()).isFalse();

        cluster.runOperation(entry -> entry.adoptAssignments(stored));
        cluster.restartBrokers(4, 5, 6);
        IntStream.of(6, 5, 4).forEach(brokerId -> cluster.reportLog(partition, brokerId, 1, 100 + brokerId));
        assertThat(getState().isr()).containsExactly(6);
    }

    @Test
    void restoreWaitsForAReplicaThatFormedAnIsrWithAnUnknownBroker() {
        MetadataImage snapshot = cluster.image;
        startWithDirectory(7, cluster.createId());
        AssignmentSnapshot stored = moveReplicas(1, 7);
        restoreSnapshot(snapshot, Map.of());

        cluster.restartBrokers(2, 3, 4, 5, 6);
        IntStream.of(2, 3).forEach(brokerId -> cluster.reportLog(partition, brokerId, 0, 100));
        assertThat(getState().hasWritableLeader()).isFalse();

        cluster.runOperation(entry -> entry.adoptAssignments(stored));
        cluster.restartBrokers(1, 7);
        IntStream.of(1, 7).forEach(brokerId -> cluster.reportLog(partition, brokerId, 0, 200));
        assertThat(getState().isr()).containsExactly(1);
    }

    @Test
    void restoreNeedsARecoveryIfAnErasedReplicaMayHaveKnownAnotherBroker() {
        restoreSnapshot(cluster.image, Map.of());

        cluster.eraseBrokers(1);
        cluster.restartBrokers(2, 3, 4, 5, 6);
        IntStream.of(2, 3).forEach(brokerId -> cluster.reportLog(partition, brokerId, 0, 100));

        assertThat(getState().readOnly()).isTrue();
    }

    @Test
    void secondRestoreAdoptsTheAssignmentsOfTheFirstGeneration() {
        MetadataImage snapshot = cluster.image;
        UUID laterTopicId = cluster.createTopic("later", 1, 3).topicId();
        AssignmentSnapshot stored = moveReplicas(4, 5, 6);
        restoreSnapshot(snapshot, Map.of());
        cluster.restartBrokers(3);
        AssignmentSnapshot storedWithoutMove = AssignmentSnapshot.fromImage(cluster.image);
        MetadataImage secondSnapshot = Restoration.createFirstImage(snapshot, 1, Map.of());

        for (var order : List.of(List.of(stored, storedWithoutMove), List.of(storedWithoutMove, stored))) {
            cluster.image = Restoration.createFirstImage(secondSnapshot, 2, Map.of());
            order.forEach(assignments -> cluster.runOperation(entry -> entry.adoptAssignments(assignments)));

            assertThat(getState().replicas()).containsExactly(4, 5, 6);
            assertThat(cluster.image.topicIdsByName()).containsEntry("later", laterTopicId);
            assertThat(order).noneMatch(assignments -> assignments.isMissingFrom(cluster.image));
        }
    }

    @Test
    void assignmentsOfTheFirstGenerationUndoNothingOfTheSecond() {
        UUID purgedTopicId = cluster.createTopic("reused", 1, 3).topicId();
        MetadataImage snapshot = cluster.image;
        UUID laterTopicId = cluster.createTopic("later", 1, 3).topicId();
        AssignmentSnapshot stored = AssignmentSnapshot.fromImage(cluster.image);
        restoreSnapshot(snapshot, Map.of());
        cluster.restartBrokers(1, 2, 3, 4, 5);
        IntStream.of(1, 2, 3).forEach(brokerId -> cluster.reportLog(partition, brokerId, 0, 100));
        moveReplicas(1, 4, 5);
        cluster.sendRequest(new ControllerRequest.EnableDeletion());
        cluster.sendRequest(new ControllerRequest.DeleteTopic(purgedTopicId));
        cluster.sendRequest(new ControllerRequest.PurgeTopic(purgedTopicId));
        UUID successorId = cluster.createTopic("later", 1, 3).topicId();

        cluster.image = Restoration.createFirstImage(cluster.image, 2, Map.of());
        cluster.runOperation(entry -> entry.adoptAssignments(stored));

        assertThat(getState().replicas()).containsExactly(1, 4, 5);
        assertThat(cluster.image.topicIdsByName())
                .containsEntry("later", successorId)
                .containsEntry("restored-" + laterTopicId, laterTopicId)
                .doesNotContainKey("reused");
    }

    @Test
    void lateBrokerDoesNotReviveAPurgedTopic() {
        MetadataImage snapshot = cluster.image;
        cluster.restartBrokers(3);
        AssignmentSnapshot stored = AssignmentSnapshot.fromImage(cluster.image);
        restoreSnapshot(snapshot, Map.of());
        cluster.sendRequest(new ControllerRequest.EnableDeletion());
        cluster.sendRequest(new ControllerRequest.DeleteTopic(partition.topicId()));
        cluster.sendRequest(new ControllerRequest.PurgeTopic(partition.topicId()));

        cluster.runOperation(entry -> entry.adoptAssignments(stored));

        assertThat(cluster.image.topics()).isEmpty();
    }

    @Test
    void restoreNeverElectsADeletedLog() {
        restoreSnapshot(cluster.image, Map.of());
        cluster.restartBrokers(1, 2, 3);

        cluster.reportEmptyLogs(partition, 1, 2, 3);

        assertThat(getState().readOnly()).isTrue();
    }

    @Test
    void restoreServesTheSegmentsOfAnUnknownTopicAndLaterAdoptsItsName() {
        MetadataImage snapshot = cluster.image;
        String name = cluster.image.getTopic(partition.topicId()).name();
        cluster.sendRequest(new ControllerRequest.DeleteTopic(partition.topicId()));
        PartitionId successor = new PartitionId(cluster.createTopic(name, 3, 3).topicId(), 1);
        long endOffset = cluster.getRemoteLog(successor).firstOffset() + 40;
        RemoteSegment segment = cluster.uploadSegment(successor, endOffset);
        AssignmentSnapshot stored = AssignmentSnapshot.fromImage(cluster.image);

        restoreSnapshot(snapshot, Map.of(successor, List.of(segment)));
        cluster.restartBrokers(1);

        assertThat(cluster.image.getTopic("restored-" + successor.topicId()).partitions())
                .hasSize(2);
        assertThat(cluster.getState(successor).readOnly()).isTrue();

        cluster.runOperation(entry -> entry.adoptAssignments(stored));

        assertThat(cluster.image.topicIdsByName()).containsExactly(Map.entry(name, successor.topicId()));
        assertThat(cluster.image.getTopic(name).partitions()).hasSize(3);
        assertThat(cluster.getRemoteLog(successor).endOffset()).isEqualTo(endOffset);
        assertThat(cluster.getState(successor).eligibleReplicas()).hasSize(3);
    }

    @Test
    void addsPartitionsAboveAGapWhileARestoreMayHaveMissedThem() {
        UUID firstDirectoryId = cluster.image.getBroker(1).directoryId();
        UUID directoryId = cluster.image.getBroker(2).directoryId();
        restoreSnapshot(cluster.image, Map.of());
        cluster.eraseBrokers(1, 2);
        cluster.restartBrokers(3, 4, 5, 6);

        PartitionId unprovenPartition = addPartition(partition.topicId());

        assertThat(cluster.getRemoteLog(unprovenPartition).gaps())
                .containsExactly(new OffsetRange(0, PartitionState.OFFSET_CEILING_DISTANCE));
        assertThat(cluster.getState(unprovenPartition).hasWritableLeader()).isFalse();
        cluster.runOperation(entry -> entry.confirmSnapshot(Long.MAX_VALUE));
        assertThat(cluster.getState(unprovenPartition).hasWritableLeader()).isTrue();
        assertThat(cluster.getRemoteLog(
                                addPartition(cluster.createTopic("new", 1, 3).topicId()))
                        .gaps())
                .isEmpty();

        startWithDirectory(2, directoryId);
        assertThat(cluster.getRemoteLog(addPartition(partition.topicId())).gaps())
                .as("broker 1 may have formed an ISR with a broker that the snapshot lacks")
                .hasSize(1);

        startWithDirectory(1, firstDirectoryId);
        cluster.eraseBrokers(3, 4);
        assertThat(cluster.getRemoteLog(addPartition(partition.topicId())).gaps())
                .isEmpty();
    }

    private PartitionId addPartition(UUID topicId) {
        int index = cluster.image.getTopic(topicId).partitions().size();
        cluster.sendRequest(new ControllerRequest.CreatePartitions(topicId, index + 1, List.of(), false));
        return new PartitionId(topicId, index);
    }

    private AssignmentSnapshot moveReplicas(Integer... brokerIds) {
        cluster.sendRequest(new ControllerRequest.ReassignPartition(partition, List.of(brokerIds)));
        cluster.proposeIsr(
                partition,
                Stream.concat(Stream.of(1), Stream.of(brokerIds)).distinct().toArray(Integer[]::new));
        return AssignmentSnapshot.fromImage(cluster.image);
    }

    private void loseAllDisks() {
        cluster.setStatus(Status.FENCED, 1, 2, 3);
        cluster.eraseBrokers(1, 2, 3);
    }

    private void startWithDirectory(int brokerId, UUID directoryId) {
        cluster.registerBroker(cluster.createStart(brokerId, directoryId, null, false));
    }

    private void recordCommit(int epoch, long endOffset) {
        cluster.reportProgress(partition, new LogPosition(epoch, endOffset), LogPosition.EMPTY, true);
        cluster.runOperation(EntryBuilder::recordProgress);
    }

    private OffsetRange recoverPartition() {
        return cluster.sendRequest(new ControllerRequest.RecoverPartition(
                partition, List.copyOf(cluster.image.brokers().keySet()), false));
    }

    private void restoreSnapshot(MetadataImage snapshot, Map<PartitionId, List<RemoteSegment>> foundSegments) {
        cluster.image = Restoration.createFirstImage(snapshot, 1, foundSegments);
    }

    private PartitionState getState() {
        return cluster.getState(partition);
    }
}
