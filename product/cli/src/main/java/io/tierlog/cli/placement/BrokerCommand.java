package io.tierlog.cli.placement;

import io.tierlog.cli.support.ClientCommand;
import io.tierlog.cli.support.TextTable;
import io.tierlog.common.Units;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.placement.BrokerLoad;
import io.tierlog.metadata.placement.PlacementPlanner;
import io.tierlog.server.operator.OperatorClient;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.server.operator.PlacementDescription.BrokerPlacement;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "broker",
        description = "List, drain, replace and unregister brokers, and check whether one can stop.",
        subcommands = {
            BrokerCommand.ListBrokers.class,
            CheckStopCommand.class,
            BrokerCommand.Drain.class,
            BrokerCommand.Undrain.class,
            BrokerCommand.Replace.class,
            BrokerCommand.Unregister.class
        })
public final class BrokerCommand {
    private BrokerCommand() {}

    static final class BrokerOption {
        @Option(
                names = "--broker",
                order = 0,
                required = true,
                paramLabel = "ID",
                description = "The broker's node.id.")
        int brokerId;
    }

    @Command(name = "list", description = "Show each broker's replicas, peers and recent byte rates.")
    static final class ListBrokers extends ClientCommand {
        private record Entry(BrokerPlacement broker, BrokerLoad load) {}

        @Override
        protected void runCommand() throws IOException, InterruptedException {
            ClusterLoad cluster = ClusterLoad.fetchLoad(createOperatorClient());
            List<Entry> entries = new ArrayList<>();
            TextTable table = new TextTable(
                    "BROKER", "RACK", "STATUS", "DRAINED", "REPLICAS", "LEADERS", "PEERS", "STORED/S", "LED/S");
            for (BrokerLoad load : cluster.createPlanner(List.of()).describeBrokers()) {
                BrokerPlacement broker = cluster.placement().brokers().get(entries.size());
                entries.add(new Entry(broker, load));
                table.addRow(
                        broker.brokerId(),
                        broker.rack(),
                        broker.status(),
                        broker.drained() ? "yes" : "no",
                        load.replicaCount(),
                        load.leaderCount(),
                        load.peerCount(),
                        Units.formatBytes(load.replicaBytesPerSecond()),
                        Units.formatBytes(load.leaderBytesPerSecond()));
            }
            printResult(Map.of("brokers", entries), table.toString());
        }
    }

    @Command(
            name = "drain",
            description = "Move every replica off a running or dead broker, and assign it no new ones.")
    static final class Drain extends MoveCommand {
        @Mixin
        BrokerOption option = new BrokerOption();

        @Override
        List<Integer> listDrainedBrokers() {
            return List.of(option.brokerId);
        }

        @Override
        void planMoves(PlacementPlanner planner) {
            planner.drainBroker(option.brokerId);
        }

        @Override
        String completeCommand(OperatorClient client) {
            return "Broker %d is drained; continue with 'tierlog broker undrain', or stop it and run 'tierlog broker unregister'."
                    .formatted(option.brokerId);
        }
    }

    @Command(
            name = "replace",
            description =
                    "Move every replica of a broker to a broker with another id, and unregister the old one if it is dead.")
    static final class Replace extends MoveCommand {
        @Mixin
        BrokerOption option = new BrokerOption();

        @Option(
                names = "--with",
                order = 1,
                required = true,
                paramLabel = "ID",
                description = "The running replacement's node.id.")
        int replacementId;

        @Override
        protected void runCommand() throws IOException, InterruptedException {
            checkUsage(
                    option.brokerId != replacementId,
                    "--with must differ from --broker; a broker that starts with the same id and an empty disk replaces itself");
            if (findBroker(createOperatorClient(), option.brokerId).isEmpty()) {
                printResult(
                        Map.of("moves", List.of()),
                        "Broker %d is not registered, so it has no replica to move.".formatted(option.brokerId));
                return;
            }
            super.runCommand();
        }

        @Override
        List<Integer> listDrainedBrokers() {
            return List.of(option.brokerId);
        }

        @Override
        void planMoves(PlacementPlanner planner) {
            planner.replaceBroker(option.brokerId, replacementId);
        }

        @Override
        String completeCommand(OperatorClient client) throws IOException {
            if (findBroker(client, option.brokerId)
                    .filter(broker -> broker.status() != BrokerRegistration.Status.FENCED)
                    .isPresent()) {
                return "Broker %d is drained but still running; stop it and run 'tierlog broker unregister'."
                        .formatted(option.brokerId);
            }
            client.sendRequest(new OperatorRequest.UnregisterBroker(option.brokerId));
            return "Broker %d is unregistered.".formatted(option.brokerId);
        }
    }

    @Command(name = "undrain", description = "Let a drained broker get replicas again.")
    static final class Undrain extends ClientCommand {
        @Mixin
        BrokerOption option = new BrokerOption();

        @Override
        protected void runCommand() throws IOException {
            createOperatorClient().sendRequest(new OperatorRequest.SetBrokerDrained(option.brokerId, false));
            printResult(
                    Map.of("brokerId", option.brokerId),
                    "Broker %d gets new partitions again. The controller, or 'tierlog partition rebalance', gives it its share of the existing ones."
                            .formatted(option.brokerId));
        }
    }

    @Command(name = "unregister", description = "Remove a stopped broker without replicas from the cluster.")
    static final class Unregister extends ClientCommand {
        @Mixin
        BrokerOption option = new BrokerOption();

        @Override
        protected void runCommand() throws IOException {
            OperatorClient client = createOperatorClient();
            boolean wasRegistered = findBroker(client, option.brokerId).isPresent();
            client.sendRequest(new OperatorRequest.UnregisterBroker(option.brokerId));
            printResult(
                    Map.of("wasRegistered", wasRegistered),
                    "Broker " + option.brokerId + (wasRegistered ? " is unregistered." : " was not registered."));
        }
    }

    private static Optional<BrokerPlacement> findBroker(OperatorClient client, int brokerId) throws IOException {
        return client.sendRequest(new OperatorRequest.DescribePlacement()).brokers().stream()
                .filter(broker -> broker.brokerId() == brokerId)
                .findFirst();
    }
}
