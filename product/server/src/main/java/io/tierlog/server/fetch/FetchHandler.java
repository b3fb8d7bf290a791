package io.tierlog.server.fetch;

import io.tierlog.broker.fetch.ReadClient;
import io.tierlog.broker.fetch.ReadService;
import io.tierlog.broker.fetch.ReadSession;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.io.Slices;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.access.AccessControl;
import io.tierlog.server.api.ApiHandler;
import io.tierlog.server.api.ImageQueries;
import io.tierlog.server.api.RequestContext;
import io.tierlog.server.api.ShardMetadata;
import io.tierlog.server.network.ClientConnection;
import io.tierlog.server.session.ClientQuotas;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchRequestData.ForgottenTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchMetadata;
import org.apache.kafka.common.requests.FetchRequest;
import org.jspecify.annotations.Nullable;

/** Answers Fetch. Every sender is treated as a consumer, since brokers replicate over their own protocol. */
public final class FetchHandler implements ApiHandler<FetchRequest> {
    /** kafka-python 2.0 uses version 4, and raises an exception if a partition's batches have no records. */
    private static final short FIRST_EMPTY_BATCH_VERSION = 5;

    private static final short FIRST_FOLLOWER_READ_VERSION = 11;
    private static final int MAX_RESPONSE_BYTES = 16 << 20;

    private static final int MAX_CHECKED_TOPIC_COUNT = 4096;
    private static final int MAX_WAIT_MS = 300_000;

    /** The heap of this many partitions is covered by that of their connection. */
    private static final int MAX_UNTHROTTLED_PARTITION_COUNT = 16;

    private static final int THROTTLE_TIME_MS = 100;

    private final ShardMetadata metadata;
    private final ReadService readService;
    private final ClientQuotas quotas;
    private final FetchSessionBudget budget;
    private final PositionCheck positionCheck;
    private int lastSessionId;

    public FetchHandler(
            ShardMetadata metadata,
            ReadService readService,
            ClientQuotas quotas,
            FetchSessionBudget budget,
            PositionCheck positionCheck) {
        this.positionCheck = positionCheck;
        this.budget = budget;
        this.metadata = metadata;
        this.readService = readService;
        this.quotas = quotas;
    }

    @Override
    public CompletableFuture<FetchResponseData> handleRequest(RequestContext context, FetchRequest request) {
        FetchRequestData data = request.data();
        int partitionCount = countPartitions(data);
        // An incremental fetch mostly names partitions that its session already has.
        if (partitionCount > (isIncremental(data) ? Slices.SLICE_LENGTH : MAX_UNTHROTTLED_PARTITION_COUNT)
                && budget.isExhausted()) {
            // Clients know an empty response with a throttle time from quotas, and then repeat all of their partitions.
            context.connection().replaceShardState(null);
            context.connection().throttleRequests(THROTTLE_TIME_MS);
            return CompletableFuture.completedFuture(new FetchResponseData().setThrottleTimeMs(THROTTLE_TIME_MS));
        }
        budget.addPartitions(partitionCount);
        boolean usesTopicIds = usesTopicIds(context);
        return metadata.refreshImageUnless(
                        // With many topics, a refresh costs the shard less than the lookups.
                        image -> data.topics().size() <= MAX_CHECKED_TOPIC_COUNT
                                && data.topics().stream().allMatch(topic -> hasPartitions(image, topic, usesTopicIds)))
                .thenCompose(image -> positionCheck
                        .findEndOffsets(context, data, image)
                        .thenCompose(endOffsets -> updateSession(context, data, image, endOffsets)))
                .whenComplete((_, _) -> budget.addPartitions(-partitionCount))
                .thenCompose(Supplier::get);
    }

    private static int countPartitions(FetchRequestData request) {
        int count = 0;
        for (FetchTopic topic : request.topics()) {
            count += topic.partitions().size();
        }
        return count;
    }

    private static boolean isIncremental(FetchRequestData request) {
        return request.sessionEpoch() != FetchMetadata.INITIAL_EPOCH
                && request.sessionEpoch() != FetchMetadata.FINAL_EPOCH;
    }

    /** Applies the partitions of {@code request} to its session, and returns the operation that reads them. */
    private CompletableFuture<Supplier<CompletableFuture<FetchResponseData>>> updateSession(
            RequestContext context, FetchRequestData request, MetadataImage image, Map<PartitionId, Long> endOffsets) {
        if (context.connection().isClosed()) {
            return CompletableFuture.completedFuture(FetchHandler::createEmptyResponse);
        }
        FetchSession session = openSession(context, request, image);
        FetchResponseBuilder builder = new FetchResponseBuilder(
                context.getVersion(),
                request.isolationLevel() == IsolationLevel.READ_COMMITTED.id(),
                context.connection().isExternal());
        CompletableFuture<Supplier<CompletableFuture<FetchResponseData>>> result = new CompletableFuture<>();
        // A closed connection has closed its session, which must then get no further partition.
        Slices.visitElements(
                context.loop(),
                request.topics(),
                topic -> {
                    if (!context.connection().isClosed()) {
                        updatePartitions(session, topic, image, endOffsets, context, builder);
                    }
                },
                () -> {
                    if (context.connection().isClosed()) {
                        result.complete(FetchHandler::createEmptyResponse);
                    } else {
                        removePartitions(session, request, image, context);
                        result.complete(
                                () -> readRecords(context, request, image, session, builder, !endOffsets.isEmpty()));
                    }
                });
        return result;
    }

    private static CompletableFuture<FetchResponseData> createEmptyResponse() {
        return CompletableFuture.completedFuture(new FetchResponseData());
    }

    private CompletableFuture<FetchResponseData> readRecords(
            RequestContext context,
            FetchRequestData request,
            MetadataImage image,
            FetchSession session,
            FetchResponseBuilder builder,
            boolean hasUnverifiedPosition) {
        CompletableFuture<FetchResponseData> response = new CompletableFuture<>();
        ClientQuotas.Account quota = findQuota(context, image);
        boolean withinLimit = budget.allowsSessions();
        session.getReader()
                .fetchRecords(
                        createOptions(context, request, quota, withinLimit && !builder.hasRefusedPartition()),
                        reads -> Slices.visitElements(
                                context.loop(),
                                reads,
                                read -> builder.addRead(
                                        session.getTopicKey(read.partitionId().topicId()), read, metadata.getImage()),
                                () -> {
                                    // A session has only readable partitions. After its end, the client repeats all.
                                    boolean keepSession = request.sessionEpoch() != FetchMetadata.FINAL_EPOCH
                                            && withinLimit
                                            && !hasUnverifiedPosition
                                            && !builder.hasRefusedPartition()
                                            && !session.isEmpty();
                                    if (!keepSession) {
                                        context.connection().replaceShardState(null);
                                    }
                                    int throttleTimeMs = quotas.chargeBytes(quota, builder.getRecordBytes());
                                    if (throttleTimeMs > 0) {
                                        context.connection().throttleRequests(throttleTimeMs);
                                    }
                                    response.complete(builder.buildResponse(
                                                    keepSession
                                                            ? session.getSessionId()
                                                            : FetchMetadata.INVALID_SESSION_ID)
                                            .setThrottleTimeMs(throttleTimeMs));
                                }));
        return response;
    }

    private FetchSession openSession(RequestContext context, FetchRequestData request, MetadataImage image) {
        ClientConnection connection = context.connection();
        if (isIncremental(request)) {
            if (!(connection.getShardState() instanceof FetchSession session)
                    || session.getSessionId() != request.sessionId()) {
                throw new RequestException(
                        Errors.FETCH_SESSION_ID_NOT_FOUND, "This connection has no sessionId=" + request.sessionId());
            }
            if (!session.confirmPermissions(context.getPermissions()) || !session.confirmTopicIds(image)) {
                // The client then repeats all of its partitions, and gets an error for each that it may not read.
                connection.replaceShardState(null);
                throw new RequestException(
                        Errors.FETCH_SESSION_ID_NOT_FOUND,
                        "A permission of the session has been revoked, or a topic renamed");
            }
            session.advanceEpoch(request.sessionEpoch(), usesTopicIds(context));
            return session;
        }
        lastSessionId = lastSessionId % Integer.MAX_VALUE + 1;
        // A client gets no larger share of the cold reads by opening more connections.
        String shareKey = connection.getSession().requireUserName() + "\n"
                + context.header().clientId();
        ReadSession reader = readService.openReadSession(
                new ReadClient(connection.getRemoteAddress().toString(), shareKey));
        FetchSession session = new FetchSession(lastSessionId, usesTopicIds(context), reader, budget::addPartitions);
        connection.replaceShardState(session);
        return session;
    }

    private static void updatePartitions(
            FetchSession session,
            FetchTopic requestTopic,
            MetadataImage image,
            Map<PartitionId, Long> endOffsets,
            RequestContext context,
            FetchResponseBuilder builder) {
        boolean usesTopicIds = usesTopicIds(context);

        Topic topic = findTopic(image, requestTopic, usesTopicIds);
        boolean denied = (topic != null || !usesTopicIds)
                && !context.getPermissions()
                        .authorizeTopic(topic == null ? requestTopic.topic() : topic.name(), AclOperation.READ);
        for (FetchPartition partition : requestTopic.partitions()) {
            if (denied) {
                builder.addRefusedPartition(requestTopic, partition.partition(), Errors.TOPIC_AUTHORIZATION_FAILED);
            } else if (topic != null && ImageQueries.hasPartition(topic, partition.partition())) {
                PartitionId partitionId = new PartitionId(topic.topicId(), partition.partition());
                if (partition.fetchOffset() > endOffsets.getOrDefault(partitionId, PositionCheck.UNKNOWN_END_OFFSET)) {
                    session.removePartition(partitionId);
                    builder.addRefusedPartition(requestTopic, partition.partition(), Errors.OFFSET_OUT_OF_RANGE);
                } else {
                    session.updatePartition(topic, partition);
                }
            } else {
                builder.addRefusedPartition(
                        requestTopic,
                        partition.partition(),
                        topic != null ? Errors.UNKNOWN_TOPIC_OR_PARTITION : Errors.UNKNOWN_TOPIC_ID);
            }
        }
    }

    private static void removePartitions(
            FetchSession session, FetchRequestData request, MetadataImage image, RequestContext context) {
        boolean usesTopicIds = usesTopicIds(context);
        for (ForgottenTopic topic : request.forgottenTopicsData()) {
            UUID topicId = usesTopicIds
                    ? image.resolveClientTopicId(ImageQueries.convertFromKafkaId(topic.topicId()))
                    : image.topicIdsByName().get(topic.topic());
            if (topicId != null) {
                topic.partitions().forEach(index -> session.removePartition(new PartitionId(topicId, index)));
            }
        }
    }

    private static ClientQuotas.@Nullable Account findQuota(RequestContext context, MetadataImage image) {
        AccessControl access = image.accessControl();
        return access.quotas().isEmpty()
                ? null
                : context.connection()
                        .getSession()
                        .selectQuotas(
                                access,
                                Objects.requireNonNullElse(context.header().clientId(), ""))
                        .fetch();
    }

    private static ReadSession.FetchOptions createOptions(
            RequestContext context, FetchRequestData request, ClientQuotas.@Nullable Account quota, boolean mayWait) {
        int maxBytes = Math.clamp(request.maxBytes(), 0, context.connection().limitResponseBytes(MAX_RESPONSE_BYTES));
        if (quota != null) {
            // A response of at most one second of the quota keeps the pause after it short.
            maxBytes = (int) Math.min(maxBytes, Math.ceil(quota.bytesPerSecond()));
        }
        return new ReadSession.FetchOptions(
                Math.clamp(request.minBytes(), 0, Math.max(1, maxBytes)),
                maxBytes,
                mayWait ? limitWaitMs(request.maxWaitMs()) : 0,
                context.getVersion() >= FIRST_FOLLOWER_READ_VERSION,
                request.rackId(),
                request.isolationLevel() == IsolationLevel.READ_COMMITTED.id(),
                context.getVersion() >= FIRST_EMPTY_BATCH_VERSION,
                !request.rackId().isEmpty() && hasLeaderEpochs(request));
    }

    /**
     * Only a client that tracks leader epochs is redirected to a follower. KafkaJS and librdkafka before 2.1 do not, and keep a
     * preferred replica for 5 minutes, also if it is down or refuses their fetches.
     */
    private static boolean hasLeaderEpochs(FetchRequestData request) {
        return request.topics().stream()
                .flatMap(topic -> topic.partitions().stream())
                .allMatch(partition -> partition.currentLeaderEpoch() >= 0);
    }

    static int limitWaitMs(int requestedWaitMs) {
        return Math.clamp(requestedWaitMs, 0, MAX_WAIT_MS);
    }

    private static boolean hasPartitions(MetadataImage image, FetchTopic requestTopic, boolean usesTopicIds) {
        Topic topic = findTopic(image, requestTopic, usesTopicIds);
        return topic != null
                && requestTopic.partitions().stream()
                        .allMatch(partition -> ImageQueries.hasPartition(topic, partition.partition()));
    }

    public static @Nullable Topic findTopic(MetadataImage image, FetchTopic topic, boolean usesTopicIds) {
        return usesTopicIds
                ? image.getTopicByClientId(ImageQueries.convertFromKafkaId(topic.topicId()))
                : image.getTopic(topic.topic());
    }

    public static boolean usesTopicIds(RequestContext context) {
        return context.getVersion() >= FetchResponseBuilder.FIRST_TOPIC_ID_VERSION;
    }
}
