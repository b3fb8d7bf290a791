package io.tierlog.simulation.cluster;

import io.tierlog.broker.Broker;
import io.tierlog.broker.BrokerConfig;
import io.tierlog.broker.group.OffsetsTopicAccess;
import io.tierlog.common.Endpoint;
import io.tierlog.common.PartitionId;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.coordinator.GroupCoordinator;
import io.tierlog.simulatedio.SimulatedNode;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.storage.LocalLog;
import io.tierlog.tiering.scrub.ScrubConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One broker machine, and the production broker that runs on it. */
public final class SimulatedBroker {
    public static final Path DATA_DIRECTORY = Path.of("/data");

    private final Simulation simulation;
    private final SimulatedNode node;
    private final int brokerId;
    private final List<Endpoint> controllers;
    private OptionalLong capacityBytes = OptionalLong.empty();
    private Duration producerExpiration = Duration.ofDays(7);
    private @Nullable Broker broker;
    private @Nullable GroupCoordinator coordinator;
    private Duration initialStallTimeout = BrokerConfig.DEFAULT_INITIAL_STALL_TIMEOUT;
    private int rackCount = 3;
    private long uploadMemoryBytes = 16 << 10;
    private int shardCount;
    private boolean hasInaccessiblePaths;
    private boolean mayBeUnregistered;
    private boolean isStartBlocked;

    SimulatedBroker(Simulation simulation, int brokerId, List<Endpoint> controllers) {
        this(simulation, "broker-" + brokerId, brokerId, controllers);
    }

    private SimulatedBroker(Simulation simulation, String nodeName, int brokerId, List<Endpoint> controllers) {
        this.simulation = simulation;
        this.node = simulation.createNode(nodeName);
        this.brokerId = brokerId;
        this.controllers = controllers;
    }

    /** Returns a stopped machine with this broker id and an empty disk. The cluster does not list it. */
    public SimulatedBroker createReplacement() {
        return new SimulatedBroker(simulation, node.getName() + "-replacement", brokerId, controllers);
    }

    public int getBrokerId() {
        return brokerId;
    }

    /** Converts a time of the simulation to the monotonic clock of the running process. */
    public long convertToMonotonicNanos(long simulationNanos) {
        return node.getEnvironment().clock().getMonotonicNanos() - (simulation.getNowNanos() - simulationNanos);
    }

    public SimulatedNode getNode() {
        return node;
    }

    /** Applies from the next start. The tail objects in flight take at most a quarter of {@code memoryBytes}. */
    public void setUploadMemoryBytes(long memoryBytes) {
        uploadMemoryBytes = memoryBytes;
    }

    public Endpoint getReplicationAddress() {
        return new Endpoint(node.getName(), 9142);
    }

    public String getRack() {
        return "rack-" + brokerId % rackCount;
    }

    /** Applies from the next start. */
    public void setInitialStallTimeout(Duration timeout) {
        initialStallTimeout = timeout;
    }

    /** Called before the first start. */
    public void setRackCount(int rackCount) {
        this.rackCount = rackCount;
    }

    /** Sets {@code local.capacity.bytes} for the following starts. */
    public void setCapacityBytes(long newCapacityBytes) {
        capacityBytes = OptionalLong.of(newCapacityBytes);
    }

    /** Sets {@code producer.id.expiration.ms} for the following starts. */
    public void setProducerExpiration(Duration expiration) {
        producerExpiration = expiration;
    }

    /** Makes the opens of matching paths fail, which may end the process or refuse its start; null ends that. */
    public void setInaccessiblePaths(@Nullable Predicate<Path> isInaccessible) {
        hasInaccessiblePaths = isInaccessible != null;
        node.getDisk().setInaccessiblePaths(isInaccessible == null ? _ -> false : isInaccessible);
        if (hasInaccessiblePaths) {
            allowIoFailures();
        }
    }

    /** Lets an {@link IOException} end the current process without failing the simulation. */
    public void allowIoFailures() {
        node.allowFatalErrors(error -> {
            // The error may end the process only after its fault has ended and has tried to start the broker.
            simulation.schedule(Duration.ofSeconds(5), this::startBroker);
            return restartIfUnregistered(error)
                    || Stream.iterate(error, Objects::nonNull, Throwable::getCause)
                            .anyMatch(IOException.class::isInstance);
        });
    }

    /** Lets the broker stop when it finds itself unregistered, and starts it again then. */
    public void allowUnregistration() {
        mayBeUnregistered = true;
    }

    private boolean restartIfUnregistered(Throwable error) {
        boolean unregistered =
                mayBeUnregistered && String.valueOf(error.getMessage()).contains("has unregistered");
        if (unregistered) {
            simulation.schedule(Duration.ofMillis(100), this::startBroker);
        }
        return unregistered;
    }

    /** Makes {@link #startBroker} do nothing, since a fault that has ended may still have scheduled calls of it. */
    public void setStartBlocked(boolean isBlocked) {
        isStartBlocked = isBlocked;
    }

    /** Starts the broker unless it runs. The shard count varies from start to start. */
    public void startBroker() {
        if (node.isRunning() || isStartBlocked) {
            return;
        }
        node.getDisk().cancelScheduledCrash();
        node.getDisk().setSyncsFailing(false);
        node.allowFatalErrors(this::restartIfUnregistered);
        if (hasInaccessiblePaths) {
            allowIoFailures();
        }
        NodeEnvironment environment = node.start();
        broker = null;
        shardCount = shardCount == 0 || simulation.getRandom().nextInt(4) == 0
                ? 1 + simulation.getRandom().nextInt(2)
                : shardCount;
        Endpoint replicationAddress = getReplicationAddress();
        BrokerConfig config = new BrokerConfig(
                brokerId,
                controllers,
                DATA_DIRECTORY,
                new Endpoint(node.getName(), 9092),
                null,
                replicationAddress,
                replicationAddress,
                getRack(),
                true,
                initialStallTimeout,
                shardCount,
                TinyConfigs.createStorageConfig(DATA_DIRECTORY, shardCount, producerExpiration)
                        .limitToCapacity(capacityBytes.orElse(Long.MAX_VALUE)),
                TinyConfigs.createTieringConfig(
                        DATA_DIRECTORY,
                        capacityBytes,
                        uploadMemoryBytes,
                        new ScrubConfig(16 << 10, Duration.ofSeconds(3))),
                /* tailMaxPutsPerSecond= */ 50,
                32 << 10,
                /* heapBytes= */ 0);
        try {
            Broker started = Broker.start(
                    environment, config, simulation.getObjectStore().createClient(node));
            broker = started;
            started.whenReady()
                    .thenRun(() -> coordinator = OffsetsTopicAccess.startCoordinator(
                            environment,
                            TinyConfigs.createCoordinatorConfig(),
                            brokerId,
                            started.getLogServices(),
                            started.getControllerClient()));
        } catch (IOException e) {
            if (!hasInaccessiblePaths) {
                throw new AssertionError(
                        "brokerId=%d cannot start (seed=%d)".formatted(brokerId, simulation.getSeed()), e);
            }
            node.crash();
        }
    }

    /** Hands leadership over and then ends the process, as SIGTERM does. */
    public void stopGracefully() {
        Broker stopping = findReadyBroker();
        if (stopping == null) {
            node.crash();
            return;
        }
        stopping.stopGracefully()
                .whenComplete((ignored, failure) -> simulation.schedule(Duration.ofMillis(10), () -> {
                    if (stopping.equals(broker)) {
                        node.crash();
                    }
                }));
    }

    /** Returns the running broker if it has registered, and otherwise null. */
    public @Nullable Broker findReadyBroker() {
        return node.isRunning() && broker != null && broker.whenReady().isDone() ? broker : null;
    }

    /** Returns the group coordinator of the latest process that became ready. */
    public GroupCoordinator getCoordinator() {
        return Objects.requireNonNull(coordinator);
    }

    /** Returns the log of a partition, if the broker is ready and has one. */
    public @Nullable LocalLog findLog(PartitionId partitionId) {
        return findReadyBroker() == null ? null : findOpenLog(partitionId);
    }

    /** Like {@link #findLog}, but also before the broker is ready: one shard can commit while another is blocked. */
    public @Nullable LocalLog findOpenLog(PartitionId partitionId) {
        if (node.isRunning() && broker != null) {
            for (LocalLog log : broker.getStorage()
                    .getLogStore(partitionId.getShardIndex(shardCount))
                    .getLogs()) {
                if (log.getPartitionId().equals(partitionId)) {
                    return log;
                }
            }
        }
        return null;
    }
}
