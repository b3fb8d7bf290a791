package io.tierlog.controller.raft;

import io.tierlog.metadata.MetadataPosition;
import java.util.List;

/**
 * Keeps a controller that may have started from an old copy of its disk from contradicting the votes and the
 * acknowledgements that it has forgotten. Thread-safe.
 *
 * <p>Every majority that included this controller also included a member that has reported since this start. So no
 * forgotten vote has a term above the highest reported term, and no forgotten committed entry lies beyond the newest
 * reported log.
 */
final class VoteGate {
    private boolean open;
    private long termBound;
    private MetadataPosition logBound = MetadataPosition.NONE;

    /** Returns the report with the newest log; {@code ownReport} wins a tie. */
    static MemberReport findNewestReport(MemberReport ownReport, List<MemberReport> otherReports) {
        MemberReport newest = ownReport;
        for (MemberReport report : otherReports) {
            if (MemberReport.LOG_ORDER.compare(report.lastEntry(), newest.lastEntry()) > 0) {
                newest = report;
            }
        }
        return newest;
    }

    /** Returns whether the reports intersect every majority that this controller can have been part of. */
    static boolean areReportsSufficient(MemberReport ownReport, List<MemberReport> otherReports) {
        MemberReport newest = findNewestReport(ownReport, otherReports);
        return newest.hasVoter(ownReport.peerId())
                && intersectsEveryMajority(newest.members(), ownReport.nodeId(), otherReports)
                && intersectsEveryMajority(newest.previousMembers(), ownReport.nodeId(), otherReports);
    }

    /**
     * Returns whether a voter that has not reported may be a leader. That leader still counts this controller's forgotten
     * acknowledgements, and could commit an entry that no report has.
     */
    static boolean mayHaveUnreportedLeader(MemberReport ownReport, List<MemberReport> otherReports) {
        long highestTerm = findHighestTerm(otherReports);
        return otherReports.stream()
                        .noneMatch(report -> report.role() == MemberReport.Role.LEADER && report.term() == highestTerm)
                && findNewestReport(ownReport, otherReports).getVoters().stream()
                        .map(QuorumMember::getNodeId)
                        .anyMatch(nodeId -> nodeId != ownReport.nodeId()
                                && otherReports.stream().noneMatch(report -> report.nodeId() == nodeId));
    }

    /**
     * Returns whether a controller that needs no other vote may elect itself. No entry commits without it, so a committed
     * entry or a term that it lacks proves that its disk is an old copy.
     */
    static boolean allowsSelfElection(MemberReport ownReport, List<MemberReport> otherReports) {
        return otherReports.stream()
                .allMatch(report -> report.role() != MemberReport.Role.LEADER
                        && report.commitIndex() <= ownReport.lastEntry().index()
                        && report.lastEntry().term() <= ownReport.term());
    }

    static long findHighestTerm(List<MemberReport> reports) {
        return reports.stream().mapToLong(MemberReport::term).max().orElse(0);
    }

    private static boolean intersectsEveryMajority(
            List<QuorumMember> voters, int ownNodeId, List<MemberReport> reports) {
        List<Integer> unreportedIds = voters.stream()
                .map(QuorumMember::getNodeId)
                .filter(nodeId -> reports.stream().noneMatch(report -> report.nodeId() == nodeId))
                .toList();
        return unreportedIds.stream().allMatch(nodeId -> nodeId == ownNodeId)
                || unreportedIds.size() <= voters.size() / 2;
    }

    /**
     * Opens the gate with the bounds of {@code otherReports}. On an open gate it only lowers the log bound, because the
     * newest log of the first sample may have been uncommitted and may no longer exist.
     */
    synchronized void applyReports(List<MemberReport> otherReports) {
        MetadataPosition newestEntry = otherReports.stream()
                // The old voters hold whatever it has that is committed, and may not know it as a candidate.
                .filter(report -> !report.isBeingAdded())
                .map(MemberReport::lastEntry)
                .max(MemberReport.LOG_ORDER)
                .orElse(MetadataPosition.NONE);
        if (!open) {
            open = true;
            raiseTermBound(findHighestTerm(otherReports));
            logBound = newestEntry;
        } else if (!isRecentEnough(newestEntry)) {
            logBound = newestEntry;
        }
    }

    /** Makes this controller refuse the leaders of all terms below {@code term}. */
    synchronized void raiseTermBound(long term) {
        termBound = Math.max(termBound, term);
    }

    /** Removes the log bound once the local log has reached it; from then on Raft's own comparison is sufficient. */
    synchronized void applyOwnLastEntry(MetadataPosition lastEntry) {
        if (isRecentEnough(lastEntry)) {
            logBound = MetadataPosition.NONE;
        }
    }

    synchronized boolean isOpen() {
        return open;
    }

    synchronized boolean hasLogBound() {
        return !logBound.equals(MetadataPosition.NONE);
    }

    /** Returns the lowest term of a leader that this controller may follow. */
    synchronized long getTermBound() {
        return termBound;
    }

    /** Returns whether this controller may vote for a candidate, itself included, in {@code electionTerm}. */
    synchronized boolean allowsVote(long electionTerm, MetadataPosition candidateLastEntry) {
        return open && electionTerm > termBound && isRecentEnough(candidateLastEntry);
    }

    private boolean isRecentEnough(MetadataPosition lastEntry) {
        return MemberReport.LOG_ORDER.compare(lastEntry, logBound) >= 0;
    }
}
