package io.tierlog.systemtests.harness;

import io.tierlog.cli.node.JvmOptions;
import io.tierlog.common.format.FeatureLevels;

/** Selects the release of the nodes that a test cluster starts later. */
public final class Releases {
    private Releases() {}

    /** Selects this build with only its lowest feature level, which stands for the previous release. */
    public static void selectPrevious(TestCluster cluster) {
        selectMaxLevel(cluster, FeatureLevels.SUPPORTED.minLevel());
    }

    public static void selectCurrent(TestCluster cluster) {
        selectMaxLevel(cluster, FeatureLevels.SUPPORTED.maxLevel());
    }

    private static void selectMaxLevel(TestCluster cluster, int maxLevel) {
        cluster.setEnvironmentVariable(
                JvmOptions.EXTRA_OPTIONS_VARIABLE,
                "%s -D%s=%d"
                        .formatted(
                                TestCluster.NODE_ENVIRONMENT.get(JvmOptions.EXTRA_OPTIONS_VARIABLE),
                                FeatureLevels.MAX_LEVEL_PROPERTY,
                                maxLevel));
    }
}
