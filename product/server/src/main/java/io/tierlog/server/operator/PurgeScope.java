package io.tierlog.server.operator;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.PendingDeletion;
import java.util.List;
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
        return image.tail().isDeletedBelow(tailStreamIdLimit) ? null : "the tail objects are not deleted yet";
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
