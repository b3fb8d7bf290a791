package io.tierlog.server.status;

import io.tierlog.broker.LogService;
import io.tierlog.broker.ReplicaStatus;
import io.tierlog.common.Metrics;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.Topic;
import io.tierlog.server.operator.ClusterDescriptions;
import io.tierlog.tiering.TieringStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Samples the replicas of one broker, for its gauges and its readiness, so that a scrape never waits for a shard.
 * Thread-safe; the sampling runs on the shard of its log service.
 */
public final class BrokerMonitor {
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

    /** A sample visits every replica, so only two are taken in this many intervals while no partition changes or lags. */
    private static final int IDLE_INTERVAL_COUNT = 10;

    private static final int MAX_TOPIC_COUNT = 1000;

    private final LogService logService;
    private final int brokerId;
    private volatile MetadataImage image = MetadataImage.EMPTY;
    private volatile List<ReplicaStatus> replicas = List.of();
    private volatile boolean caughtUp;
    private boolean hasUploadLag;
    private int unchangedIntervalCount;

    private BrokerMonitor(LogService logService, int brokerId) {
        this.logService = logService;
        this.brokerId = brokerId;
    }

    /** Starts to sample a broker that has registered. */
    public static BrokerMonitor start(
            int brokerId, LogService logService, Metrics metrics, Supplier<TieringStatus> tieringStatus) {
        BrokerMonitor monitor = new BrokerMonitor(logService, brokerId);
        monitor.registerMetrics(metrics, tieringStatus);
        logService.getEventLoop().execute(monitor::sampleReplicas);
        return monitor;
    }

    /**
     * Returns why the broker is not ready. It becomes ready when it has joined the ISR of each of its partitions that has a
     * leader, so that a rolling restart may go on. Later ISR changes do not count, since the broker still serves clients.
     */
    public Optional<String> checkReadiness() {
        BrokerRegistration registration = image.getBroker(brokerId);
        if (registration == null || registration.status() != BrokerRegistration.Status.ACTIVE) {
            return Optional.of("the broker is not registered as active");
        }
        return caughtUp
                ? Optional.empty()
                : Optional.of(countLaggingReplicas() + " replicas have not joined their ISR");
    }

    @SuppressWarnings("ReferenceEquality") // Unchanged parts of an image keep their identity.
    private void sampleReplicas() {
        MetadataImage previousImage = image;
        image = logService.getImage();
        unchangedIntervalCount = image.topics() == previousImage.topics() ? unchangedIntervalCount + 1 : 0;
        // The shards apply an image one after another, so the interval after a change is sampled too.
        if (caughtUp && !hasUploadLag && unchangedIntervalCount % IDLE_INTERVAL_COUNT > 1) {
            scheduleSample();
            return;
        }
        logService
                .getEventLoop()
                .handleCompletion(
                        logService.describeReplicas(),
                        sample -> {
                            replicas = sample;
                            hasUploadLag = ReplicaStatus.computeUploadLagMs(sample) > 0;
                            caughtUp = caughtUp || countLaggingReplicas() == 0;
                            scheduleSample();
                        },
                        _ -> scheduleSample());
    }

    private void scheduleSample() {
        logService.getEventLoop().schedule(SAMPLE_INTERVAL, this::sampleReplicas);
    }

    private long countLaggingReplicas() {
        return image.topics().values().stream()
                .flatMap(topic -> topic.partitions().stream())
                .filter(partition -> isLagging(partition.state()))
                .count();
    }

    private boolean isLagging(PartitionState state) {
        return state.leaderId() >= 0
                && !state.readOnly()
                && state.replicas().contains(brokerId)
                && !state.addingReplicas().contains(brokerId)
                && !state.isr().contains(brokerId);
    }

    private long getRemoteBytes(ReplicaStatus replica) {
        Partition partition = image.getPartition(replica.partitionId());
        return partition == null || !replica.leader()
                ? 0
                : ClusterDescriptions.computeRemoteBytes(partition.remoteLog());
    }

    /** Returns the series of the {@link #MAX_TOPIC_COUNT} topics with the highest sums. */
    private Map<String, Double> sumByTopic(ToLongFunction<ReplicaStatus> value) {
        Map<String, Double> sums = new HashMap<>();
        for (ReplicaStatus replica : replicas) {
            Topic topic = image.getVisibleTopic(replica.partitionId().topicId());
            if (topic != null) {
                sums.merge(
                        Metrics.formatLabel("topic", topic.name()), (double) value.applyAsLong(replica), Double::sum);
            }
        }
        return sums.entrySet().stream()
                .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
                .limit(MAX_TOPIC_COUNT)
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    private void registerMetrics(Metrics metrics, Supplier<TieringStatus> tieringStatus) {
        metrics.registerFamily(
                "topic_remote_bytes",
                "Uncompressed bytes in the bucket of the partitions that this broker leads",
                Metrics.Type.GAUGE,
                () -> sumByTopic(this::getRemoteBytes));
        metrics.registerFamily(
                "topic_produced_bytes_total",
                "Bytes of the batches that the local replicas appended as leaders",
                Metrics.Type.COUNTER,
                () -> sumByTopic(ReplicaStatus::producedBytes));
        metrics.registerFamily(
                "topic_fetched_bytes_total",
                "Bytes of the batches that consumers fetched from the local replicas",
                Metrics.Type.COUNTER,
                () -> sumByTopic(ReplicaStatus::fetchedBytes));
        metrics.registerGauge("replicas", "Local replicas", () -> replicas.size());
        metrics.registerGauge("replicas_leading", "Local replicas that lead their partition", () ->
                (double) replicas.stream().filter(ReplicaStatus::leader).count());
        metrics.registerGauge("replicas_out_of_sync", "Local replicas outside their ISR", this::countLaggingReplicas);
        metrics.registerGauge(
                "segments_damaged",
                "Damaged local segments that are not yet repaired or evicted",
                () -> replicas.stream()
                        .mapToInt(ReplicaStatus::damagedSegmentCount)
                        .sum());
        metrics.registerGauge(
                "tiering_upload_lag_seconds",
                "How long the oldest closed local segment has been waiting for its upload",
                () -> ReplicaStatus.computeUploadLagMs(replicas) / 1e3);
        metrics.registerGauge(
                "tiering_time_until_full_seconds",
                "When writes will be refused at the backlog's recent growth rate; +Inf while uploads keep up",
                () -> {
                    long timeUntilFullMs =
                            tieringStatus.get().estimateTimeUntilFullMs(ReplicaStatus.computeUploadLagMs(replicas));
                    return timeUntilFullMs < 0 ? Double.POSITIVE_INFINITY : timeUntilFullMs / 1e3;
                });
        metrics.registerGauge(
                "tiering_store_failing",
                "1 if the last upload or download failed",
                () -> tieringStatus.get().storeFailing() ? 1 : 0);
    }
}
