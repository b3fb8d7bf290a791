package io.tierlog.simulation.check;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.Hold;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.TopicConfig;
import io.tierlog.simulation.cluster.SimulatedCluster;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;

/** Checks that no held record, and none that an undelete must be able to restore, leaves a user topic. */
public final class DeletionCheck {
    /** Decides whether records are beyond a retention limit of {@code config}. */
    public interface ExpiryPredicate {
        boolean isExpired(PartitionId partitionId, OffsetRange offsets, TopicConfig config);
    }

    private final SimulatedCluster cluster;
    private final ExpiryPredicate expiry;

    /** The holds that an operator has seen confirmed, and has not asked to delete. */
    private final Map<Hold, UUID> confirmedHolds = new LinkedHashMap<>();

    /** For each partition, the earliest cluster time at which the records below an offset can have been hidden. */
    private final Map<PartitionId, NavigableMap<Long, Long>> hideTimesByEndOffset = new HashMap<>();

    /** For each topic, the last cluster time at which each of its settings was in force. */
    private final Map<UUID, Map<TopicConfig, Long>> configEndTimes = new HashMap<>();

    private final FirstOffsetCheck firstOffsetCheck = new FirstOffsetCheck();

    private MetadataImage previousImage = MetadataImage.EMPTY;

    public DeletionCheck(SimulatedCluster cluster, ExpiryPredicate expiry) {
        this.cluster = cluster;
        this.expiry = expiry;
    }

    /** From now on {@code hold} must protect its records, also after a restore. */
    public void confirmHold(UUID topicId, Hold hold) {
        confirmedHolds.put(hold, topicId);
    }

    public void allowHoldDeletion(Hold hold) {
        confirmedHolds.remove(hold);
    }

    /** Checks the step from the image of the previous call to {@code image}. */
    public void checkImage(MetadataImage image) {
        firstOffsetCheck.checkImage(image);
        confirmedHolds.forEach((hold, topicId) -> {
            Topic topic = image.getTopic(topicId);
            if (topic == null || !topic.holds().contains(hold)) {
                throw new AssertionError("Hold: the metadata lacks the confirmed " + hold);
            }
        });
        if (image.generation() != previousImage.generation()) {
            // A restore returns to the settings and the cluster time of its snapshot.
            configEndTimes.clear();
            hideTimesByEndOffset.clear();
            image.forEachPartition((partitionId, partition) -> {
                RemoteLog log = partition.remoteLog();
                if (!log.hiddenRanges().isEmpty()) {
                    getHideTimes(partitionId)
                            .put(
                                    log.logStartOffset(),
                                    log.hiddenRanges().getFirst().hideTimeMs());
                }
            });
        } else {
            for (Topic previous : previousImage.topics().values()) {
                if (!previous.getPolicy().internal()) {
                    checkTopic(previous, image);
                }
            }
        }
        previousImage = image;
    }

    private void checkTopic(Topic previous, MetadataImage image) {
        long delayMs = cluster.getControllers().getDeletionDelay().toMillis();
        Map<TopicConfig, Long> configs = configEndTimes.computeIfAbsent(previous.topicId(), _ -> new HashMap<>());
        configs.put(previous.config(), previousImage.clusterTimeMs());
        configs.values().removeIf(endTimeMs -> image.clusterTimeMs() - endTimeMs >= delayMs);
        boolean isPurged = delayMs == 0 || hasPurge(previous, image);
        Topic topic = image.getTopic(previous.topicId());
        if (topic == null) {
            if (!isPurged && !(previous.isDeleted() && previous.purgeTimeMs() <= image.clusterTimeMs())) {
                throw new AssertionError(
                        "Undo: topic=%s was removed within deletionDelayMs=%d".formatted(previous.name(), delayMs));
            }
            return;
        }
        if (isPurged) {
            configs.clear();
        }
        for (int index = 0; index < previous.partitions().size(); index++) {
            PartitionId partitionId = new PartitionId(topic.topicId(), index);
            RemoteLog previousLog = previous.partitions().get(index).remoteLog();
            RemoteLog log = topic.partitions().get(index).remoteLog();
            checkHolds(previous, topic, partitionId, previousLog.logStartOffset(), log.logStartOffset());
            checkHolds(
                    previous, topic, partitionId, previousLog.getRetainedStartOffset(), log.getRetainedStartOffset());
            NavigableMap<Long, Long> hideTimes = getHideTimes(partitionId);
            if (log.logStartOffset() > previousLog.logStartOffset()) {
                hideTimes.put(log.logStartOffset(), previousImage.clusterTimeMs());
            }
            if (!isPurged && log.getRetainedStartOffset() > previousLog.getRetainedStartOffset()) {
                OffsetRange removed =
                        new OffsetRange(previousLog.getRetainedStartOffset(), log.getRetainedStartOffset());
                checkRemoval(partitionId, removed, image.clusterTimeMs() - delayMs, configs.keySet());
            }
            if (log.hiddenRanges().isEmpty()) {
                hideTimes.clear();
            }
        }
    }

    /** Records may be removed if they were hidden by {@code maxHideTimeMs}, or if none of {@code configs} would keep them. */
    private void checkRemoval(
            PartitionId partitionId, OffsetRange offsets, long maxHideTimeMs, Set<TopicConfig> configs) {
        long hideTimeMs = getHideTimes(partitionId).tailMap(offsets.endOffset()).values().stream()
                .reduce(Long.MAX_VALUE, Math::min);
        if (hideTimeMs > maxHideTimeMs
                && !configs.stream().allMatch(config -> expiry.isExpired(partitionId, offsets, config))) {
            throw new AssertionError("Undo: %s of partition=%s were removed %d ms before the end of the deletion delay"
                    .formatted(offsets, partitionId, hideTimeMs - maxHideTimeMs));
        }
    }

    /** A hold that only one of the two images has may have been created after the change, or deleted before it. */
    private static void checkHolds(
            Topic previous, Topic topic, PartitionId partitionId, long previousOffset, long offset) {
        // After a restore, the start of a partition that the snapshot lacks moves to its first offset.
        long firstOffset =
                topic.partitions().get(partitionId.index()).remoteLog().firstOffset();
        for (Hold hold : previous.holds()) {
            if (offset > Math.max(Math.max(previousOffset, firstOffset), hold.getStartOffset(partitionId.index()))
                    && topic.holds().contains(hold)) {
                throw new AssertionError("Hold: the start of partition=%s moved from %d to %d despite %s"
                        .formatted(partitionId, previousOffset, offset, hold));
            }
        }
    }

    /** Returns whether an operator has undeleted a topic between the image of the last {@link #checkImage} and {@code image}. */
    public boolean hasUndelete(MetadataImage image) {
        return hasAuditEvent(image, "UndeleteTopic", _ -> true);
    }

    private boolean hasPurge(Topic topic, MetadataImage image) {
        return hasAuditEvent(image, "PurgeTopic", resource -> resource.equals("topic:" + topic.getOriginalName()));
    }

    private boolean hasAuditEvent(MetadataImage image, String operation, Predicate<String> matchesResource) {
        long startSequence = previousImage.auditLog().nextSequence();
        return image.auditLog().nextSequence() > startSequence
                && image.auditLog().events().stream()
                        .anyMatch(event -> event.sequence() >= startSequence
                                && !event.action().denied()
                                && event.action().operation().equals(operation)
                                && matchesResource.test(event.action().resource()));
    }

    private NavigableMap<Long, Long> getHideTimes(PartitionId partitionId) {
        return hideTimesByEndOffset.computeIfAbsent(partitionId, _ -> new TreeMap<>());
    }
}
