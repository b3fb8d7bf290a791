package io.tierlog.simulation.knownissues;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tierlog.broker.LogService;
import io.tierlog.broker.fetch.ReadSession;
import io.tierlog.broker.write.AppendCallback;
import io.tierlog.common.PartitionId;
import io.tierlog.coordinator.GroupCoordinator;
import io.tierlog.coordinator.state.CommitSender;
import io.tierlog.metadata.PartitionState;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.Topic;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.simulatedio.SimulatedNode;
import io.tierlog.simulatedio.SimulatedObjectStore;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.simulatedio.StoreCall;
import io.tierlog.simulatedio.StoreFault;
import io.tierlog.simulation.cluster.ClientConnection;
import io.tierlog.simulation.cluster.SimulatedBroker;
import io.tierlog.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.BeforeEach;

/**
 * Six simulated brokers without the invariant checker, whose exemptions and alarms would hide the assertion of a test.
 * Every topic has one partition with explicit replicas, the first of which leads.
 */
abstract class KnownIssueFixture {
    static final List<Integer> FIRST_BROKERS = List.of(1, 2, 3);
    static final List<Integer> LAST_BROKERS = List.of(4, 5, 6);
    static final List<Integer> ALL_BROKERS = List.of(1, 2, 3, 4, 5, 6);
    static final Map<String, String> REMOTE_ACK = Map.of("remote.ack.enable", "true");
    static final Map<String, String> LOCAL_ACK = Map.of("remote.ack.enable", "false");

    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(40);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

    final SimulatedCluster cluster = new SimulatedCluster(1, ALL_BROKERS.size());
    final Simulation simulation = cluster.getSimulation();
    final SimulatedObjectStore store = simulation.getObjectStore();

    @BeforeEach
    void startCluster() {
        cluster.getControllers().setDeletionDelay(Duration.ofDays(1));
        cluster.startAllNodes();
        cluster.waitUntilHealthy();
        runForSeconds(1);
    }

    void runForSeconds(int secondCount) {
        simulation.runFor(Duration.ofSeconds(secondCount));
    }

    /** Repeats {@code call} as a client does, and returns nothing if no attempt succeeds within {@link #RETRY_TIMEOUT}. */
    <T> Optional<T> retryCall(Supplier<CompletableFuture<T>> call) {
        long deadlineNanos = simulation.getNowNanos() + RETRY_TIMEOUT.toNanos();
        while (simulation.getNowNanos() < deadlineNanos) {
            Optional<T> result = awaitResult(call.get());
            if (result.isPresent()) {
                return result;
            }
            simulation.runFor(Duration.ofMillis(100));
        }
        return Optional.empty();
    }

    /** Returns nothing if {@code call} fails, or does not complete within {@link #RETRY_TIMEOUT}. */
    <T> Optional<T> awaitResult(CompletableFuture<T> call) {
        return simulation.tryRunUntil(call::isDone, RETRY_TIMEOUT) && !call.isCompletedExceptionally()
                ? Optional.of(call.join())
                : Optional.empty();
    }

    <R> R sendToController(ControllerRequest<R> request) {
        return retryCall(() -> cluster.sendToController(request))
                .orElseThrow(() -> new AssertionError("No attempt succeeded for request=" + request));
    }

    /** Returns when a snapshot in the bucket has the topic, unless the store refuses it. */
    PartitionId createTopic(String name, List<Integer> replicas, Map<String, String> settings) {
        UUID topicId = sendToController(new ControllerRequest.CreateTopic(
                        name, -1, -1, List.of(replicas), new TreeMap<>(settings), false))
                .topicId();
        runForSeconds(5);
        return new PartitionId(topicId, 0);
    }

    PartitionId createOffsetsTopic() {
        return createTopic(Topic.OFFSETS_TOPIC_NAME, FIRST_BROKERS, Map.of("segment.ms", "5000", "retention.ms", "-1"));
    }

    /** Returns when the metadata log has the change, whose acknowledgement may wait for the store. */
    void changeSettings(PartitionId partitionId, Map<String, String> settings) {
        SimulatedBroker gateway = cluster.chooseElement(cluster.getBrokers().stream()
                .filter(broker ->
                        broker.findReadyBroker() != null && cluster.getImage().isBrokerActive(broker.getBrokerId()))
                .toList());
        cluster.sendToController(
                gateway,
                new ControllerRequest.AlterTopicSettings(
                        partitionId.topicId(), new TreeMap<>(settings), List.of(), false, false));
        runForSeconds(2);
        assertThat(cluster.getImage().getTopic(partitionId.topicId()).config().explicitSettings())
                .containsAllEntriesOf(settings);
    }

    PartitionState getState(PartitionId partitionId) {
        return cluster.getPartition(partitionId).state();
    }

    RemoteLog getRemoteLog(PartitionId partitionId) {
        return cluster.getPartition(partitionId).remoteLog();
    }

    SimulatedNode getNode(int brokerId) {
        return cluster.getBroker(brokerId).getNode();
    }

    void killBrokers(List<Integer> brokerIds) {
        brokerIds.forEach(brokerId -> getNode(brokerId).crash());
    }

    void eraseBrokers(List<Integer> brokerIds) {
        killBrokers(brokerIds);
        brokerIds.forEach(brokerId -> getNode(brokerId).getDisk().erase());
    }

    void startBrokers(List<Integer> brokerIds) {
        brokerIds.forEach(brokerId -> cluster.getBroker(brokerId).startBroker());
        simulation.runUntil(() -> brokerIds.stream()
                .allMatch(brokerId -> cluster.getBroker(brokerId).findReadyBroker() != null));
    }

    void refuseStoreCalls(Predicate<StoreCall> condition) {
        store.setFaultInjector(call -> condition.test(call) ? StoreFault.UNAVAILABLE : StoreFault.NONE);
    }

    void disconnectFromStore(SimulatedNode node) {
        refuseStoreCalls(call -> call.nodeName().equals(node.getName()));
    }

    void disconnectFromControllers(List<Integer> brokerIds) {
        for (SimulatedNode controller : cluster.getControllers().getNodes()) {
            brokerIds.forEach(brokerId -> simulation.getNetwork().partition(controller, getNode(brokerId)));
        }
    }

    /** Kills every node, ends the store's faults, runs {@code restore} and starts the controllers. */
    void restoreControllers() {
        killBrokers(ALL_BROKERS);
        cluster.getControllers().restoreFromBucket();
        runForSeconds(1);
        store.clearFaults();
        cluster.getControllers().startControllers();
    }

    /** Ends the store's faults, starts every broker, and runs {@code partition recover --all --accept-data-loss}. */
    void recoverPartitions() {
        runForSeconds(1);
        store.clearFaults();
        startBrokers(ALL_BROKERS);
        runForSeconds(15);
        cluster.getImage().forEachPartition((partitionId, partition) -> {
            if (!partition.state().hasWritableLeader()) {
                sendToController(new ControllerRequest.RecoverPartition(partitionId));
            }
        });
        cluster.waitUntilHealthy();
    }

    static MemoryRecords createBatch(String value) {
        return MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(0, Utils.utf8(value)));
    }

    static MemoryRecords createBatch(long producerId, int sequence, String value) {
        return MemoryRecords.withIdempotentRecords(
                Compression.NONE, producerId, (short) 0, sequence, new SimpleRecord(0, Utils.utf8(value)));
    }

    CompletableFuture<Long> sendBatch(
            ClientConnection connection, PartitionId partitionId, MemoryRecords batch, boolean waitsForIsr) {
        return connection.callBroker(
                service -> {
                    CompletableFuture<Long> result = new CompletableFuture<>();
                    service.appendBatch(
                            partitionId,
                            -1,
                            Unpooled.copiedBuffer(batch.buffer()),
                            waitsForIsr,
                            2_000,
                            AppendCallback.completeFuture(result));
                    return result;
                },
                CALL_TIMEOUT);
    }

    /** Writes with {@code acks=all} and retries, and returns the offset if the batch is acknowledged. */
    Optional<Long> tryProduceBatch(PartitionId partitionId, MemoryRecords batch) {
        return retryCall(() -> sendBatch(cluster.connectToLeader(partitionId), partitionId, batch, true));
    }

    long produceValue(PartitionId partitionId, String value) {
        return tryProduceBatch(partitionId, createBatch(value)).orElseThrow();
    }

    NavigableMap<Long, String> consumeValues(PartitionId partitionId) {
        return consumeValues(partitionId, 0);
    }

    /** Returns the values by offset that a consumer gets from {@code startOffset} on, until ten consecutive fetches return no record. */
    NavigableMap<Long, String> consumeValues(PartitionId partitionId, long startOffset) {
        NavigableMap<Long, String> values = new TreeMap<>();
        int emptyFetchCount = 0;
        while (emptyFetchCount < 10) {
            long offset = values.isEmpty() ? startOffset : values.lastKey() + 1;
            Map<Long, String> fetched =
                    cluster.awaitLeaderCall(partitionId, service -> fetchValues(service, partitionId, offset, ""));
            values.putAll(fetched);
            emptyFetchCount = fetched.isEmpty() ? emptyFetchCount + 1 : 0;
            simulation.runFor(Duration.ofMillis(100));
        }
        return values;
    }

    <T> Optional<T> callCoordinator(Function<GroupCoordinator, CompletableFuture<T>> request) {
        return retryCall(() -> {
            ClientConnection connection = cluster.connectToLeader(getOffsetsPartition());
            return connection.callBroker(
                    _ -> request.apply(
                            cluster.getBroker(connection.getBrokerId()).getCoordinator()),
                    CALL_TIMEOUT);
        });
    }

    /** Commits an offset of the topic {@code orders}, and returns whether the commit is acknowledged. */
    boolean commitOffset(String groupId, long offset) {
        return callCoordinator(coordinator -> sendCommit(coordinator, groupId, offset))
                .isPresent();
    }

    /** Like {@link #commitOffset} for the group {@code billing}, without a retry. */
    boolean tryCommitOnce(long offset) {
        var connection = cluster.connectToLeader(getOffsetsPartition());
        return awaitResult(connection.callBroker(
                        _ -> sendCommit(
                                cluster.getBroker(connection.getBrokerId()).getCoordinator(), "billing", offset),
                        Duration.ofSeconds(30)))
                .isPresent();
    }

    CompletableFuture<?> sendCommit(GroupCoordinator coordinator, String groupId, long offset) {
        OffsetCommitRequestData request = new OffsetCommitRequestData()
                .setGroupId(groupId)
                .setGenerationIdOrMemberEpoch(-1)
                .setTopics(List.of(new OffsetCommitRequestData.OffsetCommitRequestTopic()
                        .setName("orders")
                        .setPartitions(List.of(new OffsetCommitRequestData.OffsetCommitRequestPartition()
                                .setCommittedOffset(offset)))));
        return coordinator
                .commitOffsets(
                        request,
                        new CommitSender(
                                "consumer",
                                null,
                                getNode(getState(getOffsetsPartition()).leaderId())
                                        .getEnvironment()
                                        .clock()
                                        .getMonotonicNanos()))
                .thenApply(response -> {
                    Errors.forCode(response.topics()
                                    .getFirst()
                                    .partitions()
                                    .getFirst()
                                    .errorCode())
                            .maybeThrow();
                    return response;
                });
    }

    long fetchCommittedOffset(String groupId) {
        var request = new OffsetFetchRequestData.OffsetFetchRequestGroup()
                .setGroupId(groupId)
                .setTopics(List.of(new OffsetFetchRequestData.OffsetFetchRequestTopics()
                        .setName("orders")
                        .setPartitionIndexes(List.of(0))));
        return callCoordinator(coordinator -> coordinator.fetchOffsets(request).thenApply(response -> {
                    Errors.forCode(response.errorCode()).maybeThrow();
                    var partition = response.topics().getFirst().partitions().getFirst();
                    Errors.forCode(partition.errorCode()).maybeThrow();
                    return partition.committedOffset();
                }))
                .orElseThrow();
    }

    /** Commits offsets of an unrelated group, which causes checkpoints, until {@code condition} holds. */
    void commitOffsetsUntil(BooleanSupplier condition) {
        for (int offset = 0; !condition.getAsBoolean(); offset++) {
            assertThat(offset).as("commits before the condition holds").isLessThan(3_000);
            assertThat(commitOffset("unrelated", offset)).isTrue();
            simulation.runFor(Duration.ofMillis(100));
        }
    }

    PartitionId getOffsetsPartition() {
        return new PartitionId(
                cluster.getImage().getTopic(Topic.OFFSETS_TOPIC_NAME).topicId(), 0);
    }

    /** A follower serves the fetch only if {@code clientRack} is not empty. */
    static CompletableFuture<Map<Long, String>> fetchValues(
            LogService service, PartitionId partitionId, long offset, String clientRack) {
        return fetchValues(service, partitionId, offset, clientRack, false);
    }

    static CompletableFuture<Map<Long, String>> fetchValues(
            LogService service, PartitionId partitionId, long offset, String clientRack, boolean readCommitted) {
        CompletableFuture<Map<Long, String>> result = new CompletableFuture<>();
        ReadSession session = service.openReadSession("consumer");
        session.updatePartition(partitionId, offset, -1, -1, 1 << 20);
        session.fetchRecords(
                new ReadSession.FetchOptions(1, 1 << 20, 2_000, true, clientRack, readCommitted, true, true), reads -> {
                    Map<Long, String> values = new TreeMap<>();
                    for (ReadSession.PartitionRead read : reads) {
                        for (RecordBatch batch : MemoryRecords.readableRecords(
                                        read.records().nioBuffer())
                                .batches()) {
                            if (!batch.isControlBatch()) {
                                batch.forEach(
                                        logRecord -> values.put(logRecord.offset(), Utils.utf8(logRecord.value())));
                            }
                        }
                        read.records().release();
                    }
                    result.complete(values);
                    service.getEventLoop().execute(session::close);
                });
        return result;
    }
}
