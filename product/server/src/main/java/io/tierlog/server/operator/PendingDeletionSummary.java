package io.tierlog.server.operator;

import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PreviousRetention;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RetentionLimits;
import io.tierlog.metadata.Topic;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What {@code topic undelete} would undo in one topic.
 *
 * @param topicDeleted whether the whole topic is hidden
 * @param hiddenOffsetCount the offsets below the log start offsets that are only hidden, without gaps
 * @param previousRetention the limits before the retention was lowered, or null
 * @param remainingMs the cluster time until the first part is purged; 0 while a hold or a restore delays that
 */
public record PendingDeletionSummary(
        boolean topicDeleted,
        long hiddenOffsetCount,
        @Nullable RetentionLimits previousRetention,
        long remainingMs) {
    /** Returns null if {@code topic} has no pending deletion. */
    static @Nullable PendingDeletionSummary summarizeTopic(Topic topic, long clusterTimeMs) {
        if (!topic.hasPendingDeletion()) {
            return null;
        }
        PreviousRetention previous = topic.previousRetention();
        long purgeTimeMs =
                topic.isDeleted() ? topic.purgeTimeMs() : previous == null ? Long.MAX_VALUE : previous.purgeTimeMs();
        long offsetCount = 0;
        for (Partition partition : topic.partitions()) {
            RemoteLog log = partition.remoteLog();
            if (!log.hiddenRanges().isEmpty()) {
                purgeTimeMs =
                        Math.min(purgeTimeMs, log.hiddenRanges().getFirst().purgeTimeMs());
                offsetCount += partition.countHiddenOffsets();
            }
        }
        return new PendingDeletionSummary(
                topic.isDeleted(),
                offsetCount,
                previous == null ? null : previous.limits(),
                Math.max(0, purgeTimeMs - clusterTimeMs));
    }

    /** Returns a phrase that lists the parts of the deletion. */
    public String formatParts() {
        List<String> parts = new ArrayList<>();
        if (topicDeleted) {
            parts.add("the deleted topic");
        }
        if (hiddenOffsetCount > 0) {
            parts.add(hiddenOffsetCount + " hidden offsets");
        }
        if (previousRetention != null) {
            parts.add("the previous retention.ms=%d and retention.bytes=%d"
                    .formatted(previousRetention.retentionMs(), previousRetention.retentionBytes()));
        }
        return String.join(", ", parts);
    }
}
