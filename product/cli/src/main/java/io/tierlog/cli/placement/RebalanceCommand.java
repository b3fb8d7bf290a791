package io.tierlog.cli.placement;

import io.tierlog.cli.support.CommandException;
import io.tierlog.metadata.placement.PlacementPlanner;
import io.tierlog.server.operator.OperatorClient;
import io.tierlog.server.operator.OperatorRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;

@Command(
        name = "rebalance",
        description =
                "Balance the brokers' current byte rates with few moves, restore replica groups and rack diversity, and give a new broker its share.")
public final class RebalanceCommand extends MoveCommand {
    private static final int MEASUREMENT_TIMEOUT_SECONDS = 60;

    @Override
    protected void runCommand() throws IOException, InterruptedException {
        OperatorClient client = createOperatorClient();
        for (int seconds = 0;
                !client.sendRequest(new OperatorRequest.DescribeRates()).measured();
                seconds++) {
            if (seconds == MEASUREMENT_TIMEOUT_SECONDS) {
                throw new CommandException(
                        "No controller has stayed active for long enough to measure the partitions' rates; see 'tierlog status'");
            }
            Thread.sleep(Duration.ofSeconds(1));
        }
        super.runCommand();
    }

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
