package io.tierlog.metadata.decision;

import static io.tierlog.metadata.decision.BrokerIds.removeIds;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataImage.UnpublishedGap;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RestoreState;
import io.tierlog.metadata.TailRecovery;
import io.tierlog.metadata.TailStream;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.metadata.rpc.PartitionCopies;
import io.tierlog.metadata.rpc.PartitionCopies.LogCopy;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;

/**
 * Resumes a partition of which no log is proven complete, in three steps. The longest reported log is uploaded; the gap is
 * recorded after it; and once a snapshot with the gap is in the bucket, a leader is elected. A restore from any snapshot
 * therefore finds every gap that precedes a write.
 */
final class RecoveryDecisions {
    private final PendingEntry entry;
    private final Elections elections;
    private final CompletenessChecks checks;
    private final DetachedSegments detachedSegments;

    RecoveryDecisions(
            PendingEntry entry, Elections elections, CompletenessChecks checks, DetachedSegments detachedSegments) {
        this.detachedSegments = detachedSegments;
        this.entry = entry;
        this.elections = elections;
        this.checks = checks;
    }

    PartitionCopies describeCopies(PartitionId partitionId) {
        Partition partition = entry.requirePartition(partitionId);
        PartitionState state = partition.state();
        if (state.hasWritableLeader()) {
            throw new RequestException(
                    Errors.ELECTION_NOT_NEEDED,
                    "Partition %s needs no recovery: broker %d leads it".formatted(partitionId, state.leaderId()));
        }
        long remoteEndOffset = partition.remoteLog().endOffset();
        long committedEndOffset =
                Math.max(remoteEndOffset, checks.getCommittedLog(partitionId).endOffset());
        int uploadedEpoch = Math.max(
                entry.getImage().tail().findSealedEnd(partitionId).epoch(),
                DetachedSegments.findEndAboveDamage(partition.remoteLog()).epoch());
        int lastEpoch = entry.listReports(partitionId).stream()
                .mapToInt(report -> report.position().epoch())
                .reduce(uploadedEpoch, Math::max);
        List<LogCopy> copies = entry.listReports(partitionId).stream()
                .sorted(Comparator.comparing(ControllerRequest.ReportLog::brokerId, orderReplayers(partitionId, state)))
                .map(report -> describeLog(report, remoteEndOffset, lastEpoch))
                .toList();
        List<Integer> runningReplicas = entry.filterActiveBrokers(state.replicas());
        List<Integer> reporterIds = entry.filterActiveBrokers(Stream.concat(
                        state.replicas().stream(),
                        entry.getInputs().logReports().listPossibleHolders(partitionId).stream())
                .distinct()
                .toList());
        return new PartitionCopies(
                remoteEndOffset,
                DetachedSegments.findEndOffset(partition.remoteLog()),
                committedEndOffset,
                copies,
                removeIds(reporterIds, copies.stream().map(LogCopy::brokerId).toList()),
                removeIds(state.replicas(), runningReplicas),
                entry.getImage().tail().listSealedExtents(partitionId),
                DetachedSegments.listHoles(partition.remoteLog()),
                state.findUnreadableTail(),
                checks.mayLackLeader(partitionId, state));
    }

    /**
     * Orders the brokers with equal logs. A running recovery keeps its broker. Otherwise the replica that wrote the partition's latest tail
     * objects replays them, so that each stream is read by one broker, and all brokers read in parallel.
     */
    private Comparator<Integer> orderReplayers(PartitionId partitionId, PartitionState state) {
        TailRecovery recovery = state.recovery();
        TailStream stream = entry.getImage().tail().findLatestSealedStream(partitionId);
        return Comparator.comparing((Integer brokerId) -> recovery == null || brokerId != recovery.brokerId())
                .thenComparing(brokerId -> !state.replicas().contains(brokerId))
                .thenComparing(brokerId -> stream == null || brokerId != stream.brokerId())
                .thenComparingInt(state.replicas()::indexOf);
    }

    /** A log that lacks the {@code lastEpoch} of another one is known to have missed a leader, so only its proven records count. */
    private LogCopy describeLog(ControllerRequest.ReportLog report, long remoteEndOffset, int lastEpoch) {
        long endOffset =
                Math.max(remoteEndOffset, Math.min(report.recoverableEndOffset(), checks.findUsableEndOffset(report)));
        long provenEndOffset = Math.clamp(report.provenEndOffset(), remoteEndOffset, endOffset);
        return new LogCopy(
                report.brokerId(),
                report.position(),
                report.position().epoch() < lastEpoch ? provenEndOffset : endOffset,
                provenEndOffset);
    }

    OffsetRange recoverPartition(ControllerRequest.RecoverPartition request) {
        PartitionId partitionId = request.partitionId();
        Partition partition = entry.requirePartition(partitionId);
        UnpublishedGap unpublishedGap = entry.getImage().unpublishedGaps().get(partitionId);
        TailRecovery previousRecovery = partition.state().recovery();
        if (unpublishedGap != null && previousRecovery == null) {
            return unpublishedGap.offsets();
        }
        PartitionCopies copies =
                describeCopies(partitionId).selectRecords(request.provenOnly(), request.keepUnproven());
        requireLostTail(partitionId, partition.state(), copies);
        requireConfirmation(partitionId, request.abandonedBrokerIds());
        if (!new TailDecisions(entry).abandonStreams(partitionId)) {
            throw new RequestException(
                    Errors.REPLICA_NOT_AVAILABLE,
                    "Cannot recover partition %s yet: its tail in the bucket is not sealed; try again"
                            .formatted(partitionId));
        }
        RemoteLog log = partition.remoteLog();
        long uploadEndOffset = DetachedSegments.findUploadEndOffset(log, copies.findReplayEndOffset());
        // A link copies the lost records again, to their offsets.
        OffsetRange gap = entry.requireTopic(partitionId.topicId()).followsSource()
                ? new OffsetRange(copies.findGapStartOffset(), copies.findGapStartOffset())
                : OffsetReservations.planGap(log, copies.findGapStartOffset());
        int brokerId = copies.copies().getFirst().brokerId();
        if (uploadEndOffset == log.endOffset()) {
            continueRecovery(partitionId, brokerId, gap.endOffset());
            return gap;
        }
        if (detachedSegments.attachContiguousSegments(partitionId)) {
            // Objects hold only committed records, unlike a log, so each log must be compared with them first.
            entry.getInputs().logReports().dropReports(partitionId);
            throw new RequestException(
                    Errors.REPLICA_NOT_AVAILABLE,
                    "Cannot recover partition %s yet: uploaded segments were added to its history, and the brokers must report their logs again; try again"
                            .formatted(partitionId));
        }
        Long skippedOffset =
                request.skipUnreadable() && previousRecovery != null ? previousRecovery.unreadableOffset() : null;
        TailRecovery recovery = new TailRecovery(
                brokerId, new OffsetRange(uploadEndOffset, gap.endOffset()), skippedOffset, skippedOffset != null);
        if (!recovery.equals(previousRecovery) || !partition.state().isUploadingForRecovery(brokerId)) {
            startRecovery(partitionId, recovery);
        }
        return gap;
    }

    void shortenRecovery(ControllerRequest.ShortenRecovery request) {
        PartitionId partitionId = request.partitionId();
        Partition partition = entry.requireUploader(partitionId, request.leaderEpoch());
        TailRecovery recovery = partition.state().recovery();
        long endOffset = DetachedSegments.findUploadEndOffset(partition.remoteLog(), request.endOffset());
        if (recovery == null || endOffset >= recovery.gap().startOffset()) {
            return;
        }
        Long unreadableOffset = recovery.unreadableOffset();
        boolean isAllowed =
                recovery.skipsUnreadable() && unreadableOffset != null && request.endOffset() >= unreadableOffset;
        startRecovery(
                partitionId,
                new TailRecovery(
                        recovery.brokerId(),
                        isAllowed ? new OffsetRange(endOffset, recovery.gap().endOffset()) : recovery.gap(),
                        endOffset,
                        isAllowed));
        completeUpload(partitionId);
    }

    private void startRecovery(PartitionId partitionId, TailRecovery recovery) {
        PartitionChange change = new PartitionChange(partitionId, entry.requirePartition(partitionId));
        change.startRecovery(recovery);
        elections.completeChange(change);
    }

    /** Attaches the detached segments, and records the gap unless tail objects continue them, which {@code brokerId} replays first. */
    private void continueRecovery(PartitionId partitionId, int brokerId, long gapEndOffset) {
        long uploadedEndOffset = entry.requirePartition(partitionId).remoteLog().endOffset();
        detachedSegments.attachAllSegments(partitionId);
        long attachedEndOffset = entry.requirePartition(partitionId).remoteLog().endOffset();
        long replayEndOffset = entry.getImage().tail().findReplayEndOffset(partitionId, attachedEndOffset);
        if (uploadedEndOffset < attachedEndOffset && attachedEndOffset < replayEndOffset) {
            startRecovery(
                    partitionId,
                    new TailRecovery(brokerId, new OffsetRange(replayEndOffset, gapEndOffset), null, false));
        } else {
            recordGap(partitionId, gapEndOffset);
        }
    }

    /** Records the gap of a recovery in progress, if the remote chain has reached it. */
    void completeUpload(PartitionId partitionId) {
        Partition partition = entry.requirePartition(partitionId);
        TailRecovery recovery = partition.state().recovery();
        long remoteEndOffset = partition.remoteLog().endOffset();
        if (recovery != null && remoteEndOffset >= recovery.gap().startOffset()) {
            continueRecovery(partitionId, recovery.brokerId(), recovery.gap().endOffset());
        }
    }

    /** Refuses further partitions while a broker that has not registered since the restore may hold partitions with their ids. */
    void requireKnownPartitionCount(UUID topicId) {
        RestoreState restore = entry.getImage().restoreState();
        if (restore == null || !restore.mayLackPartition(topicId)) {
            return;
        }
        List<Integer> awaitedBrokerIds = checks.listAwaitedBrokers();
        if (!awaitedBrokerIds.isEmpty()) {
            throw new RequestException(
                    Errors.BROKER_NOT_AVAILABLE,
                    "Cannot add partitions yet: the brokers %s have not registered since the restore, and may hold partitions that its snapshot lacks. Start or unregister them"
                            .formatted(awaitedBrokerIds));
        }
    }

    /**
     * Starts the partitions from {@code firstIndex} on above a gap, if a restore may have missed earlier partitions with their
     * ids. Those had no uploaded segment, so their offsets began at the first offset.
     */
    void skipOffsetsOfLostPartitions(UUID topicId, int firstIndex) {
        RestoreState restore = entry.getImage().restoreState();
        List<Partition> partitions = entry.requireTopic(topicId).partitions();
        for (int index = firstIndex; restore != null && index < partitions.size(); index++) {
            if (restore.mayLackPartition(topicId)) {
                recordGap(
                        new PartitionId(topicId, index),
                        partitions.get(index).remoteLog().firstOffset() + PartitionState.OFFSET_CEILING_DISTANCE);
            }
        }
    }

    void confirmSnapshot(long snapshotIndex) {
        entry.getImage().unpublishedGaps().forEach((partitionId, gap) -> {
            if (gap.index() <= snapshotIndex) {
                entry.addRecord(new MetadataRecord.GapPublished(partitionId));
                elections.completeChange(new PartitionChange(partitionId, entry.requirePartition(partitionId)));
            }
        });
    }

    private void recordGap(PartitionId partitionId, long endOffset) {
        long startOffset = entry.requirePartition(partitionId).remoteLog().endOffset();
        if (!entry.requireTopic(partitionId.topicId()).followsSource()) {
            entry.addRecord(
                    new MetadataRecord.GapRecorded(partitionId, new OffsetRange(startOffset, endOffset), false));
            entry.addRecord(
                    new MetadataRecord.OffsetsReserved(partitionId, endOffset + RemoteLog.MIN_RESERVED_OFFSET_COUNT));
        }
        PartitionChange change = new PartitionChange(partitionId, entry.requirePartition(partitionId));
        change.abandonTail();
        elections.completeChange(change);
    }

    /**
     * A broker without a session may be cut off and still acknowledge writes. Each one counts, because a reassignment
     * removes a fenced replica from the partition's state.
     */
    private void requireConfirmation(PartitionId partitionId, List<Integer> abandonedBrokerIds) {
        MetadataImage image = entry.getImage();
        List<Integer> absentBrokerIds = image.brokers().keySet().stream()
                .filter(brokerId -> !image.isBrokerActive(brokerId))
                .toList();
        if (!abandonedBrokerIds.containsAll(absentBrokerIds)) {
            throw new RequestException(
                    Errors.BROKER_NOT_AVAILABLE,
                    "Cannot recover partition %s: the brokers %s are unreachable, but not proven to be stopped. They may hold its records, and may still acknowledge writes, which no consumer would then receive. Start or reconnect them; or make sure that they are stopped, and add --without-brokers %s"
                            .formatted(
                                    partitionId,
                                    absentBrokerIds,
                                    absentBrokerIds.stream()
                                            .map(String::valueOf)
                                            .collect(Collectors.joining(","))));
        }
    }

    private void requireLostTail(PartitionId partitionId, PartitionState state, PartitionCopies copies) {
        if (state.fullyUploaded()) {
            throw new RequestException(
                    Errors.ELECTION_NOT_NEEDED,
                    "Partition %s is fully uploaded and resumes without loss on any running broker of %s"
                            .formatted(partitionId, state.replicas()));
        }
        List<Integer> runningReplicas = entry.filterActiveBrokers(state.eligibleReplicas());
        if (!state.readOnly() && !runningReplicas.isEmpty()) {
            throw new RequestException(
                    Errors.ELECTION_NOT_NEEDED,
                    "Partition %s resumes without a gap when the stopped brokers have reported their logs (eligible replicas %s, of which %s run). If they stay down it becomes read-only, and can then be recovered"
                            .formatted(partitionId, state.eligibleReplicas(), runningReplicas));
        }
        if (entry.filterActiveBrokers(state.replicas()).isEmpty()) {
            throw new RequestException(
                    Errors.BROKER_NOT_AVAILABLE,
                    "Cannot recover partition %s: none of the brokers %s is running; start one, or reassign the partition"
                            .formatted(partitionId, state.replicas()));
        }
        if (!copies.pendingBrokerIds().isEmpty()) {
            throw new RequestException(
                    Errors.REPLICA_NOT_AVAILABLE,
                    "Cannot recover partition %s yet: the running brokers %s have not reported their logs; try again"
                            .formatted(partitionId, copies.pendingBrokerIds()));
        }
    }
}
