package io.tierlog.controller;

import io.tierlog.common.Endpoint;
import io.tierlog.controller.bucket.BucketConfig;
import io.tierlog.metadata.placement.MoveConfig;
import java.time.Duration;

/**
 * The settings of the controller logic.
 *
 * @param brokerTimeout the silence after which a broker is fenced
 * @param unavailabilityTimeout the silence after which partitions stop waiting for a broker's replicas, and serve
 *     their remote history
 * @param clusterTimeInterval the interval between two advances of the cluster time
 * @param preferredLeaderDelay how long no broker must have changed before leadership returns to preferred replicas
 * @param maxProposalsPerEntry the number of requests and decisions that one entry holds at most
 * @param deltaHistoryBytes the recent entries that are kept for brokers and for the bucket's increments; whatever is further behind gets a snapshot
 * @param deletionDelay how long a topic deletion, a lowered retention or a DeleteRecords request can be undone
 * @param remoteAckDefault the value of {@code remote.ack.enable} for the topics that do not set it
 */
public record ControllerConfig(
        Endpoint listenAddress,
        Duration brokerTimeout,
        Duration unavailabilityTimeout,
        Duration clusterTimeInterval,
        Duration preferredLeaderDelay,
        int maxProposalsPerEntry,
        int deltaHistoryBytes,
        int snapshotChunkBytes,
        BucketConfig bucket,
        Duration deletionDelay,
        boolean remoteAckDefault,
        MoveConfig moves) {

    public static ControllerConfig createDefault(
            Endpoint listenAddress, Duration deletionDelay, boolean remoteAckDefault, MoveConfig moves) {
        return createWithSizes(listenAddress, 1000, 16 << 20, 1 << 20, deletionDelay, remoteAckDefault, moves);
    }

    /** Returns the default timeouts with other size limits. */
    public static ControllerConfig createWithSizes(
            Endpoint listenAddress,
            int maxProposalsPerEntry,
            int deltaHistoryBytes,
            int snapshotChunkBytes,
            Duration deletionDelay,
            boolean remoteAckDefault,
            MoveConfig moves) {
        return new ControllerConfig(
                listenAddress,
                Duration.ofSeconds(1),
                Duration.ofSeconds(10),
                Duration.ofMillis(500),
                Duration.ofSeconds(10),
                maxProposalsPerEntry,
                deltaHistoryBytes,
                snapshotChunkBytes,
                BucketConfig.DEFAULT,
                deletionDelay,
                remoteAckDefault,
                moves);
    }

    /** See {@link BucketConfig#replicationLag}. */
    public ControllerConfig withReplicationLag(Duration lag) {
        return new ControllerConfig(
                listenAddress,
                brokerTimeout,
                unavailabilityTimeout,
                clusterTimeInterval,
                preferredLeaderDelay,
                maxProposalsPerEntry,
                deltaHistoryBytes,
                snapshotChunkBytes,
                bucket.withReplicationLag(lag),
                deletionDelay,
                remoteAckDefault,
                moves);
    }
}
