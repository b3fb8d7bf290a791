package io.tierlog.cli.operator;

import io.tierlog.cli.client.ExportCommand;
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
import io.tierlog.server.status.ClusterStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "partition",
        description =
                "Rebalance partitions, recover read-only ones, export the records that a recovery skipped, or give up lost ones.",
        subcommands = {RebalanceCommand.class, PartitionCommand.Recover.class, ExportCommand.class, DiscardCommand.class
        })
public final class PartitionCommand {
    private PartitionCommand() {}

    @Command(
            name = "recover",
            description =
                    "Resume writes to a read-only partition. It shows what the bucket and each running broker hold, and keeps the longest log."
                            + " New records get offsets above a gap after that log, so no offset is reused. A disk that returns later keeps its records, which 'partition export' prints.")
    static final class Recover extends ClientCommand {
        private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(60);
        private static final Duration MAX_PROGRESS_INTERVAL = Duration.ofSeconds(1);

        /** A partition whose replicas stay down becomes read-only after 10 s. */
        private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(15);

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
                description =
                        "Confirm that the offsets after the longest log are skipped. Without it, the command only shows the copies.")
        boolean acceptDataLoss;

        @Option(
                names = "--without-brokers",
                order = 4,
                split = ",",
                paramLabel = "ID",
                description =
                        "Confirm that these unreachable brokers are stopped. One that is only cut off keeps acknowledging writes that no consumer receives.")
        List<Integer> abandonedBrokerIds = new ArrayList<>();

        @Option(
                names = "--proven-only",
                order = 5,
                description =
                        "After a restore, keep a log only up to the high watermark on its disk. This is the default with remote.ack.enable, or if min.insync.replicas or more broker disks are missing.")
        boolean provenOnly;

        @Option(
                names = "--keep-unproven",
                order = 5,
                description =
                        "After a restore, keep a log beyond the high watermark on its disk. Use it only if no replica ran longer than that broker: otherwise consumers may have read other records at those offsets.")
        boolean keepUnproven;

        @Option(
                names = "--skip-unreadable",
                order = 6,
                description =
                        "After a recovery has stopped at an unreadable tail object, give up the offsets that it has named if the object is still unreadable.")
        boolean skipUnreadable;

        /** {@code earlierGaps} are those that the same recovery has recorded below surviving segments. */
        private record Result(
                String topic, int partition, long gapStartOffset, long gapEndOffset, List<OffsetRange> earlierGaps) {
            String formatText() {
                return "Partition %s-%d skips the offsets %sfrom %d to %d and continues at offset %d"
                        .formatted(
                                topic,
                                partition,
                                earlierGaps.stream()
                                        .map(gap -> "from %d to %d, ".formatted(gap.startOffset(), gap.endOffset() - 1))
                                        .collect(Collectors.joining()),
                                gapStartOffset,
                                gapEndOffset - 1,
                                gapEndOffset);
            }
        }

        @Override
        protected void runCommand() throws IOException, InterruptedException {

            checkUsage(!(provenOnly && keepUnproven), "Give at most one of --proven-only and --keep-unproven");
            if (allPartitions && partitionIndex == null) {
                recoverAllPartitions(createOperatorClient());
            } else if (!allPartitions && topic != null && partitionIndex != null) {
                OperatorClient client = createOperatorClient();
                TopicPartition partition = new TopicPartition(topic, partitionIndex);
                showCopies(client, List.of(partition));
                Map<TopicPartition, PartitionEntry> initialEntries = findPartitions(client, _ -> true);
                Result result =
                        awaitResults(client, Map.of(partition, recoverPartition(client, partition)), initialEntries)
                                .stream()
                                .findFirst()
                                .orElseThrow(() -> new CommandException(partition + " was not recovered"));
                printResult(result, result.formatText());
            } else {
                throw createUsageError("Give either --topic and --partition, or --all");
            }
        }

        /** A refused partition does not prevent the recovery of the others. */
        private void recoverAllPartitions(OperatorClient client) throws IOException, InterruptedException {
            Predicate<PartitionEntry> hasNoLeader = partition -> partition.leaderId() == PartitionState.NO_LEADER;
            Polling.waitUntil(
                    ELECTION_TIMEOUT, () -> findPartitions(client, hasNoLeader).isEmpty());
            Map<TopicPartition, PartitionEntry> initialEntries =
                    findPartitions(client, hasNoLeader.or(PartitionEntry::readOnly));
            List<TopicPartition> leaderlessPartitions = initialEntries.entrySet().stream()
                    .filter(entry -> hasNoLeader.test(entry.getValue()))
                    .map(Map.Entry::getKey)
                    .toList();
            leaderlessPartitions.forEach(initialEntries::remove);
            List<TopicPartition> readOnlyPartitions = List.copyOf(initialEntries.keySet());
            showCopies(client, readOnlyPartitions);
            Map<TopicPartition, OffsetRange> plannedGaps = new LinkedHashMap<>();
            RecoveryRequests.callForPartitions(readOnlyPartitions, partition -> {
                        try {
                            return Map.of(partition, recoverPartition(client, partition));
                        } catch (RequestException refusal) {
                            printMessage(partition + ": " + refusal.getMessage());
                            return Map.<TopicPartition, OffsetRange>of();
                        }
                    })
                    .forEach(plannedGaps::putAll);
            List<Result> results = awaitResults(client, plannedGaps, initialEntries);
            printResult(
                    results,
                    readOnlyPartitions.isEmpty()
                            ? "No partition is read-only"
                            : results.stream().map(Result::formatText).collect(Collectors.joining("\n")));
            if (results.size() < readOnlyPartitions.size()) {
                throw new CommandException("Only %d of %d read-only partitions were recovered"
                        .formatted(results.size(), readOnlyPartitions.size()));
            }
            if (!leaderlessPartitions.isEmpty()) {
                throw new CommandException(
                        "%d partitions have no leader and cannot be recovered yet, among them %s. Start the brokers with their replicas, check the store in 'tierlog status', and run this command again"
                                .formatted(leaderlessPartitions.size(), leaderlessPartitions.getFirst()));
            }
        }

        /** Prints the copies, and ends the command unless the recovery is confirmed. */
        private void showCopies(OperatorClient client, List<TopicPartition> partitions) throws IOException {
            RecoveryRequests.callForPartitions(partitions, partition -> {
                        try {
                            return CopiesReport.fetchReport(client, partition).formatText(provenOnly, keepUnproven);
                        } catch (RequestException refusal) {
                            if (refusal.getError() != Errors.ELECTION_NOT_NEEDED) {
                                throw refusal;
                            }
                            return partition + " has a writable leader";
                        }
                    })
                    .forEach(this::printMessage);
            if (!partitions.isEmpty()) {
                printMessage(
                        "A transaction that has records in a gap, or is open at its start, may end up visible only in other partitions. Brokers log each one that they abort.");
            }
            checkUsage(acceptDataLoss, "Nothing was changed. Recovery requires --accept-data-loss");
        }

        /** Starts the recovery, and returns its planned gap. */
        private OffsetRange recoverPartition(OperatorClient client, TopicPartition partition)
                throws IOException, InterruptedException {
            var request = new OperatorRequest.RecoverPartition(
                    partition.topic(),
                    partition.partition(),
                    abandonedBrokerIds,
                    provenOnly,
                    keepUnproven,
                    skipUnreadable);
            try {
                return RecoveryRequests.sendRequest(client, request);
            } catch (RequestException refusal) {
                if (refusal.getError() != Errors.REPLICA_NOT_AVAILABLE) {
                    throw refusal;
                }
                // The controller waits for new log reports.
                CopiesReport.fetchReport(client, partition);
                return RecoveryRequests.sendRequest(client, request);
            }
        }

        /** Returns the recorded gaps of the completed recoveries, and prints why the others have stopped. */
        private List<Result> awaitResults(
                OperatorClient client,
                Map<TopicPartition, OffsetRange> plannedGaps,
                Map<TopicPartition, PartitionEntry> initialEntries)
                throws IOException, InterruptedException {
            waitForWritableLeaders(client, List.copyOf(plannedGaps.keySet()));
            List<Result> results = new ArrayList<>();
            findPartitions(client, _ -> true).forEach((partition, entry) -> {
                OffsetRange plannedGap = plannedGaps.get(partition);
                PartitionEntry initialEntry = initialEntries.get(partition);
                OffsetRange unreadableTail = entry.unreadableTail();
                if (plannedGap == null || initialEntry == null) {
                    return;
                }
                if (unreadableTail != null) {
                    printMessage(
                            ("The recovery of %s has stopped, because the tail object with offset %d is unreadable or missing. The partition stays read-only."
                                            + " Repair the store or put the object back ('tierlog verify' names it), and run the command again. To give up the offsets %d to %d instead, add --skip-unreadable")
                                    .formatted(
                                            partition,
                                            unreadableTail.startOffset(),
                                            unreadableTail.startOffset(),
                                            unreadableTail.endOffset() - 1));
                    return;
                }
                List<OffsetRange> gaps = new ArrayList<>(entry.gaps());
                gaps.removeAll(initialEntry.gaps());
                // A checkpoint of the offsets topic, or retention, may have removed the gap already.
                OffsetRange lastGap = gaps.isEmpty() ? findRemovedGap(plannedGap, initialEntry) : gaps.removeLast();
                results.add(new Result(
                        partition.topic(), partition.partition(), lastGap.startOffset(), lastGap.endOffset(), gaps));
            });
            return results;
        }

        /** Returns the largest gap that the recovery was allowed to record. */
        private OffsetRange findRemovedGap(OffsetRange plannedGap, PartitionEntry initialEntry) {
            OffsetRange unreadableTail = initialEntry.unreadableTail();
            return skipUnreadable && unreadableTail != null
                    ? new OffsetRange(unreadableTail.startOffset(), plannedGap.endOffset())
                    : plannedGap;
        }

        /** Waits for as long as the replay or the upload of the kept logs makes progress. */
        private void waitForWritableLeaders(OperatorClient client, List<TopicPartition> partitions)
                throws IOException, InterruptedException {
            Map<TopicPartition, Long> pendingOffsets = fetchPendingOffsets(client, partitions);
            List<Long> logEndOffsets = List.of();
            while (!pendingOffsets.isEmpty()) {
                Map<TopicPartition, Long> previousOffsets = pendingOffsets;
                // Each check describes the whole cluster, which competes with a recovery of many partitions.
                Thread.sleep(Math.min(pendingOffsets.size(), MAX_PROGRESS_INTERVAL.toMillis()));
                if (!Polling.waitUntil(
                        PROGRESS_TIMEOUT,
                        () -> !fetchPendingOffsets(client, partitions).equals(previousOffsets))) {
                    List<Long> previousEndOffsets = logEndOffsets;
                    logEndOffsets = fetchLogEndOffsets(client, pendingOffsets.keySet());
                    if (logEndOffsets.equals(previousEndOffsets)) {
                        throw new CommandException(
                                "The recovery of %s has made no progress for %d s. It continues by itself when the object store and the broker with the kept log are available; see 'tierlog status'. If that broker is lost, run this command again"
                                        .formatted(pendingOffsets.keySet(), PROGRESS_TIMEOUT.toSeconds()));
                    }
                }
                pendingOffsets = fetchPendingOffsets(client, partitions);
            }
        }

        /** Returns the end offsets of the leaders of {@code partitions} that answer. A replay of tail objects raises them. */
        private static List<Long> fetchLogEndOffsets(OperatorClient client, Set<TopicPartition> partitions)
                throws IOException, InterruptedException {
            return ClusterStatus.fetchStatus(client).topics().stream()
                    .flatMap(topic -> topic.partitions().stream()
                            .filter(partition -> partitions.contains(new TopicPartition(
                                    topic.name(), partition.metadata().index()))))
                    .map(ClusterStatus.Partition::leaderReplica)
                    .filter(Objects::nonNull)
                    .map(replica -> replica.endOffset())
                    .toList();
        }

        /** Returns the remote end offsets of those {@code partitions} whose recovery is running. */
        private Map<TopicPartition, Long> fetchPendingOffsets(OperatorClient client, List<TopicPartition> partitions)
                throws IOException {
            Map<TopicPartition, PartitionEntry> entries = findPartitions(
                    client,
                    partition -> (partition.leaderId() == PartitionState.NO_LEADER || partition.readOnly())
                            && partition.unreadableTail() == null);
            return partitions.stream()
                    .filter(entries::containsKey)
                    .collect(Collectors.toMap(
                            partition -> partition,
                            partition -> Objects.requireNonNull(entries.get(partition))
                                    .remoteEndOffset()));
        }

        /** Returns the matching partitions of {@link #topic}, or of all topics if it is null. */
        private Map<TopicPartition, PartitionEntry> findPartitions(
                OperatorClient client, Predicate<PartitionEntry> condition) throws IOException {
            List<TopicEntry> topics = client.sendRequest(new OperatorRequest.DescribeCluster()).topics().stream()
                    .filter(entry -> topic == null || entry.name().equals(topic))
                    .toList();
            if (topic != null && topics.isEmpty()) {
                throw new CommandException("The topic " + topic + " does not exist");
            }
            Map<TopicPartition, PartitionEntry> partitions = new LinkedHashMap<>();
            topics.forEach(entry -> entry.partitions().stream()
                    .filter(condition)
                    .forEach(partition ->
                            partitions.put(new TopicPartition(entry.name(), partition.index()), partition)));
            return partitions;
        }
    }
}
