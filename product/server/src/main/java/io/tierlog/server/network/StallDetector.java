package io.tierlog.server.network;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes the connections of one shard that are idle, or that hold memory of an exhausted budget and move no byte. A
 * connection that moves bytes is closed only if its frame is overdue, or at its rate would be, and others wait for its memory. Owned by the shard.
 */
final class StallDetector {
    private static final Logger LOG = LoggerFactory.getLogger(StallDetector.class);

    /** A receiver reopens its TCP window in steps of 64 KiB or more, so a slow reader shows progress only at intervals. */
    private static final int OUTPUT_TIMEOUT_FACTOR = 3;

    /** Gives 2 minutes, which is above the default request timeouts of clients. */
    private static final int FRAME_TIMEOUT_FACTOR = 12;

    private final ListenerConfig config;
    private final ListenerMetrics metrics;
    private final MemoryBudget requestBudget;
    private final FrameBudget frameBudget;
    private final ResponseBudget responseBudget;

    StallDetector(
            ListenerConfig config,
            ListenerMetrics metrics,
            MemoryBudget requestBudget,
            FrameBudget frameBudget,
            ResponseBudget responseBudget) {
        this.config = config;
        this.metrics = metrics;
        this.requestBudget = requestBudget;
        this.frameBudget = frameBudget;
        this.responseBudget = responseBudget;
    }

    /** Called once per sweep interval. */
    void closeStalledConnections(Collection<ClientConnection> connections) {
        Duration sweepInterval = config.getSweepInterval();
        long idleSweepCount = config.countSweeps(config.idleTimeout());
        long stallSweepCount = config.countSweeps(config.stallTimeout());
        List<ClientConnection> idle = new ArrayList<>();
        List<ClientConnection> stalled = new ArrayList<>();
        List<ClientConnection> overdue = new ArrayList<>();
        for (ClientConnection connection : connections) {
            int sweepCount = connection.countSweepsWithoutProgress(sweepInterval, stallSweepCount);
            boolean hasOutput = connection.getUnwrittenBytes() > 0;
            if (sweepCount >= idleSweepCount && !connection.hasRequestInFlight()) {
                idle.add(connection);
            } else if (sweepCount >= stallSweepCount * (hasOutput ? OUTPUT_TIMEOUT_FACTOR : 1)
                    && (hasOutput || connection.getReservedInputBytes() + connection.getUnreservedInputBytes() > 0)) {
                stalled.add(connection);
            } else if (connection.hasOverdueFrame(stallSweepCount, FRAME_TIMEOUT_FACTOR)) {
                overdue.add(connection);
            }
        }
        idle.forEach(ClientConnection::close);
        evictConnections(stalled, ClientConnection::getReservedInputBytes, frameBudget::isExhausted);
        evictConnections(overdue, ClientConnection::getReservedInputBytes, () -> frameBudget.getQueuedFrameCount() > 0);
        evictConnections(stalled, ClientConnection::getUnreservedInputBytes, () -> !requestBudget.hasCapacity());
        // From half of the limit on, the responses of other connections are reduced.
        evictConnections(
                stalled,
                ClientConnection::getUnwrittenBytes,
                () -> responseBudget.getUsedBytes() >= responseBudget.getLimitBytes() / 2);
    }

    /** Closes the connections with the most {@code heldBytes}, while {@code isExhausted}. */
    private void evictConnections(
            List<ClientConnection> stalled, ToLongFunction<ClientConnection> heldBytes, BooleanSupplier isExhausted) {
        if (stalled.isEmpty() || !isExhausted.getAsBoolean()) {
            return;
        }
        stalled.sort(Comparator.comparingLong(heldBytes).reversed());
        int evictedCount = 0;
        long evictedBytes = 0;
        for (ClientConnection connection : stalled) {
            long sizeBytes = heldBytes.applyAsLong(connection);
            if (sizeBytes > 0 && !connection.isClosed() && isExhausted.getAsBoolean()) {
                evictedCount++;
                evictedBytes += sizeBytes;
                metrics.evictedConnections().increment();
                connection.close();
            }
        }
        if (evictedCount > 0) {
            LOG.warn(
                    "Closed {} stalled connections that held {} bytes of an exhausted budget; the largest was client={}",
                    evictedCount,
                    evictedBytes,
                    stalled.getFirst());
        }
    }
}
