package io.tierlog.cli.operator;

import io.tierlog.cli.support.ClientCommand;
import io.tierlog.cli.support.CommandException;
import io.tierlog.common.OffsetRange;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.server.operator.ClusterDescription;
import io.tierlog.server.operator.ClusterDescription.TopicEntry;
import io.tierlog.server.operator.OperatorClient;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.tiering.OffsetLocation;
import io.tierlog.tiering.verify.ChainReport;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "discard",
        description =
                "Give up a missing or corrupt segment object, so that reads and writes continue without it, or the tail objects that a recovery has skipped.")
final class DiscardCommand extends ClientCommand {
    @Option(names = "--topic", order = 0, required = true, paramLabel = "NAME", description = "The topic.")
    String topic = "";

    @Option(names = "--partition", order = 1, required = true, paramLabel = "INDEX", description = "The partition.")
    int partitionIndex;

    @Option(
            names = "--object-at",
            order = 2,
            paramLabel = "OFFSET",
            description = "Turn the offsets of the damaged object that has this offset into a gap.")
    @Nullable
    Long offset;

    @Option(
            names = "--tail-objects",
            order = 3,
            description = "Let the cluster delete the tail objects that have records inside the partition's gaps.")
    boolean tailObjects;

    @Option(
            names = "--accept-data-loss",
            order = 4,
            description = "Confirm the loss. Without it, the command only shows the offsets.")
    boolean acceptDataLoss;

    private record Result(String topic, int partition, List<OffsetRange> discardedRanges) {}

    @Override
    protected void runCommand() throws IOException, InterruptedException {
        checkUsage((offset != null) != tailObjects, "Give either --object-at or --tail-objects");
        checkUsage(offset == null || offset >= 0, "--object-at must not be negative");
        OperatorClient client = createOperatorClient();
        List<OffsetRange> ranges = offset == null ? discardTail(client) : List.of(discardObject(client, offset));
        printResult(
                new Result(topic, partitionIndex, ranges),
                ranges.isEmpty()
                        ? "No tail object has records inside a gap of %s-%d".formatted(topic, partitionIndex)
                        : "Partition %s-%d has given up the offsets %s"
                                .formatted(topic, partitionIndex, formatRanges(ranges)));
    }

    private OffsetRange discardObject(OperatorClient client, long objectOffset) throws IOException {
        ClusterDescription cluster = client.sendRequest(new OperatorRequest.DescribeCluster());
        TopicEntry entry = cluster.topics().stream()
                .filter(candidate -> candidate.name().equals(topic))
                .findFirst()
                .orElseThrow(() -> new CommandException("The topic " + topic + " does not exist"));
        ChainReport.Damage damage = client
                .sendRequest(new OperatorRequest.VerifyChain(
                        entry.topicId(), partitionIndex, objectOffset, objectOffset + 1))
                .damage()
                .stream()
                .filter(item -> item.kind() == ChainReport.Kind.MISSING || item.kind() == ChainReport.Kind.CORRUPT)
                .findFirst()
                .orElseThrow(() -> new CommandException(
                        "No object with offset %d of %s-%d is missing or corrupt; see 'tierlog verify'"
                                .formatted(objectOffset, topic, partitionIndex)));
        String key = String.valueOf(damage.key());
        if (key.endsWith(".page")) {
            throw new CommandException(
                    "The damaged object %s is a manifest page, whose segments may be intact. Put it back, or use DeleteRecords"
                            .formatted(key));
        }
        OffsetRange offsets = new OffsetRange(damage.startOffset(), damage.endOffset());
        requireNoLocalCopy(
                client, cluster, entry.partitions().get(partitionIndex).replicas(), objectOffset);
        printMessage("%s: %s has the offsets %s. They become a gap, which stays if the object returns"
                .formatted(damage.kind(), key, formatRanges(List.of(offsets))));
        requireConfirmation();
        client.sendRequest(
                new OperatorRequest.DiscardObject(topic, partitionIndex, offsets.startOffset(), offsets.endOffset()));
        return offsets;
    }

    private void requireNoLocalCopy(
            OperatorClient client, ClusterDescription cluster, List<Integer> replicas, long objectOffset)
            throws IOException {
        for (ClusterDescription.BrokerEntry broker : cluster.brokers()) {
            if (!replicas.contains(broker.brokerId())) {
                continue;
            }
            if (broker.status() == BrokerRegistration.Status.FENCED) {
                printMessage("Warning: broker %d is down, and may have a copy".formatted(broker.brokerId()));
                continue;
            }
            OffsetLocation.LocalFile file = client.sendRequest(
                            broker.address(), new OperatorRequest.LocateOffset(topic, partitionIndex, objectOffset))
                    .localFile();
            if (file != null && !file.damaged()) {
                throw new CommandException(
                        "Broker %d still has these records in %s, so they are not lost. As the leader it may rewrite the object. To give them up anyway, first save them with 'tierlog consume', and stop each broker that has them"
                                .formatted(broker.brokerId(), file.path()));
            }
        }
    }

    private List<OffsetRange> discardTail(OperatorClient client) throws IOException {
        List<OffsetRange> ranges = client.sendRequest(new OperatorRequest.DiscardTail(topic, partitionIndex, true))
                .ranges();
        if (ranges.isEmpty()) {
            return ranges;
        }
        printMessage(
                "Tail objects have the skipped offsets %s. Afterwards, only those remain that 'tierlog partition export' prints now"
                        .formatted(formatRanges(ranges)));
        requireConfirmation();
        return client.sendRequest(new OperatorRequest.DiscardTail(topic, partitionIndex, false))
                .ranges();
    }

    private void requireConfirmation() {
        checkUsage(acceptDataLoss, "Nothing was changed. Giving up these records requires --accept-data-loss");
    }

    private static String formatRanges(List<OffsetRange> ranges) {
        return ranges.stream()
                .map(range -> "%d to %d".formatted(range.startOffset(), range.endOffset() - 1))
                .collect(Collectors.joining(", "));
    }
}
