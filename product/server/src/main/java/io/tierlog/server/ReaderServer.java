package io.tierlog.server;

import io.tierlog.broker.control.ReaderClient;
import io.tierlog.broker.reader.ReaderNode;
import io.tierlog.broker.reader.ReaderShard;
import io.tierlog.common.RequestException;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.common.config.ProcessBudget;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.server.admin.DescribeConfigsHandler;
import io.tierlog.server.api.ShardMetadata;
import io.tierlog.server.cluster.FindCoordinatorHandler;
import io.tierlog.server.fetch.ListOffsetsHandler;
import io.tierlog.server.group.CoordinatorLocator;
import io.tierlog.server.group.ForwardedRequest;
import io.tierlog.server.group.GroupForwarder;
import io.tierlog.server.network.KafkaListener;
import io.tierlog.server.network.ListenerSecurity;
import io.tierlog.server.network.RequestProcessor;
import io.tierlog.server.operator.ClusterDescriptions;
import io.tierlog.server.operator.OperatorRequest;
import io.tierlog.server.produce.BatchAppender;
import io.tierlog.server.produce.InitProducerIdHandler;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** Serves the Kafka protocol on top of a reader. Every change of a topic is refused. */
final class ReaderServer {
    /** They are advertised so that the client gets the reason instead of an unsupported version. */
    private static final List<ApiKeys> CHANGE_KEYS = List.of(
            ApiKeys.CREATE_TOPICS,
            ApiKeys.DELETE_TOPICS,
            ApiKeys.CREATE_PARTITIONS,
            ApiKeys.ALTER_CONFIGS,
            ApiKeys.INCREMENTAL_ALTER_CONFIGS,
            ApiKeys.DELETE_RECORDS);

    private final NodeEnvironment environment;
    private final NodeConfig config;
    private final ReaderNode reader;
    private final ClientFrontend frontend;

    ReaderServer(
            NodeEnvironment environment,
            NodeConfig config,
            ListenerSecurity security,
            ReaderNode reader,
            ProcessBudget budget) {
        this.environment = environment;
        this.config = config;
        this.reader = reader;
        this.frontend = new ClientFrontend(environment, config, security, budget);
    }

    /** Starts listening. Until the reader has its lease, and whenever that has ended, each request closes its connection. */
    KafkaListener startListener() throws IOException {
        ReaderShard firstShard = reader.getShards().getFirst();
        frontend.recordDenials(firstShard.getEventLoop(), reader.getMetadataSource());
        ClientFrontend.RequestQueues queues = frontend.createQueues(loop ->
                createApiTable(createMetadata(loop, () -> reader.getView().clientImage()), firstShard));
        return frontend.startListener(
                reader.getShards().stream()
                        .map(shard -> createShard(shard, queues))
                        .toList(),
                List.of());
    }

    private KafkaListener.Shard createShard(ReaderShard shard, ClientFrontend.RequestQueues queues) {
        EventLoop loop = shard.getEventLoop();
        ShardMetadata metadata = createMetadata(loop, shard::getImage);
        ShardMetadata clusterMetadata = createClusterMetadata(loop);
        BatchAppender.Target refuseBatch = (_, _, records, _, _, _, callback) -> {
            records.release();
            callback.onFailed(createRefusal());
            return CompletableFuture.completedFuture(null);
        };
        RequestProcessor dispatcher = frontend.createDispatcher(
                metadata,
                createApiTable(metadata, shard),
                (_, _, request) -> handleOperatorRequest(clusterMetadata, request),
                new BatchAppender(refuseBatch, 1, /* uploadGate= */ null, environment.fatalErrorHandler()),
                queues);
        return new KafkaListener.Shard(loop, new ClientRedirection(dispatcher, (_, _) -> !shard.hasLease(), loop));
    }

    private ApiTable createApiTable(ShardMetadata metadata, ReaderShard shard) {
        ApiTable table = frontend.createApiTable(metadata, shard, false);
        ShardMetadata clusterMetadata = createClusterMetadata(metadata.getEventLoop());
        table.registerHandler(ApiKeys.DESCRIBE_CONFIGS, new DescribeConfigsHandler(clusterMetadata, config));
        // A producer gets its id, because only the refusal of its write can carry a message.
        table.registerHandler(
                ApiKeys.INIT_PRODUCER_ID,
                new InitProducerIdHandler(metadata, (_, _) -> CompletableFuture.failedFuture(createRefusal())));
        CHANGE_KEYS.forEach(
                apiKey -> table.registerHandler(apiKey, (_, _) -> CompletableFuture.failedFuture(createRefusal())));
        if (config.bucketMetadata() == null) {
            registerForwarding(table, metadata, clusterMetadata, shard);
        } else {
            frontend.registerSecurityHandlers(table, metadata);
            registerGroupRefusals(table, metadata);
        }
        return table;
    }

    /** OffsetFetch is refused too: a job that has offsets on the brokers would otherwise reset its position, and skip records. */
    private void registerGroupRefusals(ApiTable table, ShardMetadata metadata) {
        table.registerHandler(
                ApiKeys.FIND_COORDINATOR,
                new FindCoordinatorHandler(_ -> CompletableFuture.completedFuture(getOwnNode(metadata.getImage()))));
        RequestException refusal =
                createBucketRefusal("has no consumer groups; assign the partitions, and set their positions");
        ForwardedRequest.API_KEYS.forEach(
                apiKey -> table.registerHandler(apiKey, (_, _) -> CompletableFuture.failedFuture(refusal)));
        // The library's error response would omit the message.
        table.registerHandler(
                ApiKeys.CONSUMER_GROUP_HEARTBEAT,
                (_, _) -> CompletableFuture.completedFuture(new ConsumerGroupHeartbeatResponseData()
                        .setErrorCode(refusal.getError().code())
                        .setErrorMessage(refusal.getMessage())));
    }

    /** Group requests, and the questions about records that are not uploaded, go to the brokers. */
    private void registerForwarding(
            ApiTable table, ShardMetadata metadata, ShardMetadata clusterMetadata, ReaderShard shard) {
        CoordinatorLocator locator = new CoordinatorLocator(clusterMetadata);
        table.registerHandler(
                ApiKeys.FIND_COORDINATOR,
                new FindCoordinatorHandler(
                        groupId -> locator.findCoordinator(groupId).thenApply(_ -> getOwnNode(metadata.getImage()))));
        GroupForwarder forwarder = new GroupForwarder(clusterMetadata, environment.network(), environment.clock());
        ForwardedRequest.API_KEYS.forEach(apiKey -> table.registerHandler(apiKey, forwarder));
        table.registerHandler(
                ApiKeys.LIST_OFFSETS,
                new ReaderOffsetsHandler(new ListOffsetsHandler(metadata, shard), clusterMetadata, forwarder));
        table.registerHandler(
                ApiKeys.FETCH,
                frontend.createFetchHandler(metadata, shard, new ReaderPositionCheck(clusterMetadata, forwarder)));
    }

    /** A reader names itself as the coordinator of every group. */
    private BrokerRegistration getOwnNode(MetadataImage clientImage) {
        BrokerRegistration node = clientImage.getBroker(reader.getNodeId());
        if (node == null) {
            throw new RequestException(
                    Errors.COORDINATOR_NOT_AVAILABLE, "The active controller does not list this reader yet");
        }
        return node;
    }

    private CompletableFuture<?> handleOperatorRequest(ShardMetadata clusterMetadata, OperatorRequest<?> request) {
        if (!(reader.getMetadataSource() instanceof ReaderClient controllers)) {
            return CompletableFuture.failedFuture(createBucketRefusal(
                    "has no connection to the cluster; 'tierlog standby status' describes its bucket"));
        }
        return request instanceof OperatorRequest.DescribeCluster
                ? ClusterDescriptions.describeCluster(
                        clusterMetadata,
                        controllers::describeControllers,
                        () -> reader.getView().readers(),
                        frontend.getAdministrationWorker())
                : CompletableFuture.failedFuture(createRefusal());
    }

    private ShardMetadata createClusterMetadata(EventLoop loop) {
        return createMetadata(loop, () -> reader.getView().clusterImage());
    }

    private ShardMetadata createMetadata(EventLoop loop, Supplier<MetadataImage> imageSupplier) {
        return new ShardMetadata(
                reader.getNodeId(), loop, imageSupplier, reader.getMetadataSource(), environment.clock());
    }

    private RequestException createBucketRefusal(String reason) {
        return new RequestException(
                Errors.POLICY_VIOLATION,
                "The reader at %s has metadata.source=bucket and %s".formatted(config.advertisedAddress(), reason));
    }

    private RequestException createRefusal() {
        return new RequestException(
                Errors.POLICY_VIOLATION,
                "The node at %s has role=reader and only serves consumers; use the bootstrap address of the brokers"
                        .formatted(config.advertisedAddress()));
    }
}
