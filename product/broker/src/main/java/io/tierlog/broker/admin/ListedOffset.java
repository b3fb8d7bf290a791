package io.tierlog.broker.admin;

/** The answer to ListOffsets; each field is -1 if there is no such value. */
public record ListedOffset(long offset, long timestamp, int leaderEpoch) {}
