package io.tierlog.metadata.decision;

import io.tierlog.common.RequestException;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.common.format.Release;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.NodeRelease;
import io.tierlog.metadata.rpc.UpgradeStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;

/** Registers the nodes' releases, and raises the cluster's feature level. */
public final class UpgradeDecisions {
    private static final Comparator<NodeRelease> NODE_ORDER =
            Comparator.comparing(NodeRelease::role).thenComparingInt(NodeRelease::nodeId);

    private final PendingEntry entry;

    UpgradeDecisions(PendingEntry entry) {
        this.entry = entry;
    }

    /** Returns the releases of {@code image} with {@code nodes} as the only ones of their {@code role}. A node without a release keeps its last one. */
    public static List<NodeRelease> replaceReleases(
            MetadataImage image, NodeConfig.Role role, List<NodeRelease> nodes) {
        return Stream.concat(
                        image.releases().stream().filter(node -> node.role() != role),
                        nodes.stream()
                                .map(node -> node.release() == null ? findNode(image, role, node.nodeId()) : node))
                .sorted(NODE_ORDER)
                .toList();
    }

    /** Applies {@link #replaceReleases}. */
    public void registerReleases(NodeConfig.Role role, List<NodeRelease> nodes) {
        List<NodeRelease> releases = replaceReleases(entry.getImage(), role, nodes);
        if (!releases.equals(entry.getImage().releases())) {
            entry.addRecord(new MetadataRecord.ReleasesChanged(releases));
        }
    }

    /** Throws {@link RequestException} unless {@code release} can run at the cluster's level. */
    public void requireSupportedLevel(Release release) {
        int featureLevel = entry.getImage().featureLevel();
        if (!release.levels().containsLevel(featureLevel)) {
            throw new RequestException(
                    Errors.UNSUPPORTED_VERSION, release.levels().describeMismatch(featureLevel));
        }
    }

    /** Records the release of a broker that has registered in this entry. */
    public void registerBrokerRelease(int brokerId, Release release) {
        registerReleases(
                NodeConfig.Role.BROKER,
                entry.getImage().brokers().keySet().stream()
                        .map(id -> new NodeRelease(NodeConfig.Role.BROKER, id, id == brokerId ? release : null))
                        .toList());
    }

    /** Raises the level to {@code featureLevel} without a check of the nodes, unless it is as high already. */
    public void raiseLevel(int featureLevel) {
        if (entry.getImage().featureLevel() < featureLevel) {
            entry.addRecord(new MetadataRecord.FeatureLevelRaised(featureLevel));
        }
    }

    UpgradeStatus describeUpgrade() {
        MetadataImage image = entry.getImage();
        List<NodeRelease> nodes = replaceReleases(
                image,
                NodeConfig.Role.BROKER,
                image.brokers().keySet().stream()
                        .map(id -> new NodeRelease(NodeConfig.Role.BROKER, id, null))
                        .toList());
        int nextLevel = image.featureLevel() + 1;
        boolean hasNextLevel = nodes.stream().anyMatch(node -> node.supportsLevel(nextLevel));
        return new UpgradeStatus(
                image.featureLevel(),
                hasNextLevel ? nextLevel : null,
                nodes.stream()
                        .filter(node -> hasNextLevel && !node.supportsLevel(nextLevel))
                        .map(UpgradeDecisions::describeBlocker)
                        .toList(),
                nodes.stream().map(UpgradeDecisions::describeNode).toList());
    }

    UpgradeStatus finalizeUpgrade() {
        UpgradeStatus status = describeUpgrade();
        if (!status.blockers().isEmpty()) {
            throw new RequestException(
                    Errors.INVALID_UPDATE_VERSION,
                    "Cannot raise the cluster to featureLevel=%d: %s"
                            .formatted(status.nextFeatureLevel(), String.join("; ", status.blockers())));
        }
        if (status.nextFeatureLevel() != null) {
            raiseLevel(status.nextFeatureLevel());
        }
        return describeUpgrade();
    }

    private static NodeRelease findNode(MetadataImage image, NodeConfig.Role role, int nodeId) {
        return image.releases().stream()
                .filter(node -> node.role() == role && node.nodeId() == nodeId)
                .findFirst()
                .orElse(new NodeRelease(role, nodeId, null));
    }

    private static String describeBlocker(NodeRelease node) {
        Release release = node.release();
        return release == null
                ? "%s %d has not reported a release, so start it or remove it"
                        .formatted(formatRole(node), node.nodeId())
                : "%s %d has release %s, which supports the levels %s"
                        .formatted(formatRole(node), node.nodeId(), release.version(), release.levels());
    }

    private static UpgradeStatus.Node describeNode(NodeRelease node) {
        Release release = node.release();
        return release == null
                ? new UpgradeStatus.Node(formatRole(node), node.nodeId(), null, null, null)
                : new UpgradeStatus.Node(
                        formatRole(node),
                        node.nodeId(),
                        release.version(),
                        release.levels().minLevel(),
                        release.levels().maxLevel());
    }

    private static String formatRole(NodeRelease node) {
        return node.role().name().toLowerCase(Locale.ROOT);
    }
}
