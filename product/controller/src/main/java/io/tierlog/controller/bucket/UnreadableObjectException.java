package io.tierlog.controller.bucket;

import java.io.IOException;

/** A listed object cannot be read, and may hold the last copy of records. Only the operator gives it up. */
final class UnreadableObjectException extends IOException {
    private static final long serialVersionUID = 1;

    UnreadableObjectException(String key, Throwable cause) {
        super(
                "key=%s is unreadable, and may hold acknowledged records (%s). Repair the store or put the original back; to give its records up, move the object out of the bucket"
                        .formatted(key, cause.getMessage()),
                cause);
    }
}
