package io.tierlog.metadata;

import io.tierlog.common.config.NodeConfig;
import io.tierlog.common.format.Release;
import org.jspecify.annotations.Nullable;

/**
 * The release that a node last reported.
 *
 * @param release null if the node belongs to the cluster but has never reported one
 */
public record NodeRelease(
        NodeConfig.Role role, int nodeId, @Nullable Release release) {
    public boolean supportsLevel(int featureLevel) {
        return release != null && release.levels().containsLevel(featureLevel);
    }
}
