package io.tierlog.simulatedio;

/** What happens to one call to the {@link SimulatedObjectStore}. */
public enum StoreFault {
    NONE,
    /** Fails without effect. */
    UNAVAILABLE,
    /** Fails without effect. */
    THROTTLED,
    /** Fails without effect. */
    ACCESS_DENIED,
    /** Times out without effect. */
    HANG,
    /** Times out, and takes effect some time after that. */
    APPLY_LATE,
    /** Succeeds up to one second late, so that later calls overtake it. */
    DELAY,
    /** Takes effect, and then fails. */
    LOSE_RESPONSE,
    /** A GET succeeds with one wrong byte. Other calls are not affected. */
    CORRUPT_RESPONSE,
    /** A GET fails after a part of the response. Other calls are not affected. */
    TRUNCATE_RESPONSE,
    /** Fails without effect, as if the object did not exist. */
    NOT_FOUND
}
