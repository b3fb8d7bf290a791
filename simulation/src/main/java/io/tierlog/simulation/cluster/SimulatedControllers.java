package io.tierlog.simulation.cluster;

import io.tierlog.common.Endpoint;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.controller.Controller;
import io.tierlog.controller.ControllerConfig;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.simulatedio.SimulatedNode;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.simulation.consensus.SimulatedQuorum;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** Three production controllers on a simulated consensus log. */
public final class SimulatedControllers {
    private static final int CONTROLLER_COUNT = 3;

    private final Simulation simulation;
    private final List<SimulatedNode> nodes;
    private final SimulatedQuorum quorum;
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

    /** Starts the stopped controllers. */
    public void startControllers() {
        for (SimulatedNode node : nodes) {
            if (!node.isRunning()) {
                NodeEnvironment environment = node.start();
                Controller controller = new Controller(
                        environment,
                        ControllerConfig.createTiny(getAddress(node)),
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

    private static Endpoint getAddress(SimulatedNode node) {
        return new Endpoint(node.getName(), 9192);
    }
}
