package io.tierlog.cli.operator;

import io.tierlog.cli.placement.RebalanceCommand;
import io.tierlog.cli.support.ClientCommand;
import io.tierlog.cli.support.CommandException;
import io.tierlog.cli.support.Polling;
import io.tierlog.common.OffsetRange;
import io.tierlog.metadata.PartitionState;
import io.tierlog.server.operator.OperatorClient;
import io.tierlog.server.operator.OperatorRequest;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "partition",
        description = "Rebalance partitions, or repair a single one.",
        subcommands = {RebalanceCommand.class, PartitionCommand.Recover.class})
public final class PartitionCommand {
    private PartitionCommand() {}

    @Command(
            name = "recover",
            description =
                    "Resume writes to a read-only partition that has lost every copy of its records that were not yet uploaded."
                            + " New records get offsets above a gap, so no offset is reused. A disk that returns later can no longer restore the lost records.")
    @SuppressWarnings("NullAway.Init")
    static final class Recover extends ClientCommand {
        private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(60);

        @Option(names = "--topic", order = 0, required = true, paramLabel = "NAME", description = "The topic.")
        String topic;

        @Option(names = "--partition", order = 1, required = true, paramLabel = "INDEX", description = "The partition.")
        int partitionIndex;

        @Option(
                names = "--accept-data-loss",
                order = 2,
                required = true,
                description = "Confirm that the records above the uploaded ones are given up.")
        boolean acceptDataLoss;

        private record Result(String topic, int partition, long gapStartOffset, long gapEndOffset) {}

        @Override
        protected void runCommand() throws IOException, InterruptedException {
            checkUsage(acceptDataLoss, "Recovery requires --accept-data-loss");
            OperatorClient client = createOperatorClient();
            OffsetRange gap = client.sendRequest(new OperatorRequest.RecoverPartition(topic, partitionIndex));
            String summary = "Partition %s-%d skips the offsets from %d to %d"
                    .formatted(topic, partitionIndex, gap.startOffset(), gap.endOffset() - 1);
            if (!Polling.waitUntil(ELECTION_TIMEOUT, () -> hasWritableLeader(client))) {
                throw new CommandException(
                        summary + ", but has no leader after " + ELECTION_TIMEOUT.toSeconds()
                                + " s. It resumes by itself once the gap is recorded in the object store and a replica is running; see 'tierlog status'");
            }
            printResult(
                    new Result(topic, partitionIndex, gap.startOffset(), gap.endOffset()),
                    summary + " and continues at offset " + gap.endOffset());
        }

        private boolean hasWritableLeader(OperatorClient client) throws IOException {
            return client.sendRequest(new OperatorRequest.DescribeCluster()).topics().stream()
                    .filter(entry -> entry.name().equals(topic))
                    .flatMap(entry -> entry.partitions().stream())
                    .anyMatch(partition -> partition.index() == partitionIndex
                            && partition.leaderId() != PartitionState.NO_LEADER
                            && !partition.readOnly());
        }
    }
}
