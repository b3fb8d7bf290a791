package io.tierlog.benchmark.compare;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Apache Kafka in KRaft mode with tiered storage, tuned as {@code docs/benchmarks.md} describes. */
final class KafkaCluster implements Cluster {
    /** Kafka's brokers and controllers share one range of node ids, and one range of ports here. */
    private static final int CONTROLLER_ID_BASE = 100;

    /** A secured broker replicates without TLS, on a port of its own. */
    private static final int REPLICATION_PORT_OFFSET = 50;

    /** The parallel collector carries more load on 2 CPUs than G1; see journal/load-generator.md. */
    private static final List<String> BROKER_JVM_OPTIONS = List.of(
            "-Xms4g",
            "-Xmx4g",
            "-Xmn2560m",
            "-XX:+AlwaysPreTouch",
            "-XX:+UseParallelGC",
            "-XX:+UseCompactObjectHeaders",
            "-XX:+UseTransparentHugePages",
            "-XX:+PerfDisableSharedMem",
            // By default, many collections copy the start-up objects again, in pauses of 35 to 60 ms.
            "-XX:InitialTenuringThreshold=1",
            "-XX:MaxTenuringThreshold=1");

    private static final List<String> CONTROLLER_JVM_OPTIONS =
            List.of("-Xms256m", "-Xmx1g", "-XX:+UseG1GC", "-XX:MaxGCPauseMillis=20");

    private final Workspace workspace;
    private final CpuLayout layout;
    private final @Nullable ClusterSecurity security;
    private final String classPath;
    private final String clusterId = Uuid.randomUuid().toString();
    private final NavigableMap<Integer, ProcessHandle> nodes = new ConcurrentSkipListMap<>();

    private KafkaCluster(Workspace workspace, CpuLayout layout, Path peerDirectory, @Nullable ClusterSecurity security)
            throws IOException {
        this.security = security;
        this.workspace = workspace;
        this.layout = layout;
        classPath = peerDirectory.resolve("target/classes")
                + File.pathSeparator
                + Files.readString(peerDirectory.resolve("target/classpath.txt"))
                        .strip();
    }

    static KafkaCluster start(
            Workspace workspace,
            CpuLayout layout,
            BenchmarkStore store,
            Path peerDirectory,
            @Nullable ClusterSecurity security,
            Map<String, String> overrides)
            throws IOException, InterruptedException {
        KafkaCluster cluster = new KafkaCluster(workspace, layout, peerDirectory, security);
        List<Integer> nodeIds = IntStream.concat(listControllerIds(), IntStream.rangeClosed(1, layout.getBrokerCount()))
                .boxed()
                .toList();
        for (int nodeId : nodeIds) {
            cluster.writeConfig(nodeId, store, overrides);
        }
        cluster.startNodes(nodeIds);
        return cluster;
    }

    @Override
    public List<ProcessHandle> getBrokers() {
        return List.copyOf(nodes.headMap(CONTROLLER_ID_BASE).values());
    }

    @Override
    public List<ProcessHandle> getControllers() {
        return List.copyOf(nodes.tailMap(CONTROLLER_ID_BASE).values());
    }

    @Override
    public void startBroker(int brokerId) throws IOException, InterruptedException {
        startNodes(List.of(brokerId));
    }

    private void startNodes(List<Integer> nodeIds) throws IOException, InterruptedException {
        List<Process> formatters = new ArrayList<>();
        for (int nodeId : nodeIds) {
            if (Files.exists(getDataDirectory(nodeId))) {
                continue;
            }
            List<String> command = new ArrayList<>(List.of(
                    Workspace.JAVA,
                    "-XX:TieredStopAtLevel=1",
                    "-cp",
                    classPath,
                    "kafka.tools.StorageTool",
                    "format",
                    "--cluster-id",
                    clusterId,
                    "--config",
                    getConfigFile(nodeId).toString()));
            if (security != null) {
                command.addAll(security.getKafkaFormatOptions());
            }
            formatters.add(workspace.startProcess("format", layout.generatorCpus(), command));
        }
        for (Process formatter : formatters) {
            workspace.waitForSuccess("format", formatter);
        }
        for (int nodeId : nodeIds) {
            List<String> command = new ArrayList<>(isBroker(nodeId) ? BROKER_JVM_OPTIONS : CONTROLLER_JVM_OPTIONS);
            command.addFirst(Workspace.JAVA);
            command.addAll(List.of(
                    "--enable-native-access=ALL-UNNAMED",
                    "--sun-misc-unsafe-memory-access=allow",
                    "-cp",
                    classPath,
                    "kafka.Kafka",
                    getConfigFile(nodeId).toString()));
            String cpus = isBroker(nodeId) ? layout.brokerCpus().get(nodeId - 1) : layout.supportCpus();
            nodes.put(
                    nodeId,
                    workspace.startProcess(getNodeName(nodeId), cpus, command).toHandle());
        }
        for (int nodeId : nodeIds) {
            workspace.waitForPort(getNodeName(nodeId), Objects.requireNonNull(nodes.get(nodeId)), getPort(nodeId));
        }
    }

    private void writeConfig(int nodeId, BenchmarkStore store, Map<String, String> overrides) throws IOException {
        Properties config = new Properties();
        config.setProperty("node.id", String.valueOf(nodeId));
        config.setProperty("process.roles", isBroker(nodeId) ? "broker" : "controller");
        config.setProperty(
                "listeners", (isBroker(nodeId) ? "PLAINTEXT" : "CONTROLLER") + "://127.0.0.1:" + getPort(nodeId));
        config.setProperty("controller.listener.names", "CONTROLLER");
        config.setProperty(
                "controller.quorum.voters",
                listControllerIds()
                        .mapToObj(id -> id + "@127.0.0.1:" + getPort(id))
                        .collect(Collectors.joining(",")));
        config.setProperty("log.dirs", getDataDirectory(nodeId).toString());
        // The controllers validate topic settings, so they need this too.
        config.setProperty("remote.log.storage.system.enable", "true");
        if (isBroker(nodeId)) {
            try (InputStream tuning =
                    Objects.requireNonNull(KafkaCluster.class.getResourceAsStream("/kafka-broker.properties"))) {
                config.load(tuning);
            }
            String cpuCount = String.valueOf(
                    CpuLayout.parseCpuList(layout.brokerCpus().getFirst()).size());
            config.setProperty("num.network.threads", cpuCount);
            config.setProperty("num.io.threads", cpuCount);
            config.setProperty("rsm.config.endpoint", store.endpoint().toString());
            config.setProperty("rsm.config.bucket", BenchmarkStore.BUCKET);
            if (security != null) {
                config.setProperty(
                        "listeners",
                        "SASL_SSL://127.0.0.1:%d,PLAINTEXT://127.0.0.1:%d"
                                .formatted(getPort(nodeId), getPort(nodeId) + REPLICATION_PORT_OFFSET));
                config.setProperty(
                        "listener.security.protocol.map", "SASL_SSL:SASL_SSL,PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT");
                security.createKafkaSettings().forEach(config::setProperty);
            }
        }
        overrides.forEach(config::setProperty);
        try (Writer writer = Files.newBufferedWriter(getConfigFile(nodeId))) {
            config.store(writer, null);
        }
    }

    private static IntStream listControllerIds() {
        return IntStream.rangeClosed(CONTROLLER_ID_BASE + 1, CONTROLLER_ID_BASE + CONTROLLER_COUNT);
    }

    private static boolean isBroker(int nodeId) {
        return nodeId < CONTROLLER_ID_BASE;
    }

    private static String getNodeName(int nodeId) {
        return (isBroker(nodeId) ? "broker-" : "controller-") + nodeId;
    }

    private int getPort(int nodeId) {
        return workspace.basePort + nodeId - 1;
    }

    private Path getConfigFile(int nodeId) {
        return workspace.logDirectory.resolve(getNodeName(nodeId) + ".properties");
    }

    @Override
    public Path getDataDirectory(int nodeId) {
        return workspace.dataDirectory.resolve(getNodeName(nodeId));
    }
}
