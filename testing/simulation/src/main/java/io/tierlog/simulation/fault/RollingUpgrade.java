package io.tierlog.simulation.fault;

import io.tierlog.common.format.FeatureLevels;
import io.tierlog.common.format.Release;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.SimulatedNode;
import io.tierlog.simulation.cluster.SimulatedBroker;
import io.tierlog.simulation.cluster.SimulatedCluster;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rolls the nodes from the previous release to the current one, sometimes back and forward again, and then finalizes. */
public final class RollingUpgrade {
    /** The current build, limited to its lowest level. */
    public static final Release PREVIOUS_RELEASE =
            new Release("previous", FeatureLevels.SUPPORTED.limitTo(FeatureLevels.SUPPORTED.minLevel()));

    private static final Logger LOG = LoggerFactory.getLogger(RollingUpgrade.class);

    private final SimulatedCluster cluster;
    private final Consumer<SimulatedNode> restart;
    private Release target = Release.CURRENT;

    /** A delayed request may still commit, so no rollback follows the first one. */
    private boolean isFinalizing;

    RollingUpgrade(SimulatedCluster cluster, Consumer<SimulatedNode> restart) {
        this.cluster = cluster;
        this.restart = restart;
    }

    /** Installs the previous release on every node. Called before the first start. */
    public static void installPreviousRelease(SimulatedCluster cluster) {
        listNodes(cluster).forEach(node -> node.setRelease(PREVIOUS_RELEASE));
    }

    void takeStep() {
        if (cluster.getImage().featureLevel() == FeatureLevels.SUPPORTED.maxLevel()) {
            // A restore can return to a snapshot of the previous level.
            isFinalizing = true;
            return;
        }
        List<SimulatedNode> remainingNodes = listNodes(cluster).stream()
                .filter(node -> !node.getRelease().equals(target)
                        || (node.isRunning() && !node.getEnvironment().release().equals(target)))
                .toList();
        if (!remainingNodes.isEmpty()) {
            SimulatedNode node = cluster.chooseElement(remainingNodes);
            LOG.info("Installing release {} on {}", target.version(), node);
            node.setRelease(target);
            restart.accept(node);
        } else if (target.equals(PREVIOUS_RELEASE)) {
            target = Release.CURRENT;
        } else if (!isFinalizing && cluster.getSimulation().getRandom().nextInt(3) == 0) {
            target = PREVIOUS_RELEASE;
        } else {
            LOG.info("Finalizing the upgrade");
            isFinalizing = true;
            cluster.sendToController(new ControllerRequest.FinalizeUpgrade());
        }
    }

    private static List<SimulatedNode> listNodes(SimulatedCluster cluster) {
        return Stream.concat(
                        cluster.getControllers().getNodes().stream(),
                        cluster.getBrokers().stream().map(SimulatedBroker::getNode))
                .toList();
    }
}
