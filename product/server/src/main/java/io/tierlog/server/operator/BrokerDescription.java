package io.tierlog.server.operator;

import io.tierlog.broker.ReplicaStatus;
import io.tierlog.server.diagnosis.Slowdown;
import io.tierlog.server.lag.GroupLag;
import io.tierlog.tiering.TieringStatus;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;

/**
 * The local state of one broker.
 *
 * @param diskTotalBytes the size of the file system that holds the data directory
 * @param tiering the upload backlog, the disk pressure and the last store error
 * @param unreachableBrokerIds the active brokers whose replication port does not answer this one
 * @param metrics the current value of every metric of the broker, by name; those of the object store among them
 * @param histograms the count in each bucket of every histogram that is not empty, by name and labels
 */
public record BrokerDescription(
        int brokerId,
        long diskTotalBytes,
        long diskUsableBytes,
        TieringStatus tiering,
        List<ReplicaStatus> replicas,
        List<Integer> unreachableBrokerIds,
        List<GroupLag> groupLags,
        SortedMap<String, Double> metrics,
        SortedMap<String, List<Long>> histograms,
        List<Slowdown> slowdowns) {
    public BrokerDescription {
        // A broker of 0.2.0 sends none.
        slowdowns = Objects.requireNonNullElse(slowdowns, List.of());
    }
}
