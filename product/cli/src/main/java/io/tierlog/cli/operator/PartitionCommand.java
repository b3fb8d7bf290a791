package io.tierlog.cli.operator;

import io.tierlog.cli.placement.RebalanceCommand;
import io.tierlog.cli.support.ClientCommand;
import io.tierlog.cli.support.CommandException;
import io.tierlog.cli.support.Polling;
import io.tierlog.common.OffsetRange;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.PartitionState;
import io.tierlog.server.operator.ClusterDescription.PartitionEntry;
import io.tierlog.server.operator.ClusterDescription.TopicEntry;
import io.tierlog.server.operator.OperatorClient;
import io.tierlog.server.operator.OperatorRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "partition",
        description = "Rebalance partitions, or recover read-only ones.",
        subcommands = {RebalanceCommand.class, PartitionCommand.Recover.class})
public final class PartitionCommand {
    private PartitionCommand() {}

    @Command(
            name = "recover",
            description =
                    "Resume writes to a read-only partition that has lost every copy of its records that were not yet uploaded."
                            + " New records get offsets above a gap, so no offset is reused. A disk that returns later can no longer restore the lost records.")
    static final class Recover extends ClientCommand {
        private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(60);

        @Option(names = "--topic", order = 0, paramLabel = "NAME", description = "The topic.")
        @Nullable
        String topic;

        @Option(names = "--partition", order = 1, paramLabel = "INDEX", description = "The partition.")
        @Nullable
        Integer partitionIndex;

        @Option(
                names = "--all",
                order = 2,
                description = "Recover every read-only partition of the cluster, or of --topic.")
        boolean allPartitions;

        @Option(
                names = "--accept-data-loss",
                order = 3,
                required = true,
                description = "Confirm that the records above the uploaded ones are given up.")
        boolean acceptDataLoss;

        private record Result(String topic, int partition, long gapStartOffset, long gapEndOffset) {
            String formatText() {
                return "Partition %s-%d skips the offsets from %d to %d and continues at offset %d"
                        .formatted(topic, partition, gapStartOffset, gapEndOffset - 1, gapEndOffset);
            }
        }

        @Override
        protected void runCommand() throws IOException, InterruptedException {
            checkUsage(acceptDataLoss, "Recovery requires --accept-data-loss");
            if (allPartitions && partitionIndex == null) {
                recoverAllPartitions(createOperatorClient());
            } else if (!allPartitions && topic != null && partitionIndex != null) {
                OperatorClient client = createOperatorClient();
                TopicPartition partition = new TopicPartition(topic, partitionIndex);
                Result result = recoverPartition(client, partition);
                waitForWritableLeaders(client, List.of(partition));
                printResult(result, result.formatText());
            } else {
                throw createUsageError("Give either --topic and --partition, or --all");
            }
        }

        /** A refused partition does not prevent the recovery of the others. */
        private void recoverAllPartitions(OperatorClient client) throws IOException, InterruptedException {
            List<Result> results = new ArrayList<>();
            List<TopicPartition> recoveredPartitions = new ArrayList<>();
            List<TopicPartition> readOnlyPartitions = findPartitions(client, PartitionEntry::readOnly);
            for (TopicPartition partition : readOnlyPartitions) {
                try {
                    results.add(recoverPartition(client, partition));
                    recoveredPartitions.add(partition);
                } catch (RequestException refusal) {
                    printMessage(partition + ": " + refusal.getMessage());
                }
            }
            waitForWritableLeaders(client, recoveredPartitions);
            printResult(
                    results,
                    readOnlyPartitions.isEmpty()
                            ? "No partition is read-only"
                            : results.stream().map(Result::formatText).collect(Collectors.joining("\n")));
            if (results.size() < readOnlyPartitions.size()) {
                throw new CommandException("Only %d of %d read-only partitions were recovered"
                        .formatted(results.size(), readOnlyPartitions.size()));
            }
        }

        private static Result recoverPartition(OperatorClient client, TopicPartition partition) throws IOException {
            OffsetRange gap =
                    client.sendRequest(new OperatorRequest.RecoverPartition(partition.topic(), partition.partition()));
            return new Result(partition.topic(), partition.partition(), gap.startOffset(), gap.endOffset());
        }

        private void waitForWritableLeaders(OperatorClient client, List<TopicPartition> partitions)
                throws IOException, InterruptedException {
            Set<TopicPartition> pendingPartitions = new LinkedHashSet<>(partitions);
            if (!Polling.waitUntil(ELECTION_TIMEOUT, () -> {
                findPartitions(
                                client,
                                partition -> partition.leaderId() != PartitionState.NO_LEADER && !partition.readOnly())
                        .forEach(pendingPartitions::remove);
                return pendingPartitions.isEmpty();
            })) {
                throw new CommandException(
                        "The gaps are recorded, but %s have no leader after %d s. Each resumes by itself once its gap is in the object store and a replica is running; see 'tierlog status'"
                                .formatted(pendingPartitions, ELECTION_TIMEOUT.toSeconds()));
            }
        }

        /** Returns the matching partitions of {@link #topic}, or of all topics if it is null. */
        private List<TopicPartition> findPartitions(OperatorClient client, Predicate<PartitionEntry> condition)
                throws IOException {
            List<TopicEntry> topics = client.sendRequest(new OperatorRequest.DescribeCluster()).topics().stream()
                    .filter(entry -> topic == null || entry.name().equals(topic))
                    .toList();
            if (topic != null && topics.isEmpty()) {
                throw new CommandException("The topic " + topic + " does not exist");
            }
            return topics.stream()
                    .flatMap(entry -> entry.partitions().stream()
                            .filter(condition)
                            .map(partition -> new TopicPartition(entry.name(), partition.index())))
                    .toList();
        }
    }
}
