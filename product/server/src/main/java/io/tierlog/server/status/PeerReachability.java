package io.tierlog.server.status;

import io.tierlog.server.operator.BrokerDescription;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** Derives the unreachable replication ports of a cluster from the probes of its brokers. */
final class PeerReachability {
    private PeerReachability() {}

    static List<ClusterStatus.Problem> findProblems(Map<Integer, BrokerDescription> descriptions) {
        Map<Integer, SortedSet<Integer>> sourcesByTarget = new TreeMap<>();
        descriptions.forEach((sourceId, description) -> description
                .unreachableBrokerIds()
                .forEach(targetId -> sourcesByTarget
                        .computeIfAbsent(targetId, _ -> new TreeSet<>())
                        .add(sourceId)));
        return sourcesByTarget.entrySet().stream()
                .map(
                        entry -> new ClusterStatus.Problem(
                                "The replication port of broker %d is unreachable from the brokers %s"
                                        .formatted(entry.getKey(), entry.getValue()),
                                "Check the firewall and the advertised address, which their logs name. Until then, replicas that the others can reach lead its partitions."))
                .toList();
    }
}
