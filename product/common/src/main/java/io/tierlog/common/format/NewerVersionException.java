package io.tierlog.common.format;

import java.io.IOException;

/** Intact data has a format version that this release cannot read. It must not be treated as damage or replaced. */
public final class NewerVersionException extends IOException {
    private static final long serialVersionUID = 1;

    public NewerVersionException(String description, int version, int supportedVersion) {
        super("%s has format version=%d, but this release supports versions up to %d; upgrade Tierlog to read it"
                .formatted(description, version, supportedVersion));
    }
}
