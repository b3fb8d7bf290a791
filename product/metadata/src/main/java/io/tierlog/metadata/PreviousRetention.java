package io.tierlog.metadata;

/**
 * The limits that a topic had before its retention was lowered. Until the cluster time {@code purgeTimeMs}, records that only
 * the lower limits expire are hidden instead of removed.
 */
public record PreviousRetention(RetentionLimits limits, long purgeTimeMs) {}
