package io.tierlog.systemtests.history.checker;

import io.tierlog.systemtests.history.event.Event;
import io.tierlog.systemtests.history.event.Event.Commit;
import io.tierlog.systemtests.history.event.Event.CommitFetch;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Checks that each committed offset of a group is a register with one writer: a fetch never returns an overwritten
 * commit, and a member cannot commit once the partition has moved to another.
 */
final class CommitCheck {
    private final HistoryIndex index;
    private final CheckReport report;

    private record Register(String group, int partition) {}

    CommitCheck(HistoryIndex index, CheckReport report) {
        this.index = index;
        this.report = report;
    }

    void checkCommits() {
        Map<Register, List<Commit>> commits = index.commits.stream()
                .collect(Collectors.groupingBy(commit -> new Register(commit.group(), commit.partition())));
        index.answeredCommitFetches.stream()
                .collect(Collectors.groupingBy(fetch -> new Register(fetch.group(), fetch.partition())))
                .forEach((register, fetches) -> checkRegister(commits.getOrDefault(register, List.of()), fetches));
        commits.values().forEach(this::checkOwnership);
        report.addCount(
                HistoryChecker.COMMITS,
                index.commits.stream()
                        .filter(commit -> commit.failure() == null)
                        .count());
        report.addCount("committed-offset answers", index.answeredCommitFetches.size());
    }

    /** Only an acknowledged commit confirms an assignment, since a member may receive one that is already obsolete. */
    private void checkOwnership(List<Commit> commits) {
        List<Commit> acknowledgedCommits =
                commits.stream().filter(commit -> commit.failure() == null).toList();
        NavigableSet<Long> assignmentTimesNanos = acknowledgedCommits.stream()
                .map(Commit::assignmentNanos)
                .collect(Collectors.toCollection(TreeSet::new));
        report.addCount(HistoryChecker.ASSIGNMENTS, assignmentTimesNanos.size());
        for (Commit commit : acknowledgedCommits) {
            Long nextAssignmentNanos = assignmentTimesNanos.higher(commit.assignmentNanos());
            if (nextAssignmentNanos != null && nextAssignmentNanos < commit.startNanos()) {
                report.addViolation(
                        ViolationKind.COMMIT_BY_REPLACED_MEMBER,
                        commit.endNanos(),
                        "%s: %s started after another member's assignmentNanos=%d"
                                .formatted(
                                        index.partitions.get(commit.partition()).partition,
                                        commit,
                                        nextAssignmentNanos));
            }
        }
    }

    private void checkRegister(List<Commit> commits, List<CommitFetch> fetches) {
        Map<Long, Commit> commitsById = commits.stream().collect(Collectors.toMap(Commit::commitId, commit -> commit));
        // For each time, the latest start of a commit that was known to be applied: acknowledged, or already fetched.
        NavigableMap<Long, Long> applications = new TreeMap<>();
        for (Commit commit : commits) {
            if (commit.failure() == null) {
                applications.merge(commit.endNanos(), commit.startNanos(), Math::max);
            }
        }
        LowerBound durableStartNanos = new LowerBound();
        if (index.remoteAckOnly) {
            applications.forEach(durableStartNanos::addObservation);
        }
        for (CommitFetch fetch : fetches) {
            Commit commit = commitsById.get(fetch.commitId());
            if (commit != null) {
                applications.merge(fetch.endNanos(), commit.startNanos(), Math::max);
            }
        }
        LowerBound appliedStartNanos = new LowerBound();
        applications.forEach(appliedStartNanos::addObservation);
        // With remote.ack.enable, old disks can lose a commit that was fetched but never acknowledged, and no gap shows
        // it.
        NavigableSet<Long> lossTimesNanos = index.remoteAckOnly ? index.diskLossTimesNanos : index.commitLossTimesNanos;

        for (CommitFetch fetch : fetches) {
            Commit commit = commitsById.get(fetch.commitId());
            boolean wasSent = commit == null
                    ? fetch.offset() == Event.NONE
                    : commit.offset() == fetch.offset() && commit.startNanos() < fetch.endNanos();
            long overwriteNanos = appliedStartNanos.getValueBefore(fetch.startNanos());
            if (!wasSent) {
                reportFetch(ViolationKind.UNSENT_COMMIT, fetch, commit);
            } else if (getLatestEffectNanos(commit) < durableStartNanos.getValueBefore(fetch.startNanos())
                    || (getLatestEffectNanos(commit) < overwriteNanos
                            && lossTimesNanos
                                    .subSet(overwriteNanos, Math.max(overwriteNanos, fetch.endNanos()))
                                    .isEmpty())) {
                reportFetch(ViolationKind.LOST_COMMIT, fetch, commit);
            }
        }
    }

    private long getLatestEffectNanos(@Nullable Commit commit) {
        if (commit == null) {
            return 0;
        }
        return index.mayBeInFlight(commit) ? Long.MAX_VALUE : commit.endNanos();
    }

    private void reportFetch(ViolationKind kind, CommitFetch fetch, @Nullable Commit commit) {
        report.addViolation(
                kind,
                fetch.endNanos(),
                "%s: %s returned %s".formatted(index.partitions.get(fetch.partition()).partition, fetch, commit));
    }
}
