package io.tierlog.simulatedio;

import io.tierlog.common.Endpoint;
import io.tierlog.common.io.Network;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;

/**
 * The network between all nodes, with its faults. A partition looks like silence: frames wait, and arrive after it is
 * healed unless their connection was reset.
 */
public final class SimulatedNetwork {
    record Listener(SimulatedProcess process, List<Network.Service> services) {}

    final Simulation simulation;
    final RandomGenerator random;
    /** Keeps the listeners of dead processes too, to identify the host of an address. */
    final Map<Endpoint, Listener> listeners = new HashMap<>();
    /** The ends that are open, and those that closed without notifying their peer. */
    final Set<SimulatedConnection> connections = new LinkedHashSet<>();

    final Set<Endpoint> blockedAddresses = new HashSet<>();
    BiFunction<Endpoint, byte[], byte[]> frameFilter = (_, frame) -> frame;
    private final Map<Integer, Long> sentBytesByLink = new HashMap<>();
    private final BitSet blockedLinks = new BitSet();
    private LatencyRange latency = new LatencyRange(50_000, 500_000);

    SimulatedNetwork(Simulation simulation, RandomGenerator random) {
        this.simulation = simulation;
        this.random = random;
    }

    /** Sets the one-way delay; the default is 50 to 500 microseconds. */
    public void setLatency(Duration minimum, Duration maximum) {
        latency = new LatencyRange(minimum, maximum);
    }

    /** Replaces each frame, in both directions, by what {@code filter} returns for the listener's address and the frame. */
    public void setFrameFilter(BiFunction<Endpoint, byte[], byte[]> filter) {
        frameFilter = filter;
    }

    /** Blocks the frames from {@code source} to {@code target}, and new connections in both directions. */
    public void partitionOneWay(SimulatedNode source, SimulatedNode target) {
        blockedLinks.set(getLinkIndex(source, target));
    }

    public void partition(SimulatedNode first, SimulatedNode second) {
        partitionOneWay(first, second);
        partitionOneWay(second, first);
    }

    /** Partitions {@code node} from all other existing nodes. It still reaches the object store. */
    public void isolate(SimulatedNode node) {
        for (SimulatedNode other : simulation.getNodes()) {
            if (other.index != node.index) {
                partition(node, other);
            }
        }
    }

    /** Ends the partition between two nodes, in both directions. */
    public void heal(SimulatedNode first, SimulatedNode second) {
        blockedLinks.clear(getLinkIndex(first, second));
        blockedLinks.clear(getLinkIndex(second, first));
        connections.forEach(SimulatedConnection::resumeDelivery);
    }

    public void healAll() {
        blockedLinks.clear();
        connections.forEach(SimulatedConnection::resumeDelivery);
    }

    /** Drops every frame to and from the listener at {@code address}, as a firewall does. Its node's own connections work. */
    public void blockAddress(Endpoint address) {
        blockedAddresses.add(address);
    }

    public void unblockAddress(Endpoint address) {
        blockedAddresses.remove(address);
        connections.forEach(SimulatedConnection::resumeDelivery);
    }

    /** Resets the connections between two nodes: frames in flight are lost, and both ends are notified. */
    public void resetConnections(SimulatedNode first, SimulatedNode second) {
        for (SimulatedConnection connection : List.copyOf(connections)) {
            if (connection.isBetween(first, second) || connection.isBetween(second, first)) {
                connection.reset();
            }
        }
    }

    /** Resets all connections of {@code node}. */
    public void resetConnections(SimulatedNode node) {
        simulation.getNodes().forEach(other -> resetConnections(node, other));
    }

    public boolean isBlocked(SimulatedNode source, SimulatedNode target) {
        return blockedLinks.get(getLinkIndex(source, target));
    }

    public long getSentBytes(SimulatedNode source, SimulatedNode target) {
        return sentBytesByLink.getOrDefault(getLinkIndex(source, target), 0L);
    }

    void countSentBytes(SimulatedNode source, SimulatedNode target, long sizeBytes) {
        sentBytesByLink.merge(getLinkIndex(source, target), sizeBytes, Long::sum);
    }

    long drawArrivalNanos() {
        return simulation.getNowNanos() + latency.drawNanos(random);
    }

    void handleTermination(SimulatedProcess process, boolean isSilent) {
        for (SimulatedConnection connection : List.copyOf(connections)) {
            connection.handleTermination(process, isSilent);
        }
    }

    void handleStart(SimulatedNode node) {
        for (SimulatedConnection connection : List.copyOf(connections)) {
            connection.handleStart(node);
        }
    }

    /** Maps an ordered pair of nodes to a unique index, for any number of nodes. */
    private static int getLinkIndex(SimulatedNode source, SimulatedNode target) {
        int sum = source.index + target.index;
        return sum * (sum + 1) / 2 + target.index;
    }
}
