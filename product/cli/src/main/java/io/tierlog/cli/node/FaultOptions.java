package io.tierlog.cli.node;

import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import io.tierlog.localstore.proxy.LatencyModel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The common faults as options. Finer rules are available through the proxy's HTTP API. */
final class FaultOptions {
    @Option(names = "--latency-ms", paramLabel = "N", description = "Delay before each request is forwarded.")
    long latencyMs;

    @Option(
            names = "--latency-p99-ms",
            paramLabel = "N",
            description = "Makes the delay log-normal, with --latency-ms as its median.")
    long latencyP99Ms;

    @Option(
            names = "--latency-model",
            paramLabel = "NAME",
            description =
                    "Instead of --latency-ms: fixed (30 ms), standard (median 45 ms, p99 200 ms) or express (6 and 20 ms).")
    @Nullable
    LatencyModel latencyModel;

    @Option(
            names = "--latency-correlation",
            paramLabel = "FRACTION",
            description =
                    "Share of a log-normal delay's variance, 0 to 1, that is common to the requests of each 250 ms.")
    double latencyCorrelation;

    @Option(names = "--connection-bytes-per-second", paramLabel = "N", description = "Bandwidth of each connection.")
    long connectionBytesPerSecond;

    @Option(names = "--upload-bytes-per-second", paramLabel = "N", description = "Bandwidth of all uploads together.")
    long uploadBytesPerSecond;

    @Option(
            names = "--download-bytes-per-second",
            paramLabel = "N",
            description = "Bandwidth of all downloads together.")
    long downloadBytesPerSecond;

    @Option(names = "--throttle-percent", paramLabel = "P", description = "Share of requests answered with 503.")
    double throttlePercent;

    @Option(names = "--error-percent", paramLabel = "P", description = "Share of requests answered with 500.")
    double errorPercent;

    @Option(names = "--reset-percent", paramLabel = "P", description = "Share of requests reset; 100 is an outage.")
    double resetPercent;

    List<FaultRule> createRules(CommandSpec command) {
        List<FaultRule> rules = new ArrayList<>();
        try {
            if (latencyModel != null && (latencyMs != 0 || latencyP99Ms != 0)) {
                throw new IllegalArgumentException("--latency-model excludes --latency-ms and --latency-p99-ms");
            }
            FaultRule latency = latencyModel != null
                    ? latencyModel.createRule()
                    : FaultRule.addLatency(Duration.ofMillis(latencyMs)).withP99(Duration.ofMillis(latencyP99Ms));
            if (latencyCorrelation != 0 && latency.p99Ms() <= latency.value()) {
                throw new IllegalArgumentException("--latency-correlation needs a log-normal delay");
            }
            if (latency.value() != 0) {
                rules.add(latency.withCorrelation(latencyCorrelation));
            }
            if (connectionBytesPerSecond != 0) {
                rules.add(FaultRule.limitConnections(connectionBytesPerSecond));
            }
            if (uploadBytesPerSecond != 0) {
                rules.add(FaultRule.limitUploads(uploadBytesPerSecond));
            }
            if (downloadBytesPerSecond != 0) {
                rules.add(FaultRule.limitDownloads(downloadBytesPerSecond));
            }
            rules.add(FaultRule.injectFault(Fault.RESET).withProbability(resetPercent / 100));
            rules.add(FaultRule.injectFault(Fault.THROTTLE).withProbability(throttlePercent / 100));
            rules.add(FaultRule.injectFault(Fault.SERVER_ERROR).withProbability(errorPercent / 100));
        } catch (IllegalArgumentException invalid) {
            throw new ParameterException(command.commandLine(), invalid.getMessage(), invalid);
        }
        rules.removeIf(rule -> rule.probability() == 0);
        return rules;
    }
}
