package io.tierlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.format.FeatureLevels;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.coordinator.log.GroupCheckpointer;
import io.tierlog.coordinator.membership.GroupConfig;
import io.tierlog.coordinator.participant.TransactionRequest;
import io.tierlog.coordinator.state.CommitSender;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.ReadAhead;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.TailStreams;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.TopicConfig;
import io.tierlog.metadata.TopicLink;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.Simulation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.pcollections.TreePMap;

/** A simulated broker with one shard, whose offsets topic has one partition in memory, and the coordinator on top of it. */
final class FakeBroker implements CoordinatorHost {
    static final String TOPIC = "events";
    private static final Duration LATENCY = Duration.ofMillis(1);
    private static final int BROKER_ID = 1;

    /** What happens to the next append. */
    enum AppendFault {
        NONE,
        REFUSED,
        /** It fails, but stays in the log above the high watermark. */
        TIMED_OUT,
        /** It stays in the log above the high watermark, and gets no answer. */
        STALLED
    }

    final Simulation simulation;
    final GroupCoordinator coordinator;
    final NavigableMap<Long, ByteBuffer> batches = new TreeMap<>();
    final Set<Long> blockedMarkerProducerIds = new HashSet<>();
    AppendFault nextAppendFault = AppendFault.NONE;
    boolean confirmsLeadership = true;
    boolean hasController = true;
    boolean isDeletionEnabled = true;
    final Set<PartitionId> markerPartitionIds = new HashSet<>();
    int confirmationCount;
    int uploadWaitCount;
    boolean stallsUploads;
    String clientId = "client";

    /** How far the cluster time of the image is behind. */
    long imageAgeMs;

    /** The connection of the next requests; if null, each has a new one. */
    Long fixedConnectionNanos;

    long logStartOffset;
    long supersededOffset;

    private final NodeEnvironment environment;
    private final EventLoop loop;
    private final List<OffsetRange> gaps = new ArrayList<>();
    private TreePMap<UUID, Topic> topics = TreePMap.empty();
    private TreePMap<String, UUID> topicIds = TreePMap.empty();
    private MetadataImage image = MetadataImage.EMPTY;
    private Runnable imageListener = () -> {};
    private long endOffset;
    private long highWatermark;
    private long remoteEndOffset;
    private long clusterTimeMs;
    private long nextProducerId;
    private int leaderEpoch;
    private boolean hasRemoteAck;

    FakeBroker() {
        this(1, createCoordinatorConfig());
    }

    static CoordinatorConfig createConfigWithLimits(int maxMemberCount, long maxStateBytes) {
        CoordinatorConfig config = createCoordinatorConfig();
        GroupConfig groups = config.groups();
        return new CoordinatorConfig(
                new GroupConfig(
                        groups.initialRebalanceDelay(),
                        groups.heartbeatInterval(),
                        groups.sessionTimeout(),
                        groups.minSessionTimeout(),
                        groups.maxSessionTimeout(),
                        groups.assignmentInterval(),
                        groups.offsetRetention(),
                        groups.emptyGroupRetention(),
                        maxMemberCount,
                        groups.maxMemberBytes(),
                        groups.maxOffsetMetadataLength(),
                        maxStateBytes),
                config.checkpoints(),
                256,
                100,
                config.maxBrokerStateBytes());
    }

    FakeBroker(long seed, CoordinatorConfig config) {
        simulation = new Simulation(seed);
        environment = simulation.createNode("broker").start();
        loop = environment.threads().createEventLoop("shard");
        coordinator = GroupCoordinator.start(environment, config, BROKER_ID, List.of(this));
        setTopic(TOPIC, 6);
        waitUntilLoaded();
    }

    <T> T await(CompletableFuture<T> future) {
        return simulation.await(future);
    }

    Errors awaitRefusal(CompletableFuture<?> future) {
        return ((RequestException) simulation.awaitFailure(future)).getError();
    }

    void runFor(long durationMs) {
        simulation.runFor(Duration.ofMillis(durationMs));
    }

    void waitUntilLoaded() {
        runFor(1);
        for (int attempt = 0; !await(coordinator.listGroups().handle((_, failure) -> failure == null)); attempt++) {
            assertThat(attempt).as("load attempts").isLessThan(1000);
            runFor(10);
        }
    }

    /** Creates the topic or changes its partition count, and returns its id. */
    UUID setTopic(String name, int partitionCount) {
        storeTopic(name, Collections.nCopies(partitionCount, new Partition(createState(), RemoteLog.EMPTY)));
        publishImage();
        return topicIds.get(name);
    }

    /** Sets {@code remote.ack.enable} for {@link #TOPIC}, and returns its first partition. */
    PartitionId enableRemoteAck() {
        hasRemoteAck = true;
        UUID topicId = setTopic(TOPIC, 6);
        runFor(1);
        return new PartitionId(topicId, 0);
    }

    /** Makes {@link #TOPIC} a topic of a link. */
    void setLinkState(TopicLink.State state) {
        Topic topic = topics.get(topicIds.get(TOPIC));
        TopicLink link =
                new TopicLink("move", topic.topicId(), state, new TreeMap<>(), new TreeMap<>(), List.of(), null);
        topics = topics.plus(
                topic.topicId(),
                new Topic(
                        topic.topicId(),
                        TOPIC,
                        topic.config(),
                        topic.partitions(),
                        Topic.NOT_DELETED,
                        null,
                        List.of(),
                        0,
                        null,
                        0,
                        link));
        publishImage();
        runFor(1);
    }

    void deleteTopic(String name) {
        topics = topics.minus(topicIds.get(name));
        topicIds = topicIds.minus(name);
        publishImage();
    }

    /** Starts the coordinator from a restored image that lacks the topic, which a broker then reports. */
    void restoreWithLateTopic(String name) {
        Topic topic = topics.get(topicIds.get(name));
        isDeletionEnabled = false;
        deleteTopic(name);
        failOver();
        advanceClusterTime(Duration.ofMinutes(1));
        topics = topics.plus(topic.topicId(), topic);
        topicIds = topicIds.plus(name, topic.topicId());
        publishImage();
    }

    void advanceClusterTime(Duration duration) {
        clusterTimeMs += duration.toMillis();
        publishImage();
        runFor(61_000);
    }

    /** Starts a new leader epoch, whose log has a random part of the uncommitted batches. */
    void changeLeader() {
        leaderEpoch++;
        truncateLog(simulation.getRandom().nextLong(highWatermark, endOffset + 1));
        publishImage();
    }

    void failOver() {
        changeLeader();
        waitUntilLoaded();
    }

    /** Replaces the log by that of {@code source}, which has the same seed and so the same topic ids. */
    void loadLogOf(FakeBroker source) {
        batches.clear();
        batches.putAll(source.batches);
        truncateLog(source.highWatermark);
        failOver();
    }

    void uploadLog() {
        remoteEndOffset = highWatermark;
        publishImage();
    }

    /** Moves the remote end offset past the superseded records, as during a store outage. */
    void skipUploads() {
        gaps.add(new OffsetRange(remoteEndOffset, supersededOffset));
        remoteEndOffset = supersededOffset;
        publishImage();
    }

    /** Loses what is not uploaded, and resumes after a gap. */
    void recoverFromBucket() {
        supersededOffset = 0;
        batches.tailMap(remoteEndOffset).clear();
        gaps.add(new OffsetRange(remoteEndOffset, remoteEndOffset + PartitionState.OFFSET_CEILING_DISTANCE));
        remoteEndOffset = gaps.getLast().endOffset();
        truncateLog(remoteEndOffset);
        failOver();
    }

    /** Returns the accept time of a new connection. */
    long openConnection() {
        return environment.clock().getMonotonicNanos();
    }

    long getConnectionNanos() {
        return fixedConnectionNanos != null ? fixedConnectionNanos : openConnection();
    }

    CommitSender createSender() {
        return new CommitSender(clientId, null, getConnectionNanos());
    }

    double getUsageRatio() {
        return environment.metrics().getValue(CoordinatorMetrics.USAGE_RATIO);
    }

    /** Returns how often the coordinator discarded its state within a leader epoch. */
    double getFailureCount() {
        return environment.metrics().getValue("group_coordinator_failures_total");
    }

    CompletableFuture<OffsetCommitResponseData> commitOffset(
            String groupId, String memberId, int epoch, int partitionIndex, long offset) {
        var partition = new OffsetCommitRequestData.OffsetCommitRequestPartition()
                .setPartitionIndex(partitionIndex)
                .setCommittedOffset(offset);
        return coordinator.commitOffsets(
                new OffsetCommitRequestData()
                        .setGroupId(groupId)
                        .setMemberId(memberId)
                        .setGenerationIdOrMemberEpoch(epoch)
                        .setTopics(List.of(new OffsetCommitRequestData.OffsetCommitRequestTopic()
                                .setName(TOPIC)
                                .setPartitions(List.of(partition)))),
                createSender());
    }

    CompletableFuture<OffsetCommitResponseData> commitOffset(String groupId, long offset) {
        return commitOffset(groupId, "", -1, 0, offset);
    }

    /** Returns the committed offset of partition 0. */
    CompletableFuture<Long> fetchOffset(String groupId) {
        var topic = new OffsetFetchRequestData.OffsetFetchRequestTopics()
                .setName(TOPIC)
                .setPartitionIndexes(List.of(0));
        return coordinator
                .fetchOffsets(new OffsetFetchRequestData.OffsetFetchRequestGroup()
                        .setGroupId(groupId)
                        .setTopics(List.of(topic)))
                .thenApply(group ->
                        group.topics().getFirst().partitions().getFirst().committedOffset());
    }

    @Override
    public EventLoop getEventLoop() {
        return loop;
    }

    @Override
    public long estimateClusterTimeMs() {
        return clusterTimeMs + imageAgeMs;
    }

    @Override
    public MetadataImage getImage() {
        return image;
    }

    @Override
    public void addImageListener(Runnable listener) {
        imageListener = listener;
    }

    @Override
    public CompletableFuture<Long> appendBatch(Leadership leadership, ByteBuffer batch) {
        AppendFault fault = nextAppendFault;
        nextAppendFault = AppendFault.NONE;
        if (fault == AppendFault.REFUSED || leadership.leaderEpoch() != leaderEpoch) {
            return CompletableFuture.failedFuture(
                    new RequestException(Errors.NOT_ENOUGH_REPLICAS, "The append is refused"));
        }
        long offset = endOffset++;
        MemoryRecords.readableRecords(batch).batches().forEach(header -> header.setLastOffset(offset));
        batches.put(offset, batch);
        return switch (fault) {
            case TIMED_OUT ->
                CompletableFuture.failedFuture(new RequestException(Errors.REQUEST_TIMED_OUT, "The append timed out"));
            case STALLED -> new CompletableFuture<>();
            default ->
                completeLater(leadership, () -> {
                    highWatermark = Math.max(highWatermark, offset + 1);
                    return offset;
                });
        };
    }

    @Override
    public CompletableFuture<Long> confirmHighWatermark(Leadership leadership) {
        confirmationCount++;
        return confirmsLeadership ? completeLater(leadership, () -> highWatermark) : new CompletableFuture<>();
    }

    @Override
    public CompletableFuture<ByteBuffer> readBatches(Leadership leadership, long offset) {
        assertThat(offset).isLessThan(highWatermark);
        return offset < logStartOffset
                ? CompletableFuture.failedFuture(
                        new RequestException(Errors.OFFSET_OUT_OF_RANGE, "The offset is deleted"))
                : CompletableFuture.completedFuture(batches.get(offset).duplicate());
    }

    @Override
    public CompletableFuture<?> supersedeRecords(Leadership leadership, long offset) {
        if (!hasController) {
            return CompletableFuture.failedFuture(
                    new RequestException(Errors.REQUEST_TIMED_OUT, "No controller is active"));
        }
        return completeLater(leadership, () -> {
            supersededOffset = offset;
            publishImage();
            return offset;
        });
    }

    @Override
    public CompletableFuture<Long> deleteRecords(Leadership leadership, long offset) {
        return completeLater(leadership, () -> {
            logStartOffset = offset;
            batches.headMap(offset).clear();
            publishImage();
            return offset;
        });
    }

    private <T> CompletableFuture<T> completeLater(Leadership leadership, Supplier<T> action) {
        CompletableFuture<T> result = new CompletableFuture<>();
        loop.schedule(LATENCY, () -> {
            if (leadership.leaderEpoch() == leaderEpoch) {
                result.complete(action.get());
            } else {
                result.completeExceptionally(new RequestException(Errors.FENCED_LEADER_EPOCH, "The epoch has ended"));
            }
        });
        return result;
    }

    private void truncateLog(long offset) {
        batches.tailMap(offset).clear();
        endOffset = offset;
        highWatermark = offset;
    }

    private PartitionState createState() {
        List<Integer> replicas = List.of(BROKER_ID);
        return new PartitionState(
                replicas,
                replicas,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                BROKER_ID,
                leaderEpoch,
                0,
                1,
                false,
                false,
                -1,
                0,
                List.of(),
                null,
                ReadAhead.INITIAL,
                false);
    }

    private void storeTopic(String name, List<Partition> partitions) {
        if (!topicIds.containsKey(name)) {
            topicIds = topicIds.plus(name, environment.generateId());
        }
        Map<String, String> settings =
                hasRemoteAck && name.equals(TOPIC) ? Map.of("remote.ack.enable", "true") : Map.of();
        topics = topics.plus(
                topicIds.get(name),
                new Topic(topicIds.get(name), name, TopicConfig.parseSettings(settings), partitions));
    }

    private void publishImage() {
        RemoteLog remoteLog = RemoteLog.EMPTY.withChanges(log -> {
            log.logStartOffset = logStartOffset;
            log.endOffset = remoteEndOffset;
            log.gaps = List.copyOf(gaps);
            log.supersededOffset = supersededOffset;
        });
        storeTopic(Topic.OFFSETS_TOPIC_NAME, List.of(new Partition(createState(), remoteLog)));
        MetadataImage next = image.withChanges(copy -> {
            copy.generation = 0;
            copy.featureLevel = FeatureLevels.SUPPORTED.maxLevel();
            copy.clusterTimeMs = clusterTimeMs;
            copy.topics = topics;
            copy.topicIdsByName = topicIds;
            copy.nextProducerId = 0;
            copy.deletionQueue = image.deletionQueue().withEnabled(isDeletionEnabled);
            copy.tail = TailStreams.EMPTY;
        });
        loop.execute(() -> {
            image = next;
            imageListener.run();
        });
    }

    /** Returns settings with which a short test has fragmented entries and checkpoints of several entries. */
    static CoordinatorConfig createCoordinatorConfig() {
        return new CoordinatorConfig(
                GroupConfig.createDefault(Duration.ofDays(400)),
                new GroupCheckpointer.Policy(4 << 10, Duration.ofMinutes(1), 4),
                256,
                1_000,
                192 << 20);
    }

    @Override
    public CompletableFuture<?> awaitUpload(Leadership leadership) {
        if (!hasRemoteAck) {
            throw new AssertionError("Groups do not wait for uploads");
        }
        uploadWaitCount++;
        if (stallsUploads) {
            return new CompletableFuture<>();
        }
        return completeLater(leadership, () -> {
            uploadLog();
            return remoteEndOffset;
        });
    }

    @Override
    public CompletableFuture<?> awaitRecordedCommit(Leadership leadership) {
        return awaitUpload(leadership);
    }

    @Override
    public CompletableFuture<ControllerRequest.ProducerIdBlock> allocateProducerIds() {
        if (!hasController) {
            return CompletableFuture.failedFuture(
                    new RequestException(Errors.REQUEST_TIMED_OUT, "No controller is active"));
        }
        nextProducerId += 1000;
        return CompletableFuture.completedFuture(new ControllerRequest.ProducerIdBlock(nextProducerId - 1000, 1000));
    }

    @Override
    public CompletableFuture<TransactionRequest.Response> sendRequest(TransactionRequest request) {
        if (request instanceof TransactionRequest.Complete(PartitionId partitionId, var _)) {
            markerPartitionIds.add(partitionId);
        }
        return request instanceof TransactionRequest.Complete complete
                        && blockedMarkerProducerIds.contains(
                                complete.outcome().producer().producerId())
                ? CompletableFuture.failedFuture(new RequestException(Errors.REQUEST_TIMED_OUT, "The link is down"))
                : coordinator.getTransactions().handleRequest(request);
    }
}
