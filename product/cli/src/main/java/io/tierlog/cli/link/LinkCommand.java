package io.tierlog.cli.link;

import io.tierlog.cli.support.DurableChangeCommand;
import io.tierlog.cli.support.Retries;
import io.tierlog.common.config.TypedInput;
import io.tierlog.link.LinkReport;
import io.tierlog.link.SourceSettings;
import io.tierlog.server.operator.OperatorClient;
import io.tierlog.server.operator.OperatorRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "link",
        description = "Copy topics from a Kafka cluster with their offsets, take them over, or hand them back.",
        subcommands = {
            LinkCommand.Create.class,
            LinkStatusCommand.class,
            CutoverCommand.Promote.class,
            CutoverCommand.Reverse.class,
            LinkCommand.Delete.class
        })
public final class LinkCommand {
    private LinkCommand() {}

    @Command(name = "create", description = "Start to copy and follow the matching topics of a Kafka-protocol cluster.")
    @SuppressWarnings("NullAway.Init")
    static final class Create extends DurableChangeCommand {
        @Option(names = "--name", required = true, paramLabel = "NAME", description = "The name of the link.")
        String name;

        @Option(
                names = "--source-bootstrap-server",
                required = true,
                paramLabel = "HOST:PORT[,...]",
                description = "Brokers of the source, as this cluster's brokers reach them.")
        String sourceServers;

        @Option(
                names = "--topics",
                required = true,
                paramLabel = "REGEX",
                description = "An RE2 expression that matches the whole name of each topic to copy.")
        String topicPattern;

        @Option(
                names = "--source-config",
                paramLabel = "FILE",
                description = "A properties file with the TLS and SASL settings of a Kafka client of the source.")
        @Nullable
        Path sourceConfigFile;

        @Option(
                names = "--max-bytes-per-second",
                paramLabel = "N",
                description = "The limit for the copy from the source, for all brokers together. Default: none.")
        @Nullable
        Long maxBytesPerSecond;

        @Option(
                names = "--age-from-timestamps",
                description =
                        "Count retention from the records' timestamps, not from their import. A wrong timestamp can then delete records.")
        boolean ageFromTimestamps;

        @Option(
                names = "--replace",
                description = "Replace the options of an existing link, such as its credentials or its rate limit.")
        boolean replace;

        @Override
        protected void runChange(OperatorClient client) throws IOException, InterruptedException {
            checkUsage(
                    maxBytesPerSecond == null || maxBytesPerSecond > 0,
                    "--max-bytes-per-second must be positive, but is " + maxBytesPerSecond);
            Map<String, String> settings = sourceConfigFile == null
                    ? Map.of()
                    : SourceSettings.fromProperties(
                            TypedInput.readProperties("The --source-config file", sourceConfigFile));
            List<String> topics = client.sendRequest(new OperatorRequest.CreateLink(
                            name,
                            sourceServers,
                            settings,
                            topicPattern,
                            Objects.requireNonNullElse(maxBytesPerSecond, 0L),
                            ageFromTimestamps,
                            replace))
                    .topics();
            awaitSnapshot(client, "The link");
            Retries.repeatRequest(
                    getRemainingTime(),
                    "The link exists, but has not created its topics; see 'tierlog link status'",
                    () -> requireTopics(client, topics));
            printResult(
                    Map.of("name", name, "topics", topics),
                    "The link '%1$s' follows %2$d topic(s). 'tierlog link status --name %1$s' shows the progress."
                            .formatted(name, topics.size()));
        }

        /** Throws a retriable error until the link has {@code topics}, or has reported a problem. */
        private void requireTopics(OperatorClient client, List<String> topics) throws IOException {
            LinkReport.Entry link = client.sendRequest(
                            CutoverCommand.findCoordinator(client), new OperatorRequest.DescribeLinks(name))
                    .links()
                    .getFirst();
            link.problems().forEach(this::printMessage);
            if (link.problems().isEmpty()
                    && !link.partitions().stream()
                            .map(LinkReport.PartitionEntry::topic)
                            .collect(Collectors.toSet())
                            .containsAll(topics)) {
                throw new IOException("some topics are missing");
            }
        }
    }

    @Command(
            name = "delete",
            description = "End a link. Its topics keep the records that they have, and become writable.")
    @SuppressWarnings("NullAway.Init")
    static final class Delete extends DurableChangeCommand {
        @Option(names = "--name", required = true, paramLabel = "NAME", description = "The name of the link.")
        String name;

        @Override
        protected void runChange(OperatorClient client) throws IOException, InterruptedException {
            client.sendRequest(new OperatorRequest.DeleteLink(name));
            awaitSnapshot(client, "The deletion of the link");
            printResult(
                    Map.of("name", name),
                    "Deleted the link '%s'. Its topics keep their records, and are writable.".formatted(name));
        }
    }
}
