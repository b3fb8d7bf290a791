package io.tierlog.metadata.decision;

import static io.tierlog.metadata.PartitionState.NO_LEADER;
import static io.tierlog.metadata.decision.BrokerIds.concatenateLists;
import static io.tierlog.metadata.decision.BrokerIds.removeIds;

import io.tierlog.common.LogPosition;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.StoreAccess;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.ReplicaDirectory;
import io.tierlog.metadata.TailRecovery;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.metadata.rpc.ControllerRequest.ReportLog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Chooses leaders. Every change of a partition's state ends in {@link #completeChange}, so a partition is without a
 * writable leader only while no replica is known to hold every committed record.
 */
final class Elections {
    /** Two eligible replicas include one that is not rolled back, if at most one is. */
    private static final int REQUIRED_REPORT_COUNT = 2;

    private final PendingEntry entry;
    private final CompletenessChecks checks;
    /** Counted on first use, since most entries choose no leader. */
    private @Nullable Map<Integer, Integer> leaderCounts;

    Elections(PendingEntry entry, CompletenessChecks checks) {
        this.entry = entry;
        this.checks = checks;
    }

    /** Elects a leader if one is needed and possible, and records the change if there is any. */
    void completeChange(PartitionChange change) {
        if (!change.getState().hasWritableLeader()) {
            electLeader(change);
        }
        if (!change.getState().equals(change.getOriginalState())) {
            recordChange(change);
        }
    }

    /** As {@link #completeChange}, but raises the partition epoch even if nothing else has changed. */
    void completeChangeWithNewEpoch(PartitionChange change) {
        if (!change.getState().hasWritableLeader()) {
            electLeader(change);
        }
        recordChange(change);
    }

    void reportLog(ReportLog report) {
        Partition partition = entry.requireLeaderEpoch(report.partitionId(), report.leaderEpoch());
        entry.requireBrokerEpoch(report.brokerId(), report.brokerEpoch());
        if (!partition.state().hasWritableLeader()) {
            entry.getInputs().logReports().addReport(report);
            completeChange(new PartitionChange(report.partitionId(), partition));
        }
    }

    void retryElection(PartitionId partitionId) {
        Partition partition = entry.getImage().getPartition(partitionId);
        if (partition == null || partition.state().hasWritableLeader()) {
            entry.getInputs().logReports().removePartition(partitionId);
        } else {
            completeChange(new PartitionChange(partitionId, partition));
        }
    }

    void recordCommittedLogs(List<MetadataRecord.CommittedLogEntry> reports) {
        List<MetadataRecord.CommittedLogEntry> entries = new ArrayList<>();
        for (MetadataRecord.CommittedLogEntry report : reports) {
            Partition partition = entry.getImage().getPartition(report.partitionId());
            if (partition != null
                    && (report.log().epochs().isEmpty()
                            || partition.state().leaderEpoch() == report.log().getLastEpoch())) {
                entries.add(new MetadataRecord.CommittedLogEntry(
                        report.partitionId(),
                        checks.getCommittedLog(report.partitionId()).mergeReport(report.log())));
            }
        }
        if (!entries.isEmpty()) {
            entry.addRecord(new MetadataRecord.CommittedLogsAdvanced(entries));
        }
    }

    void resignLeadership(PartitionId partitionId, int leaderEpoch) {
        Partition partition = entry.requireWritableLeader(partitionId, leaderEpoch);
        PartitionState state = partition.state();
        List<Integer> candidates = state.isr().stream()
                .filter(brokerId -> brokerId != state.leaderId() && hasRecentHeartbeat(brokerId))
                .toList();
        if (candidates.isEmpty()) {
            throw new RequestException(
                    Errors.ELIGIBLE_LEADERS_NOT_AVAILABLE,
                    "No other member of isr=%s of partition %s has sent a heartbeat recently"
                            .formatted(state.isr(), partitionId));
        }
        moveLeadership(partitionId, partition, chooseLeader(state, candidates));
    }

    void releaseReadAhead(ControllerRequest.ReleaseReadAhead request) {
        for (ControllerRequest.StoredEnd storedEnd : request.storedEnds()) {
            Partition partition = entry.getImage().getPartition(storedEnd.partitionId());
            if (partition != null) {
                PartitionChange change = new PartitionChange(storedEnd.partitionId(), partition);
                change.releaseReadAhead(storedEnd.position());
                completeChange(change);
            }
        }
    }

    void withdrawReplica(ControllerRequest.WithdrawReplica request) {
        Partition partition = entry.requireWritableLeader(request.partitionId(), request.leaderEpoch());
        PartitionChange change = new PartitionChange(request.partitionId(), partition);
        change.removeBroker(request.brokerId(), this::hasRecentHeartbeat);
        change.removeEligibility(request.brokerId());
        completeChangeWithNewEpoch(change);
    }

    void electPreferredLeader(PartitionId partitionId) {
        Partition partition = entry.requirePartition(partitionId);
        PartitionState state = partition.state();
        int preferredId = state.replicas().getFirst();
        if (state.hasWritableLeader() && state.leaderId() == preferredId) {
            throw new RequestException(
                    Errors.ELECTION_NOT_NEEDED,
                    "Broker %d already leads partition %s".formatted(preferredId, partitionId));
        }
        if (!canTakeOver(state, preferredId)) {
            throw new RequestException(
                    Errors.PREFERRED_LEADER_NOT_AVAILABLE,
                    "The preferred leader %d of partition %s is demoted, cannot write to the store, or is not a responsive and reachable member of isr=%s"
                            .formatted(preferredId, partitionId, state.isr()));
        }
        moveLeadership(partitionId, partition, preferredId);
    }

    void replaceUnreachableLeaders() {
        entry.getImage().forEachPartition((partitionId, partition) -> {
            PartitionState state = partition.state();
            int followerCount = entry.filterActiveBrokers(state.replicas()).size() - 1;
            if (!state.hasWritableLeader() || countCutOffReplicas(state, state.leaderId()) < followerCount) {
                return;
            }
            List<Integer> completeReplicas = state.isr().size() > 1
                    ? state.isr()
                    : entry.filterActiveBrokers(removeIds(state.eligibleReplicas(), state.restartedReplicas()));
            List<Integer> candidates = completeReplicas.stream()
                    .filter(brokerId ->
                            hasRecentHeartbeat(brokerId) && countCutOffReplicas(state, brokerId) < followerCount)
                    .toList();
            if (candidates.isEmpty()) {
                return;
            }
            PartitionChange change = new PartitionChange(partitionId, partition);
            if (state.isr().size() == 1) {
                change.removeBroker(state.leaderId(), this::hasRecentHeartbeat);
            }
            change.electLeader(chooseLeader(state, candidates));
            recordChange(change);
        });
    }

    Set<Integer> replaceLeadersWithoutStore() {
        MetadataImage image = entry.getImage();
        Set<Integer> replacedIds = new TreeSet<>();
        image.forEachPartition((partitionId, partition) -> {
            PartitionState state = partition.state();
            if (!state.hasWritableLeader() || !lacksStore(state.leaderId())) {
                return;
            }
            List<Integer> candidates = state.isr().stream()
                    .filter(brokerId -> entry.getInputs().storeAccess().apply(brokerId) == StoreAccess.AVAILABLE
                            && countCutOffReplicas(state, brokerId) <= countCutOffReplicas(state, state.leaderId()))
                    .toList();
            if (!candidates.isEmpty() && image.hasRemoteAcknowledgements(entry.requireTopic(partitionId.topicId()))) {
                replacedIds.add(state.leaderId());
                moveLeadership(partitionId, partition, chooseLeader(state, candidates));
            }
        });
        return replacedIds;
    }

    void electWithoutUnavailableReplicas(IntPredicate isLongUnavailable) {
        entry.updatePartitionIndex().listWithoutWritableLeader().forEach(partitionId -> {
            Partition partition = entry.requirePartition(partitionId);
            PartitionState state = partition.state();
            List<Integer> missingReplicas = concatenateLists(
                    removeIds(state.eligibleReplicas(), entry.filterActiveBrokers(state.replicas())),
                    checks.listAwaitedBrokers(state));
            if (!missingReplicas.isEmpty() && missingReplicas.stream().allMatch(isLongUnavailable::test)) {
                PartitionChange change = new PartitionChange(partitionId, partition);
                electFromRemoteHistory(change);
                completeChange(change);
            }
        });
    }

    private void electLeader(PartitionChange change) {
        PartitionState state = change.getState();
        TailRecovery recovery = state.recovery();
        if (recovery != null) {
            electForRecovery(change, recovery);
            return;
        }
        List<Integer> candidates = state.isr();
        if (candidates.isEmpty()) {
            // A silent replica that is still running is elected when its report arrives.
            candidates =
                    entry.filterActiveBrokers(removeIds(state.eligibleReplicas(), state.restartedReplicas())).stream()
                            .filter(brokerId ->
                                    hasRecentHeartbeat(brokerId) || getCurrentReport(change, brokerId) != null)
                            .toList();
        }
        if (!candidates.isEmpty()) {
            change.electLeader(chooseLeader(state, candidates));
            return;
        }
        electFromReports(change);
        state = change.getState();
        if (!state.hasWritableLeader() && checks.hasTooFewCopies(state)) {
            electFromRemoteHistory(change);
        }
    }

    /** Returns the read-only leadership to the broker that a recovery has chosen, once it has reported its log again. */
    private void electForRecovery(PartitionChange change, TailRecovery recovery) {
        ReportLog report = getCurrentReport(change, recovery.brokerId());
        PartitionState state = change.getState();
        if (report != null
                && entry.getImage().tail().findReplayEndOffset(change.getPartitionId(), report.recoverableEndOffset())
                        >= recovery.gap().startOffset()
                && state.leaderId() != recovery.brokerId()
                && state.replicas().contains(recovery.brokerId())) {
            change.electReadOnlyLeader(recovery.brokerId());
        } else {
            electFromRemoteHistory(change);
        }
    }

    private void electFromReports(PartitionChange change) {
        if (entry.listReports(change.getPartitionId()).isEmpty() || !requestSealedTail(change)) {
            return;
        }
        List<ReportLog> reports = new ArrayList<>();
        PartitionState state = change.getState();
        for (int brokerId : state.replicas()) {
            ReportLog report = getCurrentReport(change, brokerId);
            // A withdrawn replica must not win with the damaged batches that it cannot replicate.
            if (report == null || (report.damaged() && !state.eligibleReplicas().contains(brokerId))) {
                continue;
            }
            // After a restore, a replica that was merely behind still counts among the required reports.
            if (state.restoreReportCount() == 0 && checks.lacksCommittedRecords(change, report)) {
                suspendEligibility(change, brokerId);
            } else {
                reports.add(report);
            }
        }
        List<Integer> eligibleReplicas = change.getState().eligibleReplicas();
        Predicate<ReportLog> isEligible = report -> eligibleReplicas.contains(report.brokerId());
        List<Integer> reporterIds =
                reports.stream().filter(isEligible).map(ReportLog::brokerId).toList();
        if (eligibleReplicas.isEmpty()
                || reporterIds.size()
                        < Math.max(state.restoreReportCount(), Math.min(REQUIRED_REPORT_COUNT, eligibleReplicas.size()))
                || !checks.excludesUnknownAssignment(state, reporterIds)) {
            return;
        }
        // Among equal positions an intact log wins, then an eligible replica, and then the first in the assignment.
        Comparator<ReportLog> ranking = Comparator.comparing(
                        (ReportLog report) -> !checks.contradictsBucket(change, report))
                .thenComparing(ReportLog::position)
                .thenComparing(report -> !report.damaged())
                .thenComparing(isEligible::test)
                .thenComparingInt(report -> -state.replicas().indexOf(report.brokerId()));
        ReportLog winner = Collections.max(reports, ranking);
        if (checks.lacksCommittedRecords(change, winner)
                || (state.restoreReportCount() > 0 && hasMovedAway(change, winner))) {
            eligibleReplicas.forEach(brokerId -> suspendEligibility(change, brokerId));
        } else {
            change.electLeader(winner.brokerId());
            if (entry.requireTopic(change.getPartitionId().topicId()).readsAheadOfBucket()) {
                if (!entry.requireTopic(change.getPartitionId().topicId()).followsSource()) {
                    change.skipReadAhead(checks.findStoredEnd(change));
                }
                // The winner's disk may have another history than the replicas that kept running.
                change.markAllRestarted();
            }
        }
    }

    /**
     * Requests the seals that an election from reports needs, and returns whether it may proceed. Every disk may be rolled back,
     * and the bucket then shows the commits that the metadata lacks.
     */
    private boolean requestSealedTail(PartitionChange change) {
        PartitionId partitionId = change.getPartitionId();
        TailDecisions tail = new TailDecisions(entry);
        boolean requiresStore = change.getState().restoreReportCount() > 0
                || entry.getImage().hasRemoteAcknowledgements(entry.requireTopic(partitionId.topicId()));
        return requiresStore ? tail.replaceStreams(partitionId) : tail.abandonEndedStreams(partitionId);
    }

    /** Returns whether the best log of a restored assignment is deleted, or is behind the log of an unassigned broker. */
    private boolean hasMovedAway(PartitionChange change, ReportLog winner) {
        return winner.position().epoch() == LogPosition.NO_EPOCH
                || entry.listReports(change.getPartitionId()).stream()
                        .anyMatch(report -> !change.getState().replicas().contains(report.brokerId())
                                && report.position().compareTo(winner.position()) > 0);
    }

    /** An old copy of a directory has the id of the current one, which may still return. */
    private void suspendEligibility(PartitionChange change, int brokerId) {
        change.suspendEligibility(
                new ReplicaDirectory(brokerId, entry.requireBroker(brokerId).directoryId()));
    }

    /** Returns the broker's report, if the broker is active and the report has the current leader and broker epochs. */
    private @Nullable ReportLog getCurrentReport(PartitionChange change, int brokerId) {
        ReportLog report = entry.getInputs().logReports().getReport(change.getPartitionId(), brokerId);
        return report != null
                        && report.leaderEpoch() == change.getState().leaderEpoch()
                        && entry.isActiveInEpoch(brokerId, report.brokerEpoch())
                ? report
                : null;
    }

    /** Resumes at the remote end offset if no committed record lies above it, and otherwise serves what is uploaded. */
    private void electFromRemoteHistory(PartitionChange change) {
        PartitionState state = change.getState();
        List<Integer> candidates = entry.filterActiveBrokers(state.replicas());
        if (candidates.isEmpty()) {
            return;
        }
        if (state.fullyUploaded() && !entry.getImage().unpublishedGaps().containsKey(change.getPartitionId())) {
            // The first in the assignment wins among equals, which spares a later move to the preferred leader.
            change.electLeaderWithReset(Collections.min(candidates, orderByHealth(state)));
        } else if (state.leaderId() == NO_LEADER) {
            change.electReadOnlyLeader(chooseLeader(state, candidates));
        }
    }

    /** Returns whether {@code brokerId} may replace a leader that is still working. */
    boolean canTakeOver(PartitionState state, int brokerId) {
        return state.leaderId() != brokerId
                && state.isr().contains(brokerId)
                && hasRecentHeartbeat(brokerId)
                && !isDemoted(brokerId)
                && (!lacksStore(brokerId) || lacksStore(state.leaderId()))
                && countCutOffReplicas(state, brokerId) <= countCutOffReplicas(state, state.leaderId());
    }

    boolean isDemoted(int brokerId) {
        return entry.requireBroker(brokerId).isDemoted();
    }

    private boolean lacksStore(int brokerId) {
        return entry.getInputs().storeAccess().apply(brokerId) == StoreAccess.FAILING;
    }

    private void moveLeadership(PartitionId partitionId, Partition partition, int leaderId) {
        PartitionChange change = new PartitionChange(partitionId, partition);
        change.electLeader(leaderId);
        recordChange(change);
    }

    /** Returns how many active replicas could not follow {@code leaderId}, because its replication port does not answer them. */
    private long countCutOffReplicas(PartitionState state, int leaderId) {
        return entry.filterActiveBrokers(state.replicas()).stream()
                .filter(brokerId -> entry.getInputs().cannotReach().test(brokerId, leaderId))
                .count();
    }

    /** Prefers the candidate with the fewest leaderships among the first of {@link #orderByHealth}. */
    int chooseLeader(PartitionState state, List<Integer> candidates) {
        return Collections.min(candidates, orderByHealth(state).thenComparingInt(this::getLeaderCount));
    }

    /** Prefers a responsive broker, then one that the most replicas can reach, one that does not lack the store, and one that is not demoted. */
    private Comparator<Integer> orderByHealth(PartitionState state) {
        return Comparator.comparing((Integer brokerId) -> !hasRecentHeartbeat(brokerId))
                .thenComparingLong(brokerId -> countCutOffReplicas(state, brokerId))
                .thenComparing(this::lacksStore)
                .thenComparing(this::isDemoted);
    }

    private int getLeaderCount(int brokerId) {
        if (leaderCounts == null) {
            leaderCounts = entry.updatePartitionIndex().copyLeaderCounts();
        }
        return leaderCounts.getOrDefault(brokerId, 0);
    }

    boolean hasRecentHeartbeat(int brokerId) {
        return entry.getInputs().hasRecentHeartbeat().test(brokerId);
    }

    private void recordChange(PartitionChange change) {
        PartitionState state = change.buildNextState();
        entry.addRecord(new MetadataRecord.PartitionChanged(change.getPartitionId(), state));
        if (state.hasWritableLeader()) {
            entry.getInputs().logReports().removePartition(change.getPartitionId());
        } else {
            entry.getInputs().progress().requireRecord(change.getPartitionId());
        }
        if (leaderCounts != null) {
            leaderCounts.merge(change.getOriginalState().leaderId(), -1, Integer::sum);
            leaderCounts.merge(state.leaderId(), 1, Integer::sum);
        }
    }
}
