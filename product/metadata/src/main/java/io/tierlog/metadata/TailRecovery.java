package io.tierlog.metadata;

import io.tierlog.common.OffsetRange;

/**
 * A recovery in progress: {@code brokerId}, as the read-only leader, uploads its log up to the start of {@code gap}. The
 * gap is recorded with the last segment.
 */
public record TailRecovery(int brokerId, OffsetRange gap) {}
