package io.tierlog.server;

import io.tierlog.broker.Broker;
import io.tierlog.broker.LogService;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.common.config.ProcessBudget;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.Worker;
import io.tierlog.coordinator.GroupCoordinator;
import io.tierlog.link.LinkService;
import io.tierlog.server.admin.AlterConfigsHandler;
import io.tierlog.server.admin.AlterPartitionReassignmentsHandler;
import io.tierlog.server.admin.CreatePartitionsHandler;
import io.tierlog.server.admin.CreateTopicsHandler;
import io.tierlog.server.admin.DeleteRecordsHandler;
import io.tierlog.server.admin.DeleteTopicsHandler;
import io.tierlog.server.admin.DescribeConfigsHandler;
import io.tierlog.server.admin.DescribeLogDirsHandler;
import io.tierlog.server.admin.ElectLeadersHandler;
import io.tierlog.server.admin.ListPartitionReassignmentsHandler;
import io.tierlog.server.api.DiskUsage;
import io.tierlog.server.api.ShardMetadata;
import io.tierlog.server.cluster.FindCoordinatorHandler;
import io.tierlog.server.diagnosis.WriteMonitor;
import io.tierlog.server.fetch.ForwardedOffsetsHandler;
import io.tierlog.server.group.CoordinatorLocator;
import io.tierlog.server.group.GroupAccess;
import io.tierlog.server.group.GroupAdminHandlers;
import io.tierlog.server.group.MembershipHandlers;
import io.tierlog.server.group.OffsetHandlers;
import io.tierlog.server.lag.GroupLagMonitor;
import io.tierlog.server.network.KafkaListener;
import io.tierlog.server.network.ListenerSecurity;
import io.tierlog.server.network.RequestProcessor;
import io.tierlog.server.operator.DescriptionOperations;
import io.tierlog.server.operator.ExportOperations;
import io.tierlog.server.operator.OperatorHandler;
import io.tierlog.server.operator.VerificationOperations;
import io.tierlog.server.produce.BatchAppender;
import io.tierlog.server.produce.InitProducerIdHandler;
import io.tierlog.server.transaction.TransactionAdminHandlers;
import io.tierlog.server.transaction.TransactionHandlers;
import java.io.IOException;
import java.util.function.Function;
import org.apache.kafka.common.protocol.ApiKeys;

/** Serves the Kafka protocol on top of a broker: it creates the request handlers of each event loop, and the listener. */
final class KafkaServer {
    private final NodeEnvironment environment;
    private final NodeConfig config;
    private final Broker broker;
    private final GroupCoordinator coordinator;
    private final LinkService links;
    private final GroupLagMonitor lagMonitor;
    private final WriteMonitor writeMonitor;
    private final ClientFrontend frontend;
    private final DiskUsage diskUsage;

    private final Worker administrationWorker;

    /** {@code broker} must be ready. */
    KafkaServer(
            NodeEnvironment environment,
            NodeConfig config,
            ListenerSecurity security,
            Broker broker,
            GroupCoordinator coordinator,
            LinkService links,
            ProcessBudget budget) {
        this.links = links;
        this.environment = environment;
        this.config = config;
        this.broker = broker;
        this.coordinator = coordinator;
        this.lagMonitor = new GroupLagMonitor(environment, broker::getImage, coordinator, broker.getControllerClient());
        this.writeMonitor = new WriteMonitor(
                config.nodeId(), environment.metrics(), broker.getTiering().getTailUploader(), broker::getImage);
        this.frontend = new ClientFrontend(environment, config, security, budget);
        this.administrationWorker = frontend.getAdministrationWorker();
        this.diskUsage = new DiskUsage(environment.disk(), config.dataDirectory(), administrationWorker);
    }

    /** Starts listening on the configured addresses, and the diagnosis of slow writes on {@code monitorLoop}. */
    KafkaListener startListener(EventLoop monitorLoop) throws IOException {
        frontend.recordDenials(broker.getLogServices().getFirst().getEventLoop(), broker.getControllerClient());
        ClientFrontend.RequestQueues queues = frontend.createQueues(this::createBackgroundTable);
        Function<LogService, KafkaListener.Shard> createShard = logService -> createShard(logService, queues);
        KafkaListener listener = frontend.startListener(
                broker.getLogServices().stream().map(createShard).toList(),
                broker.getConnectionLoopServices().stream().map(createShard).toList());
        monitorLoop.execute(() -> writeMonitor.start(monitorLoop, listener::takeLimitedProducers));
        return listener;
    }

    /** Returns the handlers of the requests that readers forward. */
    ApiTable createForwardedTable(EventLoop loop) {
        ShardMetadata metadata = createBackgroundMetadata(loop);
        LogService logService = broker.getLogServices().getFirst();
        ApiTable table = createApiTable(metadata, logService);
        table.registerHandler(ApiKeys.LIST_OFFSETS, new ForwardedOffsetsHandler(metadata, logService));
        return table;
    }

    /** Returns the handlers of an event loop that is not a shard's. */
    private ApiTable createBackgroundTable(EventLoop loop) {
        return createApiTable(
                createBackgroundMetadata(loop), broker.getLogServices().getFirst());
    }

    private ShardMetadata createBackgroundMetadata(EventLoop loop) {
        return new ShardMetadata(
                config.nodeId(), loop, broker::getImage, broker.getControllerClient(), environment.clock());
    }

    ShardMetadata createMetadata(LogService logService) {
        return new ShardMetadata(
                config.nodeId(),
                logService.getEventLoop(),
                logService::getImage,
                broker.getControllerClient(),
                environment.clock());
    }

    DescriptionOperations createDescriptions(ShardMetadata metadata, LogService logService) {
        return new DescriptionOperations(
                metadata,
                logService,
                broker.getControllerClient()::describeControllers,
                broker.getControllerClient()::getReaders,
                broker.getTiering()::getStatus,
                broker.getHealth()::getUnreachableBrokerIds,
                lagMonitor::getLags,
                writeMonitor::getSlowdowns,
                diskUsage,
                environment.metrics(),
                administrationWorker);
    }

    private KafkaListener.Shard createShard(LogService logService, ClientFrontend.RequestQueues queues) {
        ShardMetadata metadata = createMetadata(logService);
        ApiTable table = createApiTable(metadata, logService);
        EventLoop loop = logService.getEventLoop();
        InitProducerIdHandler producerIds = new InitProducerIdHandler(
                metadata, new TransactionHandlers(metadata, coordinator.getTransactions())::initProducer);
        table.registerHandler(ApiKeys.INIT_PRODUCER_ID, producerIds);
        loop.execute(producerIds::allocateSpareBlock);
        RequestProcessor dispatcher = frontend.createDispatcher(
                metadata,
                table,
                createOperatorHandler(metadata, logService),
                new BatchAppender(
                        logService::appendBatch,
                        config.shardCount(),
                        broker.getTiering().getUploadGate(),
                        environment.fatalErrorHandler()),
                queues);
        RequestProcessor redirection = new ClientRedirection(
                dispatcher,
                (session, apiKeyId) -> ClientRedirection.shouldLeaveBroker(
                        broker.getHealth(), environment.random(), session, apiKeyId),
                loop);
        return new KafkaListener.Shard(
                loop,
                new PauseGuard(
                        redirection,
                        broker.getControllerClient(),
                        broker.getHealth()::hasLease,
                        loop,
                        environment.clock()));
    }

    private ApiTable createApiTable(ShardMetadata metadata, LogService logService) {
        ApiTable table = frontend.createApiTable(metadata, logService, config.autoCreateTopics());
        TransactionHandlers transactions = new TransactionHandlers(metadata, coordinator.getTransactions());
        table.registerHandler(ApiKeys.ADD_PARTITIONS_TO_TXN, transactions::addPartitions);
        table.registerHandler(ApiKeys.ADD_OFFSETS_TO_TXN, transactions::addOffsets);
        table.registerHandler(ApiKeys.END_TXN, transactions::endTransaction);
        registerHandlers(table, metadata, logService);
        return table;
    }

    private OperatorHandler createOperatorHandler(ShardMetadata metadata, LogService logService) {
        return new OperatorHandler(
                metadata,
                new ExportOperations(metadata, broker.getRetainedCopies(), environment.disk(), administrationWorker),
                logService,
                createDescriptions(metadata, logService),
                new VerificationOperations(
                        metadata,
                        broker.getTiering().getVerifier(),
                        broker.getTiering().getTailUploader()),
                links,
                administrationWorker);
    }

    private void registerHandlers(ApiTable table, ShardMetadata metadata, LogService logService) {
        registerGroupHandlers(table, metadata, new GroupAccess(coordinator));
        frontend.registerSecurityHandlers(table, metadata);
        TransactionAdminHandlers transactions =
                new TransactionAdminHandlers(metadata, logService, coordinator.getTransactions(), administrationWorker);
        table.registerHandler(ApiKeys.LIST_TRANSACTIONS, transactions::listTransactions);
        table.registerHandler(ApiKeys.DESCRIBE_TRANSACTIONS, transactions::describeTransactions);
        table.registerHandler(ApiKeys.DESCRIBE_PRODUCERS, transactions::describeProducers);
        table.registerHandler(ApiKeys.WRITE_TXN_MARKERS, transactions::abortTransactions);

        AlterConfigsHandler alterConfigs = new AlterConfigsHandler(metadata);
        table.registerHandler(ApiKeys.CREATE_TOPICS, new CreateTopicsHandler(metadata));
        table.registerHandler(ApiKeys.DELETE_TOPICS, new DeleteTopicsHandler(metadata));
        table.registerHandler(ApiKeys.CREATE_PARTITIONS, new CreatePartitionsHandler(metadata));
        table.registerHandler(ApiKeys.DESCRIBE_CONFIGS, new DescribeConfigsHandler(metadata, config));
        table.registerHandler(ApiKeys.INCREMENTAL_ALTER_CONFIGS, alterConfigs::handleIncrementalRequest);
        table.registerHandler(ApiKeys.ALTER_CONFIGS, alterConfigs::handleReplacingRequest);
        table.registerHandler(ApiKeys.DELETE_RECORDS, new DeleteRecordsHandler(metadata, logService));
        table.registerHandler(ApiKeys.ELECT_LEADERS, new ElectLeadersHandler(metadata));
        table.registerHandler(ApiKeys.ALTER_PARTITION_REASSIGNMENTS, new AlterPartitionReassignmentsHandler(metadata));
        table.registerHandler(ApiKeys.LIST_PARTITION_REASSIGNMENTS, new ListPartitionReassignmentsHandler(metadata));
        table.registerHandler(ApiKeys.DESCRIBE_LOG_DIRS, new DescribeLogDirsHandler(metadata, logService, diskUsage));
    }

    private void registerGroupHandlers(ApiTable table, ShardMetadata metadata, GroupAccess access) {
        table.registerHandler(ApiKeys.FIND_COORDINATOR, new FindCoordinatorHandler(new CoordinatorLocator(metadata)));

        MembershipHandlers membership = new MembershipHandlers(access);
        table.registerHandler(ApiKeys.JOIN_GROUP, membership::joinGroup);
        table.registerHandler(ApiKeys.SYNC_GROUP, membership::syncGroup);
        table.registerHandler(ApiKeys.HEARTBEAT, membership::handleHeartbeat);
        table.registerHandler(ApiKeys.LEAVE_GROUP, membership::leaveGroup);
        table.registerHandler(ApiKeys.CONSUMER_GROUP_HEARTBEAT, membership::handleConsumerHeartbeat);

        OffsetHandlers offsets = new OffsetHandlers(metadata, access);
        table.registerHandler(ApiKeys.OFFSET_COMMIT, offsets::commitOffsets);
        table.registerHandler(ApiKeys.TXN_OFFSET_COMMIT, offsets::stageOffsets);
        table.registerHandler(ApiKeys.OFFSET_FETCH, offsets::fetchOffsets);
        table.registerHandler(ApiKeys.OFFSET_DELETE, offsets::deleteOffsets);

        GroupAdminHandlers administration = new GroupAdminHandlers(access);
        table.registerHandler(ApiKeys.LIST_GROUPS, administration::listGroups);
        table.registerHandler(ApiKeys.DESCRIBE_GROUPS, administration::describeGroups);
        table.registerHandler(ApiKeys.CONSUMER_GROUP_DESCRIBE, administration::describeConsumerGroups);
        table.registerHandler(ApiKeys.DELETE_GROUPS, administration::deleteGroups);
    }
}
