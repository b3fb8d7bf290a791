package io.tierlog.benchmark.catalog;

import io.tierlog.benchmark.load.LoadConfig;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The parameters of one run. */
final class CatalogOptions {
    /** For how long the synthetic entries expire at {@link #expiryRate}. */
    private static final int EXPIRY_SECONDS = 1800;

    @Option(names = "--segments", description = "The synthetic segment entries of all partitions, over 180 days.")
    long segmentCount = 75_000_000;

    @Option(names = "--partitions", description = "The partitions, each with 3 replicas.")
    int partitionCount = 3000;

    @Option(names = "--epochs", description = "The leader epochs in each partition's history.")
    int epochCount = 180;

    @Option(names = "--brokers", description = "The brokers, each with one shard and 1 GiB.")
    int brokerCount = 45;

    @Option(names = "--expiry-rate", description = "The segments that expire per second. About as many are uploaded.")
    double expiryRate = 20;

    @Option(names = "--duration-seconds", description = "The duration of the measurement of retention.")
    int durationSeconds = 60;

    @Option(
            names = "--look-ups",
            description = "The look-ups by timestamp, and as many by offset, each in another partition.")
    int lookupCount = 10;

    @Option(names = "--repeats", description = "How often each failover and restart runs.")
    int repeatCount = 3;

    @Option(
            names = "--directory",
            description = "The parent of the cluster's temporary directory, which holds the store too.")
    Path parentDirectory = Path.of("/dev/shm");

    int getEntriesPerPartition() {
        return Math.toIntExact(segmentCount / partitionCount);
    }

    /** Returns the number of entries at the front of each partition that expire at {@link #expiryRate}. */
    int getExpiringEntryCount() {
        return (int) Math.ceil(expiryRate * EXPIRY_SECONDS / partitionCount);
    }

    void validateParameters() {
        LoadConfig.requireRange("--look-ups", lookupCount, 1, 1000);
        LoadConfig.requireRange("--partitions", partitionCount, 2 * lookupCount, 30_000);
        LoadConfig.requireRange("--brokers", brokerCount, 3, 50);
        LoadConfig.requireRange("--expiry-rate", expiryRate, 0.01, 1000);
        LoadConfig.requireRange("--duration-seconds", durationSeconds, 1, EXPIRY_SECONDS / 2.0);
        LoadConfig.requireRange("--repeats", repeatCount, 1, 10);
        LoadConfig.requireRange(
                "--segments",
                (double) segmentCount,
                (getExpiringEntryCount() + 64.0) * partitionCount,
                1e6 * partitionCount);
        LoadConfig.requireRange("--epochs", epochCount, 1, getEntriesPerPartition());
    }
}
