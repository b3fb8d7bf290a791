package io.tierlog.metadata.decision;

import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataLimits;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.ReadAhead;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.TopicConfig;
import io.tierlog.metadata.access.RestoredTopicName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * Creates the partitions that have segments in the bucket but are missing from the snapshot of a restore. Their replicas
 * are unknown, so each is read-only until {@link AssignmentAdoption} replaces its state, or until it is recovered.
 */
public final class UnknownPartitions {
    private static final int REPLICATION_FACTOR = 3;

    private UnknownPartitions() {}

    /** Returns the records that add {@code partitionId}, and the partitions before it, to {@code image}. */
    public static List<MetadataRecord> createRecords(MetadataImage image, PartitionId partitionId) {
        List<MetadataRecord> records = new ArrayList<>();
        if (image.getPartition(partitionId) != null || partitionId.index() >= MetadataLimits.MAX_PARTITION_COUNT) {
            return records;
        }
        UUID topicId = partitionId.topicId();
        Topic topic = image.getTopic(topicId);
        // The topic's retention is unknown, so nothing expires.
        TopicConfig config = topic == null ? TopicConfig.parseSettings(Map.of("retention.ms", "-1")) : topic.config();
        if (topic == null) {
            records.add(new MetadataRecord.TopicChanged(topicId, RestoredTopicName.formatName(topicId), config));
        }
        List<Integer> replicas = topic == null
                ? chooseReplicas(image)
                : topic.partitions().getLast().state().replicas();
        PartitionState state = new PartitionState(
                replicas,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                PartitionState.NO_LEADER,
                PartitionState.getFirstLeaderEpoch(image.generation()),
                0,
                Math.min(config.minIsrSize(), replicas.size()),
                false,
                false,
                LogPosition.NO_EPOCH,
                /* restoreReportCount= */ replicas.size() + 1,
                List.of(),
                null,
                ReadAhead.INITIAL,
                false);
        int knownCount = topic == null ? 0 : topic.partitions().size();
        records.add(new MetadataRecord.PartitionsAdded(
                topicId, Collections.nCopies(partitionId.index() + 1 - knownCount, state)));
        return records;
    }

    /** A snapshot from before the first registration has no broker, and an assignment must not be empty. */
    private static List<Integer> chooseReplicas(MetadataImage image) {
        return image.brokers().isEmpty()
                ? List.of(1)
                : image.brokers().keySet().stream().limit(REPLICATION_FACTOR).toList();
    }
}
