package io.tierlog.cli.operator;

import io.tierlog.broker.ReplicaStatus;
import io.tierlog.cli.operator.ClusterStatus.Partition;
import io.tierlog.cli.operator.ClusterStatus.Topic;
import io.tierlog.cli.operator.ClusterStatus.Usage;
import io.tierlog.cli.support.ClientCommand;
import io.tierlog.cli.support.CommandException;
import io.tierlog.cli.support.TextTable;
import io.tierlog.cli.support.Units;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Show brokers, topics, upload lag and every problem with what to do about it.")
public final class StatusCommand extends ClientCommand {
    @Option(
            names = "--topic",
            paramLabel = "NAME",
            description = "Also show the replicas and the remote and local offsets of this topic's partitions.")
    @Nullable
    String topic;

    @Override
    protected void runCommand() throws IOException, InterruptedException {
        ClusterStatus status = ClusterStatus.fetchStatus(createOperatorClient());
        if (topic != null && status.listPartitions(topic).isEmpty()) {
            throw new CommandException("The topic " + topic + " does not exist");
        }
        printResult(
                status,
                formatStatus(status) + (topic == null ? "" : "\n" + formatPartitions(status.listPartitions(topic))));
    }

    static String formatStatus(ClusterStatus status) {
        StringBuilder text = new StringBuilder("Cluster %s, generation %d: %s\n"
                .formatted(status.clusterId(), status.generation(), status.healthy() ? "healthy" : "needs attention"));
        status.problems()
                .forEach(problem -> text.append("\n! %s\n  %s\n".formatted(problem.description(), problem.action())));
        text.append('\n').append(formatBrokers(status.brokers()));
        List<Topic> topics =
                status.topics().stream().filter(entry -> !entry.internal()).toList();
        text.append('\n').append(topics.isEmpty() ? "No topics\n" : formatTopics(topics));
        for (Topic entry : status.topics()) {
            for (Partition partition : entry.partitions()) {
                partition
                        .metadata()
                        .gaps()
                        .forEach(gap -> text.append("Gap: recovery of %s-%d skipped the offsets %s\n"
                                .formatted(
                                        entry.name(),
                                        partition.metadata().index(),
                                        formatRange(gap.startOffset(), gap.endOffset()))));
            }
        }
        return text.toString();
    }

    private static TextTable formatBrokers(List<ClusterStatus.Broker> brokers) {
        TextTable table = new TextTable(
                "BROKER",
                "ADDRESS",
                "RACK",
                "STATE",
                "LEADERS",
                "LOCAL",
                "UPLOAD LAG",
                "DISK FREE",
                "FULL IN",
                "STORE ERRORS");
        for (ClusterStatus.Broker broker : brokers) {
            String state = broker.status().name().toLowerCase(Locale.ROOT);
            Usage usage = broker.usage();
            if (usage == null) {
                table.addRow(
                        broker.brokerId(), broker.address(), broker.rack(), state, null, null, null, null, null, null);
                continue;
            }
            table.addRow(
                    broker.brokerId(),
                    broker.address(),
                    broker.rack(),
                    state,
                    usage.leaderCount() + " of " + usage.replicaCount(),
                    Units.formatBytes(usage.tiering().usedBytes()),
                    Units.formatBytes(usage.tiering().backlogBytes()) + ", "
                            + Units.formatDuration(usage.uploadLagMs()),
                    Units.formatBytes(usage.diskUsableBytes()),
                    usage.tiering().timeUntilFullMs() < 0
                            ? null
                            : Units.formatDuration(usage.tiering().timeUntilFullMs()),
                    usage.storeErrorCount());
        }
        return table;
    }

    private static TextTable formatTopics(List<Topic> topics) {
        TextTable table = new TextTable("TOPIC", "PARTITIONS", "REMOTE", "LOCAL", "NOT UPLOADED");
        for (Topic entry : topics) {
            List<ReplicaStatus> leaders = entry.partitions().stream()
                    .map(Partition::leaderReplica)
                    .filter(Objects::nonNull)
                    .toList();
            table.addRow(
                    entry.name(),
                    entry.partitions().size(),
                    Units.formatBytes(entry.partitions().stream()
                            .mapToLong(partition -> partition.metadata().remoteSizeBytes())
                            .sum()),
                    Units.formatBytes(
                            leaders.stream().mapToLong(ReplicaStatus::sizeBytes).sum()),
                    Units.formatBytes(leaders.stream()
                            .mapToLong(ReplicaStatus::backlogBytes)
                            .sum()));
        }
        return table;
    }

    private static TextTable formatPartitions(List<Partition> partitions) {
        TextTable table =
                new TextTable("PARTITION", "LEADER", "EPOCH", "REPLICAS", "ISR", "REMOTE OFFSETS", "LOCAL OFFSETS");
        for (Partition partition : partitions) {
            var metadata = partition.metadata();
            ReplicaStatus leader = partition.leaderReplica();
            table.addRow(
                    metadata.index(),
                    metadata.leaderId() < 0 ? null : metadata.leaderId(),
                    metadata.leaderEpoch(),
                    metadata.replicas(),
                    metadata.isr(),
                    formatRange(metadata.logStartOffset(), metadata.remoteEndOffset()),
                    leader == null ? null : formatRange(leader.localStartOffset(), leader.highWatermark()));
        }
        return table;
    }

    private static String formatRange(long startOffset, long endOffset) {
        return endOffset <= startOffset ? "none" : "[" + startOffset + ", " + endOffset + ")";
    }
}
