package io.tierlog.coordinator.participant;

/** The position of a transaction's first batch in one partition. No other transaction has the same, on any replica. */
public record FirstWrite(int leaderEpoch, long offset) {}
