package io.tierlog.systemtests.history.checker;

import io.tierlog.systemtests.history.event.Event;
import io.tierlog.systemtests.history.event.Event.Commit;
import io.tierlog.systemtests.history.event.Event.CommitFetch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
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

    /** When a commit can have been lost. With {@code remote.ack.enable}, old disks lose an unacknowledged one without a gap. */
    private final NavigableSet<Long> lossTimesNanos;

    /** For each group, the ends of its acknowledged commits by their starts. */
    private final Map<String, NavigableMap<Long, Long>> acknowledgementsByGroup = new HashMap<>();

    private record Register(String group, int partition) {}

    /** The commit that started at {@code commitStartNanos} was in force at some time between the other two. */
    private record Application(long commitStartNanos, long startNanos, long endNanos) {}

    CommitCheck(HistoryIndex index, CheckReport report) {
        this.index = index;
        this.report = report;
        lossTimesNanos = index.remoteAckOnly ? index.diskLossTimesNanos : index.commitLossTimesNanos;
        for (Commit commit : index.commits) {
            if (commit.failure() == null) {
                acknowledgementsByGroup
                        .computeIfAbsent(commit.group(), _ -> new TreeMap<>())
                        .put(commit.startNanos(), commit.endNanos());
            }
        }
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
        List<Application> applications = new ArrayList<>();
        List<Application> storedApplications = new ArrayList<>();
        for (Commit commit : commits) {
            if (commit.failure() == null) {
                applications.add(new Application(commit.startNanos(), commit.startNanos(), commit.endNanos()));
                storedApplications.add(applications.getLast());
            }
        }
        for (CommitFetch fetch : fetches) {
            Commit commit = commitsById.get(fetch.commitId());
            if (commit != null) {
                long startNanos = Math.max(commit.startNanos(), fetch.startNanos());
                applications.add(new Application(commit.startNanos(), startNanos, fetch.endNanos()));
                // The group has one log, so the bucket has this commit once it has a later one of any partition.
                Map.Entry<Long, Long> next = acknowledgementsByGroup
                        .getOrDefault(fetch.group(), Collections.emptyNavigableMap())
                        .higherEntry(fetch.endNanos());
                if (next != null && findLossBefore(next.getValue()) < startNanos) {
                    storedApplications.add(new Application(commit.startNanos(), startNanos, next.getValue()));
                }
            }
        }
        LowerBound storedStartNanos = createStartBound(index.remoteAckOnly ? storedApplications : List.of());
        Map<Long, LowerBound> appliedStartNanosByLoss = applications.stream()
                .collect(Collectors.groupingBy(
                        application -> findLossBefore(application.startNanos()),
                        Collectors.collectingAndThen(Collectors.toList(), CommitCheck::createStartBound)));
        for (CommitFetch fetch : fetches) {
            Commit commit = commitsById.get(fetch.commitId());
            boolean wasSent = commit == null
                    ? fetch.offset() == Event.NONE
                    : commit.offset() == fetch.offset() && commit.startNanos() < fetch.endNanos();
            long overwriteNanos = Math.max(
                    storedStartNanos.getValueBefore(fetch.startNanos()),
                    appliedStartNanosByLoss
                            .getOrDefault(findLossBefore(fetch.endNanos()), new LowerBound())
                            .getValueBefore(fetch.startNanos()));
            if (!wasSent) {
                reportFetch(ViolationKind.UNSENT_COMMIT, fetch, commit);
            } else if (getLatestEffectNanos(commit) < overwriteNanos) {
                reportFetch(ViolationKind.LOST_COMMIT, fetch, commit);
            }
        }
    }

    /** Returns, for each time, the latest start of a commit that was known to be applied. */
    private static LowerBound createStartBound(List<Application> applications) {
        LowerBound startNanos = new LowerBound();
        applications.stream()
                .sorted(Comparator.comparingLong(Application::endNanos))
                .forEach(application ->
                        startNanos.addObservation(application.endNanos(), application.commitStartNanos()));
        return startNanos;
    }

    private long findLossBefore(long timeNanos) {
        return Objects.requireNonNullElse(lossTimesNanos.lower(timeNanos), -1L);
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
