package io.tierlog.server.operator;

import io.tierlog.broker.LogService;
import io.tierlog.broker.control.ControllerStatus;
import io.tierlog.common.Metrics;
import io.tierlog.common.io.Worker;
import io.tierlog.metadata.wire.ReaderRegistration;
import io.tierlog.server.api.DiskUsage;
import io.tierlog.server.api.ShardMetadata;
import io.tierlog.server.diagnosis.Slowdown;
import io.tierlog.server.lag.GroupLag;
import io.tierlog.tiering.TieringStatus;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Describes the cluster and this broker, for {@code status} and the status page. Owned by a shard. */
public final class DescriptionOperations {
    private final ShardMetadata metadata;
    private final LogService logService;
    private final Supplier<CompletableFuture<List<ControllerStatus>>> controllerStatuses;
    private final Supplier<List<ReaderRegistration>> readers;
    private final Supplier<TieringStatus> tieringStatus;
    private final Supplier<List<Integer>> unreachableBrokerIds;
    private final Supplier<List<GroupLag>> groupLags;
    private final Supplier<List<Slowdown>> slowdowns;
    private final DiskUsage diskUsage;
    private final Metrics registry;
    private final Worker worker;

    public DescriptionOperations(
            ShardMetadata metadata,
            LogService logService,
            Supplier<CompletableFuture<List<ControllerStatus>>> controllerStatuses,
            Supplier<List<ReaderRegistration>> readers,
            Supplier<TieringStatus> tieringStatus,
            Supplier<List<Integer>> unreachableBrokerIds,
            Supplier<List<GroupLag>> groupLags,
            Supplier<List<Slowdown>> slowdowns,
            DiskUsage diskUsage,
            Metrics registry,
            Worker worker) {
        this.metadata = metadata;
        this.logService = logService;
        this.controllerStatuses = controllerStatuses;
        this.readers = readers;
        this.tieringStatus = tieringStatus;
        this.unreachableBrokerIds = unreachableBrokerIds;
        this.groupLags = groupLags;
        this.slowdowns = slowdowns;
        this.diskUsage = diskUsage;
        this.registry = registry;
        this.worker = worker;
    }

    public CompletableFuture<ClusterDescription> describeCluster() {
        return ClusterDescriptions.describeCluster(metadata, controllerStatuses, readers, worker);
    }

    public CompletableFuture<BrokerDescription> describeBroker() {
        return logService.describeReplicas().thenCombine(diskUsage.measureSpace(), (replicas, space) -> {
            SortedMap<String, Double> metrics = new TreeMap<>();
            registry.getMetrics()
                    .forEach(
                            metric -> metrics.put(metric.name(), metric.source().getAsDouble()));
            return new BrokerDescription(
                    metadata.getBrokerId(),
                    space.totalBytes(),
                    space.usableBytes(),
                    tieringStatus.get(),
                    replicas,
                    unreachableBrokerIds.get(),
                    groupLags.get(),
                    metrics,
                    describeHistograms(),
                    slowdowns.get());
        });
    }

    private SortedMap<String, List<Long>> describeHistograms() {
        SortedMap<String, List<Long>> histograms = new TreeMap<>();
        for (Metrics.HistogramMetric metric : registry.getHistograms()) {
            List<Long> counts =
                    Arrays.stream(metric.histogram().getBucketCounts()).boxed().toList();
            if (counts.stream().anyMatch(count -> count > 0)) {
                histograms.put(metric.name() + metric.formatLabels(), counts);
            }
        }
        return histograms;
    }
}
