package io.tierlog.controller;

import io.tierlog.common.config.NodeConfig;
import io.tierlog.controller.consensus.ConsensusLog;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.NodeRelease;
import io.tierlog.metadata.decision.EntryBuilder;
import io.tierlog.metadata.decision.UpgradeDecisions;
import io.tierlog.metadata.rpc.ProposalPriority;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the releases of the controllers and the readers in the metadata log; a broker's is recorded with its registration. Serves
 * one leadership, and is owned by the controller's loop.
 */
final class ReleaseRegistrar {
    private static final Logger LOG = LoggerFactory.getLogger(ReleaseRegistrar.class);
    private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(2);

    /** A running reader has found a new active controller within this time. */
    private static final Duration RECONNECTION_PERIOD = Duration.ofSeconds(3);

    private final ConsensusLog log;
    private final ScopedLoop loop;
    private final ProposalQueue proposals;
    private final ReaderRegistry readers;
    private final Supplier<MetadataImage> imageSupplier;
    private boolean haveReadersReconnected;

    ReleaseRegistrar(
            ConsensusLog log,
            ScopedLoop loop,
            ProposalQueue proposals,
            ReaderRegistry readers,
            Supplier<MetadataImage> imageSupplier) {
        this.log = log;
        this.loop = loop;
        this.proposals = proposals;
        this.readers = readers;
        this.imageSupplier = imageSupplier;
    }

    void start() {
        loop.schedule(RECONNECTION_PERIOD, () -> haveReadersReconnected = true);
        refreshPeriodically();
    }

    /** Queries the controllers, and passes the decision that registers the current releases to {@code onQueried}. */
    void queryReleases(Consumer<Consumer<EntryBuilder>> onQueried) {
        queryControllers(controllers -> onQueried.accept(entry -> registerReleases(entry, controllers)));
    }

    private void refreshPeriodically() {
        loop.schedule(REFRESH_INTERVAL, this::refreshPeriodically);
        queryControllers(controllers -> {
            MetadataImage image = imageSupplier.get();
            if (hasChanged(image, NodeConfig.Role.CONTROLLER, controllers)
                    || hasChanged(image, NodeConfig.Role.READER, listReaders(image))) {
                proposals.submitDecision(
                        ProposalPriority.ADMINISTRATION, entry -> registerReleases(entry, controllers), () -> {});
            }
        });
    }

    private void queryControllers(Consumer<List<NodeRelease>> onQueried) {
        // A request that waits for the query then times out, so no level is raised without it.
        loop.handleCompletion(
                log.fetchReleases(),
                onQueried,
                error -> LOG.warn("Cannot query the releases of the controllers: {}", error.toString()));
    }

    private static boolean hasChanged(MetadataImage image, NodeConfig.Role role, List<NodeRelease> nodes) {
        return !UpgradeDecisions.replaceReleases(image, role, nodes).equals(image.releases());
    }

    private void registerReleases(EntryBuilder entry, List<NodeRelease> controllers) {
        entry.getUpgradeDecisions().registerReleases(NodeConfig.Role.CONTROLLER, controllers);
        entry.getUpgradeDecisions().registerReleases(NodeConfig.Role.READER, listReaders(entry.getImage()));
    }

    private List<NodeRelease> listReaders(MetadataImage image) {
        Map<Integer, NodeRelease> readersById = new TreeMap<>();
        if (!haveReadersReconnected) {
            image.releases().stream()
                    .filter(node -> node.role() == NodeConfig.Role.READER)
                    .forEach(node -> readersById.put(node.nodeId(), node));
        }
        readers.getSessions().stream()
                .filter(session -> !session.isClosed())
                .map(BrokerSession::getHello)
                .forEach(hello -> readersById.put(
                        hello.brokerId(), new NodeRelease(NodeConfig.Role.READER, hello.brokerId(), hello.release())));
        return List.copyOf(readersById.values());
    }
}
