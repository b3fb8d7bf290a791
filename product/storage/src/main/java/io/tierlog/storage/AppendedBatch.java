package io.tierlog.storage;

/** Where a batch is in the log; {@code endOffset} is exclusive. */
public record AppendedBatch(long baseOffset, long endOffset, long maxTimestamp) {}
