package io.tierlog.server.network;

import io.tierlog.metadata.TopicConfig;
import java.time.Duration;

/**
 * The limits of the client listener. {@code maxRequestBytes} and {@code maxUnwrittenBytes} apply to each event loop.
 *
 * @param maxConnections further connections are closed at once
 * @param maxRequestBytes incomplete frames and Produce requests in flight; at the limit, only small requests of
 *     otherwise idle connections are read
 * @param maxUnwrittenBytes responses that the sockets have not accepted; at the limit, fetches return little data
 * @param stallTimeout while a shard is at one of its limits, a connection that has held memory for this long is closed
 * @param idleTimeout a connection that completes no request for this long, and awaits no response, is closed
 */
public record ListenerConfig(
        int maxConnections,
        FrameLimits frameLimits,
        ConnectionLimits connectionLimits,
        long maxRequestBytes,
        long maxUnwrittenBytes,
        Duration stallTimeout,
        Duration idleTimeout) {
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

    /** Returns the limits for a process that may use {@code memoryBytes} for client buffers on all event loops together. */
    public static ListenerConfig createDefault(int loopCount, long memoryBytes, int maxConnections) {
        long budgetBytes = memoryBytes / loopCount / 2;
        return new ListenerConfig(
                maxConnections,
                new FrameLimits(
                        /* maxProduceBytes= */ 4 * TopicConfig.MAX_MESSAGE_BYTES_LIMIT, /* maxOtherBytes= */ 8 << 20),
                new ConnectionLimits(
                        /* maxRequestCount= */ 1024,
                        /* maxRequestBytes= */ 16 << 20,
                        /* maxUnwrittenBytes= */ 256 << 10),
                /* maxRequestBytes= */ budgetBytes,
                /* maxUnwrittenBytes= */ budgetBytes,
                /* stallTimeout= */ Duration.ofSeconds(2),
                /* idleTimeout= */ Duration.ofMinutes(10));
    }
}
