package io.tierlog.cli.operator;

import io.tierlog.cli.node.ConfigOption;
import io.tierlog.cli.support.BaseCommand;
import io.tierlog.cli.support.CommandException;
import io.tierlog.cli.support.Retries;
import io.tierlog.cli.support.TextTable;
import io.tierlog.common.Endpoint;
import io.tierlog.controller.raft.MemberReport;
import io.tierlog.controller.raft.QuorumClient;
import io.tierlog.runtime.security.NodeSecurity;
import io.tierlog.runtime.system.SystemEnvironment;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Connects to the controllers directly, because brokers cannot start while the quorum is down. */
@Command(
        name = "controller",
        description = "Show or change the controller quorum.",
        subcommands = {
            ControllerCommand.ListMembers.class,
            ControllerCommand.AddMember.class,
            ControllerCommand.RemoveMember.class,
            ControllerCommand.OverrideVoteGate.class
        })
@SuppressWarnings("NullAway.Init")
public final class ControllerCommand {
    private ControllerCommand() {}

    /** A command that finds the quorum through {@code --controllers} or a node's configuration. */
    abstract static class QuorumCommand extends BaseCommand {
        @Option(
                names = "--controllers",
                split = ",",
                paramLabel = "[ID@]HOST:PORT",
                description = "One or more controllers. The default is the controllers setting of --config.")
        List<String> controllers = new ArrayList<>();

        @Mixin
        ConfigOption configOption = new ConfigOption();

        abstract void runWithQuorum(QuorumClient quorum) throws IOException, InterruptedException;

        @Override
        protected final void runCommand() throws IOException, InterruptedException {
            Collection<Endpoint> addresses = controllers.isEmpty()
                    ? readConfiguredAddresses()
                    : controllers.stream()
                            .map(text -> parseAddress(text.substring(text.indexOf('@') + 1)))
                            .toList();
            NodeSecurity security = configOption.hasFile()
                    ? NodeSecurity.load(configOption.loadConfig().security())
                    : NodeSecurity.DISABLED;
            try (SystemEnvironment system = SystemEnvironment.create(security)) {
                runWithQuorum(new QuorumClient(system.getEnvironment(), addresses));
            }
        }

        /** The command itself may cause an election, so its event is sent afterwards, to whichever controller is active. */
        final void recordCommand(QuorumClient quorum, String operation, int nodeId, String oldValue, String newValue)
                throws InterruptedException {
            try {
                Retries.repeatRequest(
                        Duration.ofSeconds(10),
                        "Warning: the command has succeeded, but is not in the audit log",
                        () -> quorum.recordCommand(operation, nodeId, oldValue, newValue));
            } catch (CommandException failure) {
                printMessage(String.valueOf(failure.getMessage()));
            }
        }

        final Endpoint parseAddress(String text) {
            try {
                return Endpoint.parse(text);
            } catch (IllegalArgumentException failure) {
                throw createUsageError("Invalid address '%s': %s".formatted(text, failure.getMessage()));
            }
        }

        private Collection<Endpoint> readConfiguredAddresses() throws IOException {
            checkUsage(configOption.hasFile(), "Name the quorum with --controllers or --config");
            return configOption.loadConfig().controllers().values();
        }
    }

    @Command(name = "list", description = "Show each controller's role and the end of its log.")
    static final class ListMembers extends QuorumCommand {
        record Member(
                int nodeId,
                String raftAddress,
                boolean voter,
                String role,
                @Nullable Long term,
                @Nullable Long lastIndex,
                @Nullable Long commitIndex,
                @Nullable String peerId) {}

        @Override
        void runWithQuorum(QuorumClient quorum) throws IOException, InterruptedException {
            List<Member> members = quorum.describeQuorum().stream()
                    .map(ListMembers::describeMember)
                    .toList();
            TextTable table = new TextTable(
                    "ID", "RAFT ADDRESS", "VOTER", "ROLE", "TERM", "LAST INDEX", "COMMIT INDEX", "PEER ID");
            members.forEach(member -> table.addRow(
                    member.nodeId(),
                    member.raftAddress(),
                    member.voter() ? "yes" : "no",
                    member.role(),
                    member.term(),
                    member.lastIndex(),
                    member.commitIndex(),
                    member.peerId()));
            printResult(Map.of("controllers", members), table.toString());
        }

        private static Member describeMember(QuorumClient.MemberStatus status) {
            MemberReport report = status.report();
            String address = status.raftAddress().toString();
            return report == null
                    ? new Member(status.nodeId(), address, status.voter(), "UNREACHABLE", null, null, null, null)
                    : new Member(
                            status.nodeId(),
                            address,
                            status.voter(),
                            report.role().name(),
                            report.term(),
                            report.lastEntry().index(),
                            report.commitIndex(),
                            report.peerId());
        }
    }

    @Command(
            name = "add",
            description = {
                "Add a controller to the quorum, or move a member to a new address.",
                "Start it first, with an empty data directory and with the present members in its controllers setting."
            })
    static final class AddMember extends QuorumCommand {
        @Option(names = "--id", required = true, paramLabel = "ID", description = "The controller's node.id.")
        int nodeId;

        @Option(
                names = "--address",
                required = true,
                paramLabel = "HOST:PORT",
                description = "Its entry in controllers.")
        String address;

        @Override
        void runWithQuorum(QuorumClient quorum) throws IOException, InterruptedException {
            quorum.addMember(nodeId, parseAddress(address));
            recordCommand(quorum, "AddController", nodeId, "", "address=" + address);
            printResult(
                    Map.of("added", nodeId),
                    "Added controller %d. Add it to the controllers setting of every broker, and restart them one by one."
                            .formatted(nodeId));
        }
    }

    @Command(name = "remove", description = "Remove a controller from the quorum. If it is running, it stops.")
    static final class RemoveMember extends QuorumCommand {
        @Option(names = "--id", required = true, paramLabel = "ID", description = "The controller's node.id.")
        int nodeId;

        @Override
        void runWithQuorum(QuorumClient quorum) throws IOException, InterruptedException {
            quorum.removeMember(nodeId);
            recordCommand(quorum, "RemoveController", nodeId, "member", "");
            printResult(
                    Map.of("removed", nodeId),
                    "Removed controller %d. Remove it from the controllers setting of every node.".formatted(nodeId));
        }
    }

    @Command(
            name = "override-vote-gate",
            description = {
                "Let a controller with the role GATED vote although other members are unreachable.",
                "After each start a controller waits for the others, because it cannot tell whether its disk is an old"
                        + " copy. Override this only if the disk was not restored from a backup or a snapshot, erased or"
                        + " damaged; otherwise committed metadata can be lost."
            })
    static final class OverrideVoteGate extends QuorumCommand {
        @Option(names = "--id", required = true, paramLabel = "ID", description = "The controller's node.id.")
        int nodeId;

        @Override
        void runWithQuorum(QuorumClient quorum) throws IOException, InterruptedException {
            quorum.overrideVoteGate(nodeId);
            recordCommand(quorum, "OverrideVoteGate", nodeId, "gated", "voting");
            printResult(Map.of("overridden", nodeId), "Controller %d may vote until its next start.".formatted(nodeId));
        }
    }
}
