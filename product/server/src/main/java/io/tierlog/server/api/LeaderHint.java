package io.tierlog.server.api;

import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** The leader to which a refused Produce or Fetch request should go instead (KIP-951). */
public record LeaderHint(BrokerRegistration leader, int leaderEpoch) {
    /** Returns the hint for a partition that failed with {@code error}, or null if there is none. */
    public static @Nullable LeaderHint findHint(MetadataImage image, PartitionId partitionId, Errors error) {
        if (error != Errors.NOT_LEADER_OR_FOLLOWER && error != Errors.FENCED_LEADER_EPOCH) {
            return null;
        }
        Partition partition = image.getPartition(partitionId);
        // A reader has no leader epochs, and clients take a hint only for a newer one.
        if (partition == null || partition.state().leaderEpoch() == LogPosition.NO_EPOCH) {
            return null;
        }
        BrokerRegistration leader = image.getBroker(ImageQueries.getListedLeaderId(image, partition.state()));
        return leader == null ? null : new LeaderHint(leader, partition.state().leaderEpoch());
    }
}
