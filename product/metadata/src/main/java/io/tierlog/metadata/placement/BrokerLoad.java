package io.tierlog.metadata.placement;

/**
 * The share of one broker in an assignment.
 *
 * @param leaderCount the partitions of which it is the preferred leader
 * @param peerCount the brokers with which it shares a partition
 */
public record BrokerLoad(
        int brokerId,
        int replicaCount,
        int leaderCount,
        int peerCount,
        long replicaBytesPerSecond,
        long leaderBytesPerSecond) {}
