package io.tierlog.metadata.decision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tierlog.common.LogPosition;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.AssignmentSnapshot;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataLimits;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.PendingDeletion;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** What a restore and the leaders after it make of the objects and the deletions that the snapshot leaves open. */
class RestoredChainTest {
    private final TestCluster cluster = new TestCluster(3);
    private final PartitionId partition = cluster.createPartition(1, 2, 3);

    @Test
    void attachesTheSegmentsAfterAHoleOnceTheLeaderLacksItsOffsets() {
        RemoteSegment first = cluster.createSegment(partition, 0, 10);
        RemoteSegment damaged = RemoteSegment.createPlaceholder(
                cluster.createSegment(partition, 10, 20).toUpload(), 10, 0);
        RemoteSegment last = cluster.createSegment(partition, 30, 40);
        restoreCluster(last, damaged, first);
        assertThat(getRemoteLog().endOffset()).isEqualTo(10);

        cluster.sendRequest(new ControllerRequest.AttachSegments(
                partition, cluster.getState(partition).leaderEpoch(), 50));

        assertThat(getRemoteLog().segments())
                .extracting(RemoteSegment::startOffset, RemoteSegment::endOffset, RemoteSegment::hasFooter)
                .containsExactly(
                        tuple(0L, 10L, true), tuple(10L, 30L, false), tuple(30L, 40L, true), tuple(40L, 50L, false));
        assertThat(getRemoteLog().segments().get(1).toUpload()).isEqualTo(damaged.toUpload());
        assertThat(getRemoteLog().detachedSegments()).isEmpty();
    }

    @Test
    void recordsSkippedUploadsOfTheOffsetsTopicAsGapsAroundItsObjects() {
        PartitionId offsets = new PartitionId(
                cluster.createTopic(Topic.OFFSETS_TOPIC_NAME, 1, 3).topicId(), 0);
        RemoteSegment uploaded = cluster.createSegment(offsets, 10, 20);
        cluster.image = Restoration.createFirstImage(cluster.image, 1, Map.of(offsets, List.of(uploaded)));

        cluster.sendRequest(new ControllerRequest.AttachSegments(
                offsets, cluster.getState(offsets).leaderEpoch(), 30));

        RemoteLog log = cluster.getRemoteLog(offsets);
        assertThat(log.segments()).extracting(RemoteSegment::segmentId).containsExactly(uploaded.segmentId());
        assertThat(log.gaps()).containsExactly(new OffsetRange(0, 10), new OffsetRange(20, 30));
        assertThat(log.endOffset()).isEqualTo(30);
    }

    @Test
    void distinguishesSkippedUploadsOfDeletedRecordsFromLostObjects() {
        MetadataImage snapshot = cluster.image;
        advanceLogStart(15);
        cluster.sendRequest(new ControllerRequest.SkipUploads(
                partition, cluster.getState(partition).leaderEpoch(), 0, new LogPosition(0, 10)));
        RemoteSegment uploaded = cluster.uploadSegment(partition, 20);
        cluster.uploadSegment(partition, 30);
        AssignmentSnapshot stored = AssignmentSnapshot.fromImage(cluster.image);
        cluster.image = snapshot;
        restoreCluster(uploaded);
        cluster.runOperation(entry -> entry.adoptAssignments(stored));

        cluster.sendRequest(new ControllerRequest.AttachSegments(
                partition, cluster.getState(partition).leaderEpoch(), 30));

        assertThat(getRemoteLog().gaps()).containsExactly(new OffsetRange(0, 10));
        assertThat(getRemoteLog().listLostRanges()).isEmpty();
        assertThat(getRemoteLog().segments())
                .extracting(RemoteSegment::startOffset, RemoteSegment::hasFooter)
                .containsExactly(tuple(10L, true), tuple(20L, false));
    }

    @Test
    void keepsQueuedDeletionsAndRunsThemOnceEnabled() {
        RemoteSegment expired = cluster.uploadSegment(partition, 10);
        advanceLogStart(10);
        restoreCluster();
        assertThat(cluster.getDueDeletions()).isEmpty();

        cluster.sendRequest(new ControllerRequest.EnableDeletion());

        // The index is that of a first snapshot of the new generation, which is below those of the old one.
        assertThat(cluster.image
                        .deletionQueue()
                        .getDueDeletions(cluster.image.clusterTimeMs(), 0, 0, 0, 10, _ -> false))
                .extracting(PendingDeletion::target)
                .containsExactly(new PendingDeletion.SingleObject(expired.toUpload()));
    }

    @Test
    void removesNoFurtherRecordWhileTheDisabledQueueIsFull() {
        int segmentCount = MetadataLimits.MAX_DISABLED_DELETION_COUNT;
        for (long offset = 0; offset < segmentCount; offset++) {
            cluster.image = cluster.image.applyEntry(
                    cluster.image.position(),
                    List.of(
                            new MetadataRecord.SegmentCommitted(
                                    partition, cluster.createSegment(partition, offset, offset + 1)),
                            new MetadataRecord.LogStartAdvanced(partition, offset + 1, -1)));
        }
        cluster.uploadSegment(partition, segmentCount + 1);
        restoreCluster();

        TestCluster.assertRefused(Errors.POLICY_VIOLATION, () -> advanceLogStart(segmentCount + 1));
        TestCluster.assertRefused(
                Errors.POLICY_VIOLATION,
                () -> cluster.sendRequest(new ControllerRequest.DeleteTopic(partition.topicId())));

        cluster.sendRequest(new ControllerRequest.EnableDeletion());
        advanceLogStart(segmentCount + 1);
        assertThat(cluster.image.deletionQueue().deletions()).hasSize(segmentCount + 1);
    }

    private void advanceLogStart(long offset) {
        cluster.sendRequest(new ControllerRequest.AdvanceLogStart(
                partition, cluster.getState(partition).leaderEpoch(), offset, -1));
    }

    private void restoreCluster(RemoteSegment... foundSegments) {
        cluster.image = Restoration.createFirstImage(cluster.image, 1, Map.of(partition, List.of(foundSegments)));
    }

    private RemoteLog getRemoteLog() {
        return cluster.getRemoteLog(partition);
    }
}
