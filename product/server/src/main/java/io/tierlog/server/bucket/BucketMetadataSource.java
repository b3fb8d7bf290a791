package io.tierlog.server.bucket;

import io.tierlog.broker.control.MetadataSource;
import io.tierlog.common.Units;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.Threads;
import io.tierlog.common.io.Worker;
import io.tierlog.controller.bucket.MetadataBucket;
import io.tierlog.controller.restore.ClusterRestorer;
import io.tierlog.controller.restore.MetadataLoader;
import io.tierlog.controller.standby.LagProbe;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.TopicChange;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.metadata.wire.ReaderRegistration;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.runtime.security.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * {@code metadata.source=bucket}: follows the snapshots and increments in a bucket or its replica, and only reads. It replaces the
 * cluster's users, ACLs and quotas by the reader's own, and lists this reader alone. The lease ends when the metadata is too old.
 */
public final class BucketMetadataSource implements MetadataSource, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BucketMetadataSource.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);
    private static final Duration UNLIMITED_LEASE = Duration.ofDays(3650);

    private record Subscriber(ReaderRegistration registration, Listener listener) {}

    private final Clock clock;
    private final NodeConfig.BucketMetadata config;
    private final ObjectStore store;
    private final LocalAccessControl accessControl;
    private final Worker accessWorker;
    private final TimestampAge metadataAge;
    private final PeriodicTask poller;
    private final StandbyMetrics standbyMetrics;
    private final CompletableFuture<Subscriber> subscriber = new CompletableFuture<>();
    private volatile MetadataImage bucketImage = MetadataImage.EMPTY;
    private @Nullable Boolean loggedServing;

    public BucketMetadataSource(
            NodeEnvironment environment, NodeConfig node, NodeConfig.BucketMetadata config, ObjectStore store)
            throws IOException {
        this.clock = environment.clock();
        this.config = config;
        this.store = store;
        PrivateFiles.restrictDirectory(Files.createDirectories(node.dataDirectory()));
        this.accessControl = new LocalAccessControl(environment, node.dataDirectory());
        this.accessWorker = environment.threads().createWorker("access-control", 1, Threads.Priority.BACKGROUND);
        this.metadataAge = new TimestampAge(clock);
        this.poller = new PeriodicTask("metadata-poller", POLL_INTERVAL, this::pollBucket);
        this.standbyMetrics = new StandbyMetrics(environment, store, () -> bucketImage);
        environment
                .metrics()
                .registerGauge(
                        "reader_metadata_age_seconds",
                        "The time since the metadata from the bucket was known to be current",
                        metadataAge::getSeconds);
    }

    @Override
    public void start(Supplier<ReaderRegistration> registration, Listener listener) {
        subscriber.complete(new Subscriber(registration.get(), listener));
        publishImage(bucketImage);
        poller.start();
        standbyMetrics.start();
    }

    /** A barrier succeeds at once: the lease bounds the age of the image, and a change is on the disk before its result. */
    @Override
    @SuppressWarnings("unchecked") // Both requests declare this result type.
    public <R> CompletableFuture<R> sendRequest(ControllerRequest<R> request) {
        if (request instanceof ControllerRequest.ReadBarrier || request instanceof ControllerRequest.ConfirmSnapshot) {
            return (CompletableFuture<R>) CompletableFuture.completedFuture(new ControllerRequest.Done());
        }
        return accessWorker.submit(() -> {
            R result = accessControl.decideRequest(request);
            synchronized (this) {
                publishImage(bucketImage);
            }
            return result;
        });
    }

    @Override
    public String describeMissingLease() {
        String failure = poller.getFailure();
        if (failure != null) {
            return "the reader cannot load the metadata from the bucket: " + failure;
        }
        if (!bucketImage.isFormatted()) {
            return "the reader is loading the metadata from the bucket";
        }
        return "%s, and metadata.max.age.ms=%d. Repair the replication or the first site; if that site is lost, set metadata.primary.lost=true"
                .formatted(
                        metadataAge
                                .findAge()
                                .map(age -> "the metadata in the bucket is %s old"
                                        .formatted(Units.formatDuration(age.toMillis())))
                                .orElse("no heartbeat in the bucket shows the age of its metadata"),
                        config.maxAge().toMillis());
    }

    @Override
    public void close() {
        poller.close();
        standbyMetrics.close();
    }

    private void pollBucket() throws IOException, InterruptedException {
        MetadataImage previous = bucketImage.isFormatted() ? bucketImage : null;
        UUID clusterId = previous != null
                ? previous.clusterId()
                : ClusterRestorer.selectCluster(new MetadataBucket(store), config.clusterId());
        Map<String, String> damageByKey = new TreeMap<>();
        MetadataImage image = MetadataLoader.loadArrivedImage(store, clusterId, previous, damageByKey);
        damageByKey.forEach((key, reason) -> LOG.warn("The metadata object key={} is damaged: {}", key, reason));
        publishImage(image);
        if (config.primaryLost()) {
            renewLease(UNLIMITED_LEASE);
        }
        metadataAge.setTimestamp(LagProbe.findMetadataTime(store, image));
        if (!config.primaryLost()) {
            renewLease(metadataAge.findAge().map(config.maxAge()::minus).orElse(Duration.ZERO));
        }
    }

    private synchronized void publishImage(MetadataImage image) {
        List<TopicChange> changes = TopicChange.listChanges(
                bucketImage,
                image,
                image.topics().keySet().plusAll(bucketImage.topics().keySet()));
        bucketImage = image;
        subscriber
                .resultNow()
                .listener()
                .onMetadata(
                        image.withChanges(copy -> copy.accessControl = accessControl.getAccessControl()),
                        changes,
                        List.of(subscriber.resultNow().registration()));
    }

    private synchronized void renewLease(Duration duration) {
        subscriber.resultNow().listener().onLeaseRenewed(clock.getMonotonicNanos() + duration.toNanos());
        if (loggedServing == null || loggedServing != duration.isPositive()) {
            loggedServing = duration.isPositive();
            if (loggedServing) {
                LOG.info("Serving clusterId={} from the bucket", bucketImage.clusterId());
            } else {
                LOG.warn("Not serving: {}", describeMissingLease());
            }
        }
    }
}
