package io.tierlog.metadata.rpc;

import io.tierlog.common.EpochStart;
import io.tierlog.common.LogPosition;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.common.format.AddedField;
import io.tierlog.common.format.Feature;
import io.tierlog.common.format.RequiresFeature;
import io.tierlog.metadata.CompactionState;
import io.tierlog.metadata.Hold;
import io.tierlog.metadata.Link;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.OpenUpload;
import io.tierlog.metadata.PageReference;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.SavedProducers;
import io.tierlog.metadata.TailStream;
import io.tierlog.metadata.TopicLink;
import io.tierlog.metadata.access.AclEntry;
import io.tierlog.metadata.access.AclFilter;
import io.tierlog.metadata.access.AuditAction;
import io.tierlog.metadata.access.QuotaEntity;
import io.tierlog.metadata.access.Requester;
import io.tierlog.metadata.access.ScramCredential;
import io.tierlog.metadata.access.ScramIdentity;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A request to the active controller, whose result has the type {@code R}. */
public sealed interface ControllerRequest<R> {
    /** How long a broker serves after the controller, or a majority of the brokers, has confirmed that it is not fenced. */
    Duration LEASE_DURATION = Duration.ofSeconds(8);

    /** The longest wait for the leases of fenced brokers. It exceeds {@link #LEASE_DURATION} by the time to apply a fencing. */
    Duration ISOLATION_TIMEOUT = Duration.ofSeconds(10);

    /** Returns this request as one that a client has caused. */
    default ControllerRequest<R> withRequester(Requester requester) {
        return withOrigin(new ChangeOrigin(requester, null));
    }

    /** Like {@link #withRequester}. The controller refuses the request if a change since its arrival has superseded it. */
    default ControllerRequest<R> withOrigin(ChangeOrigin origin) {
        return new Attributed<>(origin.requester(), this, origin.arrival());
    }

    default RequestTraits getTraits() {
        return RequestTraits.fromRequest(this);
    }

    /** Has the effect and the result of {@code request}, and records its change in the audit log. */
    record Attributed<R>(
            Requester requester,
            ControllerRequest<R> request,
            @AddedField ChangeOrigin.@Nullable Arrival arrival) implements ControllerRequest<R> {}

    /** Adds to the audit log what no request to the controller describes, such as denied attempts. */
    record RecordActions(List<AuditAction> actions) implements ControllerRequest<Done> {}

    /** The result of a request that has no other. */
    record Done() {}

    /** A replica of a proposed ISR, with the broker epoch in which the leader saw it caught up. */
    record IsrMember(int brokerId, long brokerEpoch) {}

    /** The producer ids {@code [firstId, firstId + count)}. */
    record ProducerIdBlock(long firstId, int count) {}

    /** A topic as it was, or with {@code validateOnly} would be, created. */
    record CreatedTopic(UUID topicId, int partitionCount, int replicationFactor, SortedMap<String, String> settings) {}

    /** Changes nothing. When it succeeds, the broker's image has everything that was committed before the call. */
    record ReadBarrier() implements ControllerRequest<Done> {}

    /**
     * The leader's proposal. If both epochs are current, {@code partitionEpoch} increases even when the content is
     * refused, so that a delayed duplicate can never apply later. {@code fullyUploadedOffset} is -1 to withdraw {@link
     * PartitionState#fullyUploaded}; otherwise the flag is set if it equals the remote end offset.
     */
    record AlterPartition(
            PartitionId partitionId,
            int leaderEpoch,
            int partitionEpoch,
            List<IsrMember> isr,
            int minIsrSize,
            long fullyUploadedOffset)
            implements ControllerRequest<Done> {}

    /** One state of a partition. */
    record PartitionVersion(PartitionId partitionId, int partitionEpoch) {}

    /**
     * Stands for one {@link AlterPartition} for each of {@code partitions} that only adds or removes {@code member}, as {@link
     * PartitionState#allowsMemberChange} permits. Only the image shows which of them were applied.
     */
    record ChangeIsrMember(IsrMember member, boolean joins, List<PartitionVersion> partitions)
            implements ControllerRequest<Done> {}

    /** Moves leadership to another ISR member that has sent a heartbeat recently; rejected if there is none. */
    record ResignLeadership(PartitionId partitionId, int leaderEpoch) implements ControllerRequest<Done> {}

    /** The position up to which the bucket has the records of a partition. */
    record StoredEnd(PartitionId partitionId, LogPosition position) {}

    /**
     * States that no leader has served a record above these positions, and that none will before the bucket has a later one. That stays
     * true after the sender's leadership, so it has no epoch.
     */
    record ReleaseReadAhead(List<StoredEnd> storedEnds) implements ControllerRequest<Done> {}

    /** Takes a replica with a damaged segment out of the leadership, the ISR and the eligible set. */
    record WithdrawReplica(PartitionId partitionId, int leaderEpoch, int brokerId) implements ControllerRequest<Done> {}

    /**
     * The synced end of a replica that has seen {@code leaderEpoch} without a writable leader, and so has stopped
     * following. Reports are input to an election and are not stored; the replica repeats them while the state lasts.
     * A broker also reports a log that the assignment does not give it.
     *
     * @param epochs the latest epochs that have records, from the last uploaded one on, and that of the last marker
     * @param recoverableEndOffset the exclusive end of the intact records that continue the remote chain
     * @param provenEndOffset the offset from which a leader that a restore has no record of may have replaced them
     * @param damaged a segment above the remote end offset is damaged
     */
    record ReportLog(
            PartitionId partitionId,
            int leaderEpoch,
            int brokerId,
            long brokerEpoch,
            LogPosition position,
            List<EpochStart> epochs,
            long recoverableEndOffset,
            long provenEndOffset,
            boolean damaged)
            implements ControllerRequest<Done> {}

    /**
     * The encoded {@link PartitionProgress} of one shard's leaders. The controller answers at once and keeps it in memory, so leaders
     * repeat it.
     */
    record ReportProgress(byte[] entries) implements ControllerRequest<Done> {
        public static ReportProgress fromEntries(List<PartitionProgress> entries) {
            return new ReportProgress(PartitionProgress.encodeEntries(entries));
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof ReportProgress report && Arrays.equals(entries, report.entries);
        }

        @Override
        public int hashCode() {
            return Arrays.hashCode(entries);
        }
    }

    /** Changes nothing. Returns what the leaders of these topics have reported; an unknown topic has no entry. */
    record DescribeEndOffsets(List<UUID> topicIds) implements ControllerRequest<EndOffsets> {}

    /** Lower bounds of the high watermarks. */
    record EndOffsets(List<TopicEndOffsets> topics) {}

    /** {@code endOffsets} is in the order of the partition indexes. */
    record TopicEndOffsets(UUID topicId, List<Long> endOffsets) {}

    /** Records the epochs of new leaders, or high watermarks, at once. An entry with the epochs of a replaced leader is ignored. */
    record RecordCommittedLogs(List<MetadataRecord.CommittedLogEntry> entries) implements ControllerRequest<Done> {}

    /** Changes nothing. Rejected if the partition has a writable leader. */
    record DescribeCopies(PartitionId partitionId) implements ControllerRequest<PartitionCopies> {}

    /** Records an object before it is written. Idempotent; rejected unless {@code uploaderEpoch} is the leader epoch. */
    record BeginUpload(
            PartitionId partitionId,
            OpenUpload upload,
            @AddedField long replacementCount) implements ControllerRequest<Done> {
        /** Creates the request for a segment or a page. Only a compacted object needs the current {@code replacementCount}. */
        public BeginUpload(PartitionId partitionId, OpenUpload upload) {
            this(partitionId, upload, 0);
        }
    }

    /** States that the object or page with {@code offsets} is damaged or is intact again. Idempotent; any replica may send it. */
    record ReportObjectCheck(PartitionId partitionId, OffsetRange offsets, boolean damaged)
            implements ControllerRequest<Done> {}

    /** States that a PUT of the object of {@code segment} has failed, and so may still take effect after its deletion. Idempotent. */
    record ReportFailedPut(PartitionId partitionId, RemoteSegment segment) implements ControllerRequest<Done> {}

    /** Aborts an upload if it is still open. */
    record AbortUpload(PartitionId partitionId, UUID objectId) implements ControllerRequest<Done> {}

    /**
     * Extends the remote chain. Idempotent; accepted only if the upload is open, its epoch is current and the segment
     * starts at the remote end offset.
     */
    record CommitSegment(PartitionId partitionId, RemoteSegment segment) implements ControllerRequest<Done> {}

    /**
     * Replaces the oldest entries of {@link RemoteLog#segments} by a page. With {@code replacedPageId}, the new page also
     * holds every entry of the last page, whose object (and only that) is then deleted. Idempotent; rejected if the
     * chain no longer has exactly those entries.
     */
    record CommitPage(
            PartitionId partitionId,
            PageReference page,
            @Nullable UUID replacedPageId,
            @AddedField long replacementCount)
            implements ControllerRequest<Done> {
        /** Creates the request for a chain in which no entry has been replaced. */
        public CommitPage(PartitionId partitionId, PageReference page, @Nullable UUID replacedPageId) {
            this(partitionId, page, replacedPageId, 0);
        }
    }

    /**
     * Commits {@link MetadataRecord.SegmentsReplaced}. Rejected unless both uploads are open, {@code replacementCount} is
     * current, and the controller's settings and time allow the removal of the tombstones below {@code expiredEndOffset}.
     */
    record ReplaceSegments(
            PartitionId partitionId,
            RemoteSegment segment,
            @Nullable PageReference page,
            @Nullable UUID replacedPageId,
            long replacementCount,
            long expiredEndOffset)
            implements ControllerRequest<Done> {}

    /** Commits {@link MetadataRecord.CompactionAdvanced} for the pass that started at {@code cleanEndOffset}. Idempotent. */
    record AdvanceCompaction(
            PartitionId partitionId,
            int leaderEpoch,
            long replacementCount,
            long cleanEndOffset,
            CompactionState.PassProgress progress)
            implements ControllerRequest<Done> {}

    /** Commits {@link MetadataRecord.CompactionCompleted}. Idempotent; it removes no record. */
    record CompleteCompaction(
            PartitionId partitionId,
            int leaderEpoch,
            long replacementCount,
            long cleanEndOffset,
            long expiredEndOffset,
            boolean hasNewTombstones)
            implements ControllerRequest<Done> {}

    /**
     * Raises the log start offset, for DeleteRecords or an internal topic. The records of a user topic are first only
     * hidden. Rejected if a hold covers one, or unless {@code leaderEpoch} is current. {@code expiredPageBytes} is the new {@link
     * PageReference#expiredBytes} of the page that contains the offset, or -1 if that is unknown.
     */
    record AdvanceLogStart(
            PartitionId partitionId,
            int leaderEpoch,
            long logStartOffset,
            long expiredPageBytes,
            @Nullable SavedProducers producers)
            implements ControllerRequest<Done> {
        /** Creates a request that leaves {@link RemoteLog#savedProducers} unchanged. */
        public AdvanceLogStart(PartitionId partitionId, int leaderEpoch, long logStartOffset, long expiredPageBytes) {
            this(partitionId, leaderEpoch, logStartOffset, expiredPageBytes, null);
        }
    }

    /**
     * States that the leader's log starts at {@code localStartOffset}, above the remote end offset. The offsets between
     * them were committed and evicted before a restore, so their detached segments, or placeholders, join the chain.
     * In a topic that keeps its local copy they were obsolete, so a range without an object becomes a gap.
     */
    record AttachSegments(PartitionId partitionId, int leaderEpoch, long localStartOffset)
            implements ControllerRequest<Done> {}

    /**
     * Raises {@link RemoteLog#reservedEndOffset}. If the partition has no reservation, the leader assigns no offset at or
     * above {@code endOffset} from the moment that it sends this request.
     */
    record ReserveOffsets(PartitionId partitionId, int leaderEpoch, long endOffset)
            implements ControllerRequest<Done> {}

    /** Changes nothing. It succeeds once the snapshots in the bucket have every change that a restore needs. */
    record ConfirmSnapshot() implements ControllerRequest<Done> {}

    /**
     * {@link AdvanceLogStart} for retention, to a segment boundary. The leader's metadata may be late, so the request is
     * rejected unless the controller's settings, time and chain allow the removal too.
     *
     * @param lastCommitTimeMs of the last removed segment; used only if its entry is inside a manifest page
     * @param backlogBytes the committed batches that are not uploaded, from {@code backlogStartOffset} on
     */
    record ExpireSegments(AdvanceLogStart advance, long lastCommitTimeMs, long backlogStartOffset, long backlogBytes)
            implements ControllerRequest<Done> {}

    /**
     * Moves the remote end offset from {@code startOffset} to the segment boundary {@code end} without uploads. The records
     * must be deleted or superseded.
     */
    record SkipUploads(PartitionId partitionId, int leaderEpoch, long startOffset, LogPosition end)
            implements ControllerRequest<Done> {}

    /** Records that a committed checkpoint of the offsets topic starts at {@code offset}. */
    record SupersedeRecords(PartitionId partitionId, int leaderEpoch, long offset) implements ControllerRequest<Done> {}

    record AllocateProducerIds() implements ControllerRequest<ProducerIdBlock> {}

    /** Creates a topic. A count or factor of -1 selects the default; {@code assignments} is empty unless explicit. */
    record CreateTopic(
            String name,
            int partitionCount,
            int replicationFactor,
            List<List<Integer>> assignments,
            SortedMap<String, String> settings,
            boolean validateOnly)
            implements ControllerRequest<CreatedTopic> {}

    /** Hides a topic for {@code deletion.delay.ms}. Rejected if it has a hold. */
    record DeleteTopic(UUID topicId) implements ControllerRequest<Done> {}

    /** Undoes a topic's deletion, lowered retention and DeleteRecords requests. A deleted topic gets {@code name}. */
    record UndeleteTopic(UUID topicId, String name) implements ControllerRequest<Done> {}

    /** Removes what {@link UndeleteTopic} would make visible. Idempotent; rejected if a hold covers any of it. */
    record PurgeTopic(UUID topicId) implements ControllerRequest<Done> {}

    /** Idempotent; rejected if a different hold has the same name. */
    record CreateHold(UUID topicId, Hold hold) implements ControllerRequest<Done> {}

    record DeleteHold(String name) implements ControllerRequest<Done> {}

    /** Raises the partition count to {@code partitionCount}; {@code assignments} is empty unless explicit. */
    record CreatePartitions(UUID topicId, int partitionCount, List<List<Integer>> assignments, boolean validateOnly)
            implements ControllerRequest<Done> {}

    /** Sets and removes settings; with {@code replaceAll}, removes every other explicit setting too. */
    record AlterTopicSettings(
            UUID topicId,
            SortedMap<String, String> changedSettings,
            List<String> removedSettings,
            boolean replaceAll,
            boolean validateOnly)
            implements ControllerRequest<Done> {}

    record ElectPreferredLeader(PartitionId partitionId) implements ControllerRequest<Done> {}

    /**
     * Starts a reassignment, or cancels the current one if {@code targetReplicas} is null.
     *
     * @param planned whether Tierlog's planner has chosen the target; otherwise the partition becomes {@link PartitionState#pinned}
     */
    record ReassignPartition(
            PartitionId partitionId, @Nullable List<Integer> targetReplicas, boolean planned)
            implements ControllerRequest<Done> {
        public ReassignPartition(PartitionId partitionId, @Nullable List<Integer> targetReplicas) {
            this(partitionId, targetReplicas, false);
        }
    }

    /** States that an operator's command moves replicas. The controller then starts no move of its own for 30 s. */
    record DeferMoves() implements ControllerRequest<Done> {}

    /** Changes nothing. */
    record DescribeRates() implements ControllerRequest<IngestRates> {}

    /** The partitions that are not idle. {@code measured} is false in the first 10 s of an active controller, which has no rate yet. */
    record IngestRates(boolean measured, List<IngestRate> partitions) {}

    record IngestRate(PartitionId partitionId, double bytesPerSecond) {}

    /**
     * Resumes a read-only partition above every offset that it may have assigned, and returns the skipped offsets. The
     * longest reported log is uploaded first, and until then a repetition chooses again. The election follows once a
     * snapshot with the gap is in the bucket; until then, a repetition returns the same gap.
     * It is refused unless every broker is active or among {@code abandonedBrokerIds}.
     *
     * @param provenOnly whether each log is cut at its {@link ReportLog#provenEndOffset}
     * @param keepUnproven whether no log is cut there, although {@link PartitionCopies#mayLackLeader} holds
     * @param skipUnreadable whether the gap may start where the previous recovery has stopped at an unreadable tail object
     */
    record RecoverPartition(
            PartitionId partitionId,
            List<Integer> abandonedBrokerIds,
            boolean provenOnly,
            @AddedField boolean keepUnproven,
            @AddedField boolean skipUnreadable)
            implements ControllerRequest<OffsetRange> {
        /** Creates a request that skips no tail object. */
        public RecoverPartition(PartitionId partitionId, List<Integer> abandonedBrokerIds, boolean provenOnly) {
            this(partitionId, abandonedBrokerIds, provenOnly, false, false);
        }

        /** Creates a request that excludes no broker. */
        public RecoverPartition(PartitionId partitionId) {
            this(partitionId, List.of(), false);
        }
    }

    /** Turns the offsets of one lost segment object into a gap. Idempotent; rejected if a hold covers one. */
    record DiscardObject(PartitionId partitionId, OffsetRange offsets) implements ControllerRequest<Done> {}

    /** Lets the tail objects be deleted that have records inside the partition's gaps, unless {@code validateOnly} is set. Rejected if a hold covers one. */
    record DiscardTail(PartitionId partitionId, boolean validateOnly) implements ControllerRequest<DiscardedTail> {}

    /** The offsets inside gaps that the tail objects had. */
    record DiscardedTail(List<OffsetRange> ranges) {}

    /** Excludes a broker from new assignments, or includes it again. It moves no replica. */
    record SetBrokerDrained(int brokerId, boolean drained) implements ControllerRequest<Done> {}

    /** Removes a broker's registration. Idempotent; rejected unless the broker is fenced and has no replica. */
    record UnregisterBroker(int brokerId) implements ControllerRequest<Done> {}

    /** Changes nothing but the registered releases, which the controller refreshes first. */
    record DescribeUpgrade() implements ControllerRequest<UpgradeStatus> {}

    /** Raises the cluster to {@link UpgradeStatus#nextFeatureLevel}, if there is one. Rejected unless every node supports it. */
    record FinalizeUpgrade() implements ControllerRequest<UpgradeStatus> {}

    /** Allows object deletion, which is off after a restore. */
    record EnableDeletion() implements ControllerRequest<Done> {}

    /** Sets a credential, or removes it if {@code credential} is null. */
    record AlterScramCredential(
            ScramIdentity identity, @Nullable ScramCredential credential) implements ControllerRequest<Done> {}

    /**
     * Removes and then adds ACL bindings; a binding that is already absent or present is ignored.
     *
     * @param removalFilter the filter that selected {@code removedAcls}. It supersedes the delayed additions that it matches; a
     *     removal without one supersedes all
     */
    record AlterAcls(
            List<AclEntry> addedAcls,
            List<AclEntry> removedAcls,
            @AddedField @Nullable AclFilter removalFilter) implements ControllerRequest<Done> {
        public AlterAcls(List<AclEntry> addedAcls, List<AclEntry> removedAcls) {
            this(addedAcls, removedAcls, null);
        }
    }

    /** Sets and removes the quotas of one entity. */
    record AlterQuotas(
            QuotaEntity entity,
            SortedMap<String, Double> changedQuotas,
            List<String> removedQuotas,
            boolean validateOnly)
            implements ControllerRequest<Done> {}

    /**
     * Returns an unused stream of the broker process with an id above {@code previousStreamId}, and registers one if there is none.
     * The broker writes to it only after {@link ConfirmSnapshot}.
     */
    record RegisterTailStream(int brokerId, long brokerEpoch, long previousStreamId)
            implements ControllerRequest<TailStream> {}

    /** States that the stream's objects below {@code trimSequence} are redundant, and that the broker has left its earlier streams. */
    record AdvanceTailStream(long streamId, long trimSequence) implements ControllerRequest<Done> {}

    /**
     * States that no readable tail object has {@code endOffset}. The gap of the recovery starts there if the operator has
     * allowed that, and otherwise the recovery stops.
     */
    record ShortenRecovery(PartitionId partitionId, int leaderEpoch, long endOffset)
            implements ControllerRequest<Done> {}

    /** Idempotent. With {@code replace}, it changes the options of an existing link to the same cluster. */
    @RequiresFeature(Feature.LINKS)
    record CreateLink(Link link, boolean replace) implements ControllerRequest<Done> {}

    /** Removes a link. Its topics keep their records, and become writable. */
    @RequiresFeature(Feature.LINKS)
    record DeleteLink(String name) implements ControllerRequest<Done> {}

    /**
     * Creates the copy of a source topic, or adds its partitions and applies its changed settings. Idempotent.
     *
     * @param firstOffsets the source's earliest offset of every partition; a new partition starts there
     */
    @RequiresFeature(Feature.LINKS)
    record ImportTopic(
            String linkName,
            String sourceClusterId,
            String name,
            UUID sourceTopicId,
            List<Long> firstOffsets,
            SortedMap<String, String> settings)
            implements ControllerRequest<Done> {}

    /** Ends the copy of a partition whose source no longer continues it. Idempotent. */
    @RequiresFeature(Feature.LINKS)
    record StopImport(PartitionId partitionId, String reason) implements ControllerRequest<Done> {}

    /** The end offset of each partition of a topic. */
    @RequiresFeature(Feature.LINKS)
    record TopicEnd(UUID topicId, List<Long> endOffsets) {}

    /** Makes completely copied topics writable, all or none. Idempotent. */
    @RequiresFeature(Feature.LINKS)
    record PromoteTopics(String linkName, List<TopicEnd> topics) implements ControllerRequest<Done> {}

    /** Moves promoted topics to {@code state}, which follows their current one. Idempotent; only the first step uses {@code producerId}. */
    @RequiresFeature(Feature.LINKS)
    record ReverseTopics(String linkName, List<UUID> topicIds, TopicLink.State state, long producerId)
            implements ControllerRequest<Done> {}
}
