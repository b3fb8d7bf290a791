package io.tierlog.server.bucket;

import io.tierlog.common.Metrics;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.controller.standby.LagProbe;
import io.tierlog.controller.standby.MissingObjectProbe;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.objectformat.BucketHeartbeat;
import io.tierlog.objectstore.ObjectStore;
import java.io.IOException;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** The figures of {@code standby status} as metrics. No client waits for them. Thread-safe. */
final class StandbyMetrics implements AutoCloseable {
    private final Clock clock;
    private final Supplier<MetadataImage> imageSupplier;
    private final LagProbe lagProbe;
    private final MissingObjectProbe missingObjectProbe;
    private final TimestampAge lag;
    private final PeriodicTask task;

    /** The monotonic time at which each key was first found missing. */
    private volatile Map<String, Long> missingSinceNanosByKey = Map.of();

    StandbyMetrics(NodeEnvironment environment, ObjectStore store, Supplier<MetadataImage> imageSupplier) {
        this.clock = environment.clock();
        this.imageSupplier = imageSupplier;
        this.lagProbe = new LagProbe(store);
        this.missingObjectProbe = new MissingObjectProbe(store);
        this.lag = new TimestampAge(clock);
        this.task = new PeriodicTask("standby-metrics", BucketHeartbeat.INTERVAL, this::probeBucket);
        Metrics metrics = environment.metrics();
        metrics.registerGauge(
                "standby_lag_seconds",
                "A takeover can lose the records that were acknowledged in this time, and those of missing objects",
                lag::getSeconds);
        metrics.registerGauge(
                "standby_missing_objects", "Recent segments and pages that the metadata has and the bucket lacks", () ->
                        (double) missingSinceNanosByKey.size());
        metrics.registerGauge(
                "standby_missing_object_seconds",
                "The longest time for which one of those objects has been missing",
                () -> missingSinceNanosByKey.values().stream()
                        .mapToDouble(sinceNanos -> (clock.getMonotonicNanos() - sinceNanos) / 1e9)
                        .max()
                        .orElse(0));
    }

    void start() {
        task.start();
    }

    @Override
    public void close() {
        task.close();
    }

    /** The lag is set last, so it grows while any step fails. */
    private void probeBucket() throws IOException, InterruptedException {
        MetadataImage image = imageSupplier.get();
        if (image.isFormatted()) {
            long nowNanos = clock.getMonotonicNanos();
            missingSinceNanosByKey = missingObjectProbe.findMissingKeys(image).stream()
                    .collect(Collectors.toMap(
                            Function.identity(), key -> missingSinceNanosByKey.getOrDefault(key, nowNanos)));
            lag.setTimestamp(lagProbe.measureLag(image).completeTime());
        }
    }
}
