package io.tierlog.cli.node;

import io.tierlog.common.config.NodeConfig;
import io.tierlog.controller.ControllerProcess;

/** Starts and formats nodes. */
public final class NodeProcesses {
    private NodeProcesses() {}

    static AutoCloseable startNode(NodeConfig config) throws Exception {
        return (AutoCloseable) Class.forName(
                        config.role() == NodeConfig.Role.BROKER
                                ? "io.tierlog.server.BrokerProcess"
                                : "io.tierlog.controller.ControllerProcess")
                .getMethod("start", NodeConfig.class)
                .invoke(null, config);
    }

    public static void formatController(NodeConfig config) throws Exception {
        ControllerProcess.format(config);
    }
}
