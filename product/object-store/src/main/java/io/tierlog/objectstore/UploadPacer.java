package io.tierlog.objectstore;

/** Slows the body of an upload that must leave bandwidth to others. Thread-safe. */
public interface UploadPacer {
    UploadPacer NONE = _ -> 0;

    /** The timeout of an upload allows for this rate. */
    long MIN_BYTES_PER_SECOND = 256 << 10;

    /** A result of {@link #reserveBytes}: the call fails with {@link ObjectStoreException.Reason#NOT_SENT}. */
    long ABANDON = -1;

    /** Returns 0 if the next {@code sizeBytes} may be sent, {@link #ABANDON}, or the nanoseconds after which the store asks again. */
    long reserveBytes(int sizeBytes);
}
