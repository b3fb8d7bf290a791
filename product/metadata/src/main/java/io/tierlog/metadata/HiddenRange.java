package io.tierlog.metadata;

/**
 * Records that a DeleteRecords request or a lowered retention has hidden, and that an undelete can make visible again. The
 * range ends where the partition's next one starts, and the last one at the log start offset.
 *
 * @param hideTimeMs the cluster time at which its first record was hidden
 * @param purgeTimeMs the cluster time from which its records may be removed
 */
public record HiddenRange(long startOffset, long hideTimeMs, long purgeTimeMs) {}
