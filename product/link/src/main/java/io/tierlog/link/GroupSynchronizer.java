package io.tierlog.link;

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
import org.jspecify.annotations.Nullable;

/** Copies the source's group offsets. An offset that has not changed there never replaces one that was committed here. Owned by one thread. */
final class GroupSynchronizer {
    private final ClusterClient source;
    private final ClusterClient local;
    /** By group: the source's offsets that this process has last applied, as limited by the end of the copy. */
    private final Map<String, Map<TopicPartition, OffsetAndMetadata>> appliedOffsets = new HashMap<>();

    GroupSynchronizer(ClusterClient source, ClusterClient local) {
        this.source = source;
        this.local = local;
    }

    /** Without an {@code applied} offset, a local one that is ahead may be that of a consumer which has moved already. */
    static boolean needsCopy(
            OffsetAndMetadata offset, @Nullable OffsetAndMetadata applied, @Nullable OffsetAndMetadata current) {
        if (current == null) {
            return true;
        }
        return !offset.equals(current)
                && (applied == null ? offset.offset() > current.offset() : !offset.equals(applied));
    }

    /**
     * Copies the offsets of the partitions in {@code endOffsets}, limited to those, because a consumer beyond the end would reset its
     * position. Returns the failures by group.
     */
    SortedMap<String, String> copyOffsets(Map<TopicPartition, Long> endOffsets, boolean requireStable) {
        SortedMap<String, String> failures = new TreeMap<>();
        Map<String, Map<TopicPartition, OffsetAndMetadata>> sourceOffsets = new HashMap<>();
        var listedOffsets = source.listGroupOffsets(requireStable);
        appliedOffsets.keySet().retainAll(listedOffsets.keySet());
        visitResults(
                listedOffsets,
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
        visitResults(local.listGroupOffsets(sourceOffsets.keySet(), false), failures, (groupId, currentOffsets) -> {
            Map<TopicPartition, OffsetAndMetadata> applied = appliedOffsets.getOrDefault(groupId, Map.of());
            Map<TopicPartition, OffsetAndMetadata> changes =
                    new HashMap<>(sourceOffsets.getOrDefault(groupId, Map.of()));
            changes.entrySet()
                    .removeIf(entry -> !needsCopy(
                            entry.getValue(), applied.get(entry.getKey()), currentOffsets.get(entry.getKey())));
            commits.put(
                    groupId,
                    changes.isEmpty()
                            ? KafkaFuture.completedFuture(null)
                            : local.obtainAdmin()
                                    .alterConsumerGroupOffsets(groupId, changes)
                                    .all());
        });
        visitResults(
                commits,
                failures,
                (groupId, _) -> appliedOffsets
                        .computeIfAbsent(groupId, _ -> new HashMap<>())
                        .putAll(sourceOffsets.getOrDefault(groupId, Map.of())));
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
