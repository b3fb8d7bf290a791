package io.tierlog.broker.fetch;

/** How much of its time a fetch has used. */
enum FetchPhase {
    /** {@code maxWaitMs} has not passed. */
    WAITING,
    /** The fetch waits only for a cold read, memory or a proof. */
    GRACE_PERIOD,
    EXPIRED;

    /** Returns whether a round with {@code outcome} that has found {@code recordBytes} ends the fetch. */
    boolean endsFetch(RoundOutcome outcome, long recordBytes, int minBytes) {
        return switch (outcome) {
            case CAUGHT_UP -> this != WAITING || recordBytes >= Math.max(minBytes, 1);
            case BACKLOGGED -> this != WAITING || recordBytes > 0;
            case LOADING, HOLDING_MEMORY -> this == EXPIRED || recordBytes > 0;
            case ACTION_REQUIRED -> true;
            case REPEATING_READ, PROVING -> this == EXPIRED;
        };
    }
}
