package io.tierlog.link;

import io.tierlog.metadata.Link;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.UnknownMemberIdException;

/**
 * Copies the source's group offsets. The group coordinators store what they have got, so an offset that has not changed in the source never
 * replaces one that was committed here. Owned by one thread.
 *
 * @param imports the client with {@link Link#OFFSETS_CLIENT_ID}
 */
record GroupSynchronizer(ClusterClient source, ClusterClient imports) {
    /**
     * Copies the offsets of the partitions in {@code endOffsets}, limited to those, because a consumer beyond the end would reset its
     * position. Returns the failures by group.
     */
    SortedMap<String, String> copyOffsets(Map<TopicPartition, Long> endOffsets, boolean requireStable) {
        SortedMap<String, String> failures = new TreeMap<>();
        Map<String, Map<TopicPartition, OffsetAndMetadata>> sourceOffsets = new HashMap<>();
        visitResults(
                source.listGroupOffsets(requireStable),
                failures,
                (groupId, offsets) -> offsets.forEach((partition, offset) -> {
                    Long endOffset = endOffsets.get(partition);
                    if (endOffset != null && offset != null) {
                        // The source's leader epochs mean nothing here.
                        sourceOffsets
                                .computeIfAbsent(groupId, _ -> new HashMap<>())
                                .put(
                                        partition,
                                        new OffsetAndMetadata(Math.min(offset.offset(), endOffset), offset.metadata()));
                    }
                }));
        Map<String, KafkaFuture<Void>> commits = new HashMap<>();
        sourceOffsets.forEach((groupId, offsets) -> commits.put(
                groupId,
                imports.obtainAdmin()
                        .alterConsumerGroupOffsets(groupId, offsets)
                        .all()));
        visitResults(commits, failures, (_, _) -> {});
        return failures;
    }

    private static <T> void visitResults(
            Map<String, KafkaFuture<T>> results, Map<String, String> failures, BiConsumer<String, T> visitor) {
        results.forEach((groupId, result) -> {
            try {
                visitor.accept(groupId, ClusterClient.awaitResult(result));
            } catch (UnknownMemberIdException e) {
                failures.put(
                        groupId, "It has members in this cluster, so it cannot get the source's offsets; stop them");
            } catch (ApiException e) {
                failures.put(groupId, ClusterClient.describeFailure(e));
            }
        });
    }
}
