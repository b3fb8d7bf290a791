package io.tierlog.server.status;

import io.tierlog.broker.control.ClockMonitor;
import io.tierlog.broker.control.ControllerStatus;
import io.tierlog.common.Units;
import io.tierlog.server.operator.BrokerDescription;
import io.tierlog.server.operator.ClusterDescription;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The nodes' wall clocks, which affect record timestamps, certificates and store requests, but never retention.
 *
 * @param clusterTimeLagMs how far the cluster time is behind the median clock; it grows by the length of each stop
 */
public record ClockStatus(long clusterTimeLagMs, List<NodeSkew> nodes) {
    /** Far above any delay of the measurement, and well below the 15 minutes from which S3 refuses requests. */
    private static final long SKEW_THRESHOLD_MS = 60_000;

    /** How far the clock of {@code node} is ahead of the median; negative if it is behind. */
    public record NodeSkew(String node, long skewMs) {
        public String describeSkew() {
            return Units.formatDuration(Math.abs(skewMs)) + (skewMs < 0 ? " behind" : " ahead");
        }
    }

    static ClockStatus fromDescriptions(ClusterDescription cluster, Map<Integer, BrokerDescription> descriptions) {
        List<NodeSkew> nodes = new ArrayList<>();
        new TreeMap<>(descriptions)
                .forEach((brokerId, broker) ->
                        nodes.add(new NodeSkew("broker " + brokerId, readMillis(broker, ClockMonitor.SKEW_METRIC))));
        BrokerDescription observer = descriptions.get(cluster.answeringBrokerId());
        if (observer == null) {
            return new ClockStatus(0, List.copyOf(nodes));
        }
        for (ControllerStatus controller : cluster.controllers()) {
            if (controller.state() != ControllerStatus.State.UNREACHABLE) {
                nodes.add(new NodeSkew(
                        "the controller at " + controller.address(),
                        readMillis(observer, ClockMonitor.formatControllerMetric(controller.address()))));
            }
        }
        return new ClockStatus(readMillis(observer, ClockMonitor.LAG_METRIC), List.copyOf(nodes));
    }

    List<ClusterStatus.Problem> findProblems() {
        return nodes.stream()
                .filter(node -> Math.abs(node.skewMs()) >= SKEW_THRESHOLD_MS)
                .map(
                        node -> new ClusterStatus.Problem(
                                "The clock of %s is %s, compared with the median of the cluster"
                                        .formatted(node.node(), node.describeSkew()),
                                "Synchronize the clock. Retention is unaffected, but the store may refuse the node's requests."))
                .toList();
    }

    private static long readMillis(BrokerDescription broker, String metricName) {
        return Math.round(1000 * broker.metrics().getOrDefault(metricName, 0.0));
    }
}
