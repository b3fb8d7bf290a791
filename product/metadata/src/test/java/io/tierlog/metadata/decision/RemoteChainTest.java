package io.tierlog.metadata.decision;

import static io.tierlog.metadata.decision.TestCluster.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tierlog.common.EpochStart;
import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.BrokerRegistration.Status;
import io.tierlog.metadata.DeletionQueue;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataLimits;
import io.tierlog.metadata.PageReference;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.PendingDeletion;
import io.tierlog.metadata.PendingDeletion.PageEntries;
import io.tierlog.metadata.PendingDeletion.Reason;
import io.tierlog.metadata.PendingDeletion.SingleObject;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.rpc.ControllerRequest.AbortUpload;
import io.tierlog.metadata.rpc.ControllerRequest.AllocateProducerIds;
import io.tierlog.metadata.rpc.ControllerRequest.BeginUpload;
import io.tierlog.metadata.rpc.ControllerRequest.CommitPage;
import io.tierlog.metadata.rpc.ControllerRequest.CommitSegment;
import io.tierlog.metadata.rpc.ControllerRequest.EnableDeletion;
import io.tierlog.metadata.rpc.ControllerRequest.ResignLeadership;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class RemoteChainTest {
    private final TestCluster cluster = new TestCluster(3);
    private final PartitionId partition = cluster.createPartition(1, 2, 3);

    @Test
    void commitsInOrderAndOnce() {
        RemoteSegment first = cluster.beginSegment(partition, 0, 10);
        RemoteSegment second = cluster.beginSegment(partition, 10, 20);
        assertRefused(Errors.INVALID_REQUEST, () -> commitSegment(second));
        commitSegment(first);
        commitSegment(second);
        commitSegment(first);
        assertThat(getLog().segments()).containsExactly(first.withCommitTime(1000), second.withCommitTime(1000));
        assertRefused(Errors.INVALID_REQUEST, () -> commitSegment(cluster.createSegment(partition, 20, 30)));
    }

    @Test
    void abortsOpenUploadsOnAnEpochChangeAndDeletesThemTwice() {
        RemoteSegment segment = cluster.beginSegment(partition, 0, 10);
        cluster.setStatus(Status.FENCED, 1);
        assertRefused(Errors.FENCED_LEADER_EPOCH, () -> commitSegment(segment));
        for (Reason reason : List.of(Reason.ABORTED, Reason.ABORTED_SECOND_PASS)) {
            assertThat(cluster.getDueDeletions())
                    .extracting(PendingDeletion::target, PendingDeletion::reason)
                    .containsExactly(tuple(new SingleObject(segment.toUpload()), reason));
            cluster.confirmDeletions(cluster.getDueDeletions());
        }
        assertThat(cluster.image.deletionQueue().deletions()).isEmpty();
        assertThat(cluster.image.deletionQueue().abortedObjectIds()).isEmpty();
    }

    @Test
    void neverReopensACommittedOrAbortedObject() {
        RemoteSegment committed = cluster.uploadSegment(partition, 10);
        cluster.sendRequest(new BeginUpload(partition, committed.toUpload()));
        cluster.sendRequest(new CommitPage(partition, cluster.beginPage(partition, List.of(committed)), null));
        assertRefused(
                Errors.INVALID_REQUEST, () -> cluster.sendRequest(new BeginUpload(partition, committed.toUpload())));
        commitSegment(committed);

        RemoteSegment aborted = cluster.beginSegment(partition, 10, 20);
        cluster.sendRequest(new AbortUpload(partition, aborted.segmentId()));
        assertRefused(
                Errors.INVALID_REQUEST, () -> cluster.sendRequest(new BeginUpload(partition, aborted.toUpload())));
        assertThat(getLog().openUploads()).isEmpty();
    }

    @Test
    void keepsAReplacedPageUntilItsExpiredEntriesAreDeleted() {
        List<RemoteSegment> segments = LongStream.of(10, 20, 30)
                .mapToObj(endOffset -> cluster.uploadSegment(partition, endOffset))
                .toList();
        PageReference oldPage = cluster.beginPage(partition, segments.subList(0, 2));
        cluster.sendRequest(new CommitPage(partition, oldPage, null));
        cluster.advanceLogStart(partition, 15, 100);
        PageReference newPage = cluster.beginPage(partition, segments);
        assertRefused(Errors.INVALID_REQUEST, () -> cluster.sendRequest(new CommitPage(partition, newPage, null)));
        cluster.sendRequest(new CommitPage(partition, newPage, oldPage.pageId()));
        cluster.sendRequest(new CommitPage(partition, newPage, oldPage.pageId()));
        assertThat(getLog().pages()).containsExactly(newPage.withExpiredBytes(100));

        assertThat(cluster.getDueDeletions())
                .extracting(PendingDeletion::target)
                .containsExactly(new PageEntries(oldPage, 0, 15));
        cluster.confirmDeletions(cluster.getDueDeletions());
        assertThat(cluster.getDueDeletions())
                .extracting(PendingDeletion::target)
                .containsExactly(new SingleObject(oldPage.toUpload()));
    }

    @Test
    void withholdsDeletionsUntilTheGracePeriodAndASnapshot() {
        cluster.uploadSegment(partition, 10);
        cluster.advanceLogStart(partition, 10, -1);
        long index = cluster.image.position().index();
        DeletionQueue queue = cluster.image.deletionQueue();
        assertThat(queue.getDueDeletions(1499, 500, 0, index, 10, _ -> false)).isEmpty();
        assertThat(queue.getDueDeletions(1500, 500, 0, index - 1, 10, _ -> false))
                .isEmpty();
        assertThat(queue.withEnabled(false).getDueDeletions(1500, 500, 0, index, 10, _ -> false))
                .isEmpty();
        assertThat(queue.getDueDeletions(1500, 500, 0, index, 10, _ -> false)).hasSize(1);
    }

    @Test
    void trimsTheEpochHistoryButKeepsItsLastEntry() {
        for (int epoch = 0; epoch < 3; epoch++) {
            cluster.uploadSegment(partition, 10L * (epoch + 1));
            cluster.sendRequest(new ResignLeadership(partition, epoch));
        }
        cluster.advanceLogStart(partition, 15, -1);
        assertThat(getLog().epochs()).containsExactly(new EpochStart(1, 10), new EpochStart(2, 20));
        cluster.advanceLogStart(partition, 45, -1);
        assertThat(getLog().getEndPosition()).isEqualTo(new LogPosition(2, 30));
        cluster.uploadSegment(partition, 40);
        assertThat(getLog().segments()).isEmpty();
        assertThat(cluster.getDueDeletions()).hasSize(4);
    }

    @Test
    void limitsOpenUploads() {
        for (int offset = 0; offset < MetadataLimits.MAX_OPEN_UPLOADS_PER_PARTITION; offset++) {
            cluster.beginSegment(partition, offset, offset + 1);
        }
        assertRefused(Errors.POLICY_VIOLATION, () -> cluster.beginSegment(partition, 100, 101));
    }

    @Test
    void keepsTheIdentityOfUnchangedParts() {
        Topic topic = cluster.createTopic("events", 100, 3);
        MetadataImage before = cluster.image;
        cluster.uploadSegment(new PartitionId(topic.topicId(), 5), 10);
        List<Partition> partitions = cluster.image.getTopic("events").partitions();
        assertThat(partitions.get(6)).isSameAs(topic.partitions().get(6));
        assertThat(partitions.get(5).state()).isSameAs(topic.partitions().get(5).state());
        assertThat(cluster.image.getTopic(partition.topicId())).isSameAs(before.getTopic(partition.topicId()));
        assertThat(cluster.image.brokers()).isSameAs(before.brokers());
    }

    @Test
    void restoresIntoANewGeneration() {
        long oldProducerId = cluster.sendRequest(new AllocateProducerIds()).firstId();
        cluster.uploadSegment(partition, 10);
        cluster.advanceLogStart(partition, 10, -1);
        cluster.markFullyUploaded(partition);
        List<RemoteSegment> found = List.of(
                cluster.createSegment(partition, 40, 50),
                cluster.createSegment(partition, 20, 30),
                cluster.beginSegment(partition, 10, 20),
                cluster.createSegment(partition, 10, 20));
        cluster.image = Restoration.createFirstImage(cluster.image, 1, Map.of(partition, found));

        assertThat(getLog().segments()).extracting(RemoteSegment::endOffset).containsExactly(20L, 30L);
        assertThat(getLog().openUploads()).isEmpty();
        assertThat(getLog().detachedSegments()).containsExactly(found.getFirst());
        assertThat(cluster.image.deletionQueue().deletions().values())
                .extracting(PendingDeletion::reason)
                .containsExactly(PendingDeletion.Reason.EXPIRED);
        assertThat(cluster.image.deletionQueue().enabled()).isFalse();
        assertThat(cluster.getState(partition).fullyUploaded()).isFalse();
        assertThat(cluster.sendRequest(new AllocateProducerIds()).firstId()).isEqualTo(oldProducerId + (1L << 48));

        cluster.restartBrokers(1, 2, 3);
        cluster.reportLog(partition, 1, 0, 55);
        cluster.reportLog(partition, 3, 0, 55);
        assertThat(cluster.getState(partition).hasWritableLeader()).isFalse();
        cluster.reportLog(partition, 2, 0, 60);
        assertThat(cluster.getState(partition).leaderId()).isEqualTo(2);
        assertThat(PartitionState.getGeneration(cluster.getState(partition).leaderEpoch()))
                .isEqualTo(1);
        cluster.sendRequest(new EnableDeletion());
        assertThat(cluster.image.deletionQueue().enabled()).isTrue();
    }

    private void commitSegment(RemoteSegment segment) {
        cluster.sendRequest(new CommitSegment(partition, segment));
    }

    private RemoteLog getLog() {
        return cluster.getRemoteLog(partition);
    }
}
