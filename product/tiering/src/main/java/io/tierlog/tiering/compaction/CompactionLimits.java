package io.tierlog.tiering.compaction;

import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.StableOffsets;
import io.tierlog.metadata.Topic;
import io.tierlog.tiering.context.TieringInputs;

/** The offsets between which a partition may be compacted. */
final class CompactionLimits {
    private CompactionLimits() {}

    /** Returns the exclusive end of the records that compaction may remove, and whose keys it may use. */
    static long computeLimitOffset(TieringInputs replica) {
        // The replica's own topic is not replaced when only its partitions change.
        Topic topic = replica.getImage().getTopic(replica.getPartitionId().topicId());
        return topic == null
                ? 0
                : Math.min(
                        StableOffsets.findLastStableOffset(replica.getRemoteLog()),
                        topic.computeRemovableEndOffset(replica.getPartitionId().index()));
    }

    /** Returns whether {@code entry} has left the chain for good, through retention or DeleteRecords. */
    static boolean isPurged(TieringInputs replica, RemoteSegment entry) {
        return entry.endOffset() <= replica.getRemoteLog().getRetainedStartOffset();
    }
}
