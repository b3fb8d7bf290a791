package io.tierlog.benchmark.catalog;

import io.tierlog.benchmark.cli.BenchmarkMain;
import io.tierlog.benchmark.load.LoadConfig;
import io.tierlog.cli.cluster.ClusterLayout;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.common.Endpoint;
import io.tierlog.common.EpochStart;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataPosition;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.codec.MetadataCodec;
import io.tierlog.metadata.decision.DecisionInputs;
import io.tierlog.metadata.decision.EntryBuilder;
import io.tierlog.metadata.decision.LogReports;
import io.tierlog.metadata.rpc.BrokerStart;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.runtime.system.SystemEnvironment;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The entry point of {@code scripts/benchmark control-plane}. */
@Command(
        name = "benchmark control-plane",
        sortOptions = false,
        showDefaultValues = true,
        description = "Measure three real controllers with stubs for the brokers: CPU time, traffic and failover.")
public final class ControlPlaneBenchmark implements Callable<Integer> {
    private static final int PARTITIONS_PER_TOPIC = 1000;
    private static final int HISTORY_SEGMENTS_PER_PARTITION = 4000;
    private static final int STUB_LOOP_COUNT = 3;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help.")
    boolean helpRequested;

    @Option(names = "--brokers", description = "The stubs, in three racks.")
    int brokerCount = 150;

    @Option(names = "--partitions", description = "The active partitions, each with 3 replicas.")
    int partitionCount = 100_000;

    @Option(
            names = "--history-segments",
            description = "The segment entries of an idle topic, which set the size of a snapshot.")
    int historySegmentCount = 1_000_000;

    @Option(names = "--segment-seconds", description = "The mean time between two uploads of a partition.")
    int segmentSeconds = 540;

    @Option(
            names = "--duration-seconds",
            description = "The duration of the warm-up, and of the measurement without a fault.")
    int durationSeconds = 30;

    @Option(
            names = "--directory",
            description = "The parent of the cluster's temporary directory, which holds the store too.")
    Path parentDirectory = Path.of("/dev/shm");

    @Spec
    CommandSpec spec = CommandSpec.create();

    private final SharedImage sharedImage = new SharedImage();
    private final LongAdder receivedBytes = new LongAdder();
    private final LongAdder uploadCount = new LongAdder();
    private final SortedMap<Integer, BrokerStub> stubs = new TreeMap<>();

    public static void main(String[] arguments) {
        System.setProperty("logback.configurationFile", "benchmark-logback.xml");
        System.exit(BenchmarkMain.createCommandLine(new ControlPlaneBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        LoadConfig.requireRange("--brokers", brokerCount, 9, 1000);
        LoadConfig.requireRange("--partitions", partitionCount, brokerCount, 1_000_000);
        LoadConfig.requireRange("--history-segments", historySegmentCount, HISTORY_SEGMENTS_PER_PARTITION, 10_000_000);
        LoadConfig.requireRange("--segment-seconds", segmentSeconds, 1, 86_400);
        LoadConfig.requireRange("--duration-seconds", durationSeconds, 1, 900);
        try (CatalogCluster cluster = new CatalogCluster(parentDirectory, 1);
                SystemEnvironment system = SystemEnvironment.create()) {
            MetadataImage image = createInitialImage(cluster.getBucketDirectory());
            printFigure("initial snapshot, MB", MetadataCodec.encodeSnapshot(image).length / 1e6);
            cluster.startControllers(image);
            startStubs(system.getEnvironment(), cluster.listControllerAddresses());
            for (int createdCount = 0; createdCount < partitionCount; createdCount += PARTITIONS_PER_TOPIC) {
                stubs.firstEntry()
                        .getValue()
                        .sendRequest(new ControllerRequest.CreateTopic(
                                "live-" + createdCount,
                                Math.min(PARTITIONS_PER_TOPIC, partitionCount - createdCount),
                                3,
                                List.of(),
                                new TreeMap<>(),
                                false))
                        .get();
            }
            waitForLeaders();
            Thread.sleep(Duration.ofSeconds(durationSeconds));
            measureLoad(cluster);
            // The rack of broker 2 is lost second, so every partition keeps two replicas.
            measureFailover("broker lost", cluster, List.of(2), List.of());
            Thread.sleep(Duration.ofSeconds(5));
            measureFailover(
                    "rack and controller lost",
                    cluster,
                    stubs.keySet().stream()
                            .filter(id -> StubSession.formatRack(id).equals(StubSession.formatRack(2)))
                            .toList(),
                    List.of(cluster.findActiveController()));
            printFigure("controller live heap, MB", cluster.measureLiveHeapBytes(cluster.findActiveController()) / 1e6);
        }
        return 0;
    }

    /** Returns a cluster without brokers, whose idle topic has only entries, and no objects. */
    private MetadataImage createInitialImage(Path bucketDirectory) throws IOException {
        SplittableRandom random = new SplittableRandom();
        long nowMs = System.currentTimeMillis();
        EntryBuilder entry =
                new EntryBuilder(MetadataImage.EMPTY, new DecisionInputs(random, _ -> true, new LogReports()));
        entry.formatCluster(UUID.randomUUID(), nowMs);
        entry.identifyBucket(
                SyntheticCatalog.writeMarker(bucketDirectory, entry.getImage().clusterId()));
        Endpoint address = new Endpoint(ClusterLayout.HOST, 1);
        long brokerEpoch = entry.registerBroker(
                new BrokerStart(null, 1, UUID.randomUUID(), new UUID(0, 1), address, null, address, null, 1, false, 0));
        UUID topicId = entry.decideRequest(new ControllerRequest.CreateTopic(
                        SyntheticCatalog.TOPIC,
                        historySegmentCount / HISTORY_SEGMENTS_PER_PARTITION,
                        1,
                        List.of(),
                        new TreeMap<>(Map.of("min.insync.replicas", "1")),
                        false))
                .topicId();
        entry.changeBrokerStatus(1, brokerEpoch, BrokerRegistration.Status.FENCED);
        Topic topic = Objects.requireNonNull(entry.getImage().getTopic(topicId));
        List<Partition> partitions = topic.partitions().stream()
                .map(partition ->
                        new Partition(partition.state(), partition.remoteLog().withChanges(log -> {
                            log.segments = LongStream.range(0, HISTORY_SEGMENTS_PER_PARTITION)
                                    .mapToObj(index -> new RemoteSegment(
                                            new UUID(random.nextLong(), random.nextLong()),
                                            0,
                                            index << 18,
                                            (index + 1) << 18,
                                            0,
                                            random.nextInt(1 << 27, 1 << 28),
                                            nowMs - random.nextInt(1 << 30),
                                            random.nextLong(),
                                            random.nextInt(1 << 25, 1 << 26),
                                            50 << 10,
                                            nowMs))
                                    .toList();
                            log.endOffset = log.segments.getLast().endOffset();
                            log.epochs = List.of(new EpochStart(0, 0));
                        })))
                .toList();
        return entry.getImage().withChanges(copy -> {
            copy.position = MetadataPosition.NONE;
            copy.topics = copy.topics.plus(topicId, new Topic(topicId, topic.name(), topic.config(), partitions));
        });
    }

    private void startStubs(NodeEnvironment environment, List<Endpoint> controllers)
            throws IOException, InterruptedException {
        EventLoop imageLoop = environment.threads().createEventLoop("image");
        imageLoop.execute(
                () -> new StubSession(environment, imageLoop, brokerCount + 1, sharedImage, true, receivedBytes)
                        .connectLinks(controllers));
        CatalogCluster.waitUntil("the first image has arrived", () -> sharedImage.getState() != null);
        List<EventLoop> loops = IntStream.range(0, STUB_LOOP_COUNT)
                .mapToObj(index -> environment.threads().createEventLoop("stubs-" + index))
                .toList();
        for (int brokerId = 1; brokerId <= brokerCount; brokerId++) {
            EventLoop loop = loops.get(brokerId / 3 % STUB_LOOP_COUNT);
            BrokerStub stub = new BrokerStub(
                    loop,
                    new StubSession(environment, loop, brokerId, sharedImage, false, receivedBytes),
                    brokerId,
                    sharedImage,
                    Duration.ofSeconds(segmentSeconds),
                    uploadCount);
            stubs.put(brokerId, stub);
            stub.start(controllers);
        }
        CatalogCluster.waitUntil(
                "every stub is registered",
                () -> stubs.keySet().stream().allMatch(sharedImage.getImage()::isBrokerActive));
    }

    private void measureLoad(CatalogCluster cluster) throws IOException, InterruptedException {
        NodeName controller = cluster.findActiveController();
        Duration initialCpuTime = cluster.readCpuTime(controller);
        long initialIndex = sharedImage.getImage().position().index();
        double initialSnapshotCount = cluster.readMetric(controller, "controller_bucket_snapshots_total");
        receivedBytes.reset();
        uploadCount.reset();
        Thread.sleep(Duration.ofSeconds(durationSeconds));
        printFigure(
                "active controller, cores",
                cluster.readCpuTime(controller).minus(initialCpuTime).toMillis() / 1e3 / durationSeconds);
        printFigure("sent to brokers, MB/s", receivedBytes.sum() / 1e6 / durationSeconds);
        printFigure("segments committed per s", (double) uploadCount.sum() / durationSeconds);
        printFigure(
                "log indexes per s",
                (double) (sharedImage.getImage().position().index() - initialIndex) / durationSeconds);
        printFigure(
                "snapshots written",
                cluster.readMetric(controller, "controller_bucket_snapshots_total") - initialSnapshotCount);
        printFigure("active brokers", (double) stubs.keySet().stream()
                .filter(sharedImage.getImage()::isBrokerActive)
                .count());
    }

    private void measureFailover(
            String name, CatalogCluster cluster, List<Integer> brokerIds, List<NodeName> controllers)
            throws IOException, InterruptedException {
        List<ProcessHandle> processes =
                controllers.stream().map(cluster::getProcess).toList();
        long initialBytes = receivedBytes.sum();
        long startNanos = System.nanoTime();
        processes.forEach(ProcessHandle::destroyForcibly);
        brokerIds.forEach(
                brokerId -> Objects.requireNonNull(stubs.remove(brokerId)).kill());
        waitInShortSteps(
                "the lost brokers are fenced",
                () -> brokerIds.stream().noneMatch(sharedImage.getImage()::isBrokerActive));
        printFigure(name + ": new leaders, s", (System.nanoTime() - startNanos) / 1e9);
        waitForLeaders();
        printFigure(name + ": may acknowledge, s", (System.nanoTime() - startNanos) / 1e9);
        printFigure(name + ": sent, MB", (receivedBytes.sum() - initialBytes) / 1e6);
    }

    private void waitForLeaders() throws IOException, InterruptedException {
        waitInShortSteps(
                "every partition has a leader that may acknowledge",
                () -> stubs.values().stream()
                                .mapToInt(BrokerStub::countReadyPartitions)
                                .sum()
                        == partitionCount);
    }

    private static void waitInShortSteps(String description, BooleanSupplier condition)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNanos > CatalogCluster.TIMEOUT.toNanos()) {
                throw new IOException("Expected within timeout=%s: %s".formatted(CatalogCluster.TIMEOUT, description));
            }
            Thread.sleep(5);
        }
    }

    private void printFigure(String name, double value) {
        PrintWriter output = spec.commandLine().getOut();
        output.printf(Locale.ROOT, "%-52s%.2f%n", name, value);
        output.flush();
    }
}
