package io.tierlog.benchmark.cli;

import io.tierlog.benchmark.group.CommitBenchmark;
import io.tierlog.benchmark.group.RebalanceBenchmark;
import io.tierlog.benchmark.load.LoadConfig;
import io.tierlog.benchmark.load.TopicAdmin;
import io.tierlog.benchmark.load.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "groups",
        sortOptions = false,
        showDefaultValues = true,
        description = "Measure rebalances and offset commits on an existing cluster.")
final class GroupsCommand implements Callable<Integer> {
    @Option(names = "--bootstrap-server", required = true, description = "Comma-separated HOST:PORT list.")
    private String bootstrapServers = "";

    @Option(names = "--members", description = "The members of the group that rebalances, and the clients that commit.")
    private int memberCount = 500;

    @Option(names = "--partitions", description = "The partitions of the topic, which is created if necessary.")
    private int partitionCount = 3000;

    @Option(names = "--replication-factor", description = "The replicas of each partition of the topic.")
    private int replicationFactor = 3;

    @Option(names = "--protocols", split = ",", description = "Any of: ${COMPLETION-CANDIDATES}.")
    private List<RebalanceBenchmark.Protocol> protocols = List.of(RebalanceBenchmark.Protocol.values());

    @Option(names = "--commit-seconds", description = "The duration of the commit measurement, and of its warm-up.")
    private int commitSeconds = 10;

    @Option(names = "--repeats", description = "How often each measurement runs.")
    private int repeatCount = 3;

    @Override
    public Integer call() throws InterruptedException, ExecutionException {
        if (memberCount < 2 || partitionCount < memberCount || commitSeconds < 1 || repeatCount < 1) {
            throw new IllegalArgumentException(
                    "Expected 2 <= --members <= --partitions, and positive --commit-seconds and --repeats");
        }
        String topic = "benchmark-groups-" + partitionCount;
        try (TopicAdmin admin = new TopicAdmin(new LoadConfig(bootstrapServers, Workload.GATEWAY))) {
            admin.createTopic(topic, partitionCount, replicationFactor, Map.of());
            admin.waitForOffsets(
                    IntStream.range(0, partitionCount)
                            .mapToObj(index -> new TopicPartition(topic, index))
                            .toList(),
                    OffsetSpec.latest(),
                    Duration.ofMinutes(3));
        }
        for (int repeat = 0; repeat < repeatCount; repeat++) {
            for (RebalanceBenchmark.Protocol protocol : protocols) {
                try (RebalanceBenchmark benchmark =
                        new RebalanceBenchmark(bootstrapServers, topic, partitionCount, protocol)) {
                    RebalanceBenchmark.Result result = benchmark.measureRebalances(memberCount);
                    System.out.printf(
                            Locale.ROOT,
                            "%-11s  balanced %d ms after %d members started, %d ms after one more joined%n",
                            protocol,
                            result.startMs(),
                            memberCount - 1,
                            result.joinMs());
                }
            }
            int partitionsPerClient = partitionCount / memberCount;
            CommitBenchmark.Result result = new CommitBenchmark(bootstrapServers, topic)
                    .measureCommits(memberCount, partitionsPerClient, Duration.ofSeconds(commitSeconds));
            System.out.printf(
                    Locale.ROOT,
                    "%-11s  %.0f commits/s of %d offsets each, p50 %.1f ms, p99 %.1f ms%n",
                    "COMMITS",
                    result.commitsPerSecond(),
                    partitionsPerClient,
                    result.p50Ms(),
                    result.p99Ms());
        }
        return 0;
    }
}
