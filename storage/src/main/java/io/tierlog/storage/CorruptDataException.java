package io.tierlog.storage;

import java.io.IOException;

/** Bytes from a disk, a peer or the store that fail their checksum, offset or format check. */
public final class CorruptDataException extends IOException {
    private static final long serialVersionUID = 1;

    public CorruptDataException(String message) {
        super(message);
    }
}
