package io.tierlog.common;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;

/** Converts topic ids between the metadata and the Kafka protocol. */
public final class TopicIds {
    private TopicIds() {}

    public static Uuid convertToKafkaId(UUID id) {
        return new Uuid(id.getMostSignificantBits(), id.getLeastSignificantBits());
    }

    public static UUID convertFromKafkaId(Uuid id) {
        return new UUID(id.getMostSignificantBits(), id.getLeastSignificantBits());
    }

    /** Returns the indexes of {@code partitionIds} for each topic, in their order. */
    public static Map<UUID, List<Integer>> groupByTopic(Collection<PartitionId> partitionIds) {
        return partitionIds.stream()
                .collect(Collectors.groupingBy(
                        PartitionId::topicId,
                        LinkedHashMap::new,
                        Collectors.mapping(PartitionId::index, Collectors.toList())));
    }
}
