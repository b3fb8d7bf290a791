package io.tierlog.cli.standby;

import picocli.CommandLine.Command;

@Command(
        name = "standby",
        description = "Check a replica of the bucket, or take over from it in a second site.",
        subcommands = {StandbyStatusCommand.class, PromoteCommand.class, StandbyExportCommand.class})
public final class StandbyCommand {
    private StandbyCommand() {}
}
