package io.tierlog.systemtests.history;

import io.tierlog.systemtests.history.checker.CheckReport;
import io.tierlog.systemtests.history.checker.HistoryChecker;
import io.tierlog.systemtests.history.checker.ReportedCrash;
import io.tierlog.systemtests.history.event.Event;
import io.tierlog.systemtests.history.recorder.HistoryRecorder;
import io.tierlog.systemtests.history.recorder.RecorderConfig;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;

@Command(
        name = "history-check",
        description = "Record what stock Kafka clients see while a cluster fails, and check it against the guarantees.",
        subcommands = {HistoryCheckCommand.RecordCommand.class, HistoryCheckCommand.CheckCommand.class})
@SuppressWarnings("NullAway.Init")
public final class HistoryCheckCommand {
    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean helpRequested;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new HistoryCheckCommand())
                .registerConverter(ReportedCrash.class, ReportedCrash::parseCrash)
                .setExecutionExceptionHandler((failure, command, _) -> {
                    command.getErr().println("history-check: " + failure);
                    return 1;
                })
                .execute(arguments));
    }

    @Command(
            name = "record",
            sortOptions = false,
            showDefaultValues = true,
            description = {
                "Create topics, run the load, read everything back, and write every call to FILE.",
                "Inject faults meanwhile, and end them before the load ends. SIGTERM ends the load early."
            })
    static final class RecordCommand implements Callable<Integer> {
        @Parameters(paramLabel = "FILE", description = "The history to create.")
        Path file;

        @Option(
                names = "--bootstrap-server",
                required = true,
                paramLabel = "HOST:PORT,...",
                description = "A cluster with at least three brokers.")
        String bootstrapServers;

        @Option(
                names = "--reader-bootstrap-server",
                paramLabel = "HOST:PORT,...",
                description = "Readers, through which further consumers read.")
        @Nullable
        String readerServers;

        @Option(names = "--duration-seconds", paramLabel = "N", description = "The duration of the load.")
        long durationSeconds = 90;

        @Option(names = "--rate", paramLabel = "N", description = "Records per second.")
        int recordsPerSecond = 5000;

        @Option(names = "--command-config", paramLabel = "FILE", description = "Client properties, for TLS or SASL.")
        @Nullable
        Path clientConfig;

        @Option(
                names = "--unauthorized-config",
                paramLabel = "FILE",
                description = "Client properties of a user who has only Describe on the topics. Its calls must fail.")
        @Nullable
        Path unauthorizedConfig;

        @Option(
                names = "--group-protocols",
                split = ",",
                arity = "0..1",
                paramLabel = "NAME",
                description = "One consumer group for each.")
        List<String> groupProtocols = RecorderConfig.ALL_GROUP_PROTOCOLS;

        @Option(
                names = "--remote-ack",
                arity = "1",
                paramLabel = "true|false",
                description =
                        "Whether the topics have remote.ack.enable during the faults. Only then may a crash skip offsets.")
        boolean remoteAckOnly = true;

        @Option(names = "--prefix", paramLabel = "NAME", description = "The start of the topic and group names.")
        String namePrefix = "history-" + Instant.now().getEpochSecond();

        @Option(names = "--seed", paramLabel = "N", description = "The seed of the workload.")
        long seed = 1;

        @Override
        public Integer call() throws IOException, ExecutionException, InterruptedException {
            if (Files.exists(file)) {
                throw new IOException(file + " already exists");
            }
            RecorderConfig config = new RecorderConfig(
                    loadClientProperties(clientConfig),
                    unauthorizedConfig == null ? null : loadClientProperties(unauthorizedConfig),
                    readerServers,
                    namePrefix,
                    recordsPerSecond,
                    groupProtocols,
                    seed);
            CountDownLatch stopRequested = new CountDownLatch(1);
            CompletableFuture<Boolean> fileClosed = new CompletableFuture<>();
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                stopRequested.countDown();
                fileClosed.join();
            }));
            try (HistoryRecorder recorder = HistoryRecorder.startRecording(config, file)) {
                if (remoteAckOnly) {
                    recorder.writeEvent(new Event.RemoteAckOnly());
                }
                System.out.println("The load has started");
                boolean stoppedEarly = stopRequested.await(durationSeconds, TimeUnit.SECONDS);
                System.out.println(
                        (stoppedEarly ? "The load was stopped" : "The load has ended") + "; reading everything back");
                recorder.finishRecording();
                System.out.println("Recorded " + file);
            } finally {
                fileClosed.complete(true);
            }
            return 0;
        }

        private Map<String, String> loadClientProperties(@Nullable Path configFile) throws IOException {
            Properties properties = new Properties();
            if (configFile != null) {
                try (Reader reader = Files.newBufferedReader(configFile)) {
                    properties.load(reader);
                }
            }
            properties.setProperty("bootstrap.servers", bootstrapServers);
            return properties.stringPropertyNames().stream()
                    .collect(Collectors.toMap(
                            name -> name, name -> properties.getProperty(name).strip()));
        }
    }

    @Command(
            name = "check",
            showDefaultValues = true,
            description = "Check a history. Exit with 1 if it has a violation.")
    static final class CheckCommand implements Callable<Integer> {
        @Parameters(paramLabel = "FILE", description = "A recorded history.")
        Path file;

        @Option(
                names = "--max-stall-seconds",
                paramLabel = "N",
                description = "The longest time that a client may go without success.")
        long maxStallSeconds = HistoryChecker.DEFAULT_MAX_STALL.toSeconds();

        @Option(
                names = "--crash",
                paramLabel = "BROKER_ID,START_TIME,END_TIME",
                description =
                        "A broker was killed or lost power between these times, such as 2026-05-01T08:00:00.250Z. Repeatable.")
        List<ReportedCrash> crashes = new ArrayList<>();

        @Override
        public Integer call() throws IOException {
            CheckReport report =
                    HistoryChecker.checkHistory(file, Duration.ofSeconds(maxStallSeconds), List.of(), crashes);
            System.out.println(report.formatText());
            return report.getViolationKinds().isEmpty() ? 0 : 1;
        }
    }
}
