package io.tierlog.controller.raft;

import io.tierlog.common.Endpoint;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The settings of one controller's Raft member.
 *
 * @param raftAddresses the Raft addresses of the configured controllers by node id; the leader adds these unaided
 * @param electionTimeout the shortest silence of a leader that starts an election; the longest is twice as long
 * @param snapshotIntervalEntries the number of log entries between two local snapshots
 */
public record RaftConfig(
        int nodeId,
        Path dataDirectory,
        Endpoint listenAddress,
        SortedMap<Integer, Endpoint> raftAddresses,
        Duration electionTimeout,
        int snapshotIntervalEntries,
        int logSegmentBytes) {
    /** Returns the default settings for the given controller RPC addresses. */
    public static RaftConfig createDefault(
            int nodeId, Path dataDirectory, Endpoint listenAddress, SortedMap<Integer, Endpoint> controllers) {
        SortedMap<Integer, Endpoint> raftAddresses = new TreeMap<>(controllers);
        raftAddresses.replaceAll((_, address) -> QuorumMember.toRaftAddress(address));
        return new RaftConfig(
                nodeId,
                dataDirectory,
                QuorumMember.toRaftAddress(listenAddress),
                raftAddresses,
                Duration.ofMillis(300),
                8192,
                4 << 20);
    }

    Endpoint getOwnAddress() {
        return raftAddresses.getOrDefault(nodeId, listenAddress);
    }
}
