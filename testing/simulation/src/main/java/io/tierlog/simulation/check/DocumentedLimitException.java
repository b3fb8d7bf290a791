package io.tierlog.simulation.check;

/**
 * Ends a seed that has reached a limit of {@code docs/guarantees.md}, beyond which lost offsets are used again and no
 * invariant can be checked. Such a seed is counted, and neither passes nor fails.
 */
public final class DocumentedLimitException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** The states in which the cluster cannot know that offsets were acknowledged. */
    public enum Limit {
        /** Recovery kept records that a later epoch had replaced, and that epoch's report and records are all lost. */
        UNREPORTED_EPOCH,
        /** A partition is created again of which no snapshot, no object and no disk has survived. */
        UNKNOWN_PARTITION
    }

    private final Limit limit;

    public DocumentedLimitException(Limit limit) {
        super("The seed has reached the documented limit " + limit);
        this.limit = limit;
    }

    public Limit getLimit() {
        return limit;
    }
}
