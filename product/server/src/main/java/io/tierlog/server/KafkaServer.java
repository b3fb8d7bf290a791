package io.tierlog.server;

import io.tierlog.broker.LogService;
import io.tierlog.broker.group.OffsetsTopicAccess;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.common.config.ProcessBudget;
import io.tierlog.common.io.EventLoop;
import io.tierlog.coordinator.CoordinatorConfig;
import io.tierlog.coordinator.GroupCoordinator;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.server.api.BrokerServices;
import io.tierlog.server.api.ShardServices;
import io.tierlog.server.network.KafkaListener;
import io.tierlog.server.network.ListenerConfig;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** Serves the Kafka protocol on top of the log services of a broker. */
public final class KafkaServer {
    /** Queued frames are part of the reserve of {@link ProcessBudget.Heap}. */
    private static final int QUEUE_HEAP_DIVISOR = 16;

    private KafkaServer() {}

    /** Starts listening on the configured address; both lists are in shard order. */
    public static KafkaListener startListener(
            BrokerServices broker,
            List<LogService> logServices,
            List<LogService> connectionLoopServices,
            Supplier<MetadataImage> latestImage,
            CoordinatorConfig coordinatorConfig,
            ListenerConfig config)
            throws IOException {
        GroupCoordinator coordinator = OffsetsTopicAccess.startCoordinator(
                broker.environment(), coordinatorConfig, broker.config().nodeId(), logServices, broker.controller());
        Function<String, BackgroundRequests> createQueue = name -> {
            EventLoop loop = broker.environment().threads().createEventLoop(name);
            return new BackgroundRequests(
                    loop,
                    new ApiTable(new ShardServices(broker, logServices.getFirst(), loop, latestImage), coordinator),
                    broker.environment().allocator(),
                    Runtime.getRuntime().maxMemory() / QUEUE_HEAP_DIVISOR);
        };
        BackgroundRequests largeRequests = createQueue.apply("large-requests");
        BackgroundRequests scanningRequests = createQueue.apply("scanning-requests");
        Function<List<LogService>, List<KafkaListener.Shard>> createShards = services -> services.stream()
                .map(logService -> new KafkaListener.Shard(
                        logService.getEventLoop(),
                        new RequestDispatcher(
                                new ShardServices(broker, logService), coordinator, largeRequests, scanningRequests)))
                .toList();
        NodeConfig.External external = broker.config().external();
        return KafkaListener.start(
                broker.environment(),
                config,
                broker.security().listener(),
                broker.config().listenAddress(),
                external == null ? null : external.listenAddress(),
                createShards.apply(logServices),
                createShards.apply(connectionLoopServices));
    }
}
