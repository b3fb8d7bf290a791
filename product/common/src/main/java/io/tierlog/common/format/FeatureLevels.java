package io.tierlog.common.format;

/**
 * An inclusive range of feature levels. A level is one version of all formats and node protocols together. The metadata log
 * records the cluster's level, and a node writes a format only after that level includes it, so that nodes of two releases
 * can run together while both support the cluster's level.
 */
public record FeatureLevels(int minLevel, int maxLevel) {
    /** The level of release 0.1.0, whose data is migrated but whose node protocols are not supported. */
    public static final int FIRST_LEVEL = 1;

    /** The levels at which this release can run. */
    public static final FeatureLevels SUPPORTED = new FeatureLevels(4, 4);

    /** Decodes the result of {@link #encode}. */
    public static FeatureLevels decode(int encoded) {
        return new FeatureLevels(encoded >>> Short.SIZE, encoded & 0xFFFF);
    }

    /** Throws {@link IllegalArgumentException} if {@code level} is above those that this release supports. */
    public static void requireReadable(int level) {
        if (level > SUPPORTED.maxLevel) {
            throw new IllegalArgumentException(
                    "The cluster has featureLevel=%d, but this release supports the levels %s; upgrade Tierlog to read it"
                            .formatted(level, SUPPORTED));
        }
    }

    public int encode() {
        return minLevel << Short.SIZE | maxLevel;
    }

    public boolean overlaps(FeatureLevels other) {
        return Math.max(minLevel, other.minLevel) <= Math.min(maxLevel, other.maxLevel);
    }

    @Override
    public String toString() {
        return minLevel + " to " + maxLevel;
    }
}
