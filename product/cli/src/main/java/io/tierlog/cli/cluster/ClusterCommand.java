package io.tierlog.cli.cluster;

import picocli.CommandLine.Command;

@Command(
        name = "cluster",
        description = "Start or stop a cluster of separate processes on this machine.",
        subcommands = {ClusterStartCommand.class, ClusterStopCommand.class})
public final class ClusterCommand {
    private ClusterCommand() {}
}
