package io.tierlog.metadata;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.MetadataImage.UnpublishedGap;
import io.tierlog.metadata.PendingDeletion.Reason;
import io.tierlog.metadata.PendingDeletion.Target;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Applies the records of one entry. All collections are persistent, so a change copies only its path. */
final class ImageBuilder extends ImageComponents {
    private final Consumer<UUID> topicListener;

    ImageBuilder(MetadataImage image, MetadataPosition position, Consumer<UUID> topicListener) {
        super(image);
        this.position = position;
        this.topicListener = topicListener;
    }

    void applyRecord(MetadataRecord record) {
        switch (record) {
            case MetadataRecord.ClusterFormatted formatted -> {
                clusterId = formatted.clusterId();
                clusterTimeMs = formatted.clusterTimeMs();
            }
            case MetadataRecord.RemoteAckDefaultChanged(boolean enabled) -> {
                remoteAckDefault = enabled;
                topics.values().forEach(topic -> changeTopic(topic.topicId(), topic.name(), topic.config()));
            }
            case MetadataRecord.BucketIdentified identified -> bucketId = identified.bucketId();
            case MetadataRecord.FeatureLevelRaised(int level) -> featureLevel = level;
            case MetadataRecord.ReleasesChanged changed -> releases = changed.releases();
            case MetadataRecord.ClusterTimeAdvanced advanced ->
                clusterTimeMs = Math.max(clusterTimeMs, advanced.clusterTimeMs());
            case MetadataRecord.ProducerIdsAllocated allocated -> nextProducerId = allocated.nextProducerId();
            case MetadataRecord.BrokerChanged(BrokerRegistration broker) ->
                brokers = brokers.plus(broker.brokerId(), broker);
            case MetadataRecord.BrokerUnregistered(int brokerId) -> brokers = brokers.minus(brokerId);
            case MetadataRecord.TopicChanged changed ->
                changeTopic(changed.topicId(), changed.name(), changed.config());
            case MetadataRecord.PartitionsAdded added ->
                addPartitions(
                        getTopic(added.topicId()),
                        added.states(),
                        RemoteLog.createEmpty(added.firstOffset(), added.reservedEndOffset()));
            case MetadataRecord.FirstOffsetRestored(PartitionId partitionId, long firstOffset) ->
                changeRemoteLog(partitionId, log -> log.startChain(firstOffset));
            case MetadataRecord.NameRetired(RetiredName name) -> retiredNames = name.addToNames(retiredNames);
            case MetadataRecord.TopicDeleted deleted -> deleteTopic(getTopic(deleted.topicId()));
            case MetadataRecord.TopicVisibilityChanged(UUID topicId, String name, long purgeTimeMs) -> {
                firstTrackedProducerId = nextProducerId;
                setTopic(getTopic(topicId).withVisibility(name, purgeTimeMs));
            }
            case MetadataRecord.ExpirySuspended(UUID topicId, long timeMs) ->
                setTopic(getTopic(topicId).withMinExpiryTimeMs(timeMs));
            case MetadataRecord.TopicRenamed(UUID topicId, TopicRename rename) ->
                setTopic(getTopic(topicId).withRename(rename));
            case MetadataRecord.PreviousRetentionChanged changed ->
                setTopic(getTopic(changed.topicId()).withPreviousRetention(changed.retention()));
            case MetadataRecord.HiddenRangesChanged changed ->
                changeRemoteLog(
                        changed.partitionId(), log -> log.setHiddenRanges(changed.logStartOffset(), changed.ranges()));
            case MetadataRecord.HoldCreated(UUID topicId, Hold hold) ->
                changeHolds(topicId, holds -> Stream.concat(holds, Stream.of(hold)));
            case MetadataRecord.HoldDeleted(UUID topicId, String name) ->
                changeHolds(topicId, holds -> holds.filter(hold -> !hold.name().equals(name)));
            case MetadataRecord.PartitionChanged changed -> changeState(changed.partitionId(), changed.state());
            case MetadataRecord.IsrMemberChanged(int brokerId, boolean joins, List<PartitionId> partitionIds) ->
                partitionIds.forEach(
                        id -> changeState(id, getPartition(id).state().withMemberChange(brokerId, joins)));
            case MetadataRecord.UploadBegun begun ->
                changeRemoteLog(begun.partitionId(), log -> log.beginUpload(begun.upload()));
            case MetadataRecord.UploadAborted aborted ->
                changeRemoteLog(
                        aborted.partitionId(),
                        log -> log.abortUploads(upload -> upload.objectId().equals(aborted.objectId())));
            case MetadataRecord.SegmentCommitted committed ->
                changeRemoteLog(committed.partitionId(), log -> log.commitSegment(committed.segment()));
            case MetadataRecord.SegmentsDetached(PartitionId partitionId, List<RemoteSegment> segments) -> {
                changeRemoteLog(partitionId, log -> log.addDetachedSegments(segments));
                deletionQueue = deletionQueue.cancelAborts(segments);
            }
            case MetadataRecord.DeletionsDeferred deferred ->
                changeRemoteLog(deferred.partitionId(), log -> log.deferDeletions(deferred.deletions()));
            case MetadataRecord.OffsetsReserved reserved ->
                changeRemoteLog(reserved.partitionId(), log -> log.reserveOffsets(reserved.endOffset()));
            case MetadataRecord.SegmentsReplaced replaced ->
                changeRemoteLog(
                        replaced.partitionId(), log -> log.replaceSegments(replaced.segment(), replaced.page()));
            case MetadataRecord.CompactionAdvanced advanced ->
                changeRemoteLog(advanced.partitionId(), log -> log.advanceCompaction(advanced.progress()));
            case MetadataRecord.CompactionCompleted completed ->
                changeRemoteLog(completed.partitionId(), log -> log.completeCompaction(completed));
            case MetadataRecord.PageCommitted committed ->
                changeRemoteLog(
                        committed.partitionId(), log -> log.commitPage(committed.page(), committed.replacesLastPage()));
            case MetadataRecord.LogStartAdvanced advanced ->
                changeRemoteLog(
                        advanced.partitionId(),
                        log -> log.advanceLogStart(advanced.logStartOffset(), advanced.expiredPageBytes()));
            case MetadataRecord.GapRecorded(PartitionId partitionId, OffsetRange gap, boolean isHole) -> {
                TailRecovery recovery = getPartition(partitionId).state().recovery();
                boolean skipsTailObjects = (recovery != null && recovery.skipsUnreadable())
                        || tail.mayHaveHadRecords(partitionId, gap.startOffset());
                changeRemoteLog(partitionId, log -> log.recordGap(gap, isHole, skipsTailObjects));
                unpublishedGaps = unpublishedGaps.plus(partitionId, new UnpublishedGap(gap, position.index()));
            }
            case MetadataRecord.PlaceholderReplaced replaced ->
                changeRemoteLog(replaced.partitionId(), log -> log.replacePlaceholder(replaced.entries()));
            case MetadataRecord.ObjectDiscarded discarded ->
                changeRemoteLog(discarded.partitionId(), log -> log.discardObject(discarded.offsets()));
            case MetadataRecord.ProducersSaved saved ->
                changeRemoteLog(saved.partitionId(), log -> log.saveProducers(saved.producers()));
            case MetadataRecord.UploadsSkipped skipped ->
                changeRemoteLog(skipped.partitionId(), log -> log.skipUploads(skipped.end()));
            case MetadataRecord.RecordsSuperseded superseded ->
                changeRemoteLog(superseded.partitionId(), log -> log.supersedeRecords(superseded.supersededOffset()));
            case MetadataRecord.ObjectChecked check ->
                changeRemoteLog(check.partitionId(), log -> log.recordCheck(check.offsets(), check.damaged()));
            case MetadataRecord.GapPublished published ->
                unpublishedGaps = unpublishedGaps.minus(published.partitionId());
            case MetadataRecord.CommittedLogsAdvanced advanced ->
                advanced.entries()
                        .forEach(entry -> committedLogs = committedLogs.plus(entry.partitionId(), entry.log()));
            case MetadataRecord.AssignmentsAdopted adopted ->
                restoreState = Objects.requireNonNull(restoreState).withAssignments(adopted);
            case MetadataRecord.DirectoryReturned returned ->
                restoreState = Objects.requireNonNull(restoreState).withFirstStart(returned);
            case MetadataRecord.TopicNameConfirmed(UUID topicId) ->
                restoreState = Objects.requireNonNull(restoreState).withNameGeneration(topicId, generation);
            case MetadataRecord.DeletionsConfirmed confirmed ->
                confirmed.deletionIds().forEach(this::confirmDeletion);
            case MetadataRecord.TailRecord change -> tail = tail.applyRecord(change, position.index());
            case MetadataRecord.LinkChanged(Link link) -> links = links.plus(link.name(), link);
            case MetadataRecord.LinkDeleted(String name) -> links = links.minus(name);
            case MetadataRecord.TopicLinkChanged changed ->
                setTopic(getTopic(changed.topicId()).withLink(changed.link()));
            case MetadataRecord.ImportStopped(PartitionId partitionId, String reason) -> {
                Topic topic = getTopic(partitionId.topicId());
                setTopic(topic.withLink(
                        Objects.requireNonNull(topic.link()).withStopReason(partitionId.index(), reason)));
            }
            case MetadataRecord.DeletionEnabled _ -> deletionQueue = deletionQueue.withEnabled(true);
            case MetadataRecord.ScramCredentialChanged changed ->
                accessControl = accessControl.withCredential(changed.identity(), changed.credential());
            case MetadataRecord.ActionAudited audited ->
                auditLog = auditLog.appendEvent(generation, audited.timestampMs(), audited.action());
            case MetadataRecord.AuditObjectWritten written ->
                auditLog = auditLog.removeEventsBelow(written.endSequence());
            case MetadataRecord.AclsChanged changed ->
                accessControl = accessControl.withAcls(changed.addedAcls(), changed.removedAcls());
            case MetadataRecord.QuotasChanged changed ->
                accessControl = accessControl.withQuotas(changed.entity(), changed.quotas());
        }
    }

    private void changeTopic(UUID topicId, String name, TopicConfig settings) {
        TopicConfig config = settings.applyDefaults(name, remoteAckDefault);
        Topic topic = topics.get(topicId);
        setTopic(topic == null ? new Topic(topicId, name, config, List.of()) : topic.withSettings(name, config));
    }

    private void changeHolds(UUID topicId, UnaryOperator<Stream<Hold>> change) {
        Topic topic = getTopic(topicId);
        setTopic(topic.withHolds(change.apply(topic.holds().stream()).toList()));
    }

    private void setTopic(Topic topic) {
        Topic previous = topics.get(topic.topicId());
        if (previous == null
                || previous.isDeleted() != topic.isDeleted()
                || !previous.name().equals(topic.name())) {
            topicIdsByName = previous == null ? topicIdsByName : topicIdsByName.minus(previous.name());
            topicIdsByName = topic.isDeleted() ? topicIdsByName : topicIdsByName.plus(topic.name(), topic.topicId());
        }
        topicListener.accept(topic.topicId());
        topics = topics.plus(topic.topicId(), topic);
    }

    private void addPartitions(Topic topic, List<PartitionState> states, RemoteLog remoteLog) {
        List<Partition> partitions =
                states.stream().map(state -> new Partition(state, remoteLog)).toList();
        setPartitions(
                topic,
                Stream.concat(topic.partitions().stream(), partitions.stream()).toList());
    }

    private void deleteTopic(Topic topic) {
        firstTrackedProducerId = nextProducerId;
        int index = 0;
        for (Partition partition : topic.partitions()) {
            PartitionId partitionId = new PartitionId(topic.topicId(), index++);
            createLogBuilder(partitionId, partition).deleteAllObjects();
            unpublishedGaps = unpublishedGaps.minus(partitionId);
            committedLogs = committedLogs.minus(partitionId);
            tail = tail.withoutPartition(partitionId);
        }
        topicListener.accept(topic.topicId());
        topics = topics.minus(topic.topicId());
        topicIdsByName = topicIdsByName.minus(topic.name());
    }

    private void changeState(PartitionId partitionId, PartitionState state) {
        Partition partition = getPartition(partitionId);
        setPartition(partitionId, new Partition(state, partition.remoteLog()));
        tail = tail.applyStateChange(partitionId, partition.state(), state);
        if (state.leaderEpoch() != partition.state().leaderEpoch()
                && !partition.remoteLog().openUploads().isEmpty()) {
            changeRemoteLog(partitionId, log -> log.abortUploads(_ -> true));
        }
    }

    private void changeRemoteLog(PartitionId partitionId, Consumer<RemoteLogBuilder> change) {
        Partition partition = getPartition(partitionId);
        RemoteLogBuilder builder = createLogBuilder(partitionId, partition);
        change.accept(builder);
        setPartition(partitionId, new Partition(partition.state(), builder.buildRemoteLog()));
    }

    private RemoteLogBuilder createLogBuilder(PartitionId partitionId, Partition partition) {
        return new RemoteLogBuilder(
                partition.remoteLog(), (target, reason) -> queueDeletion(partitionId, target, reason));
    }

    private void queueDeletion(PartitionId partitionId, Target target, Reason reason) {
        deletionQueue = deletionQueue.addDeletion(new PendingDeletion(
                deletionQueue.nextDeletionId(), partitionId, target, reason, clusterTimeMs, position.index()));
    }

    private void confirmDeletion(long deletionId) {
        PendingDeletion deletion = deletionQueue.deletions().get(deletionId);
        if (deletion == null) {
            return;
        }
        deletionQueue = deletionQueue.removeDeletion(deletion);
        if (deletion.reason() == Reason.ABORTED || deletion.reason() == Reason.DEFERRED) {
            queueDeletion(deletion.partitionId(), deletion.target(), Reason.ABORTED_SECOND_PASS);
        }
    }

    private Topic getTopic(UUID topicId) {
        Topic topic = topics.get(topicId);
        if (topic == null) {
            throw new IllegalStateException(
                    "The entry at %s refers to the unknown topicId=%s".formatted(position, topicId));
        }
        return topic;
    }

    private Partition getPartition(PartitionId partitionId) {
        return getTopic(partitionId.topicId()).partitions().get(partitionId.index());
    }

    private void setPartition(PartitionId partitionId, Partition partition) {
        Topic topic = getTopic(partitionId.topicId());
        setPartitions(topic, PartitionList.copyOf(topic.partitions()).withPartition(partitionId.index(), partition));
    }

    private void setPartitions(Topic topic, List<Partition> partitions) {
        setTopic(topic.withPartitions(partitions));
    }
}
