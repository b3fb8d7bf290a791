package io.tierlog.broker;

import io.tierlog.broker.admin.LeadershipHandover;
import io.tierlog.broker.control.MetadataClient;
import io.tierlog.broker.control.MetadataClientConfig;
import io.tierlog.broker.fetch.FetchMemory;
import io.tierlog.broker.health.BrokerHealth;
import io.tierlog.broker.health.ServingLease;
import io.tierlog.broker.write.ValidationLane;
import io.tierlog.common.PartitionId;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.common.io.Network;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.Threads;
import io.tierlog.common.io.Worker;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.TopicChange;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.replication.ShardReplication;
import io.tierlog.replication.protocol.RangeReader;
import io.tierlog.storage.LocalStorage;
import io.tierlog.storage.LogStore;
import io.tierlog.storage.RetainedCopies;
import io.tierlog.storage.directory.DiskStorage;
import io.tierlog.tiering.BrokerTiering;
import io.tierlog.tiering.ShardTiering;
import io.tierlog.tiering.health.IdentifiedBucket;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One broker without its Kafka protocol layer: storage, shards, replication, tiering and the metadata client. */
public final class Broker {
    private static final Logger LOG = LoggerFactory.getLogger(Broker.class);
    private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(7);

    /**
     * How long a broker only redirects clients after the handover. The checkpoint waits, because it would compete with the
     * redirects for the CPU, and on a shared disk with the new leaders' syncs.
     */
    private static final Duration REDIRECT_PERIOD = Duration.ofMillis(500);

    private static final int MAX_RANGE_BYTES = 512 << 10;

    private final NodeEnvironment environment;
    private final LocalStorage storage;
    private final MetadataClient metadataClient;
    private final IdentifiedBucket bucket;
    private final BrokerTiering tiering;
    private final BrokerHealth health;
    private final Worker diskReader;
    private final Worker comparisonWorker;
    private final RetainedCopies retainedCopies;
    private final List<Shard> shards = new ArrayList<>();
    /** Those of the shards, followed by those of the connection loops. */
    private final List<RoutingLogService> logServices = new ArrayList<>();

    private final CompletableFuture<Void> ready = new CompletableFuture<>();
    /** Owned by the metadata client's event loop. */
    private boolean registered;

    private volatile MetadataImage latestImage = MetadataImage.EMPTY;

    private Broker(NodeEnvironment environment, BrokerConfig config, ObjectStore objectStore) throws IOException {
        this.environment = environment;
        List<EventLoop> loops = IntStream.range(0, config.shardCount())
                .mapToObj(index -> environment.threads().createEventLoop("shard-" + index))
                .toList();
        this.storage = DiskStorage.open(environment, config.storage(), loops);
        this.metadataClient = new MetadataClient(
                environment,
                new MetadataClientConfig(
                        config.brokerId(),
                        config.controllers(),
                        config.dataDirectory(),
                        storage.getDirectoryId(),
                        storage.isDamaged(),
                        config.clientAddress(),
                        config.externalAddress(),
                        config.replicationAddress(),
                        config.rack(),
                        config.shardCount(),
                        config.heapBytes()),
                this::distributeImage,
                this::awaitQueuedImages,
                this::queryLog,
                this::distributeAssignments);
        this.bucket = new IdentifiedBucket(objectStore, environment.fatalErrorHandler());
        this.tiering = new BrokerTiering(
                config.brokerId(),
                environment,
                config.tiering(),
                config.tailMaxPutsPerSecond(),
                bucket,
                metadataClient,
                storage);
        this.comparisonWorker = environment.threads().createWorker("retry-comparison", 1, Threads.Priority.BACKGROUND);
        this.diskReader = environment.threads().createWorker("catch-up", 2, Threads.Priority.BACKGROUND);
        this.retainedCopies = tiering.getRetainedCopies();
        ServingLease lease = new ServingLease(environment.clock());
        FetchMemory fetchMemory = new FetchMemory(config.fetchBufferBytes(), environment.metrics());
        RangeReader rangeReader = new RangeReader(
                diskReader, Math.min(MAX_RANGE_BYTES, config.storage().getMaxAppendBytes()));
        for (int index = 0; index < config.shardCount(); index++) {
            EventLoop loop = loops.get(index);
            LogStore logStore = storage.getLogStore(index);
            ShardTiering shardTiering = tiering.createShardTiering(loop);
            ShardReplication replication = new ShardReplication(
                    config.brokerId(),
                    environment,
                    loop,
                    logStore,
                    metadataClient,
                    rangeReader,
                    retainedCopies,
                    tiering.getDiskBudget(),
                    config.replicationCompression(),
                    config.initialStallTimeout());
            shards.add(new Shard(
                    index,
                    config,
                    environment,
                    loop,
                    logStore,
                    shardTiering,
                    replication,
                    fetchMemory,
                    comparisonWorker,
                    metadataClient,
                    lease,
                    new ShardTailAccess(loop, logStore, tiering)));
        }
        List<ValidationLane> validationLanes = ValidationLane.createLanes(environment.threads(), shards.size());
        shards.forEach(shard -> logServices.add(
                new RoutingLogService(environment, metadataClient, shard, shard.getLoop(), shards, validationLanes)));
        if (environment.threads().getProcessorCount() >= 2 * shards.size()) {
            for (Shard shard : shards) {
                logServices.add(new RoutingLogService(
                        environment,
                        metadataClient,
                        shard,
                        environment.threads().createEventLoop("connections-" + shard.getIndex()),
                        shards,
                        validationLanes));
            }
        }
        this.health = new BrokerHealth(
                environment,
                config.brokerId(),
                metadataClient,
                lease,
                config.dataDirectory(),
                tiering.getTailUploader(),
                logServices.stream().map(LogService::getEventLoop).toList(),
                () -> shards.stream()
                        .anyMatch(shard -> shard.getReplication().getPacing().hasRecentAppends()),
                this::markIsolatedReplicas);
    }

    /** Recovers the data directory, which blocks, and then registers with the controller in the background. */
    public static Broker start(NodeEnvironment environment, BrokerConfig config, ObjectStore objectStore)
            throws IOException {
        return start(environment, config, objectStore, List.of());
    }

    /** Starts a broker whose replication port also offers {@code extraServices}, from {@link #getExtraServiceIndex} on. */
    public static Broker start(
            NodeEnvironment environment,
            BrokerConfig config,
            ObjectStore objectStore,
            List<Network.Service> extraServices)
            throws IOException {
        Broker broker = new Broker(environment, config, objectStore);
        List<Network.Service> services = new ArrayList<>(ShardReplication.createServices(
                broker.shards.stream().map(Shard::getReplication).toList()));
        services.add(broker.health.createProbeService());
        services.addAll(extraServices);
        environment.network().listen(config.replicationListenAddress(), services);
        broker.metadataClient.start();
        return broker;
    }

    /** Returns the index of the first extra service of a broker with {@code shardCount} shards. */
    public static int getExtraServiceIndex(int shardCount) {
        return ShardReplication.countServices(shardCount) + 1;
    }

    /** Completes when every shard has applied its first image. No {@link LogService} may be used before. */
    public CompletableFuture<Void> whenReady() {
        return ready;
    }

    /** Returns the log service of each shard, in shard order. */
    public List<LogService> getLogServices() {
        return List.copyOf(logServices.subList(0, shards.size()));
    }

    /**
     * Returns the log service of each shard's connection loop, an event loop that owns no partition and can take socket
     * I/O off the shard. The list is empty unless each of these loops can have a processor of its own.
     */
    public List<LogService> getConnectionLoopServices() {
        return List.copyOf(logServices.subList(shards.size(), logServices.size()));
    }

    /** Returns the newest image, which a shard may not have applied yet. */
    public MetadataImage getImage() {
        return latestImage;
    }

    public MetadataClient getControllerClient() {
        return metadataClient;
    }

    /** Returns whether a shard has at least 6,000 appends per second. Thread-safe. */
    public boolean isBusy() {
        return shards.stream()
                .anyMatch(shard -> shard.getReplication().getPacing().isBusy());
    }

    public BrokerHealth getHealth() {
        return health;
    }

    public BrokerTiering getTiering() {
        return tiering;
    }

    public RetainedCopies getRetainedCopies() {
        return retainedCopies;
    }

    public LocalStorage getStorage() {
        return storage;
    }

    /** Moves leadership and ISR membership to other brokers, if a controller answers in time, and writes a checkpoint. */
    public CompletableFuture<Void> stopGracefully() {
        CompletableFuture<Void> handover = new CompletableFuture<>();
        EventLoop loop = shards.getFirst().getLoop();
        loop.execute(() -> loop.schedule(HANDOVER_TIMEOUT, () -> {
            if (handover.complete(null)) {
                LOG.warn(
                        "Stopping without a handover: no controller answered within {} s",
                        HANDOVER_TIMEOUT.toSeconds());
            }
        }));
        CompletableFuture.allOf(shards.stream()
                        .map(shard -> shard.callOnShard(() -> LeadershipHandover.resignInBatches(
                                shard.getLoop(),
                                metadataClient,
                                () -> shard.getReplicas().stream()
                                        .map(Replica::getServedPartition)
                                        .toList(),
                                partitionId -> shard.getReplica(partitionId).requireWriter(-1))))
                        .toArray(CompletableFuture<?>[]::new))
                .thenCompose(ignored -> metadataClient.requestShutdown())
                .thenRun(() -> handover.complete(null));
        CompletableFuture<Void> redirection = new CompletableFuture<>();
        handover.thenRun(() -> loop.execute(() -> loop.schedule(REDIRECT_PERIOD, () -> redirection.complete(null))));
        return redirection.thenCompose(ignored -> CompletableFuture.allOf(shards.stream()
                .map(shard -> shard.callOnShard(
                        () -> storage.getLogStore(shard.getIndex()).writeCheckpoint()))
                .toArray(CompletableFuture<?>[]::new)));
    }

    private CompletableFuture<Boolean> queryLog(PartitionId partitionId) {
        int index = partitionId.getShardIndex(shards.size());
        return shards.get(index)
                .callOnShard(() -> CompletableFuture.completedFuture(
                        storage.getLogStore(index).hasLog(partitionId)));
    }

    private void distributeAssignments(Map<PartitionId, List<Integer>> storedReplicas) {
        shards.forEach(
                shard -> shard.getLoop().execute(() -> shard.getReplication().onAssignmentsStored(storedReplicas)));
    }

    private CompletableFuture<Boolean> markIsolatedReplicas(boolean controllerLost, boolean mayLackChanges) {
        return shards.stream()
                .map(shard -> shard.callOnShard(() -> {
                    boolean found = false;
                    for (Replica replica : shard.getReplicas()) {
                        found |= replica.updateIsolation(controllerLost, mayLackChanges);
                    }
                    return CompletableFuture.completedFuture(found);
                }))
                .reduce(
                        CompletableFuture.completedFuture(false),
                        (first, second) -> first.thenCombine(second, Boolean::logicalOr));
    }

    /** Completes when each event loop that serves clients has applied the images that are queued on it. */
    private CompletableFuture<?> awaitQueuedImages() {
        return CompletableFuture.allOf(logServices.stream()
                .map(service -> Futures.startOn(service.getEventLoop(), CompletableFuture::allOf))
                .toArray(CompletableFuture<?>[]::new));
    }

    private void distributeImage(MetadataImage image, List<TopicChange> changes, long brokerEpoch) {

        latestImage = image;
        health.updateImage(image, changes);
        bucket.applyImage(image);
        tiering.getTailUploader().updateImage(image, brokerEpoch);
        if (registered) {
            logServices.forEach(
                    service -> service.getEventLoop().execute(() -> service.applyImage(image, changes, brokerEpoch)));
            return;
        }
        registered = true;
        new QuarantineReclaimer(
                        storage.getQuarantine(),
                        metadataClient.getEventLoop(),
                        diskReader,
                        metadataClient::isConnected,
                        this::getImage,
                        () -> tiering.getStatus().capacityBytes() - storage.getLogBytes())
                .checkQuarantine();
        AtomicInteger remainingLoopCount = new AtomicInteger(logServices.size());
        logServices.forEach(service -> service.getEventLoop().execute(() -> {
            service.applyImage(image, changes, brokerEpoch);
            if (remainingLoopCount.decrementAndGet() == 0) {
                ready.complete(null);
            }
        }));
        if (storage.isDamaged()) {
            // The controller has now withdrawn this broker's eligibility, so the report need not be repeated.
            diskReader.execute(() -> {
                try {
                    storage.clearDamage();
                } catch (IOException e) {
                    environment.fatalErrorHandler().accept(e);
                }
            });
        }
    }
}
