package io.tierlog.cli.operator;

import io.tierlog.broker.ReplicaStatus;
import io.tierlog.broker.control.ControllerStatus;
import io.tierlog.cli.support.ClientCommand;
import io.tierlog.cli.support.CommandException;
import io.tierlog.cli.support.TextTable;
import io.tierlog.common.Units;
import io.tierlog.metadata.PartitionHealth;
import io.tierlog.metadata.placement.MoveStatus;
import io.tierlog.server.operator.PendingDeletionSummary;
import io.tierlog.server.status.ClockStatus;
import io.tierlog.server.status.ClusterStatus;
import io.tierlog.server.status.ClusterStatus.Partition;
import io.tierlog.server.status.ClusterStatus.Topic;
import io.tierlog.server.status.ClusterStatus.Usage;
import java.io.IOException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Show brokers, topics, upload lag and every problem with what to do about it.")
public final class StatusCommand extends ClientCommand {
    private static final int MAX_SIMILAR_PROBLEM_COUNT = 3;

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
                .formatted(status.clusterId(), status.generation(), formatHealth(status)));
        text.append(formatControllers(status.controllers()))
                .append(formatSummary(status))
                .append(formatMoves(status.controllers()))
                .append(formatRecoveryPoint(status.brokers()))
                .append(formatClocks(status.clocks()))
                .append(formatProblems(status.problems()))
                .append(formatProblems(status.slowdowns()));
        text.append('\n').append(formatBrokers(status.brokers()));
        if (!status.readers().isEmpty()) {
            text.append('\n').append(formatReaders(status.readers()));
        }
        List<Topic> topics =
                status.topics().stream().filter(entry -> !entry.internal()).toList();
        text.append('\n').append(topics.isEmpty() ? "No topics\n" : formatTopics(topics));
        for (Topic entry : status.topics()) {
            PendingDeletionSummary deletion = entry.pendingDeletion();
            if (deletion != null) {
                text.append("Pending deletion: %s (%s); %s\n"
                        .formatted(
                                entry.name(),
                                deletion.formatParts(),
                                deletion.remainingMs() > 0
                                        ? "'topic undelete' can undo it for "
                                                + Units.formatDuration(deletion.remainingMs())
                                        : "its purge waits for a hold or for enable-deletion"));
            }
            for (Partition partition : entry.partitions()) {
                partition
                        .metadata()
                        .gaps()
                        .forEach(gap -> text.append("Gap: recovery of %s-%d skipped the offsets %s\n"
                                .formatted(
                                        entry.name(),
                                        partition.metadata().index(),
                                        Units.formatOffsets(gap.startOffset(), gap.endOffset()))));
            }
        }
        return text.toString();
    }

    private static String formatHealth(ClusterStatus status) {
        if (!status.healthy()) {
            return "needs attention";
        }
        return status.slowdowns().isEmpty() ? "healthy" : "available, but writes are slow";
    }

    private static String formatControllers(List<ControllerStatus> controllers) {
        return controllers.stream()
                .map(controller ->
                        controller.address() + " " + controller.state().name().toLowerCase(Locale.ROOT))
                .collect(Collectors.joining(", ", "Controllers: ", "\n"));
    }

    private static String formatMoves(List<ControllerStatus> controllers) {
        return controllers.stream()
                .map(ControllerStatus::replicaMoves)
                .filter(Objects::nonNull)
                .filter(moves -> !moves.equals(MoveStatus.IDLE))
                .findFirst()
                .map(moves -> "Replica moves: %d running, %d planned%s\n"
                        .formatted(
                                moves.runningCount(),
                                moves.plannedCount(),
                                moves.activity().isEmpty() ? "" : "; " + moves.activity()))
                .orElse("");
    }

    private static String formatRecoveryPoint(List<ClusterStatus.Broker> brokers) {
        return brokers.stream()
                .map(ClusterStatus.Broker::usage)
                .filter(Objects::nonNull)
                .map(usage -> usage.tiering().recoveryPointMs())
                .max(Comparator.naturalOrder())
                .map(ageMs -> "Recovery point: %s on the brokers that answer\n".formatted(Units.formatDuration(ageMs)))
                .orElse("");
    }

    private static String formatClocks(ClockStatus clocks) {
        return clocks.nodes().stream()
                .max(Comparator.comparingLong(node -> Math.abs(node.skewMs())))
                .map(node -> "Clocks: cluster time is %s %s the median clock; the largest skew is %s (%s)\n"
                        .formatted(
                                Units.formatDuration(Math.abs(clocks.clusterTimeLagMs())),
                                clocks.clusterTimeLagMs() < 0 ? "ahead of" : "behind",
                                node.describeSkew(),
                                node.node()))
                .orElse("");
    }

    private static String formatSummary(ClusterStatus status) {
        Map<PartitionHealth, Long> partitionCounts = status.topics().stream()
                .flatMap(entry -> entry.partitions().stream())
                .collect(Collectors.groupingBy(Partition::getHealth, Collectors.counting()));
        List<ClusterStatus.Counters> counters = status.brokers().stream()
                .map(ClusterStatus.Broker::usage)
                .filter(Objects::nonNull)
                .map(Usage::counters)
                .toList();
        return "Partitions: %d healthy, %d under-replicated, %d below the minimum ISR, %d read-only, %d offline\nScrubber: %d objects checked and %d repaired since the brokers started\n"
                .formatted(
                        partitionCounts.getOrDefault(PartitionHealth.HEALTHY, 0L),
                        partitionCounts.getOrDefault(PartitionHealth.UNDER_REPLICATED, 0L),
                        partitionCounts.getOrDefault(PartitionHealth.UNDER_MIN_ISR, 0L),
                        partitionCounts.getOrDefault(PartitionHealth.READ_ONLY, 0L),
                        partitionCounts.getOrDefault(PartitionHealth.OFFLINE, 0L),
                        counters.stream()
                                .mapToLong(ClusterStatus.Counters::scrubbedObjectCount)
                                .sum(),
                        counters.stream()
                                .mapToLong(ClusterStatus.Counters::repairedObjectCount)
                                .sum());
    }

    /** Groups the problems by their action, so that a store outage in a large cluster still fits on one screen. */
    private static String formatProblems(List<ClusterStatus.Problem> problems) {
        StringBuilder text = new StringBuilder();
        problems.stream()
                .collect(Collectors.groupingBy(ClusterStatus.Problem::action, LinkedHashMap::new, Collectors.toList()))
                .forEach((action, group) -> {
                    group.stream()
                            .limit(MAX_SIMILAR_PROBLEM_COUNT)
                            .forEach(problem -> text.append("\n! ").append(problem.description()));
                    if (group.size() > MAX_SIMILAR_PROBLEM_COUNT) {
                        text.append("\n! ... and %d more".formatted(group.size() - MAX_SIMILAR_PROBLEM_COUNT));
                    }
                    text.append("\n  ").append(action).append('\n');
                });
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
                    usage.timeUntilFullMs() < 0 ? null : Units.formatDuration(usage.timeUntilFullMs()),
                    usage.storeErrorCount());
        }
        return table;
    }

    private static TextTable formatReaders(List<ClusterStatus.Reader> readers) {
        TextTable table = new TextTable("READER", "ADDRESS", "RACK", "STATE");
        readers.forEach(reader -> table.addRow(
                reader.readerId(),
                reader.address(),
                reader.rack(),
                reader.storeFailure() == null ? "active" : "store failing"));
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
                    Units.formatOffsets(metadata.logStartOffset(), metadata.remoteEndOffset()),
                    leader == null ? null : Units.formatOffsets(leader.localStartOffset(), leader.highWatermark()));
        }
        return table;
    }
}
