package io.tierlog.server.network;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.tierlog.common.RequestException;
import io.tierlog.common.io.Clock;
import io.tierlog.runtime.system.NettyTransport;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.Errors;

/**
 * Verifies that the client of a request has not closed its socket, whose kernel keeps retransmitting the request after a
 * timeout. The probe is the first byte of the response's size prefix: an open socket acknowledges it, and a closed one resets
 * the connection. Owned by the event loop of the channel.
 */
final class ConnectionProbe {
    /** A burst of requests waits for only one delayed TCP acknowledgement within this time. */
    private static final long VALIDITY_NANOS = Duration.ofMillis(500).toNanos();

    /** The response to a larger request can reach 16 MiB, where the first byte of its size is not 0. */
    private static final int MAX_REQUEST_BYTES = 1 << 20;

    private static final long MAX_POLL_INTERVAL_MS = 200;

    private final Channel channel;
    private final Clock clock;
    private long expiryNanos;
    private boolean hasSentFirstByte;

    ConnectionProbe(Channel channel, Clock clock) {
        this.channel = channel;
        this.clock = clock;
        this.expiryNanos = clock.getMonotonicNanos();
    }

    static boolean canProbe(int requestBytes) {
        return requestBytes <= MAX_REQUEST_BYTES;
    }

    /** Completes {@code result} if the client's socket is open, and otherwise fails it. Without {@code sendsByte}, it detects only a close that has arrived. */
    void startProbe(boolean sendsByte, CompletableFuture<Boolean> result) {
        long startNanos = clock.getMonotonicNanos();
        if (!channel.isActive()) {
            failProbe(result);
        } else if (startNanos - expiryNanos < 0 || !sendsByte) {
            result.complete(true);
        } else {
            hasSentFirstByte = true;
            channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[1])).addListener(write -> {
                if (write.isSuccess()) {
                    schedulePoll(startNanos, 1, result);
                } else {
                    failProbe(result);
                }
            });
        }
    }

    /** Removes the byte that the probe has sent from the response in {@code writer}. */
    void removeSentByte(ResponseWriter writer) {
        if (hasSentFirstByte) {
            hasSentFirstByte = false;
            writer.skipLeadingZero();
        }
    }

    private void schedulePoll(long startNanos, long delayMs, CompletableFuture<Boolean> result) {
        var _ = channel.eventLoop().schedule(() -> pollSocket(startNanos, result), delayMs, TimeUnit.MILLISECONDS);
    }

    private void pollSocket(long startNanos, CompletableFuture<Boolean> result) {
        long nowNanos = clock.getMonotonicNanos();
        Duration elapsed = Duration.ofNanos(nowNanos - startNanos);
        if (!channel.isActive()) {
            failProbe(result);
        } else if (NettyTransport.hasDeliveredOutput(channel, elapsed)) {
            expiryNanos = nowNanos + VALIDITY_NANOS;
            result.complete(true);
        } else {
            schedulePoll(startNanos, Math.clamp(elapsed.toMillis() / 8, 1, MAX_POLL_INTERVAL_MS), result);
        }
    }

    private static void failProbe(CompletableFuture<Boolean> result) {
        result.completeExceptionally(new RequestException(
                Errors.REQUEST_TIMED_OUT, "The client has closed the connection, so the change was not attempted"));
    }
}
