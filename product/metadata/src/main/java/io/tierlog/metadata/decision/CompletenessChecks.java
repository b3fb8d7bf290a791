package io.tierlog.metadata.decision;

import io.tierlog.common.EpochStart;
import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.CommittedLog;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.ReplicaDirectory;
import io.tierlog.metadata.RestoreState;
import io.tierlog.metadata.TailStreams;
import io.tierlog.metadata.rpc.ControllerRequest.ReportLog;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Decides what the metadata proves about a reported log, and about the set of reports after a restore. */
final class CompletenessChecks {
    private final PendingEntry entry;

    CompletenessChecks(PendingEntry entry) {
        this.entry = entry;
    }

    /** Returns the latest report of a leader, which the metadata log may not have yet. */
    CommittedLog getCommittedLog(PartitionId partitionId) {
        return entry.getInputs().progress().getCommittedLog(entry.getImage(), partitionId);
    }

    /** Returns the end of a partition's records in the bucket, once the streams that may hold them are sealed. */
    LogPosition findStoredEnd(PartitionChange change) {
        RemoteLog remoteLog = change.getRemoteLog();
        TailStreams tail = entry.getImage().tail();
        return Stream.concat(
                        Stream.of(
                                tail.findSealedEnd(change.getPartitionId()),
                                entry.getInputs().progress().getStoredEnd(entry.getImage(), change.getPartitionId())),
                        remoteLog.detachedSegments().stream()
                                .filter(RemoteSegment::hasFooter)
                                .map(segment -> new LogPosition(segment.dataEpoch(), segment.endOffset())))
                .filter(end -> end.endOffset() > remoteLog.endOffset())
                .max(Comparator.naturalOrder())
                .orElse(remoteLog.getEndPosition());
    }

    /**
     * Returns whether the reported log has a later epoch where the bucket has acknowledged records. That epoch committed nothing there,
     * and a leader after it has committed the earlier records, so a later position does not prove that a log is complete.
     */
    boolean contradictsBucket(PartitionChange change, ReportLog report) {
        RemoteLog remoteLog = change.getRemoteLog();
        LogPosition storedEnd = findStoredEnd(change);
        // A gap or a placeholder at the end of the remote chain has no epoch of its own.
        boolean hasKnownEpoch = storedEnd.endOffset() > remoteLog.endOffset()
                || (remoteLog.findLastSegmentEndOffset() == remoteLog.endOffset()
                        && !remoteLog.segments().isEmpty()
                        && remoteLog.segments().getLast().hasFooter());
        return hasKnownEpoch
                && entry.getImage()
                        .hasRemoteAcknowledgements(
                                entry.requireTopic(change.getPartitionId().topicId()))
                && report.epochs().stream()
                        .anyMatch(start ->
                                start.epoch() > storedEnd.epoch() && start.startOffset() < storedEnd.endOffset());
    }

    /**
     * Returns the offset from which the reported log is no part of the history, because it has another record where the tail objects end. Only after a
     * restore does the metadata lack the epochs that show this.
     */
    long findUsableEndOffset(ReportLog report) {
        PartitionId partitionId = report.partitionId();
        LogPosition sealedEnd = entry.getImage().tail().findSealedEnd(partitionId);
        return report.provenEndOffset() != Long.MAX_VALUE
                        && sealedEnd.endOffset()
                                > entry.requirePartition(partitionId)
                                        .remoteLog()
                                        .endOffset()
                        && EpochStart.contradictsRecord(report.epochs(), sealedEnd)
                        && entry.getImage().hasRemoteAcknowledgements(entry.requireTopic(partitionId.topicId()))
                ? sealedEnd.endOffset()
                : Long.MAX_VALUE;
    }

    /** Returns whether the reported log is rolled back or has never caught up. */
    boolean lacksCommittedRecords(PartitionChange change, ReportLog report) {
        if (contradictsBucket(change, report)) {
            return true;
        }
        LogPosition position = report.position();
        RemoteLog remoteLog = change.getRemoteLog();
        LogPosition remoteEnd = remoteLog.getEndPosition();
        LogPosition committedEnd = getCommittedLog(change.getPartitionId()).getEndPosition();
        if (Stream.of(
                        committedEnd,
                        entry.getImage().tail().findSealedEnd(change.getPartitionId()),
                        DetachedSegments.findEndAboveDamage(remoteLog))
                .anyMatch(end -> end.endOffset() > remoteEnd.endOffset() && position.compareTo(end) < 0)) {
            return true;
        }
        int resetEpoch = change.getState().resetEpoch();
        if (position.epoch() < resetEpoch) {
            // As the leader this replica would start at the remote end, which is right until a later record commits.
            return remoteEnd.epoch() >= resetEpoch || remoteLog.logStartOffset() > remoteEnd.endOffset();
        }
        return position.epoch() < remoteEnd.epoch()
                || position.endOffset() < Math.max(remoteEnd.endOffset(), remoteLog.logStartOffset());
    }

    /**
     * Returns whether no later assignment of the previous generation can hold records that {@code reporterIds} lack. A
     * leader stores an assignment before a new replica joins its ISR, and a replica before it acknowledges a record. Each
     * replica must report, because any one may have formed an ISR with brokers that the snapshot lacks.
     */
    boolean excludesUnknownAssignment(PartitionState state, List<Integer> reporterIds) {
        return state.restoreReportCount() == 0 || reporterIds.containsAll(state.replicas());
    }

    /**
     * Returns whether a leader that the restored metadata lacks may have committed records that no running broker knows of. Its epoch
     * marker was then on {@code minIsrSize} disks, which a reassignment may have put on any broker. Old copies of disks and
     * unknown brokers cannot be counted, so with {@code remote.ack.enable}, whose acknowledged records the bucket proves, any count suffices.
     */
    boolean mayLackLeader(PartitionId partitionId, PartitionState state) {
        RestoreState restore = entry.getImage().restoreState();
        if (restore == null) {
            return false;
        }
        if (entry.requireTopic(partitionId.topicId()).config().remoteAckEnabled()) {
            return true;
        }
        List<ReplicaDirectory> missingDirectories = restore.listMissingDirectories();
        long missingCount = restore.directories().stream()
                .filter(directory -> missingDirectories.contains(directory)
                        || !entry.isRegisteredDirectory(directory)
                        || !entry.getImage().isBrokerActive(directory.brokerId()))
                .count();
        boolean precedesEarlierRestore = restore.earlierOrigins().stream()
                .anyMatch(origin -> origin.partitionId().equals(partitionId));
        return missingCount + (precedesEarlierRestore ? restore.earlierMissingCount() : 0) >= state.minIsrSize();
    }

    /** Returns whether the eligible replicas are too few for an election, even if every broker starts. */
    boolean hasTooFewCopies(PartitionState state) {
        List<Integer> eligibleReplicas = state.eligibleReplicas();
        return eligibleReplicas.size() < Math.max(1, state.restoreReportCount())
                || !excludesUnknownAssignment(state, eligibleReplicas);
    }

    /** Returns the brokers that have not registered since the restore, if the partition has had no election since. */
    List<Integer> listAwaitedBrokers(PartitionState state) {
        return state.restoreReportCount() == 0 ? List.of() : listAwaitedBrokers();
    }

    /** Returns the brokers that have not registered since the restore. */
    List<Integer> listAwaitedBrokers() {
        RestoreState restore = entry.getImage().restoreState();
        return restore == null
                ? List.of()
                : restore.directories().stream()
                        .map(ReplicaDirectory::brokerId)
                        .filter(this::isAwaited)
                        .toList();
    }

    private boolean isAwaited(int brokerId) {
        BrokerRegistration broker = entry.getImage().getBroker(brokerId);
        return broker != null && broker.awaitsRegistration();
    }
}
