package io.tierlog.cli.node;

import io.tierlog.localstore.proxy.Fault;
import io.tierlog.localstore.proxy.FaultRule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The common faults as options. Finer rules are available through the proxy's HTTP API. */
final class FaultOptions {
    @Option(names = "--latency-ms", paramLabel = "N", description = "Delay before each request is forwarded.")
    long latencyMs;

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
            if (latencyMs != 0) {
                rules.add(FaultRule.addLatency(Duration.ofMillis(latencyMs)));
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
