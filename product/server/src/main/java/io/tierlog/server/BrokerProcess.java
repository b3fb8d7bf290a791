package io.tierlog.server;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.util.internal.PlatformDependent;
import io.tierlog.broker.Broker;
import io.tierlog.broker.BrokerConfig;
import io.tierlog.broker.LogService;
import io.tierlog.broker.control.PositionFile;
import io.tierlog.broker.group.OffsetsTopicAccess;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.common.config.ProcessBudget;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.coordinator.CoordinatorConfig;
import io.tierlog.coordinator.GroupCoordinator;
import io.tierlog.coordinator.transaction.TransactionConfig;
import io.tierlog.link.LinkHost;
import io.tierlog.link.LinkService;
import io.tierlog.metadata.access.AccessPolicy;
import io.tierlog.metadata.wire.AdmissionCheck;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.s3.S3ObjectStore;
import io.tierlog.runtime.http.HttpServer;
import io.tierlog.runtime.security.ClientSettings;
import io.tierlog.runtime.security.NodeSecurity;
import io.tierlog.runtime.system.DirectoryLock;
import io.tierlog.runtime.system.HeapPages;
import io.tierlog.runtime.system.SchedulerMonitor;
import io.tierlog.runtime.system.SystemEnvironment;
import io.tierlog.runtime.system.ThreadPriorities;
import io.tierlog.server.api.ShardMetadata;
import io.tierlog.server.network.ListenerSecurity;
import io.tierlog.server.status.BrokerMonitor;
import io.tierlog.server.status.DescriptionExchange;
import io.tierlog.server.status.StatusPage;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.clients.CommonClientConfigs;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running broker with its client listener, on real threads, sockets and files. */
public final class BrokerProcess implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BrokerProcess.class);
    private static final Duration READY_LOG_INTERVAL = Duration.ofSeconds(10);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);

    private final NodeResources resources = new NodeResources();

    private BrokerProcess() {}

    /** Starts a broker, and returns when it serves clients. It waits for the controllers without a timeout. */
    public static BrokerProcess start(NodeConfig config) throws IOException, InterruptedException {
        BrokerProcess process = new BrokerProcess();
        try {
            ProcessBudget budget = divideProcessLimits(config);
            process.startComponents(config.withShardCount(budget.shardCount()), budget);
            return process;
        } catch (IOException | InterruptedException | RuntimeException e) {
            process.close();
            throw e;
        }
    }

    /** Hands leadership over, redirects the clients and stops. */
    @Override
    public void close() {
        resources.close();
    }

    private void startComponents(NodeConfig config, ProcessBudget budget) throws IOException, InterruptedException {
        resources.addResource(DirectoryLock.acquire(config.dataDirectory()));
        // Recovery mostly waits for the disk.
        Thread.ofPlatform().name("codec-preloader").daemon().start(CodecPreloader::preloadCodecs);
        SystemEnvironment system =
                SystemEnvironment.createForNode(config, budget.descriptors().pendingNodeConnections());
        NodeEnvironment environment = system.getEnvironment();
        ObjectStore store = S3ObjectStore.create(
                config, environment.metrics(), budget.descriptors().storeConnections());
        // The threads stop first, so that nothing calls a closed store.
        resources.addResource(store);
        resources.addResource(system);

        HttpServer http = HttpServer.start(
                environment, config, system.getSecurity(), budget.descriptors().httpConnections());
        NodeSecurity security = system.getSecurity();
        AccessPolicy policy = AccessPolicy.createForNode(security.config(), security.secret());
        DescriptionExchange descriptionExchange = new DescriptionExchange(environment.network(), http.getEventLoop());
        ForwardedRequests forwardedRequests = new ForwardedRequests(
                environment.threads().createEventLoop("forwarded-requests"), environment.clock(), policy);
        new AdmissionCheck(
                        environment, http.getEventLoop(), config.controllers().values())
                .checkAdmission(
                        config.role(), PositionFile.readFeatureLevel(environment.disk(), config.dataDirectory()))
                .join();
        Broker broker = Broker.start(
                environment,
                BrokerConfig.fromNodeConfig(config, budget),
                store,
                List.of(descriptionExchange.getService(), forwardedRequests.getService()));
        http.setReadinessCheck(() -> Optional.of("the broker waits for its registration with an active controller"));
        if (policy != null) {
            http.setAuthorizer((userName, password, host) ->
                    policy.allowsMonitoring(broker.getImage().accessControl(), userName, password, host));
        }
        // Replay writes at most a quarter of each tail cache to segment files. The batches take at most 98% of the
        // capacity.
        system.getSpaceReserve()
                .startAllocation(Math.min(
                        (long) budget.shardCount() * budget.tailCacheBytes() / 2, config.localCapacityBytes() / 100));
        waitUntilReady(broker, config);
        GroupCoordinator coordinator = OffsetsTopicAccess.startCoordinator(
                environment,
                CoordinatorConfig.createDefault(
                                config.offsetsRetention(), budget.heap().groupStateBytes())
                        .withTransactions(TransactionConfig.createDefault(config.maxTransactionTimeout())),
                config.nodeId(),
                broker.getLogServices(),
                broker.getControllerClient());
        Map<String, String> localSettings = new HashMap<>(ClientSettings.createForNode(security.config()));
        localSettings.put(
                CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG,
                config.advertisedAddress().toString());
        LinkService links = new LinkService(new LinkHost(
                config.nodeId(),
                broker::getImage,
                broker.getLogServices(),
                broker.getControllerClient(),
                localSettings));
        KafkaServer server = new KafkaServer(
                environment,
                config,
                ListenerSecurity.createDefault(security.tls(), policy),
                broker,
                coordinator,
                links,
                budget);
        try {
            resources.addResource(server.startListener(http.getEventLoop()));
        } finally {
            // The broker is registered, so it hands over even if it cannot listen.
            resources.addResource(() -> handOverLeadership(broker));
        }
        links.startLinks();
        resources.addResource(links);
        forwardedRequests.setHandlers(server::createForwardedTable, broker::getImage);
        LogService firstShard = broker.getLogServices().getFirst();
        ThreadPriorities.moveCompilersToBackground();
        HeapPages.prefaultUnderLoad(firstShard.getEventLoop(), broker::isBusy);
        BrokerMonitor monitor =
                BrokerMonitor.start(config.nodeId(), firstShard, environment.metrics(), broker.getTiering()::getStatus);
        SchedulerMonitor.start(
                http.getEventLoop(),
                broker.getLogServices().stream().map(LogService::getEventLoop).toList(),
                environment.metrics());
        ShardMetadata metadata = server.createMetadata(firstShard);
        StatusPage.addRoutes(
                http,
                metadata,
                server.createDescriptions(metadata, firstShard),
                environment.clock(),
                descriptionExchange);
        http.setReadinessCheck(() -> broker.getHealth().findFailure().or(monitor::checkReadiness));
        resources.addResource(() -> http.setReadinessCheck(() -> Optional.of("the broker is stopping")));
        LOG.info(
                "Broker {} serves clients on {} with shard.count={}",
                config.nodeId(),
                config.listenAddress(),
                config.shardCount());
    }

    private static void waitUntilReady(Broker broker, NodeConfig config) throws IOException, InterruptedException {
        while (true) {
            try {
                broker.whenReady().get(READY_LOG_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
                return;
            } catch (TimeoutException e) {
                LOG.warn(
                        "Waiting for the registration with an active controller: controllers={}", config.controllers());
            } catch (ExecutionException e) {
                throw new IOException("The broker could not start", e.getCause());
            }
        }
    }

    private static void handOverLeadership(Broker broker)
            throws InterruptedException, ExecutionException, TimeoutException {
        broker.stopGracefully().get(STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }

    private static ProcessBudget divideProcessLimits(NodeConfig config) {
        // The JDK has no public API for the effective limit.
        long directMemoryBytes = PlatformDependent.maxDirectMemory();
        ProcessBudget budget = ProcessBudget.divideLimits(
                directMemoryBytes,
                Runtime.getRuntime().maxMemory(),
                ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                        .getMaxFileDescriptorCount(),
                config.shardCount());
        if (budget.shardCount() < config.shardCount()) {
            LOG.info(
                    "Lowering shard.count from {} to {}: {} MiB of direct memory hold no more tail caches",
                    config.shardCount(),
                    budget.shardCount(),
                    directMemoryBytes >> 20);
        }
        LOG.info("Limits of the process: {}", budget);
        return budget;
    }
}
