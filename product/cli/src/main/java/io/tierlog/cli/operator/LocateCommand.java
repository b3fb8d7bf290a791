package io.tierlog.cli.operator;

import io.tierlog.cli.support.ClientCommand;
import io.tierlog.cli.support.CommandException;
import io.tierlog.cli.support.FailureMessages;
import io.tierlog.cli.support.TextTable;
import io.tierlog.cli.support.Timestamps;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.RequestException;
import io.tierlog.common.Units;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.runtime.system.ParallelCalls;
import io.tierlog.server.operator.ClusterDescription;
import io.tierlog.server.operator.ClusterDescription.BrokerEntry;
import io.tierlog.server.operator.ClusterDescription.PartitionEntry;
import io.tierlog.server.operator.OperatorClient;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.tiering.OffsetLocation;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "locate", description = "Show the brokers, files and object that hold an offset or a time.")
@SuppressWarnings("NullAway.Init")
public final class LocateCommand extends ClientCommand {
    @Option(names = "--topic", order = 0, required = true, paramLabel = "NAME", description = "The topic.")
    String topic;

    @Option(names = "--partition", order = 1, required = true, paramLabel = "N", description = "The partition's index.")
    int partitionIndex;

    @Option(names = "--offset", order = 2, paramLabel = "N", description = "The offset to locate.")
    @Nullable
    Long requestedOffset;

    @Option(
            names = "--time",
            order = 3,
            paramLabel = "TIME",
            description = "Locate the first record at or after this time, such as 2026-05-01T08:00:00Z.")
    @Nullable
    String time;

    /** One replica; {@code file} is null if it has no local copy, or if it did not answer because of {@code error}. */
    record Replica(
            int brokerId,
            String address,
            boolean leader,
            boolean inSync,
            OffsetLocation.@Nullable LocalFile file,
            @Nullable String error) {}

    /** {@code object} is null if the offset is not uploaded yet. */
    record Result(
            String topic,
            int partition,
            long offset,
            OffsetLocation.@Nullable RemoteObject object,
            List<Replica> replicas) {}

    private record Answer(
            BrokerEntry broker,
            OffsetLocation location,
            @Nullable String error) {}

    @Override
    protected void runCommand() throws Exception {
        checkUsage((requestedOffset == null) != (time == null), "Give either --offset or --time");
        checkUsage(requestedOffset == null || requestedOffset >= 0, "--offset must not be negative");
        long timestamp = time == null ? -1 : parseTime(time);
        OperatorClient client = createOperatorClient();
        ClusterDescription cluster = client.sendRequest(new OperatorRequest.DescribeCluster());
        PartitionEntry partition = findPartition(cluster);
        long offset = requestedOffset != null ? requestedOffset : findOffset(timestamp);
        requireRetained(partition, offset);

        List<Answer> answers = ParallelCalls.applyToAll(
                cluster.brokers().stream()
                        .filter(broker -> partition.replicas().contains(broker.brokerId()))
                        .toList(),
                broker -> queryBroker(client, broker, offset));
        if (answers.stream().allMatch(answer -> answer.error() != null)) {
            throw new CommandException("No replica answered: "
                    + answers.stream()
                            .map(answer -> "broker " + answer.broker().brokerId() + ": " + answer.error())
                            .collect(Collectors.joining("; ")));
        }
        Result result = new Result(
                topic,
                partitionIndex,
                offset,
                answers.stream()
                        .map(answer -> answer.location().remoteObject())
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null),
                answers.stream()
                        .map(answer -> new Replica(
                                answer.broker().brokerId(),
                                answer.broker().address().toString(),
                                partition.leaderId() == answer.broker().brokerId(),
                                partition.isr().contains(answer.broker().brokerId()),
                                answer.location().localFile(),
                                answer.error()))
                        .toList());
        if (result.object() == null
                && result.replicas().stream().allMatch(replica -> replica.file() == null && replica.error() == null)) {
            throw new CommandException("offset=%d is beyond the end of %s-%d".formatted(offset, topic, partitionIndex));
        }
        printResult(result, formatResult(result));
    }

    private long parseTime(String text) {
        return Timestamps.parseTimestampMs(text)
                .orElseThrow(() -> createUsageError("--time must be " + Timestamps.SYNTAX + ", but is '" + text + "'"));
    }

    private PartitionEntry findPartition(ClusterDescription cluster) {
        List<PartitionEntry> partitions = cluster.topics().stream()
                .filter(entry -> entry.name().equals(topic))
                .findFirst()
                .orElseThrow(() -> new CommandException("The topic " + topic + " does not exist"))
                .partitions();
        if (partitionIndex < 0 || partitionIndex >= partitions.size()) {
            throw new CommandException("The topic %s has the partitions 0 to %d, not %d"
                    .formatted(topic, partitions.size() - 1, partitionIndex));
        }
        return partitions.get(partitionIndex);
    }

    private long findOffset(long timestamp) throws IOException, ExecutionException, InterruptedException {
        TopicPartition partition = new TopicPartition(topic, partitionIndex);
        try (Admin admin = createAdmin()) {
            long offset = admin.listOffsets(Map.of(partition, OffsetSpec.forTimestamp(timestamp)))
                    .partitionResult(partition)
                    .get()
                    .offset();
            if (offset < 0) {
                throw new CommandException("%s has no record at or after %s".formatted(partition, time));
            }
            return offset;
        }
    }

    private void requireRetained(PartitionEntry partition, long offset) {
        if (offset < partition.logStartOffset()) {
            throw new CommandException("offset=%d has been deleted: %s-%d starts at %d"
                    .formatted(offset, topic, partitionIndex, partition.logStartOffset()));
        }
        for (OffsetRange gap : partition.gaps()) {
            if (gap.containsOffset(offset)) {
                throw new CommandException("offset=%d is among the offsets %s, which a recovery skipped"
                        .formatted(offset, formatRange(gap)));
            }
        }
    }

    private Answer queryBroker(OperatorClient client, BrokerEntry broker, long offset) {
        OffsetLocation unknown = new OffsetLocation(null, null);
        if (broker.status() == BrokerRegistration.Status.FENCED) {
            return new Answer(broker, unknown, "the broker is down");
        }
        try {
            return new Answer(
                    broker,
                    client.sendRequest(
                            broker.address(), new OperatorRequest.LocateOffset(topic, partitionIndex, offset)),
                    null);
        } catch (IOException | RequestException failure) {
            return new Answer(broker, unknown, FailureMessages.describeFailure(failure));
        }
    }

    private static String formatResult(Result result) {
        TextTable table = new TextTable("BROKER", "ADDRESS", "ROLE", "OFFSETS", "SIZE", "FILE");
        for (Replica replica : result.replicas()) {
            String role = replica.leader() ? "leader" : replica.inSync() ? "in sync" : "out of sync";
            OffsetLocation.LocalFile file = replica.file();
            if (file == null) {
                table.addRow(
                        replica.brokerId(),
                        replica.address(),
                        role,
                        null,
                        null,
                        replica.error() == null ? "no local copy" : "unknown: " + replica.error());
            } else {
                table.addRow(
                        replica.brokerId(),
                        replica.address(),
                        role,
                        formatRange(file.offsets()),
                        Units.formatBytes(file.sizeBytes()),
                        file.path()
                                + (file.damaged() ? " (damaged)" : "")
                                + (file.open() ? " (open; the newest batches may be only in the WAL)" : ""));
            }
        }
        OffsetLocation.RemoteObject object = result.object();
        return "Offset %d of %s-%d\n\nObject: %s\n\n%s"
                .formatted(
                        result.offset(),
                        result.topic(),
                        result.partition(),
                        object == null
                                ? "not uploaded yet"
                                : "%s\n        offsets %s, %s"
                                        .formatted(
                                                object.key(),
                                                formatRange(object.offsets()),
                                                Units.formatBytes(object.sizeBytes())),
                        table);
    }

    private static String formatRange(OffsetRange range) {
        return Units.formatOffsets(range.startOffset(), range.endOffset());
    }
}
