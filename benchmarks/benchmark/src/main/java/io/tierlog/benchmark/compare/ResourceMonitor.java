package io.tierlog.benchmark.compare;

import io.tierlog.benchmark.measure.LoadResult;
import io.tierlog.localstore.proxy.ProxyStatistics;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Measures the CPU time, memory and store traffic of a cluster during one step. It samples every second, so that a
 * process that is killed still counts. Thread-safe.
 */
final class ResourceMonitor implements AutoCloseable {
    /** The CPU time of a group of processes since its construction. */
    private static final class CpuCounter {
        private final Supplier<List<ProcessHandle>> getProcesses;
        private final Map<Long, Double> secondsByPid = new HashMap<>();
        private final double initialSeconds;

        CpuCounter(Supplier<List<ProcessHandle>> getProcesses) {
            this.getProcesses = getProcesses;
            initialSeconds = sampleTotalSeconds();
        }

        double sampleSeconds() {
            return sampleTotalSeconds() - initialSeconds;
        }

        private double sampleTotalSeconds() {
            for (ProcessHandle process : getProcesses.get()) {
                process.info()
                        .totalCpuDuration()
                        .ifPresent(time -> secondsByPid.merge(process.pid(), time.toNanos() / 1e9, Math::max));
            }
            return secondsByPid.values().stream()
                    .mapToDouble(Double::doubleValue)
                    .sum();
        }
    }

    private static final double MIN_REPORTED_POOL_FRACTION = 0.03;

    private final Cluster cluster;
    private final BenchmarkStore store;
    private final CpuCounter brokerCpu;
    private final CpuCounter controllerCpu;
    private final CpuCounter storeCpu;
    private final ThreadCpuCounter brokerThreadCpu;
    private final long startNanos = System.nanoTime();
    private final double initialBusySeconds = ProcFiles.readBusyCpuSeconds();
    private final double initialStealSeconds = ProcFiles.readStealSeconds();
    private final ProxyStatistics.Traffic initialTraffic;
    private final ProxyStatistics.Traffic initialTailTraffic;
    private final ScheduledExecutorService sampler = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().factory());
    private long brokerResidentBytes;
    private long controllerResidentBytes;

    ResourceMonitor(Cluster cluster, BenchmarkStore store) {
        this.cluster = cluster;
        this.store = store;
        brokerCpu = new CpuCounter(cluster::getBrokers);
        controllerCpu = new CpuCounter(cluster::getControllers);
        storeCpu = new CpuCounter(store::processes);
        brokerThreadCpu = new ThreadCpuCounter(cluster.getBrokers());
        initialTraffic = store.getTraffic();
        initialTailTraffic = store.getTailTraffic();
        sampler.scheduleAtFixedRate(this::sampleProcesses, 0, 1, TimeUnit.SECONDS);
    }

    /** Waits for {@code duration}, and returns the CPU use of the mean broker and controller in that time. */
    static Map<String, Double> measureIdleCpu(Cluster cluster, Duration duration) throws InterruptedException {
        CpuCounter brokers = new CpuCounter(cluster::getBrokers);
        CpuCounter controllers = new CpuCounter(cluster::getControllers);
        Thread.sleep(duration);
        double percentPerCpuSecond = 100.0 / duration.toSeconds();
        Map<String, Double> metrics = new LinkedHashMap<>();
        metrics.put(
                "idle broker CPU %",
                brokers.sampleSeconds()
                        * percentPerCpuSecond
                        / cluster.getBrokers().size());
        metrics.put(
                "idle controller CPU %", controllers.sampleSeconds() * percentPerCpuSecond / Cluster.CONTROLLER_COUNT);
        return metrics;
    }

    synchronized Map<String, Double> computeMetrics(LoadResult load, boolean hasReplay) {
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        double gigabytes = load.megabytesPerSecond() * seconds / 1000;
        double brokerSeconds = brokerCpu.sampleSeconds();
        double controllerSeconds = controllerCpu.sampleSeconds();
        double storeSeconds = storeCpu.sampleSeconds();
        double otherSeconds =
                ProcFiles.readBusyCpuSeconds() - initialBusySeconds - brokerSeconds - controllerSeconds - storeSeconds;
        double stealSeconds = ProcFiles.readStealSeconds() - initialStealSeconds;
        ProxyStatistics.Traffic traffic = store.getTraffic();
        ProxyStatistics.Traffic tailTraffic = store.getTailTraffic();
        Map<String, Double> metrics = new LinkedHashMap<>();
        metrics.put("broker CPU-s/GB", brokerSeconds / gigabytes);
        metrics.put("controller CPU-s/GB", controllerSeconds / gigabytes);
        metrics.put("broker cores", brokerSeconds / seconds);
        brokerThreadCpu.sampleSecondsByPool().forEach((pool, poolSeconds) -> {
            if (poolSeconds >= MIN_REPORTED_POOL_FRACTION * brokerSeconds) {
                metrics.put(pool + " thread cores", poolSeconds / seconds);
            }
        });
        metrics.put("store cores", storeSeconds / seconds);
        metrics.put("other cores", Math.max(0, otherSeconds / seconds - load.generatorCores()));
        metrics.put("steal cores", stealSeconds / seconds);
        metrics.put("broker RSS MB", brokerResidentBytes / 1e6);
        metrics.put("controller RSS MB", controllerResidentBytes / 1e6);
        metrics.put("upload MB/s", (traffic.uploadedBytes() - initialTraffic.uploadedBytes()) / 1e6 / seconds);
        metrics.put("tail PUT/s", (tailTraffic.putCount() - initialTailTraffic.putCount()) / seconds);
        metrics.put("tail MB/s", (tailTraffic.uploadedBytes() - initialTailTraffic.uploadedBytes()) / 1e6 / seconds);
        if (hasReplay) {
            metrics.put(
                    "download MB/s", (traffic.downloadedBytes() - initialTraffic.downloadedBytes()) / 1e6 / seconds);
        } else {
            // Both counts start with the run. With a replay, the first would include the history.
            metrics.put(
                    "stored/ingested",
                    (double) traffic.uploadedBytes() / load.uploadLag().uploadedBytes());
        }
        return metrics;
    }

    private synchronized void sampleProcesses() {
        brokerCpu.sampleSeconds();
        brokerResidentBytes = Math.max(brokerResidentBytes, getMaxResidentBytes(cluster.getBrokers()));
        controllerResidentBytes = Math.max(controllerResidentBytes, getMaxResidentBytes(cluster.getControllers()));
    }

    private static long getMaxResidentBytes(List<ProcessHandle> processes) {
        return processes.stream()
                .mapToLong(process -> ProcFiles.readResidentBytes(process.pid()))
                .max()
                .orElse(0);
    }

    @Override
    public void close() {
        sampler.shutdownNow();
    }
}
