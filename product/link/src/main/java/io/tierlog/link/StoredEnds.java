package io.tierlog.link;

import io.tierlog.metadata.Link;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/**
 * Proves that the bucket has what one consumer has read. The {@link Exporter} resumes by counting records, so the source must get none that a
 * recovery can lose, as it can without {@code remote.ack.enable}. Create it before the consumer's first fetch. Owned by one thread.
 */
final class StoredEnds {
    private final ClusterClient cluster;
    private final Map<TopicPartition, ListOffsetsResultInfo> ends;

    StoredEnds(ClusterClient cluster, Collection<TopicPartition> partitions) {
        this.cluster = cluster;
        this.ends = new HashMap<>(fetchEnds(partitions));
    }

    /** Waits until the bucket has the records below {@code positions}. Returns false if a leader has changed; the consumer must then be closed. */
    boolean awaitPositions(ToLongFunction<TopicPartition> positions) {
        List<TopicPartition> unprovenPartitions = ends.entrySet().stream()
                .filter(entry ->
                        positions.applyAsLong(entry.getKey()) > entry.getValue().offset())
                .map(Map.Entry::getKey)
                .toList();
        for (var entry : fetchEnds(unprovenPartitions).entrySet()) {
            ListOffsetsResultInfo end = entry.getValue();
            ListOffsetsResultInfo previousEnd = Objects.requireNonNull(ends.put(entry.getKey(), end));
            // Another leader may lack records that the consumer has fetched, although it has stored later ones.
            if (!end.leaderEpoch().equals(previousEnd.leaderEpoch())
                    || end.offset() < positions.applyAsLong(entry.getKey())) {
                return false;
            }
        }
        return true;
    }

    private Map<TopicPartition, ListOffsetsResultInfo> fetchEnds(Collection<TopicPartition> partitions) {
        try {
            return partitions.isEmpty()
                    ? Map.of()
                    : ClusterClient.awaitResult(cluster.listOffsets(
                                    partitions,
                                    OffsetSpec.forTimestamp(Link.STORED_END_TIMESTAMP),
                                    new ListOffsetsOptions(IsolationLevel.READ_COMMITTED))
                            .all());
        } catch (KafkaException e) {
            throw new KafkaException(
                    "The leaders have not confirmed that the bucket has their records; see 'tierlog status'", e);
        }
    }
}
