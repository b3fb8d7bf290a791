package io.tierlog.broker.control;

import io.tierlog.common.Endpoint;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The settings and the identity with which a broker registers.
 *
 * @param controllers the controller RPC addresses
 * @param dataDirectory an existing directory, which holds the highest applied metadata position
 * @param damaged any replica may have lost synced records
 */
public record MetadataClientConfig(
        int brokerId,
        List<Endpoint> controllers,
        Path dataDirectory,
        UUID directoryId,
        boolean damaged,
        Endpoint clientAddress,
        @Nullable Endpoint externalAddress,
        Endpoint replicationAddress,
        @Nullable String rack,
        int shardCount,
        long heapBytes) {}
