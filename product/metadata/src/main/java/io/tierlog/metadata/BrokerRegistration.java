package io.tierlog.metadata;

import io.tierlog.common.Endpoint;
import io.tierlog.common.format.AddedField;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One start of a broker.
 *
 * @param brokerEpoch increases with every registration
 * @param startId identifies the process, so that a repeated registration changes nothing
 * @param directoryId identifies the data directory; an erased directory gets a new one
 * @param externalAddress where clients of the external listener reach the broker, or null if it has no such listener
 * @param drained the broker gets no new replica; unlike the other components, this outlasts a restart
 * @param demotionCause set while the broker is demoted: it replicates, but leads and is in an ISR only where it is needed
 * @param heapBytes the heap of the process, or 0 if it is unknown; see {@link MetadataLimits}
 */
public record BrokerRegistration(
        int brokerId,
        long brokerEpoch,
        UUID startId,
        UUID directoryId,
        Endpoint clientAddress,
        @AddedField @Nullable Endpoint externalAddress,
        Endpoint replicationAddress,
        @Nullable String rack,
        int shardCount,
        Status status,
        boolean drained,
        @AddedField @Nullable DemotionCause demotionCause,
        @AddedField long heapBytes) {

    /** Whether the broker may lead partitions and join ISRs; only an active one may. */
    public enum Status {
        ACTIVE,
        /** Stopping gracefully. */
        STOPPING,
        /** Without recent heartbeats, or disconnected. It becomes active again with its next heartbeat. */
        FENCED
    }

    /** Returns the address for a client of the external or of the main listener. Without an external one, both get the main one. */
    public Endpoint selectClientAddress(boolean external) {
        return external && externalAddress != null ? externalAddress : clientAddress;
    }

    public BrokerRegistration withStatus(Status newStatus) {
        return copyRegistration(newStatus, drained, demotionCause);
    }

    public BrokerRegistration withDrained(boolean isDrained) {
        return copyRegistration(status, isDrained, demotionCause);
    }

    public BrokerRegistration withDemotionCause(@Nullable DemotionCause cause) {
        return copyRegistration(status, drained, cause);
    }

    /** The {@code startId} of a broker that has not registered since a restore. It matches no process. */
    public static final UUID NO_START_ID = new UUID(0, 0);

    public boolean awaitsRegistration() {
        return startId.equals(NO_START_ID);
    }

    public boolean isDemoted() {
        return demotionCause != null;
    }

    private BrokerRegistration copyRegistration(Status newStatus, boolean isDrained, @Nullable DemotionCause cause) {
        return new BrokerRegistration(
                brokerId,
                brokerEpoch,
                startId,
                directoryId,
                clientAddress,
                externalAddress,
                replicationAddress,
                rack,
                shardCount,
                newStatus,
                isDrained,
                cause,
                heapBytes);
    }
}
