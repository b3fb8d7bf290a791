package io.tierlog.benchmark.compare;

import io.tierlog.benchmark.load.Workload;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The systems of a comparison, and their conditions. */
public final class ComparisonConfig {
    @Option(
            names = "--systems",
            split = ",",
            defaultValue = "kafka,tierlog",
            paramLabel = "SYSTEM",
            description =
                    "kafka, tierlog (this checkout), or NAME=DIRECTORY for another checkout. Ratios refer to the first. Default: ${DEFAULT-VALUE}.")
    List<String> systems = new ArrayList<>();

    @Option(
            names = "--tls-systems",
            split = ",",
            paramLabel = "SYSTEM",
            description =
                    "The systems that run with TLS and SCRAM: Tierlog on every port and with ACLs, Kafka on its client port. The devices workload secures all.")
    List<String> tlsSystems = new ArrayList<>();

    @Option(names = "--repeats", description = "Alternating runs of each system. Default: ${DEFAULT-VALUE}.")
    int repeatCount = 1;

    @Option(names = "--system-rate", paramLabel = "SYSTEM=RATE", description = "Replaces --rate for one system.")
    Map<String, Double> systemRates = new LinkedHashMap<>();

    @Option(names = "--brokers", description = "Default: 3; 6 for many-clients, slow-broker and moving-pause.")
    @Nullable
    Integer brokerCount;

    @Option(names = "--broker-cores", description = "Default: ${DEFAULT-VALUE}.")
    int cpusPerBroker = 2;

    @Option(
            names = "--fault",
            description =
                    "One of ${COMPLETION-CANDIDATES}: OUTAGE for the store, ROLLING and MOVING_PAUSE for every broker in turn, the others for one broker. Default: KILL for failover, REBUILD for replay-rebuild and many-clients.")
    @Nullable
    ClusterFault fault;

    @Option(
            names = "--fault-delay-seconds",
            description = "From the start of the measurement. Default: ${DEFAULT-VALUE}.")
    int faultDelaySeconds = 5;

    @Option(
            names = "--idle-seconds",
            description = "After the clients have closed, wait this long, and then measure the CPU use for this long.")
    int idleSeconds;

    @Mixin
    StoreConfig store = new StoreConfig();

    @Option(names = "--kafka-set", paramLabel = "KEY=VALUE", description = "A setting for every Kafka node.")
    Map<String, String> kafkaSettings = new LinkedHashMap<>();

    @Option(names = "--tierlog-set", paramLabel = "KEY=VALUE", description = "A setting for every Tierlog node.")
    Map<String, String> tierlogSettings = new LinkedHashMap<>();

    @Option(
            names = "--directory",
            description = "For the nodes' data, which is deleted, and their logs. Default: .build/benchmark-runs.")
    @Nullable
    Path directory;

    @Option(names = "--store-directory", description = "A tmpfs for MinIO. Default: ${DEFAULT-VALUE}.")
    Path storeDirectory = Path.of("/dev/shm");

    int getBrokerCount(Workload workload) {
        return Objects.requireNonNullElse(
                brokerCount,
                switch (workload) {
                    case MANY_CLIENTS, SLOW_BROKER, MOVING_PAUSE -> 6;
                    default -> 3;
                });
    }

    ClusterFault getFault(Workload workload) {
        ClusterFault defaultFault = switch (workload) {
            case SLOW_BROKER -> ClusterFault.PAUSES;
            case MOVING_PAUSE -> ClusterFault.MOVING_PAUSE;
            case FAILOVER -> ClusterFault.KILL;
            case REPLAY_REBUILD, MANY_CLIENTS -> ClusterFault.REBUILD;
            default -> ClusterFault.NONE;
        };
        return Objects.requireNonNullElse(fault, defaultFault);
    }
}
