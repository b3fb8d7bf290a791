package io.tierlog.common.format;

import java.util.ResourceBundle;

/** A version of Tierlog, and the feature levels at which it can run. */
public record Release(String version, FeatureLevels levels) {
    /** The release of this process. */
    public static final Release CURRENT = new Release(
            ResourceBundle.getBundle("io.tierlog.common.release").getString("version"), FeatureLevels.SUPPORTED);
}
