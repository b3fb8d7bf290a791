package io.tierlog.metadata.decision;

import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.PageReference;
import io.tierlog.metadata.PreviousRetention;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.RetentionLimits;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.TopicConfig;
import io.tierlog.metadata.rpc.ControllerRequest;
import org.apache.kafka.common.protocol.Errors;

/**
 * Checks a leader's retention decision against the controller's state. Commit times never decrease along a chain and the
 * retained bytes never increase, so a limit that allows the removal of the last segment allows that of all earlier ones.
 */
final class RetentionCheck {
    private RetentionCheck() {}

    /** Returns whether the expiry is routine: the limits that an undelete would restore allow it too. */
    static boolean requireExpired(PendingEntry entry, ControllerRequest.ExpireSegments request) {
        PartitionId partitionId = request.advance().partitionId();
        RemoteLog log = entry.requireLeaderEpoch(partitionId, request.advance().leaderEpoch())
                .remoteLog();
        long offset = request.advance().logStartOffset();
        if (offset <= log.logStartOffset()) {
            return true;
        }
        Topic topic = entry.requireTopic(partitionId.topicId());
        TopicConfig config = topic.config();
        long nowMs = entry.getImage().clusterTimeMs();
        // No retention.ms allows the removal at a negative age.
        long ageMs = nowMs < topic.getMinExpiryTimeMs(config) ? -1 : nowMs - findLastCommitTimeMs(log, request);
        long retainedBytes = computeRetainedBytes(log, request);
        RetentionLimits limits = RetentionLimits.fromConfig(config);
        boolean expired = limits.allowsRemoval(ageMs, retainedBytes);
        if (!expired || !topic.getPolicy().appliesRetention()) {
            throw new RequestException(
                    Errors.POLICY_VIOLATION,
                    "retention.ms=%d and retention.bytes=%d of partition %s do not allow logStartOffset=%d: ageMs=%d, retainedBytes=%d"
                            .formatted(
                                    config.retentionMs(),
                                    config.retentionBytes(),
                                    partitionId,
                                    offset,
                                    ageMs,
                                    retainedBytes));
        }
        PreviousRetention previous = topic.previousRetention();
        return previous == null
                || limits.computeMaximum(previous.limits())
                        .allowsRemoval(nowMs < topic.minExpiryTimeMs() ? -1 : ageMs, retainedBytes);
    }

    private static long findLastCommitTimeMs(RemoteLog log, ControllerRequest.ExpireSegments request) {
        long offset = request.advance().logStartOffset();
        for (PageReference page : log.pages()) {
            if (offset == page.endOffset()) {
                return page.lastCommitTimeMs();
            } else if (page.startOffset() < offset && offset < page.endOffset()) {
                return Math.max(page.firstCommitTimeMs(), request.lastCommitTimeMs());
            }
        }
        return log.segments().stream()
                .filter(segment -> segment.endOffset() == offset)
                .findFirst()
                .orElseThrow(() -> new RequestException(
                        Errors.INVALID_REQUEST,
                        "No committed segment of partition %s ends at logStartOffset=%d"
                                .formatted(request.advance().partitionId(), offset)))
                .commitTimeMs();
    }

    /** Returns a lower bound on the committed bytes from the new log start offset on. */
    private static long computeRetainedBytes(RemoteLog log, ControllerRequest.ExpireSegments request) {
        long offset = request.advance().logStartOffset();
        long expiredPageBytes = request.advance().expiredPageBytes();
        long remoteBytes = 0;
        // What has been uploaded since the leader's metadata must not count twice.
        long backlogBytes = request.backlogBytes();
        for (PageReference page : log.pages()) {
            if (page.startOffset() >= offset) {
                remoteBytes += page.sizeBytes();
            } else if (page.endOffset() > offset && expiredPageBytes >= 0) {
                remoteBytes += page.sizeBytes() - expiredPageBytes;
            }
            backlogBytes -= page.endOffset() > request.backlogStartOffset() ? page.sizeBytes() : 0;
        }
        for (RemoteSegment segment : log.segments()) {
            remoteBytes += segment.startOffset() >= offset ? segment.sizeBytes() : 0;
            backlogBytes -= segment.endOffset() > request.backlogStartOffset() ? segment.sizeBytes() : 0;
        }
        return remoteBytes + Math.max(0, backlogBytes);
    }
}
