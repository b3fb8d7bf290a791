package io.tierlog.metadata.decision;

import static io.tierlog.metadata.decision.TestCluster.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.DeferredDeletion;
import io.tierlog.metadata.MetadataLimits;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.OpenUpload;
import io.tierlog.metadata.PendingDeletion.Reason;
import io.tierlog.metadata.PendingDeletion.SingleObject;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.rpc.ControllerRequest.CommitPage;
import io.tierlog.metadata.rpc.ControllerRequest.CommitSegment;
import io.tierlog.metadata.rpc.ControllerRequest.EnableDeletion;
import io.tierlog.metadata.rpc.ControllerRequest.ReportFailedPut;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeferredDeletionTest {
    private final TestCluster cluster = new TestCluster(3);
    private final PartitionId partition = cluster.createPartition(1, 2, 3);

    @Test
    void deletesAnObjectWithAFailedPutTwiceWhenItsLastOffsetIsRemoved() {
        RemoteSegment segment = uploadAfterFailedPut();
        RemoteSegment next = cluster.uploadSegment(partition, 20);
        cluster.sendRequest(new CommitPage(partition, cluster.beginPage(partition, List.of(segment, next)), null));
        cluster.advanceLogStart(partition, 9, -1);
        assertThat(listDueObjects(Reason.DEFERRED)).isEmpty();

        cluster.advanceLogStart(partition, 10, -1);

        for (Reason reason : List.of(Reason.DEFERRED, Reason.ABORTED_SECOND_PASS)) {
            assertThat(listDueObjects(reason)).containsExactly(segment.toUpload());
            cluster.confirmDeletions(cluster.getDueDeletions());
        }
        assertThat(cluster.image.deletionQueue().deletions()).isEmpty();
        assertThat(listDeferredObjects()).isEmpty();
    }

    @Test
    void keepsAnObjectBelowTheLogStartUntilItIsCommitted() {
        RemoteSegment segment = cluster.beginSegment(partition, 0, 10);
        cluster.advanceLogStart(partition, 10, -1);
        cluster.sendRequest(new ReportFailedPut(partition, segment));
        assertThat(cluster.getDueDeletions()).isEmpty();

        cluster.sendRequest(new CommitSegment(partition, segment));

        assertThat(listDueObjects(Reason.DEFERRED)).containsExactly(segment.toUpload());
    }

    @Test
    void limitsTheFailedPutsOfTheLastSixHours() {
        RemoteSegment first = uploadAfterFailedPut();
        cluster.sendRequest(new ReportFailedPut(partition, first));
        for (int count = 1; count < MetadataLimits.MAX_FAILED_PUTS_PER_PARTITION; count++) {
            var report = new ReportFailedPut(partition, cluster.createSegment(partition, 10, 20));
            cluster.runOperation(entry -> entry.decideRequest(report));
        }
        assertThat(listDeferredObjects()).hasSize(MetadataLimits.MAX_FAILED_PUTS_PER_PARTITION);
        advanceClusterTime(Duration.ofHours(6));
        assertRefused(Errors.POLICY_VIOLATION, this::uploadAfterFailedPut);

        advanceClusterTime(Duration.ofMillis(1));

        RemoteSegment segment = uploadAfterFailedPut();
        assertThat(listDeferredObjects()).containsExactly(segment.toUpload());
    }

    @Test
    void deletesADuplicateThatARestoreFoundOnlyWithItsOffsetsAndWhenDeletionIsEnabled() {
        List<RemoteSegment> copies =
                List.of(cluster.createSegment(partition, 0, 10), cluster.createSegment(partition, 0, 10));
        cluster.image = Restoration.createFirstImage(cluster.image, 1, Map.of(partition, copies));
        OpenUpload committed =
                cluster.getRemoteLog(partition).segments().getFirst().toUpload();
        List<OpenUpload> duplicates = copies.stream()
                .map(RemoteSegment::toUpload)
                .filter(object -> !object.equals(committed))
                .toList();
        assertThat(listDeferredObjects()).isEqualTo(duplicates).hasSize(1);
        assertThat(cluster.image.deletionQueue().deletions()).isEmpty();

        applyRecord(new MetadataRecord.LogStartAdvanced(partition, 10, -1));
        assertThat(cluster.getDueDeletions()).isEmpty();
        cluster.sendRequest(new EnableDeletion());

        assertThat(listDueObjects(Reason.DEFERRED)).isEqualTo(duplicates);
    }

    @Test
    void cancelsTheDeletionOfADetachedSegmentThatJoinsTheChain() {
        RemoteSegment detached = cluster.createSegment(partition, 10, 20);
        cluster.image = Restoration.createFirstImage(cluster.image, 1, Map.of(partition, List.of(detached)));
        assertThat(listDeferredObjects()).containsExactly(detached.toUpload());

        applyRecord(new MetadataRecord.SegmentCommitted(partition, cluster.createSegment(partition, 0, 10)));
        applyRecord(new MetadataRecord.SegmentCommitted(partition, detached));

        assertThat(listDeferredObjects()).isEmpty();
    }

    @Test
    void deletesAReplacedObjectWithoutAFooterWithItsFirstOffsets() {
        RemoteSegment damaged = restoreWithoutFooter(0);
        commitSegment(0, 10, 0);
        commitSegment(10, 20, 0);
        assertThat(listDueObjects(Reason.DEFERRED)).isEmpty();

        applyRecord(new MetadataRecord.LogStartAdvanced(partition, 10, -1));

        assertThat(listDueObjects(Reason.DEFERRED)).containsExactly(damaged.toUpload());
    }

    @Test
    void keepsAnObjectWithoutAFooterWhileItMayHaveTheRecordsOfAGap() {
        RemoteSegment damaged = restoreWithoutFooter(0);
        commitSegment(0, 5, 0);
        applyRecord(new MetadataRecord.GapRecorded(partition, new OffsetRange(5, 100), false));
        commitSegment(100, 110, 1);
        applyRecord(new MetadataRecord.GapRecorded(partition, new OffsetRange(110, 200), false));

        applyRecord(new MetadataRecord.LogStartAdvanced(partition, 5, -1));
        assertThat(listDueObjects(Reason.DEFERRED)).isEmpty();

        applyRecord(new MetadataRecord.LogStartAdvanced(partition, 100, -1));
        assertThat(listDueObjects(Reason.DEFERRED)).containsExactly(damaged.toUpload());
    }

    @Test
    void keepsAnObjectWithoutAFooterThatHasReplacedItsPlaceholder() {
        RemoteSegment returned = cluster.createSegment(partition, 0, 10);
        restoreSegments(RemoteSegment.createPlaceholder(returned.toUpload(), 1, 0));
        applyRecord(new MetadataRecord.SegmentCommitted(
                partition,
                RemoteSegment.createPlaceholder(
                        cluster.createSegment(partition, 0, 10).toUpload(), 10, 0)));
        applyRecord(new MetadataRecord.PlaceholderReplaced(partition, List.of(returned)));

        applyRecord(new MetadataRecord.LogStartAdvanced(partition, 5, -1));

        assertThat(listDueObjects(Reason.DEFERRED)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletesAReplacedObjectWhenCompactionRewritesItsOffsets(boolean hasFooter) {
        RemoteSegment complete = cluster.createSegment(partition, 10, 20);
        RemoteSegment replaced = hasFooter ? complete : RemoteSegment.createPlaceholder(complete.toUpload(), 11, 0);
        restoreSegments(replaced);
        commitSegment(0, 10, 0);
        commitSegment(10, 20, 0);

        compactSegments(0, 10);
        assertThat(listDueObjects(Reason.DEFERRED)).isEmpty();

        compactSegments(10, 20);
        assertThat(listDueObjects(Reason.DEFERRED)).containsExactly(replaced.toUpload());
    }

    @Test
    void keepsAReplacedObjectWithTheRecordsOfAGapThroughACompaction() {
        restoreSegments(cluster.createSegment(partition, 10, 20));
        commitSegment(0, 15, 0);
        applyRecord(new MetadataRecord.GapRecorded(partition, new OffsetRange(15, 100), false));

        compactSegments(0, 15);

        assertThat(listDueObjects(Reason.DEFERRED)).isEmpty();
    }

    private RemoteSegment restoreWithoutFooter(long startOffset) {
        RemoteSegment damaged = RemoteSegment.createPlaceholder(
                cluster.createSegment(partition, startOffset, startOffset + 10).toUpload(), startOffset + 1, 0);
        restoreSegments(damaged);
        return damaged;
    }

    private void restoreSegments(RemoteSegment... segments) {
        cluster.image = Restoration.createFirstImage(
                cluster.image, 1, Map.of(partition, List.of(segments)), (_, segment) -> !segment.hasFooter());
        cluster.sendRequest(new EnableDeletion());
        assertThat(listDeferredObjects()).hasSameSizeAs(segments);
    }

    private void commitSegment(long startOffset, long endOffset, int dataEpoch) {
        applyRecord(new MetadataRecord.SegmentCommitted(partition, createEntry(startOffset, endOffset, dataEpoch)));
    }

    private void compactSegments(long startOffset, long endOffset) {
        applyRecord(new MetadataRecord.SegmentsReplaced(
                partition, createEntry(startOffset, endOffset, RemoteSegment.COMPACTED_EPOCH), null));
    }

    private static RemoteSegment createEntry(long startOffset, long endOffset, int dataEpoch) {
        return new RemoteSegment(
                new UUID(dataEpoch, endOffset), 0, startOffset, endOffset, dataEpoch, 100, 0, 0, 100, 10, 0);
    }

    private RemoteSegment uploadAfterFailedPut() {
        long startOffset = cluster.getRemoteLog(partition).endOffset();
        RemoteSegment segment = cluster.beginSegment(partition, startOffset, startOffset + 10);
        cluster.sendRequest(new ReportFailedPut(partition, segment));
        cluster.sendRequest(new CommitSegment(partition, segment));
        return segment;
    }

    private void advanceClusterTime(Duration duration) {
        applyRecord(new MetadataRecord.ClusterTimeAdvanced(cluster.image.clusterTimeMs() + duration.toMillis()));
    }

    private void applyRecord(MetadataRecord record) {
        cluster.image = cluster.image.applyEntry(cluster.image.position(), List.of(record));
    }

    private List<OpenUpload> listDeferredObjects() {
        return cluster.getRemoteLog(partition).deferredDeletions().stream()
                .map(DeferredDeletion::object)
                .toList();
    }

    private List<OpenUpload> listDueObjects(Reason reason) {
        return cluster.getDueDeletions().stream()
                .filter(deletion -> deletion.reason() == reason)
                .map(deletion -> ((SingleObject) deletion.target()).object())
                .toList();
    }
}
