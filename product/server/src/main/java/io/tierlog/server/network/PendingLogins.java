package io.tierlog.server.network;

import io.netty.channel.Channel;
import io.tierlog.common.io.Clock;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Bounds the number and the lifetime of an event loop's channels that have not finished their TLS handshake or their
 * login. At the limit, a new channel replaces one that has been silent for a quarter of the timeout, or that has used
 * half of it. Closing others could keep every login of a reconnecting fleet on slow links from finishing. Owned by the
 * event loop.
 */
final class PendingLogins {
    private final int maxCount;
    private final long timeoutNanos;
    private final Clock clock;

    /** Both maps are in ascending order of their values. */
    private final LinkedHashMap<Channel, Long> startNanos = new LinkedHashMap<>();

    private final LinkedHashMap<Channel, Long> lastInputNanos = new LinkedHashMap<>();

    PendingLogins(ListenerSecurity security, Clock clock) {
        this.maxCount = security.maxUnauthenticatedConnections();
        this.timeoutNanos = security.authenticationTimeout().toNanos();
        this.clock = clock;
    }

    /** Returns false if the channel must be refused. */
    boolean addChannel(Channel channel) {
        long nowNanos = clock.getMonotonicNanos();
        if (startNanos.size() >= maxCount
                && !closeFirst(lastInputNanos, nowNanos - timeoutNanos / 4)
                && !closeFirst(startNanos, nowNanos - timeoutNanos / 2)) {
            return false;
        }
        startNanos.put(channel, nowNanos);
        lastInputNanos.put(channel, nowNanos);
        return true;
    }

    void recordProgress(Channel channel) {
        if (lastInputNanos.containsKey(channel)) {
            lastInputNanos.putLast(channel, clock.getMonotonicNanos());
        }
    }

    void removeChannel(Channel channel) {
        startNanos.remove(channel);
        lastInputNanos.remove(channel);
    }

    void closeExpiredChannels() {
        long deadlineNanos = clock.getMonotonicNanos() - timeoutNanos;
        while (closeFirst(startNanos, deadlineNanos)) {
            // Each call closes one channel.
        }
    }

    void closeAllChannels() {
        List.copyOf(startNanos.keySet()).forEach(Channel::close);
    }

    private boolean closeFirst(SequencedMap<Channel, Long> timesByChannel, long deadlineNanos) {
        Map.Entry<Channel, Long> first = timesByChannel.firstEntry();
        if (first == null || first.getValue() - deadlineNanos > 0) {
            return false;
        }
        removeChannel(first.getKey());
        first.getKey().close();
        return true;
    }
}
