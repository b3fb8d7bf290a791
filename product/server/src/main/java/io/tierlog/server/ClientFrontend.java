package io.tierlog.server;

import io.tierlog.broker.fetch.ReadService;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.common.config.ProcessBudget;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.io.Threads;
import io.tierlog.common.io.Worker;
import io.tierlog.metadata.access.AccessPolicy;
import io.tierlog.metadata.access.Requester;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.server.api.ShardMetadata;
import io.tierlog.server.cluster.DescribeClusterHandler;
import io.tierlog.server.cluster.DescribeTopicPartitionsHandler;
import io.tierlog.server.cluster.MetadataHandler;
import io.tierlog.server.fetch.FetchHandler;
import io.tierlog.server.fetch.FetchSessionBudget;
import io.tierlog.server.fetch.ListOffsetsHandler;
import io.tierlog.server.fetch.OffsetForLeaderEpochHandler;
import io.tierlog.server.fetch.PositionCheck;
import io.tierlog.server.network.KafkaListener;
import io.tierlog.server.network.ListenerConfig;
import io.tierlog.server.network.ListenerSecurity;
import io.tierlog.server.network.RequestProcessor;
import io.tierlog.server.operator.OperatorDispatcher;
import io.tierlog.server.produce.BatchAppender;
import io.tierlog.server.security.AclHandlers;
import io.tierlog.server.security.CredentialHandlers;
import io.tierlog.server.security.DenialRecorder;
import io.tierlog.server.security.QuotaHandlers;
import io.tierlog.server.security.SaslHandlers;
import io.tierlog.server.session.ClientQuotas;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.apache.kafka.common.protocol.ApiKeys;

/** What brokers and readers share of the Kafka protocol layer: the listener, logins, quotas and the requests of consumers. */
final class ClientFrontend {
    /** Queued frames are part of the reserve of {@link ProcessBudget.Heap}. */
    static final int QUEUE_HEAP_DIVISOR = 16;

    /** The queues of the requests that are too expensive for a shard. */
    record RequestQueues(BackgroundRequests largeRequests, BackgroundRequests scanningRequests) {}

    private final NodeEnvironment environment;
    private final NodeConfig config;
    private final ListenerSecurity security;
    private final ProcessBudget budget;
    private final FetchSessionBudget fetchSessionBudget;
    private final ClientQuotas quotas;
    private final LongAdder failedLogins;

    /** Runs the blocking calls and the long computations of administrative requests. */
    private final Worker administrationWorker;

    /** Checks PLAIN passwords, which takes milliseconds each. */
    private final Worker passwordWorker;

    ClientFrontend(NodeEnvironment environment, NodeConfig config, ListenerSecurity security, ProcessBudget budget) {
        this.budget = budget;
        this.fetchSessionBudget = new FetchSessionBudget(budget.heap().fetchSessionBytes());
        this.environment = environment;
        this.config = config;
        this.security = security;
        this.quotas = new ClientQuotas(environment.clock(), environment.metrics());
        this.failedLogins =
                environment.metrics().createCounter("client_authentication_failures_total", "SASL logins that failed");
        this.administrationWorker =
                environment.threads().createWorker("administration", 1, Threads.Priority.BACKGROUND);
        this.passwordWorker = environment.threads().createWorker("password", 2, Threads.Priority.BACKGROUND);
    }

    Worker getAdministrationWorker() {
        return administrationWorker;
    }

    /** Sends the denied attempts of clients to the audit log. */
    void recordDenials(EventLoop loop, ControllerClient controller) {
        AccessPolicy policy = security.policy();
        if (policy != null) {
            policy.setDenialListener(new DenialRecorder(
                    loop, controller, Requester.createForNode(config.advertisedHost()))::recordDenial);
        }
    }

    /** Returns a table with the handlers of logins, of the metadata and of reads. */
    ApiTable createApiTable(ShardMetadata metadata, ReadService readService, boolean autoCreateTopics) {
        ApiTable table = new ApiTable(
                metadata,
                new SaslHandlers(metadata, security, passwordWorker, failedLogins, environment.clock()),
                security.policy() != null);
        table.registerHandler(ApiKeys.METADATA, new MetadataHandler(metadata, autoCreateTopics));
        table.registerHandler(ApiKeys.DESCRIBE_CLUSTER, new DescribeClusterHandler(metadata));
        table.registerHandler(ApiKeys.DESCRIBE_TOPIC_PARTITIONS, new DescribeTopicPartitionsHandler(metadata));
        table.registerHandler(ApiKeys.FETCH, createFetchHandler(metadata, readService, PositionCheck.NONE));
        table.registerHandler(ApiKeys.LIST_OFFSETS, new ListOffsetsHandler(metadata, readService));
        table.registerHandler(ApiKeys.OFFSET_FOR_LEADER_EPOCH, new OffsetForLeaderEpochHandler(metadata, readService));
        return table;
    }

    FetchHandler createFetchHandler(ShardMetadata metadata, ReadService readService, PositionCheck positionCheck) {
        return new FetchHandler(metadata, readService, quotas, fetchSessionBudget, positionCheck);
    }

    /** Adds the requests that describe and change users, ACLs and quotas. */
    void registerSecurityHandlers(ApiTable table, ShardMetadata metadata) {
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

    /** Each queue has an event loop of its own, on which no record is written or fetched. */
    RequestQueues createQueues(Function<EventLoop, ApiTable> createApiTable) {
        return new RequestQueues(
                createQueue("large-requests", createApiTable), createQueue("scanning-requests", createApiTable));
    }

    RequestProcessor createDispatcher(
            ShardMetadata metadata,
            ApiTable apiTable,
            OperatorDispatcher.Handler operatorHandler,
            BatchAppender appender,
            RequestQueues queues) {
        return new RequestDispatcher(
                metadata,
                apiTable,
                new OperatorDispatcher(metadata, operatorHandler, administrationWorker, security.policy() != null),
                appender,
                quotas,
                queues.largeRequests(),
                queues.scanningRequests());
    }

    /** Starts listening on the configured addresses. */
    KafkaListener startListener(List<KafkaListener.Shard> shards, List<KafkaListener.Shard> connectionLoops)
            throws IOException {
        NodeConfig.External external = config.external();
        return KafkaListener.start(
                environment,
                ListenerConfig.createDefault(shards.size() + connectionLoops.size(), budget, security.tls() != null),
                security,
                config.listenAddress(),
                external == null ? null : external.listenAddress(),
                shards,
                connectionLoops);
    }

    private BackgroundRequests createQueue(String name, Function<EventLoop, ApiTable> createApiTable) {
        EventLoop loop = environment.threads().createEventLoop(name);
        return new BackgroundRequests(
                loop,
                createApiTable.apply(loop),
                environment.allocator(),
                budget.heap().getTotalBytes() / QUEUE_HEAP_DIVISOR);
    }
}
