package io.tierlog.simulatedio;

import io.tierlog.common.Endpoint;
import io.tierlog.common.io.Disk;
import io.tierlog.common.io.NodeEnvironment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

class SimulatedEnvironmentTest extends EnvironmentContract {
    private final Simulation simulation = new Simulation(1);
    private final Map<Disk, SimulatedNode> nodesByDisk = new HashMap<>();
    private int nextPort = 1000;

    @Override
    NodeEnvironment startNode() {
        SimulatedNode node = simulation.createNode("node-" + nodesByDisk.size());
        node.allowFatalErrors(error -> "injected".equals(error.getMessage()));
        NodeEnvironment environment = node.start();
        nodesByDisk.put(environment.disk(), node);
        return environment;
    }

    @Override
    void stopNode(NodeEnvironment node) {
        nodesByDisk.get(node.disk()).crash();
    }

    @Override
    Path prepareDirectory(Disk disk) throws IOException {
        disk.createDirectories(Path.of("/data"));
        return Path.of("/data");
    }

    @Override
    Endpoint allocateAddress() {
        return new Endpoint("server", nextPort++);
    }

    @Override
    void waitUntil(BooleanSupplier condition) {
        simulation.runUntil(condition);
    }

    @Override
    List<Throwable> getFatalErrors() {
        return simulation.getNodes().stream()
                .flatMap(node -> node.getFatalErrors().stream())
                .toList();
    }
}
