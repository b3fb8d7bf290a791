package io.tierlog.server.operator;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PendingDeletion;
import io.tierlog.metadata.TailExtent;
import io.tierlog.metadata.Topic;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a committed purge removes.
 *
 * @param deletedTopicIds the topics that it removes entirely
 * @param visibleTopicId the topic of which it removes only the start, or null
 * @param endOffsets the exclusive end of the removed records in each partition of {@code visibleTopicId}
 * @param tailStreamIdLimit only the tail streams below it can hold removed records
 * @param deletionIdLimit the id of the first deletion that was queued after the purge
 */
public record PurgeScope(
        List<UUID> deletedTopicIds,
        @Nullable UUID visibleTopicId,
        List<Long> endOffsets,
        long tailStreamIdLimit,
        long deletionIdLimit) {
    /** Returns what the bucket still holds of this scope according to {@code image}, or null. */
    @Nullable
    String findRemainder(MetadataImage image) {
        long queuedCount = image.deletionQueue().deletions().values().stream()
                .filter(this::includesDeletion)
                .count();
        if (queuedCount > 0) {
            return "%d object deletions are queued".formatted(queuedCount);
        }
        if (image.tail().isDeletedBelow(tailStreamIdLimit)) {
            return null;
        }
        return "the tail objects are not deleted yet"
                + image.tail().streams().headMap(tailStreamIdLimit).values().stream()
                        .flatMap(stream -> stream.extents().stream())
                        .flatMap(extent -> describeKeptExtent(image, extent).stream())
                        .findFirst()
                        .orElse("");
    }

    private static Optional<String> describeKeptExtent(MetadataImage image, TailExtent extent) {
        Topic topic = image.getTopic(extent.partitionId().topicId());
        Partition partition = image.getPartition(extent.partitionId());
        return topic == null || partition == null || !extent.overlapsLostRange(partition.remoteLog())
                ? Optional.empty()
                : Optional.of(
                        ", and are kept for their records inside a gap until 'tierlog partition discard --topic %s --partition %d --tail-objects'"
                                .formatted(topic.name(), extent.partitionId().index()));
    }

    private boolean includesDeletion(PendingDeletion deletion) {
        PartitionId partitionId = deletion.partitionId();
        long startOffset = switch (deletion.target()) {
            case PendingDeletion.SingleObject single -> single.object().startOffset();
            case PendingDeletion.PageEntries entries -> entries.afterOffset();
        };
        // Compaction replaces the first object again and again. It had visible records, so the purge does not remove
        // it.
        boolean isLaterReplacement = deletion.deletionId() >= deletionIdLimit
                && (deletion.reason() == PendingDeletion.Reason.COMPACTED
                        || deletion.reason() == PendingDeletion.Reason.PAGE_REPLACED);
        return deletion.reason() != PendingDeletion.Reason.ABORTED_SECOND_PASS
                && (deletedTopicIds.contains(partitionId.topicId())
                        || (partitionId.topicId().equals(visibleTopicId)
                                && !isLaterReplacement
                                && partitionId.index() < endOffsets.size()
                                && startOffset < endOffsets.get(partitionId.index())));
    }
}
