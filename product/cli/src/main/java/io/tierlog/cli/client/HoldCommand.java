package io.tierlog.cli.client;

import io.tierlog.cli.support.ClientCommand;
import io.tierlog.cli.support.DurableChangeCommand;
import io.tierlog.cli.support.Retries;
import io.tierlog.cli.support.TextTable;
import io.tierlog.common.RequestException;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.Hold;
import io.tierlog.server.operator.HoldList;
import io.tierlog.server.operator.OperatorClient;
import io.tierlog.server.operator.OperatorRequest;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "hold",
        description = "Protect records from retention, compaction, DeleteRecords and topic deletion.",
        subcommands = {HoldCommand.Create.class, HoldCommand.ListHolds.class, HoldCommand.Delete.class})
@SuppressWarnings("NullAway.Init")
public final class HoldCommand {
    private HoldCommand() {}

    @Command(name = "create", description = "Keep every record of a topic from a position on, including future ones.")
    static final class Create extends DurableChangeCommand {
        @Option(names = "--topic", order = 0, required = true, paramLabel = "NAME", description = "The topic.")
        String topic;

        @Option(
                names = "--from",
                order = 1,
                required = true,
                paramLabel = "POSITION",
                converter = StartPosition.Converter.class,
                description = "The first held record of each partition: " + StartPosition.SYNTAX + ".")
        StartPosition position;

        @Option(
                names = "--name",
                order = 2,
                required = true,
                paramLabel = "NAME",
                description = "A name that is unique in the cluster.")
        String name;

        @Override
        protected void runChange(OperatorClient client) throws Exception {
            Hold hold = resolveHold(client);
            client.sendRequest(new OperatorRequest.CreateHold(topic, hold));
            awaitSnapshot(client, "The hold");
            printResult(
                    Map.of("name", name, "topic", topic, "position", hold.position()),
                    "Created the hold %s on %s from %s".formatted(name, topic, hold.position()));
        }

        private Hold resolveHold(OperatorClient client) throws Exception {
            Long offset = position.offset();
            if (offset != null) {
                return new Hold(name, offset.toString(), List.of(), offset);
            }
            if (position.timestamp() == ListOffsetsRequest.EARLIEST_TIMESTAMP) {
                return new Hold(name, "earliest", List.of(), 0);
            }
            try (Admin admin = createAdmin()) {
                List<TopicPartition> partitions = PartitionOffsets.listPartitions(admin, topic, null);
                if (position.timestamp() < 0) {
                    var endOffsets = PartitionOffsets.listOffsets(admin, partitions, OffsetSpec.latest());
                    return new Hold(name, "latest", List.copyOf(endOffsets.values()), 0);
                }
                return new Hold(
                        name,
                        Instant.ofEpochMilli(position.timestamp()).toString(),
                        findStartOffsets(client, partitions.size()),
                        0);
            }
        }

        /** Asks the leaders, because ListOffsets does not see hidden records. */
        private List<Long> findStartOffsets(OperatorClient client, int partitionCount) throws InterruptedException {
            SortedMap<Integer, Long> offsets = new TreeMap<>();
            var request = new OperatorRequest.FindRetainedOffsets(topic, position.timestamp());
            Retries.repeatRequest(
                    getRemainingTime(), "The hold is not created, because the search for its time has failed", () -> {
                        for (var broker : client.sendRequest(new OperatorRequest.DescribeCluster())
                                .brokers()) {
                            if (broker.status() != BrokerRegistration.Status.FENCED) {
                                offsets.putAll(client.sendRequest(broker.address(), request)
                                        .offsetsByIndex());
                            }
                        }
                        if (offsets.headMap(partitionCount).size() < partitionCount) {
                            throw new RequestException(
                                    Errors.LEADER_NOT_AVAILABLE, "A partition of %s has no leader".formatted(topic));
                        }
                    });
            return List.copyOf(offsets.headMap(partitionCount).values());
        }
    }

    @Command(name = "list", description = "List the holds. --json has the first held offset of each partition.")
    static final class ListHolds extends ClientCommand {
        @Override
        protected void runCommand() throws IOException {
            HoldList result = createOperatorClient().sendRequest(new OperatorRequest.ListHolds());
            TextTable table = new TextTable("HOLD", "TOPIC", "FROM");
            result.holds().forEach(hold -> table.addRow(hold.name(), hold.topic(), hold.position()));
            printResult(result, result.holds().isEmpty() ? "No holds" : table.toString());
        }
    }

    @Command(name = "delete", description = "Delete a hold. Records beyond the topic's retention then expire at once.")
    static final class Delete extends ClientCommand {
        @Option(names = "--name", required = true, paramLabel = "NAME", description = "The hold.")
        String name;

        @Override
        protected void runCommand() throws IOException {
            createOperatorClient().sendRequest(new OperatorRequest.DeleteHold(name));
            printResult(Map.of("deleted", name), "Deleted the hold " + name);
        }
    }
}
