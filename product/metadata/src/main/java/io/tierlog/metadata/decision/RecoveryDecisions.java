package io.tierlog.metadata.decision;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.MetadataImage.UnpublishedGap;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionState;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;

/**
 * Resumes a partition that has lost every copy of its tail, in two steps. The first records the gap; the second, once a
 * snapshot with the gap is in the bucket, elects. A restore from any snapshot therefore finds every gap that precedes a write.
 */
final class RecoveryDecisions {
    private final PendingEntry entry;
    private final Elections elections;

    RecoveryDecisions(PendingEntry entry, Elections elections) {
        this.entry = entry;
        this.elections = elections;
    }

    OffsetRange recoverPartition(PartitionId partitionId) {
        Partition partition = entry.requirePartition(partitionId);
        UnpublishedGap unpublishedGap = entry.getImage().unpublishedGaps().get(partitionId);
        if (unpublishedGap != null) {
            return unpublishedGap.offsets();
        }
        requireLostTail(partitionId, partition.state());
        long endOffset = partition.remoteLog().endOffset();
        OffsetRange gap = new OffsetRange(endOffset, Math.addExact(endOffset, PartitionState.OFFSET_CEILING_DISTANCE));
        entry.addRecord(new MetadataRecord.GapRecorded(partitionId, gap));
        PartitionChange change = new PartitionChange(partitionId, entry.requirePartition(partitionId));
        change.abandonTail();
        elections.completeChange(change);
        return gap;
    }

    void confirmSnapshot(long snapshotIndex) {
        entry.getImage().unpublishedGaps().forEach((partitionId, gap) -> {
            if (gap.index() <= snapshotIndex) {
                entry.addRecord(new MetadataRecord.GapPublished(partitionId));
                elections.completeChange(new PartitionChange(partitionId, entry.requirePartition(partitionId)));
            }
        });
    }

    private void requireLostTail(PartitionId partitionId, PartitionState state) {
        if (state.hasWritableLeader()) {
            throw new RequestException(
                    Errors.ELECTION_NOT_NEEDED,
                    "Partition %s needs no recovery: broker %d leads it".formatted(partitionId, state.leaderId()));
        }
        if (state.fullyUploaded()) {
            throw new RequestException(
                    Errors.ELECTION_NOT_NEEDED,
                    "Partition %s is fully uploaded and resumes without loss on any running broker of %s"
                            .formatted(partitionId, state.replicas()));
        }
        List<Integer> runningReplicas = entry.filterActiveBrokers(state.eligibleReplicas());
        if (!runningReplicas.isEmpty()) {
            throw new RequestException(
                    Errors.ELECTION_NOT_NEEDED,
                    "Recovery of partition %s would discard the records that the running brokers %s hold. It resumes when brokers %s have reported their logs; start a broker whose disk is lost with an empty data directory"
                            .formatted(partitionId, runningReplicas, state.eligibleReplicas()));
        }
        if (entry.filterActiveBrokers(state.replicas()).isEmpty()) {
            throw new RequestException(
                    Errors.BROKER_NOT_AVAILABLE,
                    "Cannot recover partition %s: none of the brokers %s is running; start one, or reassign the partition"
                            .formatted(partitionId, state.replicas()));
        }
    }
}
