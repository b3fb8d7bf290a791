package io.tierlog.metadata;

/** The settings of a topic whose {@code cleanup.policy} includes {@code compact}. */
public record CompactionConfig(long deleteRetentionMs, long minLagMs, long maxLagMs, double minDirtyRatio) {}
