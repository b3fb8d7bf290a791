package io.tierlog.objectstore;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A failed {@link ObjectStore} call. */
public final class ObjectStoreException extends IOException {
    private static final long serialVersionUID = 1;

    /** The cause of a failure, as far as the store reported it. */
    public enum Reason {
        /** The key or the multipart upload does not exist. */
        NOT_FOUND,
        /** The bucket does not exist at this endpoint, which does not prove that any object is absent. */
        BUCKET_NOT_FOUND,
        /** The store reports that the object ends before the requested range does. */
        OBJECT_TOO_SHORT,
        ACCESS_DENIED,
        /** The store refused the request's signature, because this machine's clock differs too much from its own. */
        CLOCK_SKEWED,
        /** The store does not implement the operation, or one of its headers or parameters. */
        UNSUPPORTED,
        THROTTLED,
        TIMED_OUT,
        /** The call has no effect: the caller's circuit breaker rejected it, because the preceding calls failed. */
        NOT_SENT,
        /** Any other failure, including a truncated response. */
        UNAVAILABLE
    }

    private final Reason reason;

    public ObjectStoreException(Reason reason, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.reason = reason;
    }

    public static boolean hasReason(Throwable error, Reason reason) {
        return error instanceof ObjectStoreException failure && failure.reason == reason;
    }

    public Reason getReason() {
        return reason;
    }
}
