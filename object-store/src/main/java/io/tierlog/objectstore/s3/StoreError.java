package io.tierlog.objectstore.s3;

import io.tierlog.objectstore.ObjectStoreException;

/** A failed object store call, for display to an operator; {@code timeMs} is wall-clock time since the Unix epoch. */
public record StoreError(long timeMs, ObjectStoreException.Reason reason, String message) {}
