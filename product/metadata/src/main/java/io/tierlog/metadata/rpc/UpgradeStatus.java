package io.tierlog.metadata.rpc;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's feature level and its nodes' releases. This is the document of {@code upgrade status --json}.
 *
 * @param nextFeatureLevel null unless a node supports a level above {@code featureLevel}
 * @param blockers one sentence for each node that does not support {@code nextFeatureLevel}
 */
public record UpgradeStatus(
        int featureLevel, @Nullable Integer nextFeatureLevel, List<String> blockers, List<Node> nodes) {
    /** One node; {@code role} is the value of its setting. The last three components are null if it has never reported a release. */
    public record Node(
            String role,
            int nodeId,
            @Nullable String release,
            @Nullable Integer minFeatureLevel,
            @Nullable Integer maxFeatureLevel) {}
}
