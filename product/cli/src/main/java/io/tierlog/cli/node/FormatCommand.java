package io.tierlog.cli.node;

import io.tierlog.cli.support.BaseCommand;
import io.tierlog.cli.support.CommandException;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.controller.ControllerProcess;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "format",
        description = {
            "Prepare a controller's data directory for a new cluster.",
            "Run it once on each controller, before the first start. Never run it on a controller that replaces a"
                    + " lost one: start that with an empty directory, and it joins the existing quorum."
        })
public final class FormatCommand extends BaseCommand {
    @Mixin
    ConfigOption configOption = new ConfigOption();

    @Override
    protected void runCommand() throws Exception {
        NodeConfig config = configOption.loadConfig();
        if (config.role() != NodeConfig.Role.CONTROLLER) {
            throw new CommandException(
                    "format needs a configuration with role=controller; a broker needs no formatting, nor does a reader");
        }
        ControllerProcess.format(config);
        printResult(
                Map.of("dataDirectory", config.dataDirectory().toString()),
                "Formatted controller %d in %s".formatted(config.nodeId(), config.dataDirectory()));
    }
}
