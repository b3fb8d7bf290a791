package io.tierlog.server.network;

import io.tierlog.metadata.TopicConfig;
import java.time.Duration;

/**
 * The limits of the client listener. The limits on bytes that name no connection apply to each event loop.
 *
 * @param maxConnections further connections are closed at once
 * @param maxProduceFrameBytes a larger Produce request closes the connection
 * @param maxOtherFrameBytes the limit for every other request type, which is parsed into heap objects
 * @param maxConnectionRequests a connection with this many requests in flight starts no further one
 * @param maxConnectionRequestBytes the same limit in bytes
 * @param maxConnectionUnwrittenBytes a connection with this many unwritten response bytes starts no further request
 * @param maxRequestBytes incomplete frames and Produce requests in flight; at the limit, only small requests of
 *     otherwise idle connections are read
 * @param maxUnwrittenBytes responses that the sockets have not accepted; at the limit, fetches return little data
 * @param stallTimeout while a shard is at one of its limits, a connection that has held memory for this long is closed
 * @param idleTimeout a connection that completes no request for this long, and awaits no response, is closed
 */
public record ListenerConfig(
        int maxConnections,
        int maxProduceFrameBytes,
        int maxOtherFrameBytes,
        int maxConnectionRequests,
        int maxConnectionRequestBytes,
        int maxConnectionUnwrittenBytes,
        long maxRequestBytes,
        long maxUnwrittenBytes,
        Duration stallTimeout,
        Duration idleTimeout) {

    /** Returns the limits for a process that may use {@code memoryBytes} for client buffers on all event loops together. */
    public static ListenerConfig createDefault(int loopCount, long memoryBytes, int maxConnections) {
        long budgetBytes = memoryBytes / loopCount / 2;
        return new ListenerConfig(
                maxConnections,
                4 * TopicConfig.MAX_MESSAGE_BYTES_LIMIT,
                8 << 20,
                1024,
                16 << 20,
                256 << 10,
                budgetBytes,
                budgetBytes,
                Duration.ofSeconds(2),
                Duration.ofMinutes(10));
    }
}
