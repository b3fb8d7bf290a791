package io.tierlog.cli.placement;

import io.tierlog.cli.support.ClientCommand;
import io.tierlog.cli.support.CommandException;
import io.tierlog.cli.support.TextTable;
import io.tierlog.common.Units;
import io.tierlog.metadata.placement.BrokerLoad;
import io.tierlog.metadata.placement.PlacementPlanner;
import io.tierlog.server.operator.OperatorClient;
import io.tierlog.server.operator.OperatorRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import picocli.CommandLine.Option;

/** A command that plans replica moves and runs them. */
abstract class MoveCommand extends ClientCommand {
    @Option(names = "--dry-run", order = 10, description = "Print the plan and change nothing.")
    boolean dryRun;

    @Option(
            names = "--max-moves-per-broker",
            order = 11,
            paramLabel = "COUNT",
            description = "The copies that one broker sends or receives at a time. Default: ${DEFAULT-VALUE}.")
    int maxMovesPerBroker = 16;

    @Option(
            names = "--stall-timeout-seconds",
            order = 12,
            paramLabel = "SECONDS",
            description = "Fail after this long without progress. Default: ${DEFAULT-VALUE}.")
    int stallTimeoutSeconds = 300;

    private record MoveEntry(String topic, int partition, List<Integer> from, List<Integer> to, long copyBytes) {}

    private record Result(
            boolean dryRun,
            int copiedReplicaCount,
            long copyBytes,
            List<MoveEntry> moves,
            List<BrokerLoad> before,
            List<BrokerLoad> after) {}

    /** Returns the brokers that this command marks as drained before it moves anything. */
    abstract List<Integer> listDrainedBrokers();

    abstract void planMoves(PlacementPlanner planner);

    /** Runs after the last move, and returns a sentence about what the operator does next. */
    abstract String completeCommand(OperatorClient client) throws IOException;

    @Override
    protected void runCommand() throws IOException, InterruptedException {
        checkUsage(maxMovesPerBroker >= 1, "--max-moves-per-broker must be at least 1, but is " + maxMovesPerBroker);
        checkUsage(
                stallTimeoutSeconds >= 5, "--stall-timeout-seconds must be at least 5, but is " + stallTimeoutSeconds);
        OperatorClient client = createOperatorClient();
        if (!dryRun) {
            // Otherwise the controller could move a partition between the plan and its first step.
            client.sendRequest(new OperatorRequest.MoveReplicas(List.of()));
        }
        ClusterLoad load = ClusterLoad.fetchLoad(client);
        PlacementPlanner planner = createPlan(load);
        if (!dryRun && !listDrainedBrokers().isEmpty()) {
            for (int brokerId : listDrainedBrokers()) {
                client.sendRequest(new OperatorRequest.SetBrokerDrained(brokerId, true));
            }
            // The first plan proved that a plan exists. This one includes the partitions created before the mark.
            load = ClusterLoad.fetchLoad(client);
            planner = createPlan(load);
        }
        List<Move> moves =
                load.listMoves(planner).stream().filter(this::isOwnMove).toList();
        Result result = new Result(
                dryRun,
                moves.stream().mapToInt(move -> move.listAddedBrokers().size()).sum(),
                MoveExecutor.sumCopyBytes(moves),
                moves.stream()
                        .map(move -> new MoveEntry(
                                move.partition().topic(),
                                move.getPartitionId().index(),
                                move.partition().originalReplicas(),
                                move.targetReplicas(),
                                move.getCopyBytes()))
                        .toList(),
                load.createPlanner(List.of()).describeBrokers(),
                planner.describeBrokers());
        if (dryRun) {
            printResult(result, formatMoves(result) + formatLoads(result) + "\nWould reassign " + formatTotals(result));
            return;
        }
        new MoveExecutor(client, this::printMessage, moves, maxMovesPerBroker)
                .runMoves(Duration.ofSeconds(stallTimeoutSeconds));
        printResult(
                result, formatLoads(result) + "\nReassigned " + formatTotals(result) + " " + completeCommand(client));
    }

    private PlacementPlanner createPlan(ClusterLoad load) {
        PlacementPlanner planner = load.createPlanner(listDrainedBrokers());
        try {
            planMoves(planner);
        } catch (IllegalArgumentException refusal) {
            throw new CommandException(String.valueOf(refusal.getMessage()));
        }
        return planner;
    }

    /** A drain neither waits for nor changes the reassignments that do not involve its broker. */
    private boolean isOwnMove(Move move) {
        List<Integer> brokerIds = listDrainedBrokers();
        return brokerIds.isEmpty()
                || !Collections.disjoint(brokerIds, move.partition().originalReplicas())
                || !Collections.disjoint(brokerIds, move.partition().targetReplicas());
    }

    private static String formatTotals(Result result) {
        return "%d partitions, with %d new replicas that copy about %s."
                .formatted(result.moves().size(), result.copiedReplicaCount(), Units.formatBytes(result.copyBytes()));
    }

    private static String formatMoves(Result result) {
        TextTable table = new TextTable("TOPIC", "PARTITION", "FROM", "TO", "COPY");
        result.moves()
                .forEach(move -> table.addRow(
                        move.topic(), move.partition(), move.from(), move.to(), Units.formatBytes(move.copyBytes())));
        return result.moves().isEmpty() ? "" : table + "\n";
    }

    private static String formatLoads(Result result) {
        TextTable table = new TextTable("BROKER", "REPLICAS", "LEADERS", "PEERS", "STORED/S", "LED/S");
        for (int index = 0; index < result.before().size(); index++) {
            List<BrokerLoad> loads =
                    List.of(result.before().get(index), result.after().get(index));
            table.addRow(
                    loads.getFirst().brokerId(),
                    formatChange(loads, BrokerLoad::replicaCount),
                    formatChange(loads, BrokerLoad::leaderCount),
                    formatChange(loads, BrokerLoad::peerCount),
                    formatChange(loads, load -> Units.formatBytes(load.replicaBytesPerSecond())),
                    formatChange(loads, load -> Units.formatBytes(load.leaderBytesPerSecond())));
        }
        return table.toString();
    }

    private static String formatChange(List<BrokerLoad> loads, Function<BrokerLoad, Object> getValue) {
        return loads.stream().map(getValue).map(String::valueOf).distinct().collect(Collectors.joining(" -> "));
    }
}
