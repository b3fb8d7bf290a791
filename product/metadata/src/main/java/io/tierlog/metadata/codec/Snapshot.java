package io.tierlog.metadata.codec;

import io.tierlog.common.PartitionId;
import io.tierlog.common.format.AddedField;
import io.tierlog.common.format.Feature;
import io.tierlog.common.format.FeatureLevels;
import io.tierlog.common.format.RequiresFeature;
import io.tierlog.metadata.AuditEvent;
import io.tierlog.metadata.AuditLog;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.DeletionQueue;
import io.tierlog.metadata.Link;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataImage.UnpublishedGap;
import io.tierlog.metadata.MetadataPosition;
import io.tierlog.metadata.MetadataRecord.CommittedLogEntry;
import io.tierlog.metadata.MetadataRecord.QuotasChanged;
import io.tierlog.metadata.MetadataRecord.ScramCredentialChanged;
import io.tierlog.metadata.NodeRelease;
import io.tierlog.metadata.PendingDeletion;
import io.tierlog.metadata.RestoreState;
import io.tierlog.metadata.RetiredName;
import io.tierlog.metadata.TailStreams;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.access.AccessControl;
import io.tierlog.metadata.access.AclEntry;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/** The stored form of a {@link MetadataImage}: plain lists, without the indexes that are derived from them. */
record Snapshot(
        UUID clusterId,
        @AddedField @Nullable UUID bucketId,
        @AddedField int featureLevel,
        @AddedField List<NodeRelease> releases,
        int generation,
        MetadataPosition position,
        long clusterTimeMs,
        List<BrokerRegistration> brokers,
        List<Topic> topics,
        @AddedField List<RetiredName> retiredNames,
        long nextProducerId,
        @AddedField long firstTrackedProducerId,
        @AddedField boolean remoteAckDefault,
        boolean deletionEnabled,
        long nextDeletionId,
        List<PendingDeletion> deletions,
        List<PartitionGap> unpublishedGaps,
        List<ScramCredentialChanged> credentials,
        List<AclEntry> acls,
        List<QuotasChanged> quotas,
        @AddedField List<CommittedLogEntry> committedLogs,
        @AddedField @Nullable RestoreState restoreState,
        @AddedField @Nullable TailSnapshot tail,
        @AddedField long nextAuditSequence,
        @AddedField List<AuditEvent> auditEvents,
        @RequiresFeature(Feature.LINKS) List<Link> links) {

    record PartitionGap(PartitionId partitionId, UnpublishedGap gap) {}

    static Snapshot fromImage(MetadataImage image) {
        DeletionQueue queue = image.deletionQueue();
        AccessControl access = image.accessControl();
        return new Snapshot(
                image.clusterId(),
                image.bucketId(),
                image.featureLevel(),
                image.releases(),
                image.generation(),
                image.position(),
                image.clusterTimeMs(),
                List.copyOf(image.brokers().values()),
                List.copyOf(image.topics().values()),
                List.copyOf(image.retiredNames().values()),
                image.nextProducerId(),
                image.firstTrackedProducerId(),
                image.remoteAckDefault(),
                queue.enabled(),
                queue.nextDeletionId(),
                List.copyOf(queue.deletions().values()),
                listEntries(image.unpublishedGaps(), PartitionGap::new),
                listEntries(access.credentials(), ScramCredentialChanged::new),
                List.copyOf(access.acls()),
                listEntries(access.quotas(), QuotasChanged::new),
                listEntries(image.committedLogs(), CommittedLogEntry::new),
                image.restoreState(),
                TailSnapshot.fromStreams(image.tail()),
                image.auditLog().nextSequence(),
                image.auditLog().events(),
                List.copyOf(image.links().values()));
    }

    MetadataImage toImage() {
        FeatureLevels.requireReadable(featureLevel);
        DeletionQueue queue = new DeletionQueue(deletionEnabled, nextDeletionId, TreePMap.empty(), TreePSet.empty());
        for (PendingDeletion deletion : deletions) {
            queue = queue.addDeletion(deletion);
        }
        AccessControl access = AccessControl.EMPTY.withAcls(acls, List.of());
        for (ScramCredentialChanged entry : credentials) {
            access = access.withCredential(entry.identity(), entry.credential());
        }
        for (QuotasChanged entry : quotas) {
            access = access.withQuotas(entry.entity(), entry.quotas());
        }
        return new MetadataImage(
                clusterId,
                bucketId,
                Math.max(featureLevel, FeatureLevels.FIRST_LEVEL),
                releases,
                generation,
                position,
                clusterTimeMs,
                brokers.stream().collect(TreePMap.toTreePMap(BrokerRegistration::brokerId, broker -> broker)),
                topics.stream().collect(TreePMap.toTreePMap(Topic::topicId, topic -> topic)),
                topics.stream()
                        .filter(topic -> !topic.isDeleted())
                        .collect(TreePMap.toTreePMap(Topic::name, Topic::topicId)),
                retiredNames.stream().collect(TreePMap.toTreePMap(RetiredName::name, retired -> retired)),
                nextProducerId,
                firstTrackedProducerId,
                remoteAckDefault,
                queue,
                unpublishedGaps.stream().collect(TreePMap.toTreePMap(PartitionGap::partitionId, PartitionGap::gap)),
                access,
                committedLogs.stream()
                        .collect(TreePMap.toTreePMap(CommittedLogEntry::partitionId, CommittedLogEntry::log)),
                restoreState,
                tail == null ? TailStreams.EMPTY : tail.toStreams(),
                AuditLog.fromEvents(nextAuditSequence, auditEvents),
                links.stream().collect(TreePMap.toTreePMap(Link::name, link -> link)));
    }

    static <K, V, T> List<T> listEntries(Map<K, V> map, BiFunction<K, V, T> factory) {
        return map.entrySet().stream()
                .map(entry -> factory.apply(entry.getKey(), entry.getValue()))
                .toList();
    }
}
