package io.tierlog.benchmark.compare;

import io.tierlog.benchmark.load.LoadConfig;
import io.tierlog.benchmark.load.Workload;
import io.tierlog.benchmark.replay.ReplayConfig;
import io.tierlog.benchmark.run.MethodConfig;
import io.tierlog.benchmark.run.RunResult;
import io.tierlog.benchmark.run.WorkloadRunner;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one workload on several systems alternately, each time on a new cluster and store with the same CPUs. */
public final class Comparison {
    private static final Logger LOG = LoggerFactory.getLogger(Comparison.class);
    private static final String KAFKA = "kafka";

    private final Path repository;
    private final Path directory;
    private final ComparisonConfig config;
    private final LoadConfig load;
    private final ReplayConfig replay;
    private final MethodConfig method;
    private final ClusterFault fault;
    /** The Kafka peer's project, or a Tierlog checkout, by system name. */
    private final Map<String, Path> systemDirectories = new LinkedHashMap<>();

    /** Validates the parameters. {@code repository} is the root of this checkout. */
    public Comparison(
            Path repository, ComparisonConfig config, LoadConfig load, ReplayConfig replay, MethodConfig method) {
        this.repository = repository;
        this.config = config;
        this.load = load;
        this.replay = replay;
        this.method = method;
        directory = Objects.requireNonNullElse(config.directory, repository.resolve(".build/benchmark-runs"))
                .toAbsolutePath();
        fault = config.getFault(load.getWorkload());
        config.systems.forEach(this::addSystem);
        config.store.validateParameters(method.getListedRateCount());
        LoadConfig.requireRange("repeats", config.repeatCount, 1, 100);
        LoadConfig.requireRange("fault-delay-seconds", config.faultDelaySeconds, 0, 86_400);
        LoadConfig.requireRange("idle-seconds", config.idleSeconds, 0, 86_400);
        LoadConfig.requireRange("brokers", config.getBrokerCount(load.getWorkload()), 3, 24);
        LoadConfig.requireRange("broker-cores", config.cpusPerBroker, 1, 64);
        if (!systemDirectories.keySet().containsAll(config.systemRates.keySet())) {
            throw new IllegalArgumentException("--system-rate names %s, but the systems are %s"
                    .formatted(config.systemRates.keySet(), systemDirectories.keySet()));
        }
        if (!systemDirectories.keySet().containsAll(config.tlsSystems)) {
            throw new IllegalArgumentException("--tls-systems=%s must name only systems of %s"
                    .formatted(config.tlsSystems, systemDirectories.keySet()));
        }
        if (fault != ClusterFault.NONE
                && (method.hasSeveralSteps() || method.getDurationSeconds() <= config.faultDelaySeconds)) {
            throw new IllegalArgumentException("fault=%s needs a single rate, and a duration above %d s"
                    .formatted(fault, config.faultDelaySeconds));
        }
    }

    private void addSystem(String system) {
        String[] parts = system.split("=", 2);
        boolean valid = parts.length == 2
                ? parts[0].matches("[\\w.-]+") && !parts[0].equals(KAFKA)
                : system.equals(KAFKA) || system.equals("tierlog");
        if (!valid || systemDirectories.containsKey(parts[0])) {
            throw new IllegalArgumentException(
                    "system=%s must be kafka, tierlog or NAME=DIRECTORY, with a unique name".formatted(system));
        }
        Path defaultDirectory =
                system.equals(KAFKA) ? repository.resolve("benchmarks/benchmark/kafka-peer") : repository;
        systemDirectories.put(parts[0], parts.length == 2 ? Path.of(parts[1]).toAbsolutePath() : defaultDirectory);
    }

    /** Passes each run to {@code onResult} as soon as it ends. */
    public void runSystems(Consumer<RunResult> onResult) throws IOException, InterruptedException {
        CpuLayout layout = CpuLayout.detectLayout(config.getBrokerCount(load.getWorkload()), config.cpusPerBroker);
        Path minioProgram = installMinio();
        prepareSystems(layout);
        configureLoad();
        Map<String, Double> rates = new HashMap<>(config.systemRates);
        double defaultRate = load.getRate();
        for (int repeat = 0; repeat < config.repeatCount; repeat++) {
            for (Map.Entry<String, Path> system : systemDirectories.entrySet()) {
                load.setRate(rates.getOrDefault(system.getKey(), defaultRate));
                RunResult run = runSystem(system.getKey(), system.getValue(), layout, minioProgram);
                if (method.isSearch()) {
                    run.findHighestStep().ifPresent(step -> rates.put(system.getKey(), step.offeredRate()));
                }
                onResult.accept(run);
            }
        }
    }

    /** A measurement that needs only the name and the bootstrap servers of a system. */
    public interface ClientTask {
        void runTask(String systemName, String bootstrapServers) throws IOException, InterruptedException;
    }

    /** Runs {@code task} instead of the workload, on the same clusters as {@link #runSystems}. */
    public void runOnEachSystem(ClientTask task) throws IOException, InterruptedException {
        CpuLayout layout = CpuLayout.detectLayout(config.getBrokerCount(load.getWorkload()), config.cpusPerBroker);
        Path minioProgram = installMinio();
        prepareSystems(layout);
        for (int repeat = 0; repeat < config.repeatCount; repeat++) {
            for (Map.Entry<String, Path> system : systemDirectories.entrySet()) {
                runOnCluster(system.getKey(), system.getValue(), layout, minioProgram, (_, _, _) -> {
                    task.runTask(system.getKey(), load.getBootstrapServers());
                    return true;
                });
            }
        }
    }

    private void prepareSystems(CpuLayout layout) throws IOException, InterruptedException {
        for (Map.Entry<String, Path> system : systemDirectories.entrySet()) {
            runSetupCommand(
                    system.getKey().equals(KAFKA)
                            ? List.of(
                                    "mvn",
                                    "-q",
                                    "-B",
                                    "-f",
                                    system.getValue().resolve("pom.xml").toString(),
                                    "compile")
                            : List.of(system.getValue().resolve("tierlog").toString(), "--help"));
        }
        List<String> pinCommand = List.of(
                "taskset",
                "-a",
                "-p",
                "-c",
                layout.generatorCpus(),
                String.valueOf(ProcessHandle.current().pid()));
        try {
            runSetupCommand(pinCommand);
        } catch (IOException _) {
            // taskset fails if a compiler thread ends between its listing and its move.
            runSetupCommand(pinCommand);
        }
        LOG.info("{}", layout);
    }

    private void configureLoad() {
        // The store is in memory, so it cannot keep a whole run.
        load.setDefaultTopicConfig("retention.ms", "60000");
        if (fault == ClusterFault.STOP) {
            // A stock client waits for request.timeout.ms on a frozen broker, whatever the cluster does.
            Map.of(
                            "request.timeout.ms",
                            "1500",
                            "metadata.max.age.ms",
                            "1000",
                            "retry.backoff.max.ms",
                            "200",
                            "reconnect.backoff.max.ms",
                            "200",
                            "socket.connection.setup.timeout.ms",
                            "1500",
                            "socket.connection.setup.timeout.max.ms",
                            "1500")
                    .forEach(load::setDefaultClientProperty);
        }
    }

    private interface ClusterTask<T> {
        T runTask(Workspace workspace, BenchmarkStore store, Cluster cluster) throws IOException, InterruptedException;
    }

    private RunResult runSystem(String name, Path systemDirectory, CpuLayout layout, Path minioProgram)
            throws IOException, InterruptedException {
        return runOnCluster(name, systemDirectory, layout, minioProgram, (workspace, store, cluster) -> {
            try (ClusterObserver observer =
                    new ClusterObserver(workspace, layout, cluster, store, load, replay, config)) {
                RunResult run = new WorkloadRunner(load, replay, method, observer).runWorkload(name, Instant.now());
                if (config.idleSeconds > 0) {
                    Duration idleDuration = Duration.ofSeconds(config.idleSeconds);
                    Thread.sleep(idleDuration);
                    run = run.addMetrics(ResourceMonitor.measureIdleCpu(cluster, idleDuration));
                }
                return fault == ClusterFault.NONE
                        ? run
                        : new RunResult(name, run.workload() + " " + fault, run.search(), run.steps());
            }
        });
    }

    private <T> T runOnCluster(
            String name, Path systemDirectory, CpuLayout layout, Path minioProgram, ClusterTask<T> task)
            throws IOException, InterruptedException {
        Path logDirectory = directory.resolve(Instant.now().getEpochSecond() + "-" + name);
        LOG.info("Starting {}; its logs are in {}", name, logDirectory);
        try (Workspace workspace = new Workspace(directory, config.storeDirectory, logDirectory)) {
            BenchmarkStore store =
                    BenchmarkStore.start(workspace, minioProgram, layout.supportCpus(), config.store.createRules(0));
            ClusterSecurity security = config.tlsSystems.contains(name) || load.getWorkload() == Workload.DEVICES
                    ? new ClusterSecurity(workspace.dataDirectory.resolve("certificates"))
                    : null;
            Map<String, String> tierlogSettings = new LinkedHashMap<>(config.tierlogSettings);
            if (security != null) {
                tierlogSettings.putAll(security.getNodeSettings());
            }
            Cluster cluster = name.equals(KAFKA)
                    ? KafkaCluster.start(workspace, layout, store, systemDirectory, security, config.kafkaSettings)
                    : TierlogCluster.start(
                            workspace, layout, store, systemDirectory.resolve("tierlog"), tierlogSettings);
            load.setBootstrapServers(IntStream.range(0, layout.getBrokerCount())
                    .mapToObj(index -> "127.0.0.1:" + (workspace.basePort + index))
                    .collect(Collectors.joining(",")));
            if (security != null && !name.equals(KAFKA)) {
                security.createUser(load.getBootstrapServers());
            }
            load.setSecurityProperties(security == null ? Map.of() : security.getUserSettings());
            LOG.info("bootstrapServers={}, brokerPids={}", load.getBootstrapServers(), cluster.getBrokers());
            return task.runTask(workspace, store, cluster);
        }
    }

    private Path installMinio() throws IOException, InterruptedException {
        Path testProgram = repository.resolve(".tools/conda/bin/minio");
        if (Files.isExecutable(testProgram)) {
            return testProgram;
        }
        Path prefix = repository.resolve(".tools/minio");
        Path program = prefix.resolve("bin/minio");
        if (!Files.isExecutable(program)) {
            LOG.info("Installing MinIO with micromamba into {}", prefix);
            runSetupCommand(List.of(
                    "micromamba",
                    "create",
                    "--yes",
                    "--quiet",
                    "--prefix",
                    prefix.toString(),
                    "--channel",
                    "conda-forge",
                    "minio-server"));
        }
        return program;
    }

    private static void runSetupCommand(List<String> command) throws IOException, InterruptedException {
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (process.waitFor() != 0) {
            throw new IOException("%s failed with exitCode=%d:\n%s"
                    .formatted(String.join(" ", command), process.exitValue(), output));
        }
    }
}
