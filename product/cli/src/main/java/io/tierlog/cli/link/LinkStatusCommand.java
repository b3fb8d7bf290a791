package io.tierlog.cli.link;

import io.tierlog.cli.support.ClientCommand;
import io.tierlog.cli.support.CommandException;
import io.tierlog.cli.support.FailureMessages;
import io.tierlog.cli.support.TextTable;
import io.tierlog.common.Units;
import io.tierlog.link.LinkReport;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.TopicLink;
import io.tierlog.server.operator.ClusterDescription;
import io.tierlog.server.operator.OperatorClient;
import io.tierlog.server.operator.OperatorRequest;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Show the progress, the remaining time and the problems of links.")
final class LinkStatusCommand extends ClientCommand {
    private static final int MAX_PRINTED_PROBLEM_COUNT = 20;

    @Option(names = "--name", paramLabel = "NAME", description = "One link. Default: all.")
    @Nullable
    String name;

    @Override
    protected void runCommand() throws IOException {
        OperatorClient client = createOperatorClient();
        List<CompletableFuture<LinkReport>> reports =
                client.sendRequest(new OperatorRequest.DescribeCluster()).brokers().stream()
                        .filter(broker -> broker.status() != BrokerRegistration.Status.FENCED)
                        .map(broker -> CompletableFuture.supplyAsync(
                                () -> fetchReport(client, broker), Thread::startVirtualThread))
                        .toList();
        LinkReport report = LinkReport.mergeReports(reports.stream()
                .map(CompletableFuture::join)
                .filter(Objects::nonNull)
                .toList());
        if (reports.stream().map(CompletableFuture::join).allMatch(Objects::isNull)) {
            throw new CommandException("No broker has answered");
        }
        printResult(
                report,
                report.links().isEmpty()
                        ? "No links"
                        : report.links().stream()
                                .map(LinkStatusCommand::formatLink)
                                .collect(Collectors.joining("\n\n")));
    }

    /** The partitions of a broker that does not answer have an unknown lag. */
    private @Nullable LinkReport fetchReport(OperatorClient client, ClusterDescription.BrokerEntry broker) {
        try {
            return client.sendRequest(broker.address(), new OperatorRequest.DescribeLinks(name));
        } catch (IOException e) {
            printMessage(
                    "Broker %d does not answer: %s".formatted(broker.brokerId(), FailureMessages.describeFailure(e)));
            return null;
        }
    }

    private static String formatLink(LinkReport.Entry link) {
        TextTable table = new TextTable("TOPIC", "STATE", "PARTITIONS", "STOPPED", "COPIED", "LAG");
        link.partitions().stream()
                .collect(Collectors.groupingBy(LinkReport.PartitionEntry::topic, TreeMap::new, Collectors.toList()))
                .forEach((topic, partitions) -> addTopicRow(table, topic, partitions));
        List<String> problems = Stream.concat(
                        link.problems().stream(),
                        link.partitions().stream()
                                .filter(partition -> partition.problem() != null)
                                .sorted(Comparator.comparing(partition -> !partition.stopped()))
                                .map(partition -> "%s-%d%s: %s"
                                        .formatted(
                                                partition.topic(),
                                                partition.partition(),
                                                partition.stopped() ? " has stopped" : "",
                                                partition.problem())))
                .toList();
        StringBuilder text = new StringBuilder("Link %s: topics '%s' from %s\nRate: %s/s%s. Remaining time: %s\n\n%s"
                .formatted(
                        link.name(),
                        link.topicPattern(),
                        link.sourceBootstrapServers(),
                        Units.formatBytes(link.bytesPerSecond()),
                        link.maxBytesPerSecond() == 0
                                ? ""
                                : " of at most %s/s".formatted(Units.formatBytes(link.maxBytesPerSecond())),
                        link.remainingSeconds() == null
                                ? "unknown"
                                : link.remainingSeconds() == 0
                                        ? "none"
                                        : Units.formatDuration(link.remainingSeconds() * 1000),
                        table.toString().stripTrailing()));
        text.append(problems.isEmpty() ? "" : "\n\nProblems:");
        problems.stream()
                .limit(MAX_PRINTED_PROBLEM_COUNT)
                .forEach(problem -> text.append("\n  ").append(problem));
        if (problems.size() > MAX_PRINTED_PROBLEM_COUNT) {
            text.append("\n  --json lists %d more".formatted(problems.size() - MAX_PRINTED_PROBLEM_COUNT));
        }
        return text.toString();
    }

    private static void addTopicRow(TextTable table, String topic, List<LinkReport.PartitionEntry> partitions) {
        boolean isKnown = partitions.stream().allMatch(partition -> partition.lag() != null);
        long lag = partitions.stream()
                .mapToLong(partition -> Objects.requireNonNullElse(partition.lag(), 0L))
                .sum();
        long localCount = partitions.stream()
                .mapToLong(partition -> Objects.requireNonNullElse(partition.endOffset(), partition.startOffset())
                        - partition.startOffset())
                .sum();
        TopicLink.State state = partitions.getFirst().state();
        long totalCount = state == TopicLink.State.FOLLOWING ? localCount + lag : localCount;
        table.addRow(
                topic,
                state.name().toLowerCase(Locale.ROOT),
                partitions.size(),
                partitions.stream().filter(LinkReport.PartitionEntry::stopped).count(),
                !isKnown ? "unknown" : (lag == 0 ? 100 : (totalCount - lag) * 100 / totalCount) + "%",
                isKnown ? lag : "unknown");
    }
}
