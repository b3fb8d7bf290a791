package io.tierlog.simulation.fault;

import io.tierlog.simulatedio.SimulatedNetwork;
import io.tierlog.simulatedio.SimulatedNode;
import java.util.ArrayList;
import java.util.List;

/** Blocks links for overlapping faults: a link stays blocked until every fault that blocks it has ended. */
final class LinkFaults {
    private record Link(SimulatedNode source, SimulatedNode target) {}

    private final SimulatedNetwork network;
    /** Has a link once for each fault that blocks it. */
    private final List<Link> blockedLinks = new ArrayList<>();

    LinkFaults(SimulatedNetwork network) {
        this.network = network;
    }

    /** Blocks the frames from each source to each other target, and returns the task that ends this fault. */
    Runnable blockOneWay(List<SimulatedNode> sources, List<SimulatedNode> targets) {
        List<Link> links = sources.stream()
                .flatMap(source -> targets.stream()
                        .filter(target -> !target.equals(source))
                        .map(target -> new Link(source, target)))
                .toList();
        blockedLinks.addAll(links);
        applyBlocks();
        return () -> {
            links.forEach(blockedLinks::remove);
            network.healAll();
            applyBlocks();
        };
    }

    /** As {@link #blockOneWay}, in both directions. */
    Runnable blockBothWays(List<SimulatedNode> firstSide, List<SimulatedNode> secondSide) {
        List<Runnable> repairs = List.of(blockOneWay(firstSide, secondSide), blockOneWay(secondSide, firstSide));
        return () -> repairs.forEach(Runnable::run);
    }

    private void applyBlocks() {
        blockedLinks.forEach(link -> network.partitionOneWay(link.source(), link.target()));
    }
}
