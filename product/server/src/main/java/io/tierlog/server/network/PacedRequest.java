package io.tierlog.server.network;

/** What {@link ResponsePacer} reads of a request in flight. */
interface PacedRequest {
    boolean isComplete();

    /** Returns whether the response may be delayed. It can become false when the request completes. */
    boolean allowsPacing();

    long getStartNanos();
}
