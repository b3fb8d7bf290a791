package io.tierlog.server.operator;

import io.tierlog.broker.control.ControllerStatus;
import io.tierlog.common.Endpoint;
import io.tierlog.common.OffsetRange;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.DemotionCause;
import io.tierlog.metadata.wire.ReaderRegistration;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as one broker's metadata describes it.
 *
 * @param disabledDeletionCount the queued deletions while deletion is off after a restore; otherwise 0
 * @param controllerReachable whether the active controller confirmed the metadata; if false, it may be outdated
 * @param controllers as reported to the answering broker
 * @param brokers every registered broker, fenced ones included, in id order
 * @param topics in name order, the internal offsets topic included
 * @param readers the running readers, in id order
 */
public record ClusterDescription(
        UUID clusterId,
        int generation,
        long clusterTimeMs,
        int disabledDeletionCount,
        int answeringBrokerId,
        boolean controllerReachable,
        List<ControllerStatus> controllers,
        List<BrokerEntry> brokers,
        List<TopicEntry> topics,
        List<ReaderRegistration> readers) {

    /** One broker; {@code address} is its Kafka listener. {@code awaitedSinceRestore} until its first start after a restore. */
    public record BrokerEntry(
            int brokerId,
            Endpoint address,
            @Nullable String rack,
            BrokerRegistration.Status status,
            @Nullable DemotionCause demotionCause,
            boolean awaitedSinceRestore) {}

    /** One topic with its partitions in index order. */
    public record TopicEntry(
            String name,
            UUID topicId,
            boolean internal,
            List<PartitionEntry> partitions,
            @Nullable PendingDeletionSummary pendingDeletion) {}

    /**
     * One partition.
     *
     * @param leaderId -1 if there is no leader
     * @param readOnly no log is proven to hold the whole tail, and the leader serves only the remote history
     * @param remoteEndOffset the exclusive end of the uploaded records
     * @param remoteSizeBytes the size of the retained remote segments, as produced
     * @param gaps the offsets that recovery has skipped
     * @param damagedRanges the offsets whose object is missing or corrupt, so that a broker's disk may have their only copy
     * @param skipTarget the exclusive end of the offsets that the last crash of all in-sync replicas has skipped, or 0
     */
    public record PartitionEntry(
            int index,
            int leaderId,
            int leaderEpoch,
            List<Integer> replicas,
            List<Integer> isr,
            List<Integer> eligibleReplicas,
            List<Integer> addingReplicas,
            List<Integer> removingReplicas,
            int minIsrSize,
            boolean readOnly,
            long logStartOffset,
            long remoteEndOffset,
            long remoteSizeBytes,
            List<OffsetRange> gaps,
            List<OffsetRange> damagedRanges,
            @Nullable OffsetRange unreadableTail,
            long skipTarget) {}
}
