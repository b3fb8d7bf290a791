package io.tierlog.common.format;

import java.util.OptionalInt;

/**
 * An inclusive range of feature levels. A level is one version of all formats and node protocols together. The metadata log
 * records the cluster's level, and a node writes a format only after that level includes it, so that nodes of two releases
 * can run together while both support the cluster's level. {@link Feature} declares what each level adds.
 */
public record FeatureLevels(int minLevel, int maxLevel) {
    /** The level of release 0.1.0, whose data is migrated but whose node protocols are not supported. */
    public static final int FIRST_LEVEL = 1;

    /** A system property for tests. It lowers the highest level, so that the process behaves like the previous release. */
    public static final String MAX_LEVEL_PROPERTY = "tierlog.test.max.feature.level";

    /** The levels at which this process can run. */
    public static final FeatureLevels SUPPORTED =
            new FeatureLevels(4, 5).limitTo(Integer.getInteger(MAX_LEVEL_PROPERTY, Integer.MAX_VALUE));

    /** Decodes the result of {@link #encode}. */
    public static FeatureLevels decode(int encoded) {
        return new FeatureLevels(encoded >>> Short.SIZE, encoded & 0xFFFF);
    }

    /** Throws {@link IllegalArgumentException} if {@code level} is above those that this release supports. */
    public static void requireReadable(int level) {
        if (level > SUPPORTED.maxLevel) {
            throw new IllegalArgumentException(SUPPORTED.describeMismatch(level));
        }
    }

    public int encode() {
        return minLevel << Short.SIZE | maxLevel;
    }

    public boolean containsLevel(int level) {
        return minLevel <= level && level <= maxLevel;
    }

    /** Returns the level of a connection between two nodes: the highest one that both support. */
    public OptionalInt negotiateLevel(FeatureLevels peerLevels) {
        int level = Math.min(maxLevel, peerLevels.maxLevel);
        return containsLevel(level) && peerLevels.containsLevel(level) ? OptionalInt.of(level) : OptionalInt.empty();
    }

    /** Returns this range without the levels above {@code level}. It keeps at least the lowest one. */
    public FeatureLevels limitTo(int level) {
        return new FeatureLevels(minLevel, Math.clamp(level, minLevel, maxLevel));
    }

    /** Explains to an operator why a node with this range cannot run in a cluster at {@code clusterLevel}. */
    public String describeMismatch(int clusterLevel) {
        return "The cluster has featureLevel=%d, but this release supports the levels %s; %s"
                .formatted(
                        clusterLevel,
                        this,
                        clusterLevel > maxLevel
                                ? "upgrade Tierlog on this node"
                                : "run 'tierlog upgrade finalize' on an earlier release first");
    }

    @Override
    public String toString() {
        return minLevel + " to " + maxLevel;
    }
}
