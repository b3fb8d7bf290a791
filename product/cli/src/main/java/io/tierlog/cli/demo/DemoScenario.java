package io.tierlog.cli.demo;

import io.tierlog.broker.ReplicaStatus;
import io.tierlog.cli.cluster.ClusterDirectory;
import io.tierlog.cli.cluster.ClusterLayout;
import io.tierlog.cli.cluster.ClusterStarter;
import io.tierlog.cli.cluster.ClusterStopper;
import io.tierlog.cli.cluster.NodeName;
import io.tierlog.cli.support.ClusterFlusher;
import io.tierlog.cli.support.CommandException;
import io.tierlog.cli.support.Polling;
import io.tierlog.common.Units;
import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultControl;
import io.tierlog.localstore.proxy.FaultProxyClient;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.localstore.proxy.ProxyStatistics;
import io.tierlog.server.operator.OperatorClient;
import io.tierlog.server.status.ClusterStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;

/** The steps of the demo, on a running local cluster. */
final class DemoScenario {
    private static final String TOPIC = "freight-events";
    private static final int PARTITION_COUNT = 6;
    private static final int EVENTS_PER_SECOND = 2000;
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(2);
    private static final Duration STEP_TIMEOUT = Duration.ofMinutes(2);
    private static final String ROW_FORMAT = "  %6s %13s %10s %9s %11s %11s %8s";

    /** What the demo verified. */
    record Result(int eventCount, int killedBrokerId, long storeFaultCount, long replayDownloadedBytes) {}

    private final ClusterDirectory directory;
    private final Map<String, String> environment;
    private final String bootstrapServers;
    private final OperatorClient client;
    private final FaultControl storeFaults;
    private final Consumer<String> output;
    private long startNanos;

    DemoScenario(ClusterDirectory directory, Map<String, String> environment, Consumer<String> output)
            throws IOException {
        this.directory = directory;
        this.environment = environment;
        this.output = output;
        ClusterLayout layout = directory.readLayout();
        bootstrapServers = layout.getBootstrapServers();
        client = new OperatorClient(bootstrapServers, Map.of());
        storeFaults = new FaultProxyClient(layout.getStoreEndpoint());
    }

    Result runSteps() throws Exception {
        createTopic();
        int killedBrokerId;
        EventIndex acknowledged;
        output.accept(
                "\nWriting %d events/s with acks=all, while a live consumer reads them".formatted(EVENTS_PER_SECOND));
        output.accept(
                ROW_FORMAT.formatted("time", "acknowledged", "delivered", "p99", "uploaded", "evicted", "brokers"));
        startNanos = System.nanoTime();
        try (EventReader liveReader = new EventReader(bootstrapServers, TOPIC, PARTITION_COUNT);
                EventWriter writer = new EventWriter(bootstrapServers, TOPIC, EVENTS_PER_SECOND)) {
            reportProgress(writer, liveReader, 5);
            killedBrokerId = killLeader();
            reportProgress(writer, liveReader, 3);
            output.accept("Restarting broker " + killedBrokerId);
            new ClusterStarter(directory, environment, output)
                    .launchNodes(List.of(NodeName.nameBroker(killedBrokerId)));
            reportProgress(writer, liveReader, 4);
            writer.finishWriting();
            acknowledged = writer.getAcknowledged();
            liveReader.verifyEvents(acknowledged);
        }
        output.accept(
                "The live consumer got all %d events, once each and in order".formatted(acknowledged.getEventCount()));
        evictLocalCopies(acknowledged.getEventCount());
        long downloadedBytes = replayHistory(acknowledged);
        ProxyStatistics statistics = storeFaults.getStatistics();
        long faultCount = statistics.getFaultCount(Fault.THROTTLE) + statistics.getFaultCount(Fault.SERVER_ERROR);
        output.accept("The store refused %d of %d requests; each was retried"
                .formatted(faultCount, statistics.total().requestCount()));
        return new Result(acknowledged.getEventCount(), killedBrokerId, faultCount, downloadedBytes);
    }

    private void createTopic() throws Exception {
        storeFaults.setRules(
                FaultRule.addLatency(Duration.ofMillis(30)),
                FaultRule.injectFault(Fault.THROTTLE).withProbability(0.03),
                FaultRule.injectFault(Fault.SERVER_ERROR).withProbability(0.02));
        output.accept("The store adds 30 ms of latency, throttles 3% of requests and fails 2%");
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrapServers))) {
            NewTopic topic = new NewTopic(TOPIC, PARTITION_COUNT, (short) 3)
                    .configs(Map.of("segment.bytes", Integer.toString(1 << 20), "local.retention.ms", "2000"));
            admin.createTopics(List.of(topic)).all().get();
        }
        output.accept("Created %s: %d partitions, 3 replicas, 1 MiB segments, 2 s of local retention"
                .formatted(TOPIC, PARTITION_COUNT));
    }

    private void reportProgress(EventWriter writer, EventReader reader, int rowCount)
            throws IOException, InterruptedException {
        for (int row = 0; row < rowCount; row++) {
            Thread.sleep(REPORT_INTERVAL);
            ClusterStatus status = ClusterStatus.fetchStatus(client);
            output.accept(ROW_FORMAT.formatted(
                    Units.formatDuration(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos)),
                    writer.getAcknowledged().getEventCount(),
                    reader.getEventCount(),
                    reader.takeLatencyP99Ms()
                            .map(latencyMs -> latencyMs + " ms")
                            .orElse("-"),
                    status.listPartitions(TOPIC).stream()
                            .mapToLong(partition -> partition.metadata().remoteEndOffset())
                            .sum(),
                    countEvictedEvents(status),
                    status.brokers().stream()
                            .filter(broker -> broker.usage() != null)
                            .count()));
        }
    }

    private int killLeader() throws IOException, InterruptedException {
        var partition = ClusterStatus.fetchStatus(client).listPartitions(TOPIC).stream()
                .map(ClusterStatus.Partition::metadata)
                .filter(candidate -> candidate.leaderId() >= 0)
                .findFirst()
                .orElseThrow(() -> new CommandException("No partition of " + TOPIC + " has a leader"));
        output.accept("Sending SIGKILL to broker %d, the leader of partition %d"
                .formatted(partition.leaderId(), partition.index()));
        new ClusterStopper(directory, output).killNodes(List.of(NodeName.nameBroker(partition.leaderId())));
        return partition.leaderId();
    }

    private void evictLocalCopies(int eventCount) throws IOException, InterruptedException {
        output.accept("\nUploading the open segments, and waiting until no broker holds an event");
        new ClusterFlusher(client, TOPIC, false).flushPartitions(STEP_TIMEOUT);
        if (!Polling.waitUntil(STEP_TIMEOUT, () -> isEvictionComplete(eventCount))) {
            throw new CommandException("The local copies were not evicted within " + STEP_TIMEOUT.toSeconds() + " s");
        }
    }

    /** The restarted broker must be back in every ISR, and every replica must have deleted its segments. */
    private boolean isEvictionComplete(int eventCount) throws IOException, InterruptedException {
        ClusterStatus status = ClusterStatus.fetchStatus(client);
        return countEvictedEvents(status) == eventCount
                && status.listPartitions(TOPIC).stream()
                        .allMatch(partition -> partition.metadata().isr().size() == 3)
                && status.brokers().stream()
                        .allMatch(broker -> broker.usage() != null
                                && broker.usage().tiering().usedBytes() == 0);
    }

    /** Returns the bytes that the brokers downloaded. */
    private long replayHistory(EventIndex acknowledged) throws IOException, InterruptedException {
        output.accept("Replaying the history from offset 0");
        long initialDownloadedBytes = storeFaults.getStatistics().total().downloadedBytes();
        long replayStartNanos = System.nanoTime();
        try (EventReader reader = new EventReader(bootstrapServers, TOPIC, PARTITION_COUNT)) {
            reader.verifyEvents(acknowledged);
        }
        long durationMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - replayStartNanos);
        long downloadedBytes = storeFaults.getStatistics().total().downloadedBytes() - initialDownloadedBytes;
        if (downloadedBytes == 0) {
            throw new CommandException("The replay downloaded nothing from the store");
        }
        long producedBytes = ClusterStatus.fetchStatus(client).listPartitions(TOPIC).stream()
                .mapToLong(partition -> partition.metadata().remoteSizeBytes())
                .sum();
        output.accept("The replay got all %d events (%s) in %d ms, from %s of compressed downloads"
                .formatted(
                        acknowledged.getEventCount(),
                        Units.formatBytes(producedBytes),
                        durationMs,
                        Units.formatBytes(downloadedBytes)));
        return downloadedBytes;
    }

    private static long countEvictedEvents(ClusterStatus status) {
        return status.listPartitions(TOPIC).stream()
                .map(ClusterStatus.Partition::leaderReplica)
                .filter(Objects::nonNull)
                .mapToLong(ReplicaStatus::localStartOffset)
                .sum();
    }
}
