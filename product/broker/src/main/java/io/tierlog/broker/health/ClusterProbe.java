package io.tierlog.broker.health;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierlog.common.io.Connection;
import io.tierlog.common.io.ConnectionHandler;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Network;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.replication.ShardReplication;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Asks the service of {@link PeerProbe} whether its broker serves a cluster. A request holds the cluster id, and a response one
 * boolean. A broker that has not registered since its start serves none.
 */
public final class ClusterProbe {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private ClusterProbe() {}

    /** Completes with false if the address of {@code broker} does not answer. Callable from any thread. */
    public static CompletableFuture<Boolean> probeBroker(
            Network network, EventLoop loop, BrokerRegistration broker, UUID clusterId) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        ConnectionHandler handler = new ConnectionHandler() {
            @Override
            public void onFrame(ByteBuf response) {
                result.complete(response.readableBytes() == 1 && response.readBoolean());
            }

            @Override
            public void onClosed() {
                result.complete(false);
            }
        };
        loop.execute(() -> {
            Connection connection = network.connect(
                    broker.replicationAddress(), ShardReplication.countServices(broker.shardCount()), loop, handler);
            connection.send(encodeRequest(clusterId));
            loop.schedule(TIMEOUT, () -> {
                connection.close();
                result.complete(false);
            });
        });
        return result;
    }

    static void answerRequest(Connection connection, ByteBuf request, @Nullable UUID servedClusterId) {
        connection.send(
                Unpooled.copyBoolean(servedClusterId != null && request.equals(encodeRequest(servedClusterId))));
    }

    private static ByteBuf encodeRequest(UUID clusterId) {
        return Unpooled.copyLong(clusterId.getMostSignificantBits(), clusterId.getLeastSignificantBits());
    }
}
