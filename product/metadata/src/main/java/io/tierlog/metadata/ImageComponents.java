package io.tierlog.metadata;

import io.tierlog.common.PartitionId;
import io.tierlog.common.format.FeatureLevels;
import io.tierlog.metadata.MetadataImage.UnpublishedGap;
import io.tierlog.metadata.access.AccessControl;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * The mutable components of a {@link MetadataImage}, from which every changed copy is built, so that no caller lists the components that it
 * keeps. Owned by one thread.
 */
public class ImageComponents {
    public UUID clusterId = new UUID(0, 0);
    public @Nullable UUID bucketId;
    public int featureLevel = FeatureLevels.FIRST_LEVEL;
    public List<NodeRelease> releases = List.of();
    public int generation;
    public MetadataPosition position = MetadataPosition.NONE;
    public long clusterTimeMs;
    public TreePMap<Integer, BrokerRegistration> brokers = TreePMap.empty();
    public TreePMap<UUID, Topic> topics = TreePMap.empty();
    public TreePMap<String, UUID> topicIdsByName = TreePMap.empty();
    public TreePMap<String, RetiredName> retiredNames = TreePMap.empty();
    public long nextProducerId;
    public long firstTrackedProducerId;
    public boolean remoteAckDefault;
    public DeletionQueue deletionQueue = DeletionQueue.EMPTY;
    public TreePMap<PartitionId, UnpublishedGap> unpublishedGaps = TreePMap.empty();
    public AccessControl accessControl = AccessControl.EMPTY;
    public TreePMap<PartitionId, CommittedLog> committedLogs = TreePMap.empty();
    public @Nullable RestoreState restoreState;
    public TailStreams tail = TailStreams.EMPTY;
    public AuditLog auditLog = AuditLog.EMPTY;
    public TreePMap<String, Link> links = TreePMap.empty();

    /** Starts with the components of {@link MetadataImage#EMPTY}. */
    public ImageComponents() {}

    public ImageComponents(MetadataImage image) {
        clusterId = image.clusterId();
        bucketId = image.bucketId();
        featureLevel = image.featureLevel();
        releases = image.releases();
        generation = image.generation();
        position = image.position();
        clusterTimeMs = image.clusterTimeMs();
        brokers = image.brokers();
        topics = image.topics();
        topicIdsByName = image.topicIdsByName();
        retiredNames = image.retiredNames();
        nextProducerId = image.nextProducerId();
        firstTrackedProducerId = image.firstTrackedProducerId();
        remoteAckDefault = image.remoteAckDefault();
        deletionQueue = image.deletionQueue();
        unpublishedGaps = image.unpublishedGaps();
        accessControl = image.accessControl();
        committedLogs = image.committedLogs();
        restoreState = image.restoreState();
        tail = image.tail();
        auditLog = image.auditLog();
        links = image.links();
    }

    public MetadataImage buildImage() {
        return new MetadataImage(
                clusterId,
                bucketId,
                featureLevel,
                releases,
                generation,
                position,
                clusterTimeMs,
                brokers,
                topics,
                topicIdsByName,
                retiredNames,
                nextProducerId,
                firstTrackedProducerId,
                remoteAckDefault,
                deletionQueue,
                unpublishedGaps,
                accessControl,
                committedLogs,
                restoreState,
                tail,
                auditLog,
                links);
    }
}
