package io.tierlog.benchmark.load;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** One idempotent producer, with its own connection, for each key. A few event loops run all of them. */
final class FleetProducers implements Producers {
    private static final int MIN_CONNECTIONS_PER_SHARD = 200;

    private final EventLoopGroup eventLoops;
    private final List<FleetShard> shards = new ArrayList<>();
    private final Thread metadataThread;

    FleetProducers(LoadContext context, int[] ownedKeys) {
        Map<String, Object> properties = context.config.getClientProperties();
        FleetSecurity security = new FleetSecurity(properties);
        int requestTimeoutMs = Integer.parseInt(String.valueOf(properties.getOrDefault("request.timeout.ms", 30_000))
                .strip());
        long metadataMaxAgeMs = Long.parseLong(String.valueOf(properties.getOrDefault("metadata.max.age.ms", 300_000))
                .strip());
        LeaderTable leaders =
                new LeaderTable(context.config.getBootstrapServers(), context.config.getTopic(), security);
        metadataThread =
                context.violations.startThread("fleet-metadata", () -> leaders.runRefreshLoop(metadataMaxAgeMs));

        int shardCount = Math.clamp(
                ownedKeys.length / MIN_CONNECTIONS_PER_SHARD,
                1,
                Math.max(1, Runtime.getRuntime().availableProcessors() * 3 / 4));
        // The timers of the NIO transport have a resolution of 1 ms, which adds to the scheduling lag.
        eventLoops = new MultiThreadIoEventLoopGroup(
                shardCount,
                new DefaultThreadFactory("fleet", true),
                Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
        for (int index = 0; index < Math.min(shardCount, ownedKeys.length); index++) {
            int[] keyIndexes = IntStream.iterate(
                            index, position -> position < ownedKeys.length, position -> position + shardCount)
                    .map(position -> ownedKeys[position])
                    .toArray();
            Bootstrap bootstrap = new Bootstrap()
                    .group(eventLoops.next())
                    .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
                    .option(ChannelOption.TCP_NODELAY, true);
            FleetShard shard = new FleetShard(context, leaders, security, bootstrap, requestTimeoutMs, keyIndexes);
            shards.add(shard);
            shard.startTimers();
        }
    }

    @Override
    public boolean isReady() {
        return shards.stream().allMatch(FleetShard::isReady);
    }

    @Override
    public double getBatchSizeRatio() {
        return shards.stream()
                .mapToDouble(FleetShard::getBatchSizeRatio)
                .average()
                .orElse(1);
    }

    @Override
    public void close() {
        metadataThread.interrupt();
        eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
