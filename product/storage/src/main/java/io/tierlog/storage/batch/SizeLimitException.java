package io.tierlog.storage.batch;

import java.io.IOException;

/** The records of a compressed batch exceed a limit. */
final class SizeLimitException extends IOException {
    private static final long serialVersionUID = 1;

    private final long limitBytes;

    SizeLimitException(long limitBytes) {
        super("The decompressed records exceed the limit of " + limitBytes + " bytes");
        this.limitBytes = limitBytes;
    }

    long getLimitBytes() {
        return limitBytes;
    }
}
