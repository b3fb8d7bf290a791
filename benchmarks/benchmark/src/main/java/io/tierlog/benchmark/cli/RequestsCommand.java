package io.tierlog.benchmark.cli;

import io.tierlog.benchmark.compare.LocalCluster;
import io.tierlog.benchmark.requests.RequestBenchmark;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "requests",
        sortOptions = false,
        showDefaultValues = true,
        description = "Start a local cluster, and time the largest request of every type beside another client.")
final class RequestsCommand implements Callable<Integer> {
    private static final String ROW_FORMAT = "%-72s %9s %9s %9s  %s%n";

    @Option(names = "--checkout", description = "The checkout whose ./tierlog starts the cluster.")
    private Path checkout = Path.of(System.getProperty("tierlog.repository", "."));

    @Option(names = "--directory", description = "The parent of the cluster's temporary data. The logs stay there.")
    private Path directory = checkout.resolve("target/request-benchmark");

    @Option(names = "--elements", description = "The elements of each large array, and the partitions to create.")
    private int elementCount = 29_900;

    @Option(names = "--only", description = "A regular expression for the requests to send, such as 'Fetch|Metadata'.")
    private Pattern namePattern = Pattern.compile(".*");

    @Option(names = "--max-delay-ms", description = "The exit code is 1 if the other client waits longer.")
    private long maxDelayMs = 100;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        if (elementCount < 1) {
            throw new IllegalArgumentException("--elements must be positive, but is " + elementCount);
        }
        List<RequestBenchmark.Result> results = new ArrayList<>();
        try (LocalCluster cluster = LocalCluster.start(
                checkout.resolve("tierlog").toAbsolutePath(),
                directory.toAbsolutePath(),
                RequestBenchmark.DELETION_DELAY)) {
            System.out.printf(Locale.ROOT, ROW_FORMAT, "Request", "time ms", "write ms", "read ms", "error codes");
            new RequestBenchmark(
                            cluster.getPort(),
                            cluster.getPassword(),
                            elementCount,
                            namePattern.asPredicate(),
                            result -> {
                                results.add(result);
                                printResult(result);
                            })
                    .measureRequests();
        }
        List<RequestBenchmark.Result> delays = results.stream()
                .filter(result -> Math.max(result.writeDelayMs(), result.readDelayMs()) > maxDelayMs)
                .toList();
        System.out.printf(
                Locale.ROOT,
                "%n%d of %d delayed the other client by more than %d ms%n",
                delays.size(),
                results.size(),
                maxDelayMs);
        delays.forEach(RequestsCommand::printResult);
        return delays.isEmpty() ? 0 : 1;
    }

    private static void printResult(RequestBenchmark.Result result) {
        System.out.printf(
                Locale.ROOT,
                ROW_FORMAT,
                result.name(),
                result.durationMs(),
                result.writeDelayMs(),
                result.readDelayMs(),
                result.outcome());
    }
}
