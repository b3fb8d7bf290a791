package io.tierlog.cli.operator;

import io.tierlog.cli.support.ClientCommand;
import io.tierlog.cli.support.TextTable;
import io.tierlog.metadata.rpc.UpgradeStatus;
import io.tierlog.server.operator.OperatorRequest;
import java.io.IOException;
import java.util.Objects;
import picocli.CommandLine.Command;

@Command(
        name = "upgrade",
        description = "Show the nodes' releases, and finalize a rolling upgrade.",
        subcommands = {UpgradeCommand.ShowStatus.class, UpgradeCommand.Finalize.class})
public final class UpgradeCommand {
    private UpgradeCommand() {}

    @Command(
            name = "status",
            description = "Show the feature level, each node's release, and what blocks the next level.")
    static final class ShowStatus extends ClientCommand {
        @Override
        protected void runCommand() throws IOException {
            UpgradeStatus status = createOperatorClient().sendRequest(new OperatorRequest.DescribeUpgrade());
            TextTable table = new TextTable("ROLE", "ID", "RELEASE", "LEVELS");
            for (UpgradeStatus.Node node : status.nodes()) {
                table.addRow(
                        node.role(),
                        node.nodeId(),
                        Objects.requireNonNullElse(node.release(), "unknown"),
                        node.release() == null ? "unknown" : node.minFeatureLevel() + " to " + node.maxFeatureLevel());
            }
            printResult(
                    status,
                    "Feature level: %d%n%n%s%n%n%s"
                            .formatted(
                                    status.featureLevel(), table.toString().stripTrailing(), describeNextStep(status)));
        }

        private static String describeNextStep(UpgradeStatus status) {
            if (status.nextFeatureLevel() == null) {
                return "No node supports a higher level.";
            }
            return status.blockers().isEmpty()
                    ? "Every node supports level %d. 'tierlog upgrade finalize' raises the cluster to it, and ends the possibility of a rollback."
                            .formatted(status.nextFeatureLevel())
                    : "Level %d is blocked:%n  %s"
                            .formatted(status.nextFeatureLevel(), String.join("\n  ", status.blockers()));
        }
    }

    @Command(
            name = "finalize",
            description =
                    "Raise the feature level once every node supports the next one. The previous release cannot start afterwards.")
    static final class Finalize extends ClientCommand {
        @Override
        protected void runCommand() throws IOException {
            UpgradeStatus status = createOperatorClient().sendRequest(new OperatorRequest.FinalizeUpgrade());
            printResult(
                    status,
                    "The cluster has feature level %d.%s"
                            .formatted(
                                    status.featureLevel(),
                                    status.nextFeatureLevel() == null
                                            ? " No node supports a higher level."
                                            : " 'tierlog upgrade status' shows the next one."));
        }
    }
}
