package io.tierlog.broker.fetch;

import io.tierlog.broker.partition.ClientEpochs;
import io.tierlog.broker.partition.ReadablePartition;
import io.tierlog.broker.partition.ServedPartition;
import io.tierlog.common.LogPosition;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.replication.leader.Leadership;
import io.tierlog.storage.TailRange;
import java.util.List;
import java.util.function.LongToIntFunction;
import org.apache.kafka.common.protocol.Errors;

/** Decides what a fetch returns for one partition. It changes no state, and starts no I/O. */
final class FetchPlanner {
    private static final int NO_REPLICA = -1;

    private FetchPlanner() {}

    /** {@code getTailLimitBytes} returns how many bytes the fetch may take from the tail cache at an offset. */
    static FetchPlan planFetch(
            ServedPartition partition,
            MetadataImage image,
            FetchPosition position,
            ReadSession.FetchOptions options,
            LongToIntFunction getTailLimitBytes) {
        try {
            checkRole(partition, position, options);
            return planPosition(partition, image, position, options, getTailLimitBytes);
        } catch (RequestException e) {
            return new FetchPlan.Refuse(e.getError());
        }
    }

    private static void checkRole(ServedPartition partition, FetchPosition position, ReadSession.FetchOptions options) {
        if (partition.getTopic().isDeleted()) {
            throw new RequestException(
                    Errors.UNKNOWN_TOPIC_OR_PARTITION, "The topic of %s is deleted".formatted(partition));
        }
        if (hasRack(options) && partition.isReadableFollower()) {
            partition.checkLeaderEpoch(position.leaderEpoch());
        } else {
            partition.checkLeader(position.leaderEpoch());
        }
    }

    private static FetchPlan planPosition(
            ServedPartition partition,
            MetadataImage image,
            FetchPosition position,
            ReadSession.FetchOptions options,
            LongToIntFunction getTailLimitBytes) {
        Leadership leadership = partition.getLeadership();
        if (leadership != null && !leadership.isEpochMarkerCommitted() && leadership.hasMinimumIsr()) {
            // The high watermark may be lower than the previous leader's until the epoch marker commits.
            return new FetchPlan.AwaitLeadership();
        }
        RemoteLog remoteLog = partition.getRemoteLog();
        long ownOffset = remoteLog.skipPredecessors(position.fetchOffset());
        if (ownOffset < remoteLog.logStartOffset()) {
            return planOffsetBelowLog(partition, ownOffset);
        }
        int leaderEpoch = partition.getState().leaderEpoch();
        ReadablePartition records = partition.getRecords();
        if (leadership != null && position.lastFetchedEpoch() >= 0 && position.lastFetchedEpoch() < leaderEpoch) {
            LogPosition epochEnd = ClientEpochs.findEpochEnd(records, leaderEpoch, position.lastFetchedEpoch());
            if (epochEnd.endOffset() < position.fetchOffset()) {
                // Until the epoch marker commits, a successor with a longer log may have committed these records.
                return leadership.isEpochMarkerCommitted()
                        ? new FetchPlan.Diverged(epochEnd)
                        : new FetchPlan.AwaitLeadership();
            }
        }
        long offset = remoteLog.skipGaps(position.fetchOffset());
        long limitOffset = records.getReadLimitOffset(options.readCommitted());
        if (offset >= limitOffset) {
            // The committed records stay readable, but only another leader can have later ones.
            partition.checkNotIsolated();
        }
        if (offset > records.getEndOffset()) {
            return new FetchPlan.ProveOutOfRange(
                    canConfirmLeadership(partition)
                            ? OutOfRangeProof.Evidence.LEADERSHIP
                            : OutOfRangeProof.Evidence.NONE);
        }
        int replicaId = leadership != null && hasRack(options) && options.allowRedirect()
                ? findPreferredReplica(partition, image, options.clientRack())
                : NO_REPLICA;
        if (replicaId != NO_REPLICA) {
            return new FetchPlan.Redirect(replicaId);
        }
        if (offset >= limitOffset) {
            boolean endsGap = offset == limitOffset
                    && offset > position.fetchOffset()
                    && !image.unpublishedGaps().containsKey(partition.getPartitionId());
            return endsGap ? new FetchPlan.SkipGap(offset) : new FetchPlan.AwaitRecords();
        }
        TailRange range = records.findTailRange(offset, getTailLimitBytes.applyAsInt(offset), options.readCommitted());
        return range == null
                ? new FetchPlan.ColdRead(offset, limitOffset)
                : new FetchPlan.TailRead(offset, range, range.getEndOffset() < limitOffset);
    }

    /** A removed offset is out of range for good. A hidden one may have been undeleted since this replica left the ISR. */
    private static FetchPlan planOffsetBelowLog(ServedPartition partition, long offset) {
        if (offset < partition.getRemoteLog().getRetainedStartOffset()) {
            return new FetchPlan.OutOfRange();
        }
        partition.checkNotIsolated();
        return new FetchPlan.ProveOutOfRange(
                canConfirmLeadership(partition) ? OutOfRangeProof.Evidence.LEADERSHIP : OutOfRangeProof.Evidence.IMAGE);
    }

    private static boolean canConfirmLeadership(ServedPartition partition) {
        Leadership leadership = partition.getLeadership();
        return leadership != null && leadership.hasMinimumIsr();
    }

    private static boolean hasRack(ReadSession.FetchOptions options) {
        return options.allowFollower() && !options.clientRack().isEmpty();
    }

    /** Returns an in-sync follower in the client's rack, unless the leader is there, or {@link #NO_REPLICA}. */
    private static int findPreferredReplica(ServedPartition partition, MetadataImage image, String clientRack) {
        List<Integer> brokersInRack = partition.getState().isr().stream()
                .filter(brokerId -> {
                    BrokerRegistration broker = image.getBroker(brokerId);
                    return broker != null
                            && broker.status() == BrokerRegistration.Status.ACTIVE
                            && clientRack.equals(broker.rack());
                })
                .toList();
        return brokersInRack.isEmpty()
                        || brokersInRack.contains(partition.getState().leaderId())
                ? NO_REPLICA
                : brokersInRack.getFirst();
    }
}
