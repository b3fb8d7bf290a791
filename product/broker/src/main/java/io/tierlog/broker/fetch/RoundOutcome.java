package io.tierlog.broker.fetch;

/** What the partitions of a round imply for the end of their fetch. Of several outcomes, the last in this order counts. */
enum RoundOutcome {
    /** The round has found all readable records. The fetch waits for {@code minBytes}. */
    CAUGHT_UP,
    /** More records are readable than the round has taken, so any records end the fetch. */
    BACKLOGGED,
    /** As {@link #BACKLOGGED}, and some wait for a cold read or for memory. A fetch without records may outlast its timeout. */
    LOADING,
    /** The client must act on a result, which ends the fetch at once. */
    ACTION_REQUIRED,
    /** A cold read is pending whose last result expired between two fetches, so the fetch waits even if it has other records. */
    REPEATING_READ,
    /** A cold result is ready whose memory other reads await, perhaps those of this fetch. So the fetch waits for none of them. */
    HOLDING_MEMORY,
    /** An {@link OutOfRangeProof} is pending, for which the fetch waits whatever else it has. */
    PROVING;

    RoundOutcome combineWith(RoundOutcome other) {
        return compareTo(other) >= 0 ? this : other;
    }

    /** Returns whether the next round would find records at once. */
    boolean hasBacklog() {
        return this == BACKLOGGED || this == LOADING || this == HOLDING_MEMORY;
    }
}
