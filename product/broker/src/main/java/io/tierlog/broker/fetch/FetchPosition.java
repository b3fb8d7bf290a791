package io.tierlog.broker.fetch;

/** A consumer's position in one partition. Epochs of -1 are not checked. */
record FetchPosition(long fetchOffset, int leaderEpoch, int lastFetchedEpoch, int maxBytes) {}
