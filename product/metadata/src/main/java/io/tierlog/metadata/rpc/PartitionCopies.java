package io.tierlog.metadata.rpc;

import io.tierlog.common.LogPosition;
import io.tierlog.metadata.TailExtent;
import java.util.Comparator;
import java.util.List;

/**
 * What the bucket and the running brokers hold of a partition without a writable leader. All end offsets are exclusive.
 *
 * @param objectEndOffset the end of the last object in the bucket, also of one that is not committed
 * @param committedEndOffset a lower bound of what was committed
 * @param copies the reported logs, the one that a recovery would keep first
 * @param pendingBrokerIds the running replicas that have not reported yet
 * @param unreachableBrokerIds the replicas whose brokers do not run
 * @param tailExtents what the tail objects hold, in the order of the start offsets
 */
public record PartitionCopies(
        long remoteEndOffset,
        long objectEndOffset,
        long committedEndOffset,
        List<LogCopy> copies,
        List<Integer> pendingBrokerIds,
        List<Integer> unreachableBrokerIds,
        List<TailExtent> tailExtents) {
    /** One broker's log; see {@link ControllerRequest.ReportLog}. */
    public record LogCopy(int brokerId, LogPosition position, long recoverableEndOffset, long provenEndOffset) {}

    /** Orders the copies by length. */
    public PartitionCopies {
        copies = copies.stream()
                .sorted(Comparator.comparingLong(LogCopy::recoverableEndOffset).reversed())
                .toList();
    }

    /** Returns the copies without the records that a later leader may have replaced. */
    public PartitionCopies withoutUnprovenRecords() {
        return new PartitionCopies(
                remoteEndOffset,
                objectEndOffset,
                committedEndOffset,
                copies.stream()
                        .map(copy -> new LogCopy(
                                copy.brokerId(), copy.position(), copy.provenEndOffset(), copy.provenEndOffset()))
                        .toList(),
                pendingBrokerIds,
                unreachableBrokerIds,
                tailExtents);
    }

    /** Returns the offset up to which the remote chain and the kept log are contiguous. */
    public long getRecoverableEndOffset() {
        return copies.isEmpty() ? remoteEndOffset : copies.getFirst().recoverableEndOffset();
    }

    /** Returns the offset up to which tail objects extend the kept log. */
    public long findReplayEndOffset() {
        return TailExtent.findContiguousEndOffset(tailExtents, getRecoverableEndOffset());
    }
}
