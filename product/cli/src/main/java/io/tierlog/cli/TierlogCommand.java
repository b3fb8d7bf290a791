package io.tierlog.cli;

import io.tierlog.cli.client.AclCommand;
import io.tierlog.cli.client.ConsumeCommand;
import io.tierlog.cli.client.GroupCommand;
import io.tierlog.cli.client.HoldCommand;
import io.tierlog.cli.client.ProduceCommand;
import io.tierlog.cli.client.QuotaCommand;
import io.tierlog.cli.client.TopicCommand;
import io.tierlog.cli.client.UserCommand;
import io.tierlog.cli.cluster.ClusterCommand;
import io.tierlog.cli.demo.DemoCommand;
import io.tierlog.cli.link.LinkCommand;
import io.tierlog.cli.node.FormatCommand;
import io.tierlog.cli.node.ServerCommand;
import io.tierlog.cli.node.StoreCommand;
import io.tierlog.cli.operator.AuditCommand;
import io.tierlog.cli.operator.ControllerCommand;
import io.tierlog.cli.operator.FlushCommand;
import io.tierlog.cli.operator.LocateCommand;
import io.tierlog.cli.operator.PartitionCommand;
import io.tierlog.cli.operator.StatusCommand;
import io.tierlog.cli.operator.UpgradeCommand;
import io.tierlog.cli.placement.BrokerCommand;
import io.tierlog.cli.recovery.EnableDeletionCommand;
import io.tierlog.cli.recovery.RestoreCommand;
import io.tierlog.cli.recovery.VerifyCommand;
import io.tierlog.cli.standby.StandbyCommand;
import io.tierlog.cli.support.BaseCommand;
import io.tierlog.cli.support.ClientCommand;
import io.tierlog.cli.support.FailureMessages;
import io.tierlog.common.config.TypedInput;
import io.tierlog.common.format.Release;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The root command. To add a command, extend {@link ClientCommand} and list the class here. */
@Command(
        name = "tierlog",
        description =
                "A partitioned, replicated log that speaks the Kafka protocol and tiers to an S3-compatible store.",
        footer = "%nExit codes: 0 for success, 1 for a failure, 2 for wrong usage.",
        versionProvider = TierlogCommand.ReleaseVersion.class)
public final class TierlogCommand {
    private static final int USAGE_WIDTH = 110;
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            DemoCommand.class,
            ClusterCommand.class,
            FormatCommand.class,
            ServerCommand.class,
            StatusCommand.class,
            LocateCommand.class,
            FlushCommand.class,
            PartitionCommand.class,
            BrokerCommand.class,
            UpgradeCommand.class,
            VerifyCommand.class,
            RestoreCommand.class,
            StandbyCommand.class,
            EnableDeletionCommand.class,
            TopicCommand.class,
            GroupCommand.class,
            UserCommand.class,
            HoldCommand.class,
            LinkCommand.class,
            AuditCommand.class,
            AclCommand.class,
            QuotaCommand.class,
            ProduceCommand.class,
            ConsumeCommand.class,
            ControllerCommand.class,
            StoreCommand.class);

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean helpRequested;

    @Option(names = "--version", versionHelp = true, description = "Show the version.")
    boolean versionRequested;

    public static void main(String[] arguments) {
        if (System.getenv(LoggingConfigurator.LEVEL_VARIABLE) == null) {
            // The stock client logs every retry. A command reports the final error itself.
            LoggingConfigurator.disableLogger("org.apache.kafka");
        }
        CommandLine commandLine = createCommandLine(arguments);
        // The JVM decodes arguments in the locale's encoding, and gives U+FFFD for other bytes.
        System.exit(
                Stream.of(arguments).anyMatch(argument -> argument.contains("\uFFFD"))
                        ? reportWrongUsage(
                                new ParameterException(
                                        commandLine,
                                        "An argument has bytes that the locale cannot decode; pass UTF-8, and set LC_ALL=C.UTF-8"))
                        : commandLine.execute(arguments));
    }

    /** Returns the parser for {@code arguments}. If they name a subcommand, it omits the others, which take 0.2 s to inspect. */
    static CommandLine createCommandLine(String... arguments) {
        CommandLine root = new CommandLine(new TierlogCommand());
        SUBCOMMANDS.stream()
                .filter(type -> arguments.length > 0
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
                .findFirst()
                .ifPresentOrElse(root::addSubcommand, () -> SUBCOMMANDS.forEach(root::addSubcommand));
        return root.registerConverter(Path.class, TierlogCommand::convertPath)
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setUsageHelpWidth(USAGE_WIDTH)
                .setParameterExceptionHandler((failure, _) -> reportWrongUsage(failure))
                .setExecutionExceptionHandler(TierlogCommand::reportFailure);
    }

    private static Path convertPath(String text) {
        try {
            return TypedInput.parsePath(text);
        } catch (IllegalArgumentException e) {
            throw new CommandLine.TypeConversionException("'" + text + "': " + e.getMessage());
        }
    }

    private static int reportWrongUsage(ParameterException failure) {
        CommandLine command = failure.getCommandLine();
        command.getErr().println("tierlog: " + failure.getMessage());
        CommandLine.UnmatchedArgumentException.printSuggestions(failure, command.getErr());
        if (command.getSubcommands().isEmpty()) {
            command.getErr().println("Run '" + command.getCommandSpec().qualifiedName() + " --help' for the options.");
        } else {
            command.usage(command.getErr());
        }
        return CommandLine.ExitCode.USAGE;
    }

    private static int reportFailure(Exception failure, CommandLine command, ParseResult parseResult) {
        String message = FailureMessages.describeFailure(failure);
        command.getErr().println("tierlog: " + message);
        if (FailureMessages.isDefect(failure) || System.getenv(LoggingConfigurator.LEVEL_VARIABLE) != null) {
            failure.printStackTrace(command.getErr());
        }
        if (command.getCommand() instanceof BaseCommand failedCommand) {
            failedCommand.printJsonError(message);
        }
        return CommandLine.ExitCode.SOFTWARE;
    }

    static final class ReleaseVersion implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"tierlog " + Release.CURRENT.version()};
        }
    }
}
