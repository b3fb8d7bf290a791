package io.tierlog.cli.placement;

import io.tierlog.metadata.placement.PlacementPlanner;
import io.tierlog.server.operator.OperatorClient;
import java.util.List;
import picocli.CommandLine.Command;

@Command(
        name = "rebalance",
        description =
                "Balance the brokers' recent byte rates with few moves, restore replica groups and rack diversity, and give a new broker its share.")
public final class RebalanceCommand extends MoveCommand {
    @Override
    List<Integer> listDrainedBrokers() {
        return List.of();
    }

    @Override
    void planMoves(PlacementPlanner planner) {
        planner.rebalanceCluster();
    }

    @Override
    String completeCommand(OperatorClient client) {
        return "The controller moves leadership to the preferred leaders gradually.";
    }
}
