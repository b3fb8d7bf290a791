package io.tierlog.broker.reader;

import io.tierlog.broker.control.MetadataSource;
import io.tierlog.broker.fetch.FetchMemory;
import io.tierlog.common.Metrics;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.common.config.ProcessBudget;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.TopicChange;
import io.tierlog.metadata.wire.ReaderRegistration;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.tiering.ReaderTiering;
import io.tierlog.tiering.read.ColdReadConfig;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** One reader without its Kafka protocol layer: the metadata client, the cold reads and the shards. Thread-safe. */
public final class ReaderNode {
    private final Clock clock;
    private final ReaderRegistration registration;
    private final ReaderTiering tiering;
    private final MetadataSource client;
    private final boolean hasControllers;
    private final List<ReaderShard> shards;
    private volatile ReaderView view = ReaderView.EMPTY;
    private volatile long leaseDeadlineNanos;

    public ReaderNode(
            NodeEnvironment environment,
            NodeConfig config,
            ProcessBudget budget,
            ObjectStore store,
            MetadataSource source) {
        this.clock = environment.clock();
        this.leaseDeadlineNanos = clock.getMonotonicNanos();
        this.registration = new ReaderRegistration(
                config.nodeId(),
                config.advertisedAddress(),
                config.external() == null ? null : config.external().advertisedAddress(),
                config.rack(),
                null);
        this.hasControllers = config.bucketMetadata() == null;
        this.tiering = new ReaderTiering(environment, ColdReadConfig.createForReader(budget), store, !hasControllers);
        this.client = source;
        // The listener has the remaining quarter, for the encoded fields of unwritten responses.
        FetchMemory fetchMemory = new FetchMemory(budget.direct().fetchBytes() * 3 / 4, environment.metrics());
        this.shards = IntStream.range(0, budget.shardCount())
                .mapToObj(index -> new ReaderShard(
                        getNodeId(),
                        environment,
                        environment.threads().createEventLoop("shard-" + index),
                        client,
                        tiering,
                        fetchMemory))
                .toList();
        registerGauges(environment.metrics());
    }

    /** Follows the metadata in the background. With controllers, the other readers then refer clients to this one. */
    public void start() {
        shards.forEach(shard -> shard.getEventLoop().execute(shard::handleTick));
        client.start(() -> registration.withStoreFailure(tiering.findFailure()), new MetadataEvents());
        if (hasControllers) {
            tiering.startDamageReports(client, () -> view.clusterImage());
        }
    }

    /** Returns the id under which clients know this reader. */
    public int getNodeId() {
        return ReaderView.computeNodeId(registration.readerId());
    }

    public List<ReaderShard> getShards() {
        return shards;
    }

    public MetadataSource getMetadataSource() {
        return client;
    }

    /** Returns the newest view, which a shard may not have applied yet. */
    public ReaderView getView() {
        return view;
    }

    public boolean hasLease() {
        return computeRemainingLeaseNanos() > 0;
    }

    /** Returns why this reader serves no partition. */
    public Optional<String> checkReadiness() {
        if (!hasLease()) {
            return Optional.of(client.describeMissingLease());
        }
        return view.readers().stream()
                        .anyMatch(reader -> reader.withStoreFailure(null).equals(registration))
                ? Optional.empty()
                : Optional.of("the active controller does not list the reader");
    }

    private long computeRemainingLeaseNanos() {
        return Math.max(0, leaseDeadlineNanos - clock.getMonotonicNanos());
    }

    private void registerGauges(Metrics metrics) {
        metrics.registerGauge(
                "reader_lease_seconds",
                "How long the reader still serves unless its metadata is confirmed",
                () -> computeRemainingLeaseNanos() / 1e9);
        metrics.registerGauge(
                "reader_partitions",
                "Partitions that this reader serves",
                () -> (double) view.clientImage().listVisibleTopics().stream()
                        .flatMap(topic -> topic.partitions().stream())
                        .filter(partition -> partition.state().leaderId() == getNodeId())
                        .count());
        metrics.registerGauge(
                "tiering_store_failing", "1 if recent downloads failed", () -> tiering.findFailure() == null ? 0 : 1);
    }

    private final class MetadataEvents implements MetadataSource.Listener {
        @Override
        public void onMetadata(MetadataImage image, List<TopicChange> changes, List<ReaderRegistration> readers) {
            ReaderView newView = view.applyChanges(image, changes, readers);
            view = newView;
            shards.forEach(shard -> shard.getEventLoop().execute(() -> shard.applyView(newView, changes)));
        }

        /** A shard gets the lease through its queue, behind the views that the lease covers. */
        @Override
        public void onLeaseRenewed(long deadlineNanos) {
            shards.forEach(shard -> shard.getEventLoop().execute(() -> shard.renewLease(deadlineNanos)));
            leaseDeadlineNanos = deadlineNanos;
        }
    }
}
