package io.tierlog.controller.raft;

import org.jspecify.annotations.Nullable;

/**
 * Detects a member that has stopped applying entries, whatever the cause. It counts samples, one per election timeout, so a
 * pause of the process does not count. Thread-safe.
 */
final class ProgressMonitor {
    /** 4.8 s by default, about when an append times out. */
    static final int STALL_SAMPLE_COUNT = 16;

    /** The time in which the other members elect a successor. */
    static final int ABSTENTION_SAMPLE_COUNT = 10;

    /** @param leaderCommitIndex the highest commit index that a leader has reported to this member */
    record Sample(
            boolean leader,
            long lastIndex,
            long syncedIndex,
            long commitIndex,
            long appliedIndex,
            long leaderCommitIndex) {
        boolean hasLocalBacklog() {
            return syncedIndex < lastIndex || appliedIndex < commitIndex;
        }
    }

    private Sample latest = new Sample(false, -1, -1, -1, -1, -1);

    // Each counts the consecutive samples in which its condition held and the applied index did not change.
    private int leaderStallCount;
    private int backlogCount;
    private int lagCount;

    private int remainingAbstentionCount;
    private boolean appendTimedOut;

    /** A leader that advances too slowly for its appends cannot keep a session, so it resigns at the next sample. */
    synchronized void recordAppendTimeout() {
        appendTimedOut = true;
    }

    /** Returns whether this member must give up its leadership. */
    synchronized boolean recordSample(Sample sample) {
        boolean unchanged = sample.appliedIndex() == latest.appliedIndex();
        latest = sample;
        leaderStallCount =
                unchanged && sample.leader() && sample.appliedIndex() < sample.lastIndex() ? leaderStallCount + 1 : 0;
        backlogCount = unchanged && sample.hasLocalBacklog() ? backlogCount + 1 : 0;
        lagCount = unchanged && sample.appliedIndex() < sample.leaderCommitIndex() ? lagCount + 1 : 0;
        remainingAbstentionCount = sample.hasLocalBacklog() ? Math.max(0, remainingAbstentionCount - 1) : 0;
        boolean tooSlow = appendTimedOut && sample.leader();
        appendTimedOut = false;
        if (leaderStallCount < STALL_SAMPLE_COUNT && !tooSlow) {
            return false;
        }
        leaderStallCount = 0;
        remainingAbstentionCount = sample.hasLocalBacklog() ? ABSTENTION_SAMPLE_COUNT : 0;
        return true;
    }

    /** Returns whether this member has just resigned for a stall of its own, and must not be a candidate. */
    synchronized boolean isAbstaining() {
        return remainingAbstentionCount > 0;
    }

    synchronized @Nullable String findStallReason() {
        if (backlogCount >= STALL_SAMPLE_COUNT) {
            return "it has stopped syncing or applying its metadata log at index=%d; its disk may be stalled"
                    .formatted(latest.appliedIndex());
        }
        return lagCount >= STALL_SAMPLE_COUNT
                ? "it stays at index=%d, although the leader has committed index=%d"
                        .formatted(latest.appliedIndex(), latest.leaderCommitIndex())
                : null;
    }
}
