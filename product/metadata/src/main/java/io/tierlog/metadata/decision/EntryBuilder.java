package io.tierlog.metadata.decision;

import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.AssignmentSnapshot;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.DeletionQueue;
import io.tierlog.metadata.DemotionCause;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataLimits;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.access.AuditAction;
import io.tierlog.metadata.access.Requester;
import io.tierlog.metadata.placement.MovePlan;
import io.tierlog.metadata.placement.MoveReason;
import io.tierlog.metadata.rpc.BrokerStart;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.metadata.rpc.ControllerRequest.ProducerIdBlock;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntPredicate;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Decides requests and controller operations, and collects their records for one entry of the metadata log. Each decision
 * sees the earlier ones. No result and no refusal may be sent before the entry has committed directly after the image
 * from which this builder started. It performs no I/O and is owned by one thread.
 */
public final class EntryBuilder {
    private static final int PRODUCER_ID_BLOCK_SIZE = 1000;

    private final PendingEntry entry;
    private final Elections elections;
    private final BrokerDecisions brokers;
    private final ReplicaSetDecisions replicaSets;
    private final RecoveryDecisions recovery;
    private final UploadDecisions uploads;
    private final DetachedSegments detachedSegments;
    private final TopicDecisions topics;
    private final DeletionDecisions deletions;
    private final HoldDecisions holds;
    private final AuditDecisions audit;
    private final AccessDecisions access;
    private final TailDecisions tail;
    private final UpgradeDecisions upgrades;
    private final LinkDecisions links;

    public EntryBuilder(MetadataImage image, DecisionInputs inputs) {
        entry = new PendingEntry(image, inputs);
        CompletenessChecks checks = new CompletenessChecks(entry);
        elections = new Elections(entry, checks);
        brokers = new BrokerDecisions(entry, elections);
        replicaSets = new ReplicaSetDecisions(entry, elections);

        uploads = new UploadDecisions(entry);
        detachedSegments = new DetachedSegments(entry, uploads);
        recovery = new RecoveryDecisions(entry, elections, checks, detachedSegments);
        deletions = new DeletionDecisions(entry);
        holds = new HoldDecisions(entry);
        audit = new AuditDecisions(entry);
        topics = new TopicDecisions(entry, deletions);
        access = new AccessDecisions(entry);
        tail = new TailDecisions(entry);
        upgrades = new UpgradeDecisions(entry);
        links = new LinkDecisions(entry, topics, recovery);
    }

    public TailDecisions getTailDecisions() {
        return tail;
    }

    public UpgradeDecisions getUpgradeDecisions() {
        return upgrades;
    }

    /** Returns a live view of the records so far. */
    public List<MetadataRecord> getRecords() {
        return entry.getRecords();
    }

    /** Returns the image after the records so far. Its position is an estimate, and it must not be published. */
    public MetadataImage getImage() {
        return entry.getImage();
    }

    /**
     * Decides {@code request} and returns its result.
     *
     * @throws RequestException if it is refused; a refused {@link ControllerRequest.AlterPartition} may have added a record
     */
    @SuppressWarnings("unchecked") // Each case returns the result type that its request declares.
    public <R> R decideRequest(ControllerRequest<R> request) {
        requireFormat();
        // The capacity of an attributed request is checked when its content is decided, so that the refusal is audited.
        if (request.getTraits().queuesDeletions() && !(request instanceof ControllerRequest.Attributed<?>)) {
            requireDeletionCapacity();
        }
        return (R) dispatchRequest(request);
    }

    /** Gives a new cluster its id and its time. It changes nothing in a formatted cluster. */
    public void formatCluster(UUID clusterId, long clusterTimeMs) {
        if (!getImage().isFormatted()) {
            entry.addRecord(new MetadataRecord.ClusterFormatted(clusterId, clusterTimeMs));
        }
    }

    /**
     * Registers a broker as active, and returns its broker epoch. A repetition with the same start id changes nothing.
     *
     * @throws RequestException if the broker's data directory belongs to another cluster
     */
    public long registerBroker(BrokerStart start) {
        requireFormat();
        BrokerRegistration previous = getImage().getBroker(start.brokerId());
        long brokerEpoch = brokers.registerBroker(start);
        audit.recordRegistration(previous, entry.requireBroker(start.brokerId()));
        return brokerEpoch;
    }

    /** Adopts the assignments that a broker has stored, if the image was restored from older ones. It precedes the registration. */
    public void adoptAssignments(AssignmentSnapshot snapshot) {
        new AssignmentAdoption(entry, elections, detachedSegments).adoptAssignments(snapshot);
    }

    /** Records the next part of the reported progress that the metadata log must have. */
    public void recordProgress() {
        entry.getInputs().progress().takeRecords(getImage()).forEach(entry::addRecord);
    }

    /**
     * Fences, stops or activates a broker, and moves all of its partitions in this entry.
     *
     * @throws RequestException if {@code brokerEpoch} is not current
     */
    public void changeBrokerStatus(int brokerId, long brokerEpoch, BrokerRegistration.Status status) {
        brokers.changeStatus(brokerId, brokerEpoch, status);
    }

    /** Sets the cluster time, unless {@code clusterTimeMs} is not above it. */
    public void advanceClusterTime(long clusterTimeMs) {
        if (clusterTimeMs > getImage().clusterTimeMs()) {
            entry.addRecord(new MetadataRecord.ClusterTimeAdvanced(clusterTimeMs));
        }
    }

    /** Elects a leader of a partition that has log reports, if that has become possible. */
    public void retryElection(PartitionId partitionId) {
        elections.retryElection(partitionId);
    }

    /** Moves the leaderships that no other replica can follow, because the leader's replication port is unreachable. */
    public void replaceUnreachableLeaders() {
        elections.replaceUnreachableLeaders();
    }

    /** Moves the partitions whose acknowledgements need the store to replicas that can write to it, and returns the replaced leaders. */
    public Set<Integer> replaceLeadersWithoutStore() {
        return elections.replaceLeadersWithoutStore();
    }

    /**
     * Takes demoted brokers out of leaderships and ISRs, and returns up to {@code maxPreferenceMoves} partitions to their
     * preferred leaders, to each broker at most a hundredth of its partitions or one.
     *
     * @param rates the bytes per second of the partitions that are not idle
     * @param allowsLoadMove whether one partition of an overloaded leader may move
     * @return whether such a partition has moved
     */
    public boolean balanceLeaders(Map<PartitionId, Double> rates, int maxPreferenceMoves, boolean allowsLoadMove) {
        return new LeaderBalancer(entry, elections, rates).moveLeaders(maxPreferenceMoves, allowsLoadMove);
    }

    /** Demotes a broker or, if {@code cause} is null, ends its demotion. {@link #balanceLeaders} moves its partitions. */
    public void setBrokerDemotion(int brokerId, @Nullable DemotionCause cause) {
        brokers.setDemotion(brokerId, cause);
    }

    /**
     * Stops waiting for eligible replicas whose brokers all satisfy {@code isLongUnavailable}. A fully uploaded partition
     * resumes; any other gets a read-only leader until those replicas return.
     */
    public void electWithoutUnavailableReplicas(IntPredicate isLongUnavailable) {
        elections.electWithoutUnavailableReplicas(isLongUnavailable);
    }

    /** Gives the offsets topic the replicas that the cluster was too small for when the topic was created. */
    public void growOffsetsTopic() {
        new OffsetsTopicGrowth(entry, replicaSets).addReplicas();
    }

    /** Purges the deleted topics and hidden records whose delay has ended. */
    public void purgeDueDeletions() {
        deletions.purgeDueDeletions();
    }

    /** Records that an object in the bucket holds the audit events below {@code endSequence}. */
    public void confirmAuditObject(long endSequence) {
        entry.addRecord(new MetadataRecord.AuditObjectWritten(endSequence));
    }

    /** Removes completed deletions from the queue, and queues aborted uploads for their second pass. */
    public void confirmDeletions(List<Long> deletionIds) {
        List<Long> queuedIds = deletionIds.stream()
                .filter(getImage().deletionQueue().deletions()::containsKey)
                .toList();
        if (!queuedIds.isEmpty()) {
            entry.addRecord(new MetadataRecord.DeletionsConfirmed(queuedIds));
        }
    }

    /** Records the id of the marker object that this controller has written, unless the bucket is identified already. */
    public void identifyBucket(UUID bucketId) {
        if (getImage().bucketId() == null) {
            entry.addRecord(new MetadataRecord.BucketIdentified(bucketId));
        }
    }

    /** Sets {@link MetadataImage#remoteAckDefault} to the value of the controller on {@code host}. A cluster without topics records no audit event. */
    public void setRemoteAckDefault(boolean enabled, String host) {
        if (getImage().remoteAckDefault() != enabled) {
            entry.addRecord(new MetadataRecord.RemoteAckDefaultChanged(enabled));
            if (!getImage().topics().isEmpty()) {
                audit.recordActions(List.of(new AuditAction(
                        Requester.createForNode(host),
                        "AlterClusterSettings",
                        "cluster",
                        false,
                        "default.remote.ack.enable=" + !enabled,
                        "default.remote.ack.enable=" + enabled)));
            }
            if (!enabled) {
                getTailDecisions().requireSeals();
            }
        }
    }

    /** Keeps the verified objects of aborted uploads for the recovery of their partition. */
    public void keepAbortedSegments(PartitionId partitionId, List<RemoteSegment> segments) {
        detachedSegments.keepAbortedSegments(partitionId, segments);
    }

    /** Replaces the placeholder of {@code segment}, if the recent entries have one. */
    public void replacePlaceholder(PartitionId partitionId, RemoteSegment segment) {
        detachedSegments.replacePlaceholder(partitionId, segment);
    }

    /** Resumes the recovered partitions whose gaps are in the bucket, in the snapshot at {@code snapshotIndex}. */
    public void confirmSnapshot(long snapshotIndex) {
        recovery.confirmSnapshot(snapshotIndex);
    }

    PendingEntry getPendingEntry() {
        return entry;
    }

    /** Starts a reassignment of {@link AutomaticMoves}, and records it in the audit log. */
    void startAutomaticMove(MovePlan.Move move, MoveReason reason, Requester requester) {
        MetadataImage previousImage = getImage();
        replicaSets.reassignPartition(move.partitionId(), move.targetReplicas());
        audit.recordActions(new ChangeDescriber(requester, previousImage, getImage())
                .describeReassignment(reason.getAuditOperation(), move.partitionId()));
    }

    private Object dispatchRequest(ControllerRequest<?> request) {
        switch (request) {
            case ControllerRequest.Attributed<?> attributed -> {
                return audit.decideRequest(attributed, this::decideRequest);
            }
            case ControllerRequest.DescribeUpgrade _ -> {
                return upgrades.describeUpgrade();
            }
            case ControllerRequest.FinalizeUpgrade _ -> {
                return upgrades.finalizeUpgrade();
            }
            case ControllerRequest.RecordActions actions -> audit.recordActions(actions.actions());
            case ControllerRequest.CreateTopic create -> {
                return topics.createTopic(create, List.of());
            }
            case ControllerRequest.RegisterTailStream register -> {
                return tail.registerStream(register);
            }
            case ControllerRequest.AdvanceTailStream advance -> tail.advanceStream(advance);
            case ControllerRequest.ShortenRecovery shorten -> recovery.shortenRecovery(shorten);
            case ControllerRequest.AllocateProducerIds _ -> {
                return allocateProducerIds();
            }
            case ControllerRequest.RecoverPartition recover -> {
                return recovery.recoverPartition(recover);
            }
            case ControllerRequest.DiscardObject discard ->
                new DiscardDecisions(entry, elections).discardObject(discard);
            case ControllerRequest.DiscardTail discard -> {
                return new DiscardDecisions(entry, elections).discardTail(discard);
            }
            case ControllerRequest.ReadBarrier _,
                    ControllerRequest.ConfirmSnapshot _,
                    ControllerRequest.DeferMoves _ -> {}
            case ControllerRequest.DescribeCopies describe -> {
                return recovery.describeCopies(describe.partitionId());
            }
            case ControllerRequest.RecordCommittedLogs starts -> elections.recordCommittedLogs(starts.entries());
            case ControllerRequest.ReportProgress report ->
                entry.getInputs().progress().addReport(getImage(), report);
            case ControllerRequest.DescribeEndOffsets describe -> {
                return entry.getInputs().progress().describeEndOffsets(getImage(), describe.topicIds());
            }
            case ControllerRequest.AttachSegments attach -> {
                detachedSegments.attachEvictedSegments(attach);
                recovery.completeUpload(attach.partitionId());
            }
            case ControllerRequest.ReserveOffsets reserve -> OffsetReservations.reserveOffsets(entry, reserve);
            case ControllerRequest.AlterPartition alter -> replicaSets.alterPartition(alter);
            case ControllerRequest.ChangeIsrMember change -> replicaSets.changeIsrMember(change);
            case ControllerRequest.ReassignPartition reassign ->
                replicaSets.reassignPartition(reassign.partitionId(), reassign.targetReplicas(), !reassign.planned());
            case ControllerRequest.DescribeRates _ -> {
                return entry.getInputs().rates().describeRates();
            }
            case ControllerRequest.SetBrokerDrained drain -> brokers.setDrained(drain.brokerId(), drain.drained());
            case ControllerRequest.UnregisterBroker removal -> brokers.unregisterBroker(removal.brokerId());
            case ControllerRequest.WithdrawReplica withdrawal -> elections.withdrawReplica(withdrawal);
            case ControllerRequest.ResignLeadership resign ->
                elections.resignLeadership(resign.partitionId(), resign.leaderEpoch());
            case ControllerRequest.ReleaseReadAhead release -> elections.releaseReadAhead(release);
            case ControllerRequest.ReportLog report -> elections.reportLog(report);
            case ControllerRequest.ElectPreferredLeader elect -> elections.electPreferredLeader(elect.partitionId());
            case ControllerRequest.BeginUpload begin ->
                uploads.beginUpload(begin.partitionId(), begin.upload(), begin.replacementCount());
            case ControllerRequest.ReplaceSegments replace -> new CompactionDecisions(entry).replaceSegments(replace);
            case ControllerRequest.AdvanceCompaction advance ->
                new CompactionDecisions(entry).advanceCompaction(advance);
            case ControllerRequest.CompleteCompaction complete ->
                new CompactionDecisions(entry).completeCompaction(complete);
            case ControllerRequest.ReportObjectCheck check -> uploads.recordObjectCheck(check);
            case ControllerRequest.ReportFailedPut report ->
                uploads.recordFailedPut(report.partitionId(), report.segment());
            case ControllerRequest.AbortUpload abort -> uploads.abortUpload(abort.partitionId(), abort.objectId());
            case ControllerRequest.CommitSegment commit -> {
                uploads.commitSegment(commit.partitionId(), commit.segment());
                recovery.completeUpload(commit.partitionId());
            }
            case ControllerRequest.CommitPage commit ->
                uploads.commitPage(
                        commit.partitionId(), commit.page(), commit.replacedPageId(), commit.replacementCount());
            case ControllerRequest.AdvanceLogStart advance -> {
                uploads.validateLogStart(advance);
                deletions.deleteRecords(advance);
            }
            case ControllerRequest.ExpireSegments expiry -> {
                boolean isRoutine = RetentionCheck.requireExpired(entry, expiry);
                if (isRoutine) {
                    deletions.removeRecords(expiry.advance());
                } else {
                    deletions.hideRecords(expiry.advance());
                }
            }
            case ControllerRequest.SkipUploads skip -> uploads.skipUploads(skip);
            case ControllerRequest.SupersedeRecords supersede -> uploads.supersedeRecords(supersede);
            case ControllerRequest.CreatePartitions create -> {
                int previousCount =
                        entry.requireTopic(create.topicId()).partitions().size();
                recovery.requireKnownPartitionCount(create.topicId());
                LinkDecisions.requireOwnPartitionCount(entry.requireTopic(create.topicId()));
                topics.createPartitions(create, List.of());
                recovery.skipOffsetsOfLostPartitions(create.topicId(), previousCount);
            }
            case ControllerRequest.AlterTopicSettings alter -> topics.alterSettings(alter);
            case ControllerRequest.DeleteTopic delete -> {
                topics.deleteTopic(delete.topicId());
                deletions.confirmName(delete.topicId());
            }
            case ControllerRequest.UndeleteTopic undelete -> {
                deletions.undeleteTopic(undelete.topicId(), undelete.name());
                deletions.confirmName(undelete.topicId());
            }
            case ControllerRequest.PurgeTopic purge -> {
                deletions.purgeTopic(purge.topicId());
                getTailDecisions().retireStreams();
            }
            case ControllerRequest.CreateHold create -> holds.createHold(create.topicId(), create.hold());
            case ControllerRequest.DeleteHold delete -> holds.deleteHold(delete.name());
            case ControllerRequest.CreateLink create -> links.createLink(create);
            case ControllerRequest.DeleteLink delete -> links.deleteLink(delete.name());
            case ControllerRequest.ImportTopic topic -> links.importTopic(topic);
            case ControllerRequest.StopImport stop -> links.stopImport(stop.partitionId(), stop.reason());
            case ControllerRequest.PromoteTopics promote -> links.promoteTopics(promote);
            case ControllerRequest.ReverseTopics reverse -> links.reverseTopics(reverse);
            case ControllerRequest.EnableDeletion _ -> entry.addRecord(new MetadataRecord.DeletionEnabled());
            case ControllerRequest.AlterScramCredential alter ->
                access.alterCredential(alter.identity(), alter.credential());
            case ControllerRequest.AlterAcls alter -> access.alterAcls(alter.addedAcls(), alter.removedAcls());
            case ControllerRequest.AlterQuotas alter -> access.alterQuotas(alter);
        }
        return new ControllerRequest.Done();
    }

    private ProducerIdBlock allocateProducerIds() {
        long firstId = getImage().nextProducerId();
        entry.addRecord(new MetadataRecord.ProducerIdsAllocated(firstId + PRODUCER_ID_BLOCK_SIZE));
        return new ProducerIdBlock(firstId, PRODUCER_ID_BLOCK_SIZE);
    }

    private void requireDeletionCapacity() {
        DeletionQueue queue = getImage().deletionQueue();
        if (!queue.enabled() && queue.deletions().size() >= MetadataLimits.MAX_DISABLED_DELETION_COUNT) {
            throw new RequestException(
                    Errors.POLICY_VIOLATION,
                    "Object deletion is off since the restore, and the limit of %d queued deletions is reached; run 'tierlog enable-deletion'"
                            .formatted(MetadataLimits.MAX_DISABLED_DELETION_COUNT));
        }
    }

    private void requireFormat() {
        if (!getImage().isFormatted()) {
            throw new RequestException(Errors.NOT_CONTROLLER, "The cluster is not formatted yet");
        }
    }
}
