package io.tierlog.server.network;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.tierlog.runtime.system.NettyTransport;
import java.time.Duration;

/**
 * Counts the sweeps of a shard during which one connection has moved no byte. Sweeps replace a clock, so that a local
 * pause does not count toward a client's timeouts. Owned by the connection's shard.
 */
final class ConnectionProgress {
    private final Channel channel;
    private long sweepCount;
    private int sweepsWithoutProgress;
    private long lastPendingBytes;

    ConnectionProgress(Channel channel) {
        this.channel = channel;
    }

    void recordProgress() {
        sweepsWithoutProgress = 0;
    }

    long getSweepCount() {
        return sweepCount;
    }

    /** Counts one sweep, and returns the number of consecutive sweeps without progress. */
    int countSweep(Duration sweepInterval, boolean hasUnwrittenBytes, boolean waitsForServer) {
        sweepCount++;
        // A wait for the server does not prevent the client from reading its responses.
        if (hasUnwrittenBytes ? hasOutputProgress(sweepInterval) : waitsForServer) {
            sweepsWithoutProgress = 0;
        }
        return sweepsWithoutProgress++;
    }

    private boolean hasOutputProgress(Duration sweepInterval) {
        ChannelOutboundBuffer output = channel.unsafe().outboundBuffer();
        long pendingBytes = output == null ? 0 : output.totalPendingWriteBytes() - output.currentProgress();
        boolean hasWritten = pendingBytes != lastPendingBytes;
        lastPendingBytes = pendingBytes;
        return hasWritten || NettyTransport.hasSentRecently(channel, sweepInterval.multipliedBy(2));
    }
}
