package io.tierlog.controller.restore;

import io.tierlog.common.Endpoint;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.controller.bucket.BucketMonitor;
import io.tierlog.controller.bucket.MetadataBucket;
import io.tierlog.controller.raft.MemberReport;
import io.tierlog.controller.raft.QuorumClient;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.objectformat.MetadataListing;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.runtime.security.NodeSecurity;
import io.tierlog.runtime.system.SystemEnvironment;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Refuses a restore while a controller or a broker of the cluster runs, since the restore would halt it for good. Blocking. */
final class RunningClusterCheck {
    /** Covers the election of another active controller, its first listing and a failed call. */
    private static final Duration PROBE_TIMEOUT = BucketMonitor.LISTING_INTERVAL.multipliedBy(4);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    private static final int CONNECTION_TIMEOUT_MS = 1000;

    private RunningClusterCheck() {}

    /** Queries the configured controllers. That finds those which are paused, have no quorum or cannot reach the store. */
    static void requireStoppedControllers(NodeConfig config, UUID clusterId) throws IOException {
        Map<Integer, Endpoint> silentControllers = new TreeMap<>(config.controllers());
        try (SystemEnvironment system = SystemEnvironment.create(NodeSecurity.load(config.security()))) {
            for (MemberReport report : new QuorumClient(
                            system.getEnvironment(), config.controllers().values())
                    .fetchReports()) {
                if (report.lineage().startsWith(clusterId.toString())) {
                    throw createRefusal(
                            clusterId,
                            "the controller with node.id=%d answers and has a metadata log".formatted(report.nodeId()));
                }
                silentControllers.remove(report.nodeId());
            }
        }
        for (Map.Entry<Integer, Endpoint> controller : silentControllers.entrySet()) {
            if (keepsConnectionOpen(controller.getValue())) {
                throw createRefusal(
                        clusterId,
                        "a process listens at the address %s of the controller with node.id=%d, but does not answer. It may be paused, while the brokers accept writes"
                                .formatted(controller.getValue(), controller.getKey()));
            }
        }
    }

    /** Queries the brokers of {@code snapshot}, which keep acknowledging writes without a controller. */
    static void requireStoppedBrokers(NodeConfig config, MetadataImage snapshot, ClusterRestorer.BrokerProbe probe)
            throws IOException {
        try (SystemEnvironment system = SystemEnvironment.create(NodeSecurity.load(config.security()))) {
            NodeEnvironment environment = system.getEnvironment();
            EventLoop loop = environment.threads().createEventLoop("broker-probes");
            Map<BrokerRegistration, CompletableFuture<Boolean>> answers = new LinkedHashMap<>();
            for (BrokerRegistration broker : snapshot.brokers().values()) {
                answers.put(broker, probe.probeBroker(environment.network(), loop, broker, snapshot.clusterId()));
            }
            List<Endpoint> addresses = answers.entrySet().stream()
                    .filter(answer -> answer.getValue().join())
                    .map(answer -> answer.getKey().clientAddress())
                    .toList();
            if (!addresses.isEmpty()) {
                throw createRefusal(snapshot.clusterId(), "a broker serves clients at each of " + addresses);
            }
        }
    }

    /** The kernel accepts connections for a paused process. A proxy without a backend closes them. */
    private static boolean keepsConnectionOpen(Endpoint address) {
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(address.host(), address.port()), CONNECTION_TIMEOUT_MS);
            socket.setSoTimeout(CONNECTION_TIMEOUT_MS);
            try {
                return socket.getInputStream().read() >= 0;
            } catch (SocketTimeoutException _) {
                return true;
            }
        } catch (IOException _) {
            return false;
        }
    }

    /** Writes a probe, which an active controller deletes. That finds it wherever it runs, and needs no clock. */
    static void requireUnansweredProbe(ObjectStore store, UUID clusterId) throws IOException, InterruptedException {
        MetadataBucket bucket = new MetadataBucket(store);
        String key = MetadataListing.formatProbeKey(clusterId, UUID.randomUUID());
        RetryingStore.retryCall(() -> bucket.putEmptyObject(key));
        for (long pollCount = PROBE_TIMEOUT.dividedBy(POLL_INTERVAL); pollCount > 0; pollCount--) {
            Thread.sleep(POLL_INTERVAL);
            if (!RetryingStore.retryCall(() -> bucket.listCluster(clusterId))
                    .probeKeys()
                    .contains(key)) {
                throw createRefusal(clusterId, "its active controller has answered a probe in the bucket");
            }
        }
        RetryingStore.retryCall(() -> store.deleteObjects(List.of(key)));
    }

    private static IOException createRefusal(UUID clusterId, String evidence) {
        return new IOException(
                "The cluster %s is running: %s. A restore ends it for good, so stop every node first. To rehearse, use --dry-run"
                        .formatted(clusterId, evidence));
    }
}
