package io.tierlog.metadata.rpc;

import io.tierlog.common.Endpoint;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a broker states when it registers.
 *
 * @param clusterId the cluster to which its data directory belongs, or null for a new directory
 * @param startId identifies the process
 * @param allReplicasDamaged any replica may have lost synced records
 * @param heapBytes the heap of the process, or 0 if it is unknown
 */
public record BrokerStart(
        @Nullable UUID clusterId,
        int brokerId,
        UUID startId,
        UUID directoryId,
        Endpoint clientAddress,
        @Nullable Endpoint externalAddress,
        Endpoint replicationAddress,
        @Nullable String rack,
        int shardCount,
        boolean allReplicasDamaged,
        long heapBytes) {}
