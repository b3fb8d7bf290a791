package io.tierlog.broker;

import io.tierlog.common.Endpoint;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.common.config.ProcessBudget;
import io.tierlog.storage.StorageConfig;
import io.tierlog.tiering.TieringConfig;
import io.tierlog.tiering.scrub.ScrubConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one broker.
 *
 * @param replicationListenAddress where the replication listener binds; {@code replicationAddress} is what peers use
 * @param initialStallTimeout the lag at which a follower leaves the ISR, until a shard has measured the usual lags
 * @param fetchBufferBytes the memory of the broker for the records of fetch responses
 * @param heapBytes the heap of the process, which limits the metadata of the cluster; 0 sets no limit
 */
public record BrokerConfig(
        int brokerId,
        List<Endpoint> controllers,
        Path dataDirectory,
        Endpoint clientAddress,
        @Nullable Endpoint externalAddress,
        Endpoint replicationListenAddress,
        Endpoint replicationAddress,
        @Nullable String rack,
        boolean replicationCompression,
        Duration initialStallTimeout,
        int shardCount,
        StorageConfig storage,
        TieringConfig tiering,
        int tailMaxPutsPerSecond,
        long fetchBufferBytes,
        long heapBytes) {
    /** A new JVM has long lags. */
    public static final Duration DEFAULT_INITIAL_STALL_TIMEOUT = Duration.ofMillis(500);

    /** Returns the production settings for {@code node} within the shares of {@code budget}. */
    public static BrokerConfig fromNodeConfig(NodeConfig node, ProcessBudget budget) {
        OptionalLong capacityBytes = node.localCapacityBytes() == Long.MAX_VALUE
                ? OptionalLong.empty()
                : OptionalLong.of(node.localCapacityBytes());
        return new BrokerConfig(
                node.nodeId(),
                List.copyOf(node.controllers().values()),
                node.dataDirectory(),
                node.advertisedAddress(),
                node.external() == null ? null : node.external().advertisedAddress(),
                node.replicationListenAddress(),
                node.replicationAddress(),
                node.rack(),
                node.replication().compression(),
                DEFAULT_INITIAL_STALL_TIMEOUT,
                budget.shardCount(),
                StorageConfig.createDefault(node.dataDirectory(), node.producerIdExpiration(), budget)
                        .limitToCapacity(node.localCapacityBytes()),
                TieringConfig.createDefault(
                        node.dataDirectory(),
                        capacityBytes,
                        budget,
                        new ScrubConfig(
                                node.scrub().bytesPerSecond(), node.scrub().interval())),
                node.tailMaxPutsPerSecond(),
                // The listener has the remaining quarter, for the encoded fields of unwritten responses.
                budget.direct().fetchBytes() * 3 / 4,
                budget.heap().getTotalBytes());
    }
}
