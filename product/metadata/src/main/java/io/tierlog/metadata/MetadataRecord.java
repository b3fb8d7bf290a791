package io.tierlog.metadata;

import io.tierlog.common.LogPosition;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.AddedField;
import io.tierlog.common.format.Feature;
import io.tierlog.common.format.FeatureLevels;
import io.tierlog.common.format.RequiresFeature;
import io.tierlog.metadata.access.AclEntry;
import io.tierlog.metadata.access.AuditAction;
import io.tierlog.metadata.access.QuotaEntity;
import io.tierlog.metadata.access.ScramCredential;
import io.tierlog.metadata.access.ScramIdentity;
import java.util.List;
import java.util.SortedMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One change of the {@link MetadataImage}. An entry of the metadata log is a list of records that apply atomically. */
public sealed interface MetadataRecord {
    record ClusterFormatted(UUID clusterId, long clusterTimeMs) implements MetadataRecord {}

    /** Allows the formats of {@code featureLevel}. A release that does not support that level cannot decode the record. */
    record FeatureLevelRaised(int featureLevel) implements MetadataRecord {
        public FeatureLevelRaised {
            FeatureLevels.requireReadable(featureLevel);
        }
    }

    /** Replaces {@link MetadataImage#releases}. */
    record ReleasesChanged(List<NodeRelease> releases) implements MetadataRecord {}

    record ClusterTimeAdvanced(long clusterTimeMs) implements MetadataRecord {}

    /** Sets {@link MetadataImage#bucketId}, after its marker object is in the bucket. */
    record BucketIdentified(UUID bucketId) implements MetadataRecord {}

    /** Sets {@link MetadataImage#remoteAckDefault}, and applies it to every topic. */
    record RemoteAckDefaultChanged(boolean enabled) implements MetadataRecord {}

    record ProducerIdsAllocated(long nextProducerId) implements MetadataRecord {}

    /** A new registration, or a new status of the current one. */
    record BrokerChanged(BrokerRegistration broker) implements MetadataRecord {}

    /** Removes the registration of a broker that has no replica. */
    record BrokerUnregistered(int brokerId) implements MetadataRecord {}

    /** Creates a topic or replaces its name and settings. A new topic gets its partitions in the same entry. */
    record TopicChanged(UUID topicId, String name, TopicConfig config) implements MetadataRecord {}

    /** Adds partitions with empty chains and the given {@link RemoteLog#firstOffset} and {@link RemoteLog#reservedEndOffset}. */
    record PartitionsAdded(
            UUID topicId,
            List<PartitionState> states,
            @AddedField long firstOffset,
            @AddedField long reservedEndOffset) implements MetadataRecord {
        /** Adds partitions that existed before a restore, so that their reservations are unknown. */
        public PartitionsAdded(UUID topicId, List<PartitionState> states) {
            this(topicId, states, 0, RemoteLog.NO_RESERVATION);
        }
    }

    /** Sets {@link RemoteLog#firstOffset} of an empty chain that a restore has added, and starts the chain there. */
    record FirstOffsetRestored(PartitionId partitionId, long firstOffset) implements MetadataRecord {}

    /** Hides a deleted topic under a {@link DeletedTopicName}, or with {@link Topic#NOT_DELETED} makes it visible again. */
    record TopicVisibilityChanged(UUID topicId, String name, long purgeTimeMs) implements MetadataRecord {}

    /** Adds to {@link MetadataImage#retiredNames}. */
    record NameRetired(RetiredName name) implements MetadataRecord {}

    /** Sets {@link Topic#minExpiryTimeMs}. */
    record ExpirySuspended(UUID topicId, long minExpiryTimeMs) implements MetadataRecord {}

    /** Sets {@link Topic#rename}. */
    record TopicRenamed(UUID topicId, TopicRename rename) implements MetadataRecord {}

    /** Sets {@link Topic#previousRetention}. */
    record PreviousRetentionChanged(UUID topicId, @Nullable PreviousRetention retention) implements MetadataRecord {}

    /** Sets the log start offset and {@link RemoteLog#hiddenRanges}, and queues what lies wholly below both. */
    record HiddenRangesChanged(PartitionId partitionId, long logStartOffset, List<HiddenRange> ranges)
            implements MetadataRecord {}

    record HoldCreated(UUID topicId, Hold hold) implements MetadataRecord {}

    record HoldDeleted(UUID topicId, String name) implements MetadataRecord {}

    /** Removes a topic and queues all of its objects for deletion. */
    record TopicDeleted(UUID topicId) implements MetadataRecord {}

    /** Replaces a partition's state. A new leader epoch aborts the open uploads. */
    record PartitionChanged(PartitionId partitionId, PartitionState state) implements MetadataRecord {}

    /** Applies {@link PartitionState#withMemberChange} to each of {@code partitionIds}. */
    record IsrMemberChanged(int brokerId, boolean joins, List<PartitionId> partitionIds) implements MetadataRecord {}

    record UploadBegun(PartitionId partitionId, OpenUpload upload) implements MetadataRecord {}

    record UploadAborted(PartitionId partitionId, UUID objectId) implements MetadataRecord {}

    /** Extends the remote chain, and aborts the open segment uploads that start below its new end. */
    record SegmentCommitted(PartitionId partitionId, RemoteSegment segment) implements MetadataRecord {}

    /** Adds to {@link RemoteLog#detachedSegments}, and cancels the deletion of those that were aborted. */
    record SegmentsDetached(PartitionId partitionId, List<RemoteSegment> segments) implements MetadataRecord {}

    /** Adds to {@link RemoteLog#deferredDeletions}. */
    record DeletionsDeferred(PartitionId partitionId, List<DeferredDeletion> deletions) implements MetadataRecord {}

    /** Sets {@link RemoteLog#reservedEndOffset}. */
    record OffsetsReserved(PartitionId partitionId, long endOffset) implements MetadataRecord {}

    /** Replaces the recent entries below the page's end offset, and with {@code replacesLastPage} the last page too. */
    record PageCommitted(PartitionId partitionId, PageReference page, boolean replacesLastPage)
            implements MetadataRecord {}

    /** Raises the log start offset and queues what lies wholly below it; {@code expiredPageBytes} is -1 if unknown. */
    record LogStartAdvanced(PartitionId partitionId, long logStartOffset, long expiredPageBytes)
            implements MetadataRecord {}

    /** Moves the remote end offset to the end of {@code gap}, which is unpublished until {@link GapPublished}. */
    record GapRecorded(
            PartitionId partitionId,
            OffsetRange gap,
            @AddedField boolean isHole) implements MetadataRecord {}

    /** Replaces the recent placeholder that starts where {@code entries} do. They cover the same offsets. */
    record PlaceholderReplaced(PartitionId partitionId, List<RemoteSegment> entries) implements MetadataRecord {}

    /** Adds a gap over one entry of the chain. The entry stays until it expires, but nothing reads it. */
    record ObjectDiscarded(PartitionId partitionId, OffsetRange offsets) implements MetadataRecord {}

    /** Moves the remote end offset to {@code end} without objects, which leaves a gap above the log start offset. */
    record UploadsSkipped(PartitionId partitionId, LogPosition end) implements MetadataRecord {}

    /** Sets {@link RemoteLog#savedProducers}. */
    record ProducersSaved(PartitionId partitionId, SavedProducers producers) implements MetadataRecord {}

    /** Sets {@link RemoteLog#supersededOffset}. */
    record RecordsSuperseded(PartitionId partitionId, long supersededOffset) implements MetadataRecord {}

    /**
     * Replaces the entries in the range of the compacted {@code segment}, and queues their objects for deletion. If the
     * range starts in a page, {@code page} lists the segment and replaces that page.
     */
    record SegmentsReplaced(
            PartitionId partitionId,
            RemoteSegment segment,
            @Nullable PageReference page) implements MetadataRecord {}

    /** Sets {@link CompactionState#progress}. */
    record CompactionAdvanced(PartitionId partitionId, CompactionState.PassProgress progress)
            implements MetadataRecord {}

    /** Ends a compaction pass; see {@link CompactionState}. No tombstone remains below {@code expiredEndOffset}. */
    record CompactionCompleted(
            PartitionId partitionId, long cleanEndOffset, long expiredEndOffset, boolean hasNewTombstones, long timeMs)
            implements MetadataRecord {}

    /** Adds {@code offsets} to {@link RemoteLog#damagedRanges}, or removes them. */
    record ObjectChecked(PartitionId partitionId, OffsetRange offsets, boolean damaged) implements MetadataRecord {}

    record GapPublished(PartitionId partitionId) implements MetadataRecord {}

    /** The latest report of one partition's leader. */
    record CommittedLogEntry(PartitionId partitionId, CommittedLog log) {}

    record CommittedLogsAdvanced(List<CommittedLogEntry> entries) implements MetadataRecord {}

    /** Ends the adoption of an {@link AssignmentSnapshot}, whose other records precede it in the same entry. */
    record AssignmentsAdopted(
            int generation,
            long index,
            List<ReplicaDirectory> directories,
            List<UUID> topicIds,
            @AddedField List<AssignmentOrigin> earlierOrigins)
            implements MetadataRecord {}

    /** The first registration of a directory after a restore. */
    record DirectoryReturned(ReplicaDirectory directory, boolean damaged) implements MetadataRecord {}

    /** An operator has deleted or undeleted a restored topic, which no {@link AssignmentSnapshot} of an earlier generation may undo. */
    record TopicNameConfirmed(UUID topicId) implements MetadataRecord {}

    record DeletionsConfirmed(List<Long> deletionIds) implements MetadataRecord {}

    record DeletionEnabled() implements MetadataRecord {}

    /** Sets a credential, or removes it if {@code credential} is null. */
    record ScramCredentialChanged(
            ScramIdentity identity, @Nullable ScramCredential credential) implements MetadataRecord {}

    /** Appends an {@link AuditEvent}. */
    record ActionAudited(long timestampMs, AuditAction action) implements MetadataRecord {}

    /** Removes the events below {@code endSequence} from the image, after an object in the bucket has received them. */
    record AuditObjectWritten(long endSequence) implements MetadataRecord {}

    record AclsChanged(List<AclEntry> addedAcls, List<AclEntry> removedAcls) implements MetadataRecord {}

    /** Replaces all quotas of {@code entity}. */
    record QuotasChanged(QuotaEntity entity, SortedMap<String, Double> quotas) implements MetadataRecord {}

    /** Creates or replaces a link. */
    @RequiresFeature(Feature.LINKS)
    record LinkChanged(Link link) implements MetadataRecord {}

    @RequiresFeature(Feature.LINKS)
    record LinkDeleted(String name) implements MetadataRecord {}

    /** Sets {@link Topic#link}. */
    @RequiresFeature(Feature.LINKS)
    record TopicLinkChanged(UUID topicId, @Nullable TopicLink link) implements MetadataRecord {}

    /** Adds to {@link TopicLink#stopReasons}. */
    @RequiresFeature(Feature.LINKS)
    record ImportStopped(PartitionId partitionId, String reason) implements MetadataRecord {}

    /** A change of {@link TailStreams}. */
    sealed interface TailRecord extends MetadataRecord {}

    /** A new stream, or a new status of one. */
    record TailStreamChanged(TailStream stream) implements TailRecord {}

    /** Authorizes the deletion of the stream's objects below {@code sequence}. */
    record TailStreamTrimmed(long streamId, long sequence) implements TailRecord {}

    record TailStreamRemoved(long streamId) implements TailRecord {}

    /** Raises {@link TailStreams#confirmedEnds}. */
    record TailEndsConfirmed(List<TailExtent> extents) implements TailRecord {}
}
