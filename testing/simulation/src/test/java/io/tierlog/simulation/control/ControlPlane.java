package io.tierlog.simulation.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.broker.control.MetadataClient;
import io.tierlog.broker.control.MetadataClientConfig;
import io.tierlog.common.Endpoint;
import io.tierlog.common.PartitionId;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.controller.Controller;
import io.tierlog.controller.restore.MetadataLoader;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.metadata.rpc.ControllerRequest.CreateTopic;
import io.tierlog.simulatedio.SimulatedNode;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.simulation.cluster.SimulatedControllers;
import io.tierlog.simulation.cluster.TinyConfigs;
import io.tierlog.simulation.consensus.SimulatedQuorum;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Production controllers and metadata clients in a simulation, without the rest of the brokers. */
final class ControlPlane {
    static final Path DATA_DIRECTORY = Path.of("/data");

    /** One broker process. It checks the order of the images that it receives. */
    static final class TestBroker {
        final SimulatedNode node;
        final List<MetadataImage> images = new ArrayList<>();
        MetadataClient client;
        long brokerEpoch = -1;

        TestBroker(SimulatedNode node) {
            this.node = node;
        }

        MetadataImage getImage() {
            return images.getLast();
        }

        void recordImage(MetadataImage image, long epoch) {
            if (!images.isEmpty()) {
                assertThat(image.position().index())
                        .isGreaterThanOrEqualTo(getImage().position().index());
                assertThat(epoch).isEqualTo(brokerEpoch);
            }
            brokerEpoch = epoch;
            images.add(image);
        }
    }

    final Simulation simulation;
    final List<SimulatedNode> controllerNodes = new ArrayList<>();
    final Map<String, Controller> controllers = new LinkedHashMap<>();
    final SortedMap<Integer, TestBroker> brokers = new TreeMap<>();
    SimulatedQuorum quorum;

    ControlPlane(long seed, int controllerCount, int brokerCount) {
        simulation = new Simulation(seed);
        for (int id = 1; id <= controllerCount; id++) {
            controllerNodes.add(simulation.createNode("controller-" + id));
        }
        replaceQuorum(null);
        for (int id = 1; id <= brokerCount; id++) {
            brokers.put(id, startBroker(id, simulation.createNode("broker-" + id)));
        }
        waitUntilBrokersAreActive();
    }

    /** Restarts all controllers with a new log that begins at {@code initialSnapshot}. */
    void replaceQuorum(byte[] initialSnapshot) {
        controllerNodes.forEach(SimulatedNode::crash);
        quorum = new SimulatedQuorum(simulation, controllerNodes, initialSnapshot);
        controllerNodes.forEach(this::startController);
    }

    void startController(SimulatedNode node) {
        NodeEnvironment environment = node.start();
        Controller controller = new Controller(
                environment,
                TinyConfigs.createControllerConfig(getAddress(node), Duration.ZERO, true, TinyConfigs.DEFAULT_MOVES),
                quorum.createLog(node),
                simulation.getObjectStore().createClient(node));
        controllers.put(node.getName(), controller);
        try {
            controller.start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    TestBroker startBroker(int brokerId, SimulatedNode node) {
        return startBroker(brokerId, node, false);
    }

    TestBroker startBroker(int brokerId, SimulatedNode node, boolean damaged) {
        NodeEnvironment environment = node.start();
        try {
            environment.disk().createDirectoriesDurably(DATA_DIRECTORY);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        TestBroker broker = new TestBroker(node);
        MetadataClientConfig config = new MetadataClientConfig(
                brokerId,
                controllerNodes.stream().map(ControlPlane::getAddress).toList(),
                DATA_DIRECTORY,
                new UUID(1, brokerId),
                damaged,
                getAddress(node),
                null,
                new Endpoint(node.getName(), 2),
                null,
                1,
                0);
        broker.client = new MetadataClient(
                environment,
                config,
                (image, _, brokerEpoch) -> broker.recordImage(image, brokerEpoch),
                () -> CompletableFuture.completedFuture(null),
                _ -> CompletableFuture.completedFuture(false),
                _ -> {});
        broker.client.start();
        return broker;
    }

    void restartBroker(int brokerId) {
        SimulatedNode node = brokers.get(brokerId).node;
        node.crash();
        brokers.put(brokerId, startBroker(brokerId, node));
    }

    void waitUntilBrokersAreActive() {
        simulation.runUntil(() -> brokers.entrySet().stream()
                .allMatch(entry -> entry.getValue().client.isConnected()
                        && getImage().isBrokerActive(entry.getKey())
                        && getImage().getBroker(entry.getKey()).brokerEpoch() == entry.getValue().brokerEpoch));
    }

    /** Returns the newest image of any controller. */
    MetadataImage getImage() {
        return controllers.values().stream()
                .map(Controller::getImage)
                .max(Comparator.comparingLong(image -> image.position().index()))
                .orElseThrow();
    }

    <R> R sendRequest(ControllerRequest<R> request) {
        return simulation.await(brokers.lastEntry().getValue().client.sendRequest(request));
    }

    /** Creates a topic with one partition on brokers 1, 2 and 3, which broker 1 leads. */
    PartitionId createPartition(String topicName) {
        return new PartitionId(sendRequest(buildCreation(topicName)).topicId(), 0);
    }

    /** Returns the image that a restore would load, and adds the damaged objects to {@code damageByKey}. */
    MetadataImage loadIntactBucketImage() {
        Map<String, String> damageByKey = new TreeMap<>();
        MetadataImage image = loadBucketImage(damageByKey);
        assertThat(damageByKey).isEmpty();
        return image;
    }

    MetadataImage loadBucketImage(Map<String, String> damageByKey) {
        try {
            return MetadataLoader.loadImage(
                    SimulatedControllers.createBlockingStore(simulation),
                    getImage().clusterId(),
                    damageByKey);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    /** Returns the simulated time until {@code condition} holds. */
    Duration measureUntil(BooleanSupplier condition) {
        long startNanos = simulation.getNowNanos();
        simulation.runUntil(condition);
        return Duration.ofNanos(simulation.getNowNanos() - startNanos);
    }

    static CreateTopic buildCreation(String topicName) {
        return new CreateTopic(topicName, -1, -1, List.of(List.of(1, 2, 3)), new TreeMap<>(), false);
    }

    private static Endpoint getAddress(SimulatedNode node) {
        return new Endpoint(node.getName(), 1);
    }
}
