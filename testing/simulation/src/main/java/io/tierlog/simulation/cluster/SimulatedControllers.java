package io.tierlog.simulation.cluster;

import io.tierlog.common.Endpoint;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.controller.Controller;
import io.tierlog.controller.restore.ClusterRestorer;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.placement.MoveConfig;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.runtime.system.ParallelCalls;
import io.tierlog.simulatedio.SimulatedBucket;
import io.tierlog.simulatedio.SimulatedNode;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.simulation.consensus.SimulatedQuorum;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Three production controllers on a simulated consensus log. */
public final class SimulatedControllers {
    private static final int CONTROLLER_COUNT = 3;

    private final Simulation simulation;
    private final List<SimulatedNode> nodes;
    private SimulatedQuorum quorum;
    private Duration deletionDelay = Duration.ZERO;
    private Duration replicationLag = Duration.ZERO;
    private boolean remoteAckDefault = true;
    private MoveConfig moveConfig = TinyConfigs.DEFAULT_MOVES;
    private final Map<SimulatedNode, Controller> controllers = new LinkedHashMap<>();
    private MetadataImage committedImage = MetadataImage.EMPTY;

    SimulatedControllers(Simulation simulation) {
        this.simulation = simulation;
        this.nodes = IntStream.rangeClosed(1, CONTROLLER_COUNT)
                .mapToObj(id -> simulation.createNode("controller-" + id))
                .toList();
        this.quorum = new SimulatedQuorum(simulation, nodes);
    }

    public List<SimulatedNode> getNodes() {
        return nodes;
    }

    public SimulatedQuorum getQuorum() {
        return quorum;
    }

    /** Sets {@code bucket.replication.lag.ms} of the controllers that start later. */
    public void setReplicationLag(Duration lag) {
        replicationLag = lag;
    }

    public Duration getDeletionDelay() {
        return deletionDelay;
    }

    /** Sets {@code deletion.delay.ms}, before the first start. */
    public void setDeletionDelay(Duration delay) {
        deletionDelay = delay;
    }

    /** Sets {@code default.remote.ack.enable} for the controllers that start later. */
    public void setRemoteAckDefault(boolean enabled) {
        remoteAckDefault = enabled;
    }

    public MoveConfig getMoveConfig() {
        return moveConfig;
    }

    /** Sets the automatic replica moves of the controllers that start later. */
    public void setMoveConfig(MoveConfig config) {
        moveConfig = config;
    }

    /** Starts the stopped controllers. */
    public void startControllers() {
        for (SimulatedNode node : nodes) {
            if (!node.isRunning()) {
                NodeEnvironment environment = node.start();
                Controller controller = new Controller(
                        environment,
                        TinyConfigs.createControllerConfig(
                                        getAddress(node), deletionDelay, remoteAckDefault, moveConfig)
                                .withReplicationLag(replicationLag),
                        quorum.createLog(node),
                        simulation.getObjectStore().createClient(node));
                controllers.put(node, controller);
                try {
                    controller.start();
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
        }
    }

    /** Destroys the metadata log, and restores it from the bucket. The controllers are stopped afterwards. */
    public void restoreFromBucket() {
        restoreFromBucket(store -> ClusterRestorer.restoreImage(store, null).image());
    }

    /** Like {@link #restoreFromBucket()}, with the image that {@code restorer} builds from the bucket. */
    public void restoreFromBucket(ParallelCalls.IoCall<ObjectStore, MetadataImage> restorer) {
        nodes.forEach(SimulatedNode::losePower);
        quorum.setAvailable(false);
        controllers.clear();
        // A restore blocks on its store calls from several threads, so it runs on a copy of the bucket with its own
        // events.
        Simulation restoreSimulation = copyBucket(simulation);
        try {
            committedImage = restorer.applyTo(createBlockingStore(restoreSimulation));
        } catch (IOException | InterruptedException e) {
            throw new AssertionError("The restore failed", e);
        }
        copyMissingObjects(restoreSimulation, simulation);
        quorum = new SimulatedQuorum(simulation, nodes, Controller.encodeInitialSnapshot(committedImage));
    }

    /** Returns a new simulation whose bucket has the objects of {@code source}. */
    public static Simulation copyBucket(Simulation source) {
        Simulation copy = new Simulation(0);
        copyMissingObjects(source, copy);
        return copy;
    }

    /** Returns a client of the simulation's store whose calls run the simulation until they are complete. */
    public static ObjectStore createBlockingStore(Simulation simulation) {
        ObjectStore store = simulation.getObjectStore().createClient();
        return (ObjectStore) Proxy.newProxyInstance(
                ObjectStore.class.getClassLoader(), new Class<?>[] {ObjectStore.class}, (proxy, method, arguments) -> {
                    if (!method.getReturnType().equals(CompletableFuture.class)) {
                        return method.invoke(store, arguments);
                    }
                    synchronized (simulation) {
                        CompletableFuture<?> call =
                                (CompletableFuture<?>) Objects.requireNonNull(method.invoke(store, arguments));
                        simulation.runUntil(call::isDone);
                        return call;
                    }
                });
    }

    /** Crashes, pauses or replaces the active controller, removes the quorum, or hides the outcomes of appends. */
    public void injectRandomFault() {
        SimulatedNode leader = Objects.requireNonNullElse(quorum.getLeader(), nodes.getFirst());
        switch (simulation.getRandom().nextInt(5)) {
            case 0 -> leader.crash();
            case 1 -> leader.pause();
            case 2 -> quorum.changeLeader();
            case 3 -> quorum.setAvailable(false);
            default -> quorum.setUnknownOutcomeProbability(0.3);
        }
    }

    /** Returns why one of the controllers has halted, if one has. */
    public Optional<String> findHaltReason() {
        return controllers.values().stream()
                .flatMap(controller -> Stream.ofNullable(controller.getHaltReason()))
                .findFirst();
    }

    public void clearFaults() {
        quorum.setAvailable(true);
        quorum.setUnknownOutcomeProbability(0);
        nodes.forEach(SimulatedNode::resume);
        startControllers();
    }

    List<Endpoint> getAddresses() {
        return nodes.stream().map(SimulatedControllers::getAddress).toList();
    }

    /** Returns the newest image that any controller has applied. */
    MetadataImage getCommittedImage() {
        for (Controller controller : controllers.values()) {
            if (controller.getImage().position().index()
                    > committedImage.position().index()) {
                committedImage = controller.getImage();
            }
        }
        return committedImage;
    }

    private static void copyMissingObjects(Simulation source, Simulation target) {
        SimulatedBucket sourceBucket = source.getObjectStore().getBucket();
        SimulatedBucket targetBucket = target.getObjectStore().getBucket();
        sourceBucket.getKeys().stream()
                .filter(key -> targetBucket.findObject(key) == null)
                .forEach(key -> targetBucket.putObject(key, Objects.requireNonNull(sourceBucket.findObject(key))));
    }

    private static Endpoint getAddress(SimulatedNode node) {
        return new Endpoint(node.getName(), 9192);
    }
}
