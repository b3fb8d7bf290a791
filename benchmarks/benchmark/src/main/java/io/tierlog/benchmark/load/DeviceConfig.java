package io.tierlog.benchmark.load;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The parameters of a {@link DeviceFleet}. */
public final class DeviceConfig {
    private static final int DEFAULT_DEVICE_COUNT = 4000;

    @Option(
            names = "--devices",
            description =
                    "Devices that reconnect at once with a backlog, beside any workload. Default: 4000 for devices.")
    private @Nullable Integer deviceCount;

    @Option(names = "--device-backlog-kilobytes", description = "Sent in one request. Default: ${DEFAULT-VALUE}.")
    int backlogKilobytes = 250;

    @Option(names = "--device-min-rate", description = "KB/s of the slowest link. Default: ${DEFAULT-VALUE}.")
    int minKilobytesPerSecond = 16;

    @Option(names = "--device-max-rate", description = "KB/s of the fastest link. Default: ${DEFAULT-VALUE}.")
    int maxKilobytesPerSecond = 128;

    @Option(names = "--device-round-trip-ms", description = "Default: ${DEFAULT-VALUE}.")
    int roundTripMs = 300;

    int getDeviceCount(Workload workload) {
        return Objects.requireNonNullElse(deviceCount, workload == Workload.DEVICES ? DEFAULT_DEVICE_COUNT : 0);
    }

    void validateParameters(Workload workload) {
        LoadConfig.requireRange("devices", getDeviceCount(workload), 0, 100_000);
        LoadConfig.requireRange("device-backlog-kilobytes", backlogKilobytes, 1, 8000);
        LoadConfig.requireRange("device-max-rate", maxKilobytesPerSecond, 1, 1_000_000);
        LoadConfig.requireRange("device-min-rate", minKilobytesPerSecond, 1, maxKilobytesPerSecond);
        LoadConfig.requireRange("device-round-trip-ms", roundTripMs, 0, 10_000);
    }
}
