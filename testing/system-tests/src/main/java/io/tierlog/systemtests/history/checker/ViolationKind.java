package io.tierlog.systemtests.history.checker;

/** The ways in which a history can break a promise. {@code journal/history-check.md} maps the promises to them. */
public enum ViolationKind {
    LOST_RECORD,
    MOVED_RECORD,
    REORDERED_RECORD,
    CONFLICTING_RECORDS,
    UNSENT_RECORD,
    CHANGED_RECORD,
    WRONG_LEADER_EPOCH,
    SKIPPED_OFFSET,
    LATEST_OFFSET_TOO_LOW,
    UNWRITTEN_OFFSET,
    EARLIEST_OFFSET_TOO_LOW,
    TIERED_OFFSET_TOO_LOW,
    EVICTION_BEFORE_UPLOAD,
    WRONG_TIMESTAMP_OFFSET,
    UNJUSTIFIED_DELETION,
    UNJUSTIFIED_OUT_OF_RANGE,
    NON_RETRIABLE_ERROR,
    LOST_COMMIT,
    UNSENT_COMMIT,
    COMMIT_BY_REPLACED_MEMBER,
    UNAUTHORIZED_ACCESS,
    NO_PROGRESS
}
