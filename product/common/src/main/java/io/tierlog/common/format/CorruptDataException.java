package io.tierlog.common.format;

import java.io.IOException;

/** Stored bytes failed a checksum or a structural check. */
public final class CorruptDataException extends IOException {
    private static final long serialVersionUID = 1;

    public CorruptDataException(String message) {
        super(message);
    }
}
