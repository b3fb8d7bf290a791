package io.tierlog.common;

/** One entry of a leader epoch history: the records of {@code epoch} begin at {@code startOffset}. */
public record EpochStart(int epoch, long startOffset) {}
