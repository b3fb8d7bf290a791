package io.tierlog.localstore.proxy;

/** What a {@link FaultRule} does to a request. */
public enum Fault {
    /** Delays the request by the rule's value, in milliseconds. */
    LATENCY,
    /** Limits all selected bodies together to the rule's value, in bytes per second. */
    BANDWIDTH_LIMIT,
    /** Limits the bodies of each selected request to the rule's value, in bytes per second. */
    CONNECTION_BANDWIDTH_LIMIT,
    /** Answers 503 SlowDown. */
    THROTTLE,
    /** Answers 500 InternalError. */
    SERVER_ERROR,
    /** Answers 403 AccessDenied. */
    ACCESS_DENIED,
    /** Answers 409 ConditionalRequestConflict. */
    CONFLICT,
    /** Answers 200 with an InternalError body, as CompleteMultipartUpload can. */
    ERROR_AFTER_SUCCESS_STATUS,
    /** Resets the connection without forwarding the request. On every request, this is a full outage. */
    RESET,
    /** Forwards the request, then resets the connection instead of returning the response. */
    LOSE_RESPONSE,
    /** Accepts the request, does not forward it and never answers. */
    STALL,
    /** Accepts the request and never answers; {@link FaultProxy#deliverHeldRequests} forwards it later. */
    HOLD,
    /** Inverts the byte in the middle of the response body. */
    CORRUPT_RESPONSE,
    /** Closes the connection in the middle of the response body. */
    TRUNCATE_RESPONSE;

    boolean isBandwidthLimit() {
        return this == BANDWIDTH_LIMIT || this == CONNECTION_BANDWIDTH_LIMIT;
    }
}
