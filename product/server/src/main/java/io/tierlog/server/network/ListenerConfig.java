package io.tierlog.server.network;

import io.tierlog.common.config.ProcessBudget;
import io.tierlog.metadata.TopicConfig;
import java.time.Duration;

/**
 * The limits of the client listeners.
 *
 * @param maxConnections further connections are closed at once
 * @param connectionInputBytes what a connection may read without a reservation; it is charged to {@code maxFrameBytes}
 * @param maxFrameBytes for the broker: frames that take several reads, until their response; see {@link FrameBudget}
 * @param maxRequestBytes for each event loop: all other input and Produce requests in flight; at the limit, connections
 *     with a request in flight are not read
 * @param maxUnwrittenBytes for the broker: responses that the sockets have not accepted; at the limit, fetches return
 *     little data
 * @param stallTimeout at one of these limits, a connection that holds input and has moved no byte for this long is
 *     closed; one that holds responses gets three times as long, and a whole frame twelve times while others wait
 * @param idleTimeout a connection that moves no byte for this long, and awaits no response, is closed
 */
public record ListenerConfig(
        int maxConnections,
        int connectionInputBytes,
        FrameLimits frameLimits,
        ConnectionLimits connectionLimits,
        long maxFrameBytes,
        long maxRequestBytes,
        long maxUnwrittenBytes,
        Duration stallTimeout,
        Duration idleTimeout) {
    private static final int SWEEPS_PER_STALL_TIMEOUT = 20;

    /** An incomplete TLS record: 16 KiB, its header and its authentication tag. */
    private static final int TLS_RECORD_BYTES = (16 << 10) + 768;

    /**
     * The request sizes above which a connection is closed.
     *
     * @param maxOtherBytes for every request type but Produce, since those are parsed into heap objects
     */
    public record FrameLimits(int maxProduceBytes, int maxOtherBytes) {}

    /**
     * The limits at which one connection starts no further request.
     *
     * @param maxRequestCount requests in flight
     * @param maxRequestBytes the bytes of those requests
     * @param maxUnwrittenBytes response bytes that the socket has not accepted
     */
    public record ConnectionLimits(int maxRequestCount, int maxRequestBytes, int maxUnwrittenBytes) {}

    /** Returns the limits within the client shares of {@code budget}, for {@code loopCount} event loops. */
    public static ListenerConfig createDefault(int loopCount, ProcessBudget budget, boolean usesTls) {
        long requestBytes = budget.direct().requestBytes();
        long maxFrameBytes = requestBytes / 8 * 7;
        int connectionInputBytes =
                FrameReader.SMALL_FRAME_BYTES + FrameReader.LOOKAHEAD_BYTES + (usesTls ? TLS_RECORD_BYTES : 0);
        return new ListenerConfig(
                (int) Math.min(budget.descriptors().clientConnections(), maxFrameBytes / 2 / connectionInputBytes),
                connectionInputBytes,
                new FrameLimits(
                        /* maxProduceBytes= */ 4 * TopicConfig.MAX_MESSAGE_BYTES_LIMIT, /* maxOtherBytes= */ 8 << 20),
                new ConnectionLimits(
                        /* maxRequestCount= */ 1024,
                        /* maxRequestBytes= */ 16 << 20,
                        /* maxUnwrittenBytes= */ 256 << 10),
                maxFrameBytes,
                /* maxRequestBytes= */ requestBytes / 8 / loopCount,
                /* maxUnwrittenBytes= */ budget.direct().fetchBytes() * 2 / 3,
                /* stallTimeout= */ Duration.ofSeconds(10),
                /* idleTimeout= */ Duration.ofMinutes(10));
    }

    Duration getSweepInterval() {
        return stallTimeout.dividedBy(SWEEPS_PER_STALL_TIMEOUT);
    }

    /** Returns the number of sweeps that {@code timeout} spans. */
    long countSweeps(Duration timeout) {
        return timeout.dividedBy(getSweepInterval());
    }
}
