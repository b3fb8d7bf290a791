package io.tierlog.cli.recovery;

import io.tierlog.cli.support.ClientCommand;
import io.tierlog.server.operator.OperatorRequest;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;

@Command(
        name = "enable-deletion",
        description =
                "Let the cluster delete expired objects again, which a restore turns off. Run 'tierlog verify' first.")
public final class EnableDeletionCommand extends ClientCommand {
    @Override
    protected void runCommand() throws IOException {
        createOperatorClient().sendRequest(new OperatorRequest.EnableDeletion());
        printResult(Map.of("deletionEnabled", true), "Object deletion is enabled");
    }
}
