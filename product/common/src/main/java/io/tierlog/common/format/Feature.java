package io.tierlog.common.format;

import io.tierlog.common.RequestException;
import org.apache.kafka.common.protocol.Errors;

/** What the feature levels above the lowest supported one add. Nothing of a feature is stored before the cluster has its level. */
public enum Feature {
    /** Links to other clusters. */
    LINKS(5, "Links");

    private final int level;
    private final String displayName;

    Feature(int level, String displayName) {
        this.level = level;
        this.displayName = displayName;
    }

    public int getLevel() {
        return level;
    }

    /** {@code featureLevel} is that of the metadata image for stored data, and that of the connection for a message. */
    public boolean isEnabled(int featureLevel) {
        return featureLevel >= level;
    }

    /** Throws a {@link RequestException} that tells the operator how to enable this feature. */
    public void requireEnabled(int featureLevel) {
        if (!isEnabled(featureLevel)) {
            throw new RequestException(
                    Errors.UNSUPPORTED_VERSION,
                    "The feature '%s' needs featureLevel=%d, but the cluster has featureLevel=%d; upgrade every node, and then run 'tierlog upgrade finalize'"
                            .formatted(displayName, level, featureLevel));
        }
    }
}
