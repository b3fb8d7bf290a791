package io.tierlog.server;

import io.tierlog.broker.Broker;
import io.tierlog.broker.LogService;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.common.config.ProcessBudget;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.Threads;
import io.tierlog.common.io.Worker;
import io.tierlog.coordinator.GroupCoordinator;
import io.tierlog.metadata.access.AccessPolicy;
import io.tierlog.metadata.access.Requester;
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
import io.tierlog.server.cluster.DescribeClusterHandler;
import io.tierlog.server.cluster.DescribeTopicPartitionsHandler;
import io.tierlog.server.cluster.FindCoordinatorHandler;
import io.tierlog.server.cluster.MetadataHandler;
import io.tierlog.server.fetch.FetchHandler;
import io.tierlog.server.fetch.ListOffsetsHandler;
import io.tierlog.server.fetch.OffsetForLeaderEpochHandler;
import io.tierlog.server.group.CoordinatorLocator;
import io.tierlog.server.group.GroupAccess;
import io.tierlog.server.group.GroupAdminHandlers;
import io.tierlog.server.group.MembershipHandlers;
import io.tierlog.server.group.OffsetHandlers;
import io.tierlog.server.lag.GroupLagMonitor;
import io.tierlog.server.network.KafkaListener;
import io.tierlog.server.network.ListenerConfig;
import io.tierlog.server.network.ListenerSecurity;
import io.tierlog.server.operator.DescriptionOperations;
import io.tierlog.server.operator.ExportOperations;
import io.tierlog.server.operator.OperatorHandler;
import io.tierlog.server.operator.VerificationOperations;
import io.tierlog.server.produce.BatchAppender;
import io.tierlog.server.security.AclHandlers;
import io.tierlog.server.security.CredentialHandlers;
import io.tierlog.server.security.DenialRecorder;
import io.tierlog.server.security.QuotaHandlers;
import io.tierlog.server.security.SaslHandlers;
import io.tierlog.server.session.ClientQuotas;
import io.tierlog.server.transaction.TransactionAdminHandlers;
import io.tierlog.server.transaction.TransactionHandlers;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.apache.kafka.common.protocol.ApiKeys;

/** Serves the Kafka protocol on top of a broker: it creates the request handlers of each event loop, and the listener. */
final class KafkaServer {
    /** Queued frames are part of the reserve of {@link ProcessBudget.Heap}. */
    private static final int QUEUE_HEAP_DIVISOR = 16;

    private final NodeEnvironment environment;
    private final NodeConfig config;
    private final ListenerSecurity security;
    private final Broker broker;
    private final GroupCoordinator coordinator;
    private final GroupLagMonitor lagMonitor;
    private final ClientQuotas quotas;
    private final DiskUsage diskUsage;
    private final LongAdder failedLogins;

    /** Runs the blocking calls and the long computations of administrative requests. */
    private final Worker administrationWorker;

    /** Checks PLAIN passwords, which takes milliseconds each. */
    private final Worker passwordWorker;

    /** {@code broker} must be ready. */
    KafkaServer(
            NodeEnvironment environment,
            NodeConfig config,
            ListenerSecurity security,
            Broker broker,
            GroupCoordinator coordinator) {
        this.environment = environment;
        this.config = config;
        this.security = security;
        this.broker = broker;
        this.coordinator = coordinator;
        this.lagMonitor =
                new GroupLagMonitor(environment, broker.getLogServices().getFirst(), coordinator);
        this.quotas = new ClientQuotas(environment.clock(), environment.metrics());
        this.failedLogins =
                environment.metrics().createCounter("client_authentication_failures_total", "SASL logins that failed");
        this.administrationWorker =
                environment.threads().createWorker("administration", 1, Threads.Priority.BACKGROUND);
        this.passwordWorker = environment.threads().createWorker("password", 2, Threads.Priority.BACKGROUND);
        this.diskUsage = new DiskUsage(environment.disk(), config.dataDirectory(), administrationWorker);
    }

    /** Starts listening on the configured addresses. */
    KafkaListener startListener(ProcessBudget budget) throws IOException {
        AccessPolicy policy = security.policy();
        if (policy != null) {
            DenialRecorder recorder = new DenialRecorder(
                    broker.getLogServices().getFirst().getEventLoop(),
                    broker.getControllerClient(),
                    Requester.createForNode(config.advertisedHost()));
            policy.setDenialListener(recorder::recordDenial);
        }
        BackgroundRequests largeRequests = createQueue("large-requests");
        BackgroundRequests scanningRequests = createQueue("scanning-requests");
        Function<LogService, KafkaListener.Shard> createShard =
                logService -> createShard(logService, largeRequests, scanningRequests);
        List<KafkaListener.Shard> shards =
                broker.getLogServices().stream().map(createShard).toList();
        List<KafkaListener.Shard> connectionLoops =
                broker.getConnectionLoopServices().stream().map(createShard).toList();
        NodeConfig.External external = config.external();
        return KafkaListener.start(
                environment,
                ListenerConfig.createDefault(shards.size() + connectionLoops.size(), budget),
                security,
                config.listenAddress(),
                external == null ? null : external.listenAddress(),
                shards,
                connectionLoops);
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
                broker.getTiering()::getStatus,
                broker.getHealth()::getUnreachableBrokerIds,
                lagMonitor::getLags,
                diskUsage,
                environment.metrics(),
                administrationWorker);
    }

    private KafkaListener.Shard createShard(
            LogService logService, BackgroundRequests largeRequests, BackgroundRequests scanningRequests) {
        ShardMetadata metadata = createMetadata(logService);
        RequestDispatcher dispatcher = new RequestDispatcher(
                metadata,
                createApiTable(metadata, logService),
                createOperatorHandler(metadata, logService),
                new BatchAppender(logService, config.shardCount(), environment.fatalErrorHandler()),
                quotas,
                largeRequests,
                scanningRequests);
        EventLoop loop = logService.getEventLoop();
        return new KafkaListener.Shard(
                loop, new ClientRedirection(dispatcher, broker.getHealth(), environment.random(), loop));
    }

    /** The queue has an event loop of its own, on which no record is written or fetched. */
    private BackgroundRequests createQueue(String name) {
        EventLoop loop = environment.threads().createEventLoop(name);
        ShardMetadata metadata = new ShardMetadata(
                config.nodeId(), loop, broker::getImage, broker.getControllerClient(), environment.clock());
        return new BackgroundRequests(
                loop,
                createApiTable(metadata, broker.getLogServices().getFirst()),
                environment.allocator(),
                Runtime.getRuntime().maxMemory() / QUEUE_HEAP_DIVISOR);
    }

    private ApiTable createApiTable(ShardMetadata metadata, LogService logService) {
        ApiTable table = new ApiTable(
                metadata,
                new TransactionHandlers(metadata, coordinator.getTransactions()),
                new SaslHandlers(metadata, security, passwordWorker, failedLogins, environment.clock()),
                security.policy() != null);
        registerHandlers(table, metadata, logService);
        return table;
    }

    private OperatorHandler createOperatorHandler(ShardMetadata metadata, LogService logService) {
        return new OperatorHandler(
                metadata,
                new ExportOperations(metadata, broker.getRetainedCopies(), environment.disk(), administrationWorker),
                logService,
                createDescriptions(metadata, logService),
                new VerificationOperations(metadata, broker.getTiering().getVerifier()),
                administrationWorker,
                security.policy() != null);
    }

    private void registerHandlers(ApiTable table, ShardMetadata metadata, LogService logService) {
        table.registerHandler(ApiKeys.METADATA, new MetadataHandler(metadata, config.autoCreateTopics()));
        table.registerHandler(ApiKeys.DESCRIBE_CLUSTER, new DescribeClusterHandler(metadata));
        table.registerHandler(ApiKeys.DESCRIBE_TOPIC_PARTITIONS, new DescribeTopicPartitionsHandler(metadata));
        registerGroupHandlers(table, metadata, new GroupAccess(coordinator));
        registerSecurityHandlers(table, metadata);
        TransactionAdminHandlers transactions =
                new TransactionAdminHandlers(metadata, logService, coordinator.getTransactions(), administrationWorker);
        table.registerHandler(ApiKeys.LIST_TRANSACTIONS, transactions::listTransactions);
        table.registerHandler(ApiKeys.DESCRIBE_TRANSACTIONS, transactions::describeTransactions);
        table.registerHandler(ApiKeys.DESCRIBE_PRODUCERS, transactions::describeProducers);
        table.registerHandler(ApiKeys.WRITE_TXN_MARKERS, transactions::abortTransactions);

        table.registerHandler(ApiKeys.FETCH, new FetchHandler(metadata, logService, quotas));
        table.registerHandler(ApiKeys.LIST_OFFSETS, new ListOffsetsHandler(metadata, logService));
        table.registerHandler(ApiKeys.OFFSET_FOR_LEADER_EPOCH, new OffsetForLeaderEpochHandler(metadata, logService));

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

    private void registerSecurityHandlers(ApiTable table, ShardMetadata metadata) {

        CredentialHandlers credentials = new CredentialHandlers(metadata);
        table.registerHandler(ApiKeys.DESCRIBE_USER_SCRAM_CREDENTIALS, credentials::describeCredentials);
        table.registerHandler(ApiKeys.ALTER_USER_SCRAM_CREDENTIALS, credentials::alterCredentials);
        AclHandlers acls = new AclHandlers(metadata, security.policy());
        table.registerHandler(ApiKeys.DESCRIBE_ACLS, acls::describeAcls);
        table.registerHandler(ApiKeys.CREATE_ACLS, acls::createAcls);
        table.registerHandler(ApiKeys.DELETE_ACLS, acls::deleteAcls);
        QuotaHandlers quotaHandlers = new QuotaHandlers(metadata);
        table.registerHandler(ApiKeys.DESCRIBE_CLIENT_QUOTAS, quotaHandlers::describeQuotas);
        table.registerHandler(ApiKeys.ALTER_CLIENT_QUOTAS, quotaHandlers::alterQuotas);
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
