package io.tierlog.storage;

/** The record that a timestamp look-up found. */
public record TimestampMatch(long offset, long timestamp, int leaderEpoch) {}
