package io.tierlog.benchmark.compare;

import io.tierlog.benchmark.load.FleetSecurity;
import io.tierlog.benchmark.load.LoadConfig;
import io.tierlog.benchmark.load.TopicAdmin;
import io.tierlog.benchmark.measure.LoadResult;
import io.tierlog.benchmark.replay.ReplayConfig;
import io.tierlog.benchmark.run.StepObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures the cluster's resources during each step, and injects the fault. Owned by the workload's thread. */
final class ClusterObserver implements StepObserver, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterObserver.class);
    private static final int FAULT_BROKER_ID = 2;
    private static final Duration REBUILD_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration ISR_POLL_INTERVAL = Duration.ofMillis(250);

    private final Workspace workspace;
    private final CpuLayout layout;
    private final Cluster cluster;
    private final BenchmarkStore store;
    private final LoadConfig load;
    private final ReplayConfig replay;
    private final ClusterFault fault;
    private final int faultDelaySeconds;
    private final LeaderMonitor leaders;
    private final StoreConfig storeConfig;
    private final StageMonitor stages;
    private final ExecutorService faultThread =
            Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());
    private Future<Map<String, Double>> faultMetrics = CompletableFuture.completedFuture(Map.of());
    private @Nullable ResourceMonitor monitor;
    private double initialEpochSum;

    ClusterObserver(
            Workspace workspace,
            CpuLayout layout,
            Cluster cluster,
            BenchmarkStore store,
            LoadConfig load,
            ReplayConfig replay,
            ComparisonConfig config) {
        this.workspace = workspace;
        this.layout = layout;
        this.cluster = cluster;
        this.store = store;
        this.load = load;
        this.replay = replay;
        fault = config.getFault(load.getWorkload());
        faultDelaySeconds = config.faultDelaySeconds;
        // Broker 1 runs whenever its metadata is read.
        leaders = createLeaderMonitor(1);
        storeConfig = config.store;
        stages = new StageMonitor(cluster.listMetricsEndpoints(), store);
        // The first scrape loads classes in each broker, which must not fall into a measurement.
        stages.beginMeasurement();
    }

    @Override
    public String prepareStep(int stepIndex) {
        store.setRules(storeConfig.createRules(stepIndex));
        return storeConfig.getName(stepIndex);
    }

    @Override
    public void beginMeasurement() {
        initialEpochSum = leaders.sumLeaderEpochs();
        if (fault != ClusterFault.NONE) {
            faultMetrics = faultThread.submit(this::injectFault);
        }
        monitor = new ResourceMonitor(cluster, store);
        stages.beginMeasurement();
    }

    /** The load continues until a rebuild has ended. */
    @Override
    public Map<String, Double> endMeasurement(LoadResult result) throws InterruptedException {
        try (ResourceMonitor ending = Objects.requireNonNull(monitor)) {
            Map<String, Double> metrics =
                    new LinkedHashMap<>(ending.computeMetrics(result, replay.getJobCount(load) > 0));
            metrics.putAll(stages.endMeasurement());
            metrics.putAll(faultMetrics.get());
            metrics.put("leader changes", leaders.sumLeaderEpochs() - initialEpochSum);
            // A broker that crashed by itself must not go unnoticed behind a good result.
            metrics.put("live brokers", (double)
                    cluster.getBrokers().stream().filter(ProcessHandle::isAlive).count());
            return metrics;
        } catch (ExecutionException e) {
            throw new IllegalStateException("Cannot inject fault=%s: %s".formatted(fault, e.getCause()), e);
        }
    }

    private Map<String, Double> injectFault() throws IOException, InterruptedException {
        Thread.sleep(MARGIN.plusSeconds(faultDelaySeconds));
        if (fault == ClusterFault.OUTAGE) {
            LOG.info("Starting the store outage");
            store.startOutage();
            return Map.of();
        }
        if (fault == ClusterFault.MOVING_PAUSE) {
            BrokerSlowdown.pauseInTurn(workspace, layout.generatorCpus(), cluster.getBrokers());
            return Map.of();
        }
        if (fault == ClusterFault.ROLLING) {
            try (TopicAdmin admin = new TopicAdmin(load)) {
                return restartAllBrokers(admin);
            }
        }
        ProcessHandle broker = cluster.getBrokers().get(FAULT_BROKER_ID - 1);
        if (fault == ClusterFault.DISK || fault == ClusterFault.NETWORK || fault == ClusterFault.PAUSES) {
            return slowDownBroker(new BrokerSlowdown(workspace, layout.generatorCpus(), broker.pid()));
        }
        boolean startsAgain = fault == ClusterFault.RESTART || fault == ClusterFault.REBUILD;
        String signal = startsAgain ? "KILL" : fault.name();
        LOG.info("Sending SIG{} to broker {}", signal, FAULT_BROKER_ID);
        long signalNanos = System.nanoTime();
        workspace.runCommand(
                "signal", layout.generatorCpus(), List.of("sh", "-c", "kill -s " + signal + " " + broker.pid()));
        return startsAgain
                ? restartBroker(broker)
                : Map.of("new leaders ms", leaders.waitForNewLeaders(FAULT_BROKER_ID, signalNanos));
    }

    private Map<String, Double> restartAllBrokers(TopicAdmin admin) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        for (int brokerId = 1; brokerId <= layout.getBrokerCount(); brokerId++) {
            ProcessHandle broker = cluster.getBrokers().get(brokerId - 1);
            LOG.info("Sending SIGTERM to broker {}", brokerId);
            broker.destroy();
            broker.onExit()
                    .orTimeout(REBUILD_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                    .join();
            cluster.startBroker(brokerId);
            if (!waitForIsrState(admin, true)) {
                throw new IOException("brokerId=%d is not in every ISR after %s".formatted(brokerId, REBUILD_TIMEOUT));
            }
        }
        return Map.of("rolling restart seconds", (System.nanoTime() - startNanos) / 1e9);
    }

    /** Both times begin with the start command. A time is infinite after its timeout. */
    private Map<String, Double> restartBroker(ProcessHandle killedBroker) throws IOException, InterruptedException {
        Workspace.killProcesses(List.of(killedBroker));
        Map<String, Double> metrics = new LinkedHashMap<>();
        try (TopicAdmin admin = new TopicAdmin(load)) {
            if (!waitForIsrState(admin, false)) {
                throw new IOException("The killed broker is still in every ISR after " + REBUILD_TIMEOUT);
            }
            Path dataDirectory = cluster.getDataDirectory(FAULT_BROKER_ID);
            metrics.put("local GB", sumFileBytes(dataDirectory) / 1e9);
            if (fault == ClusterFault.REBUILD) {
                Utils.delete(dataDirectory.toFile());
            }
            long startNanos = System.nanoTime();
            cluster.startBroker(FAULT_BROKER_ID);
            metrics.put(
                    "serving seconds",
                    createLeaderMonitor(FAULT_BROKER_ID).waitUntilServing(FAULT_BROKER_ID, startNanos) / 1000);
            metrics.put(
                    "rebuild seconds",
                    waitForIsrState(admin, true) ? (System.nanoTime() - startNanos) / 1e9 : Double.POSITIVE_INFINITY);
        }
        return metrics;
    }

    private Map<String, Double> slowDownBroker(BrokerSlowdown slowdown) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        switch (fault) {
            case DISK -> slowdown.delaySyncs();
            case NETWORK -> slowdown.delayPackets();
            default -> slowdown.pauseRepeatedly();
        }
        return Map.of("new leaders ms", leaders.waitForNewLeaders(FAULT_BROKER_ID, startNanos));
    }

    private LeaderMonitor createLeaderMonitor(int brokerId) {
        return new LeaderMonitor(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), workspace.basePort + brokerId - 1),
                load.getTopic(),
                new FleetSecurity(load.getClientProperties()));
    }

    private static long sumFileBytes(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.mapToLong(path -> path.toFile().length()).sum();
        }
    }

    private boolean waitForIsrState(TopicAdmin admin, boolean expectedInSync) throws InterruptedException {
        List<String> topics = replay.getJobCount(load) > 0
                ? List.of(load.getTopic(), replay.getTopic(load))
                : List.of(load.getTopic());
        long startNanos = System.nanoTime();
        while (!admin.checkReplicasInSync(topics).equals(Optional.of(expectedInSync))) {
            if (System.nanoTime() - startNanos > REBUILD_TIMEOUT.toNanos()) {
                return false;
            }
            Thread.sleep(ISR_POLL_INTERVAL);
        }
        return true;
    }

    @Override
    public void close() {
        faultThread.shutdownNow();
    }
}
