package io.tierlog.runtime.system;

import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Bounds the number, the lifetime and the log output of the channels that have not finished their handshake. Thread-safe. */
final class PendingChannels {
    static final int DEFAULT_MAX_COUNT = 1024;

    private static final Logger LOG = LoggerFactory.getLogger(PendingChannels.class);
    private static final long TIMEOUT_SECONDS = 10;
    private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final LinkedHashSet<Channel> channels = new LinkedHashSet<>();
    private final int maxCount;
    private long nextLogNanos = System.nanoTime();

    PendingChannels(int maxCount) {
        this.maxCount = maxCount;
    }

    /** At the limit it closes the oldest channel, so that silent peers cannot keep a node from connecting. */
    void addChannel(Channel channel) {
        Channel evicted;
        synchronized (this) {
            channels.add(channel);
            evicted = channels.size() > maxCount ? channels.removeFirst() : null;
        }
        if (evicted != null) {
            evicted.close();
        }
        channel.closeFuture().addListener(_ -> removeChannel(channel));
        channel.eventLoop()
                .schedule(
                        () -> {
                            if (removeChannel(channel)) {
                                channel.close();
                            }
                        },
                        TIMEOUT_SECONDS,
                        TimeUnit.SECONDS);
    }

    /** Ends the limits for a channel, and returns whether they still applied. */
    synchronized boolean removeChannel(Channel channel) {
        return channels.remove(channel);
    }

    synchronized void reportFailure(Channel channel, String reason) {
        if (System.nanoTime() - nextLogNanos >= 0) {
            nextLogNanos = System.nanoTime() + LOG_INTERVAL_NANOS;
            LOG.warn(
                    "Closing the connection between {} and peer={}: {}",
                    channel.localAddress(),
                    channel.remoteAddress(),
                    reason);
        }
    }
}
