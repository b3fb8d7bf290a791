package io.tierlog.server.workaround;

import io.tierlog.common.io.Timer;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.network.ClientConnection;
import java.time.Duration;

/**
 * Closes a librdkafka producer's connection to its transaction coordinator if no request follows AddOffsetsToTxn. When its cached
 * group coordinator has left the metadata, librdkafka looks for another only when one of its connections changes its state.
 * AddPartitionsToTxn does not count: librdkafka sends it in the background, also while it waits.
 */
public record OffsetsWatchdog(Timer timer) implements ClientConnection.ShardState {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    public static void startTimer(RequestContext context) {
        ClientConnection connection = context.connection();
        cancelTimer(context);
        if (connection.getSession().isLibrdkafka() && !connection.isClosed() && connection.getShardState() == null) {
            connection.replaceShardState(new OffsetsWatchdog(context.loop().schedule(TIMEOUT, connection::close)));
        }
    }

    public static void cancelTimer(RequestContext context) {
        if (context.connection().getShardState() instanceof OffsetsWatchdog) {
            context.connection().replaceShardState(null);
        }
    }

    @Override
    public void close() {
        timer.cancel();
    }
}
