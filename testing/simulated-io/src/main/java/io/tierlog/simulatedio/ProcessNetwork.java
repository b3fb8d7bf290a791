package io.tierlog.simulatedio;

import io.tierlog.common.Endpoint;
import io.tierlog.common.io.Connection;
import io.tierlog.common.io.ConnectionHandler;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Network;
import java.io.IOException;
import java.net.BindException;
import java.util.List;

/** The access of one process to the {@link SimulatedNetwork}. */
final class ProcessNetwork implements Network {
    private final SimulatedNetwork network;
    private final SimulatedProcess process;

    ProcessNetwork(SimulatedNetwork network, SimulatedProcess process) {
        this.network = network;
        this.process = process;
    }

    @Override
    public Connection connect(Endpoint address, int serviceIndex, EventLoop loop, ConnectionHandler handler) {
        SimulatedEventLoop simulatedLoop = (SimulatedEventLoop) loop;
        simulatedLoop.checkCurrentThread("Network.connect");
        process.checkAlive();
        SimulatedConnection client = new SimulatedConnection(network, simulatedLoop, address, handler);
        long deadlineNanos = network.simulation.getNowNanos() + CONNECT_TIMEOUT.toNanos();
        network.simulation.scheduleAt(
                network.drawArrivalNanos(),
                null,
                () -> establishConnection(client, address, serviceIndex, deadlineNanos));
        return client;
    }

    /** The wildcard host {@code 0.0.0.0} stands for the name of the node. */
    @Override
    public void listen(Endpoint address, List<Service> services) throws IOException {
        process.checkAlive();
        Endpoint boundAddress =
                address.host().equals("0.0.0.0") ? new Endpoint(process.node.getName(), address.port()) : address;
        SimulatedNetwork.Listener existing = network.listeners.get(boundAddress);
        if (existing != null && existing.process().isAlive()) {
            throw new BindException("Cannot listen on address=" + address + ": Address already in use");
        }
        network.listeners.put(boundAddress, new SimulatedNetwork.Listener(process, List.copyOf(services)));
    }

    private void establishConnection(
            SimulatedConnection client, Endpoint address, int serviceIndex, long deadlineNanos) {
        SimulatedNetwork.Listener listener = network.listeners.get(address);
        if (network.blockedAddresses.contains(address) || (listener != null && !isReachable(listener.process().node))) {
            client.failAt(deadlineNanos);
        } else if (listener == null
                || !listener.process().isAlive()
                || serviceIndex < 0
                || serviceIndex >= listener.services().size()) {
            client.failAt(network.drawArrivalNanos());
        } else {
            client.connectTo(listener.services().get(serviceIndex));
        }
    }

    private boolean isReachable(SimulatedNode target) {
        return target.hasPower()
                && !network.isBlocked(process.node, target)
                && !network.isBlocked(target, process.node);
    }
}
