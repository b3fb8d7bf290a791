package io.tierlog.simulation.client;

import io.netty.buffer.Unpooled;
import io.tierlog.broker.write.AppendCallback;
import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.coordinator.GroupCoordinator;
import io.tierlog.coordinator.participant.ProducerIdentity;
import io.tierlog.coordinator.participant.TransactionalWrite;
import io.tierlog.simulatedio.Simulation;
import io.tierlog.simulation.cluster.ClientConnection;
import io.tierlog.simulation.cluster.SimulatedBroker;
import io.tierlog.simulation.cluster.SimulatedCluster;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** The requests of one transactional id. Each is repeated after a retriable error, and any copy may arrive late. */
public final class TransactionalClient {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final Set<Errors> FINAL_ERRORS = EnumSet.of(
            Errors.PRODUCER_FENCED,
            Errors.INVALID_PRODUCER_EPOCH,
            Errors.INVALID_PRODUCER_ID_MAPPING,
            Errors.INVALID_TXN_STATE,
            Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final TransactionHistory history;
    private final PartitionId offsetsPartition;
    private final TransactionalWrite write;
    private final Map<PartitionId, Integer> sequences = new HashMap<>();
    private ProducerIdentity producer = ProducerIdentity.NONE;

    /** {@code write} has the transactional id, which is also the group id, and selects KIP-890. */
    TransactionalClient(
            SimulatedCluster cluster,
            TransactionHistory history,
            PartitionId offsetsPartition,
            TransactionalWrite write) {
        this.cluster = cluster;
        this.simulation = cluster.getSimulation();
        this.history = history;
        this.offsetsPartition = offsetsPartition;
        this.write = write;
    }

    public ProducerIdentity getProducer() {
        return producer;
    }

    String getName() {
        return write.transactionalId();
    }

    public CompletableFuture<Void> initProducer(int timeoutMs) {
        return callCoordinator((coordinator, connectionNanos) -> coordinator
                        .getTransactions()
                        .initProducer(getName(), timeoutMs, ProducerIdentity.NONE, connectionNanos))
                .thenAccept(this::setProducer);
    }

    public TransactionHistory.Transaction beginTransaction() {
        return history.beginTransaction(getName());
    }

    public CompletableFuture<Void> writeRecord(TransactionHistory.Transaction transaction, PartitionId partitionId) {
        Supplier<CompletableFuture<Long>> append = prepareAppend(transaction, partitionId);
        return addParticipant(partitionId)
                .thenCompose(_ -> repeatCall(append))
                .thenAccept(offset ->
                        transaction.acknowledgedRecords.add(new TransactionHistory.Position(partitionId, offset)));
    }

    /** Sends one more record of {@code transaction} after {@code delay}, as a stalled connection does. */
    void writeLateRecord(TransactionHistory.Transaction transaction, PartitionId partitionId, Duration delay) {
        Supplier<CompletableFuture<Long>> append = prepareAppend(transaction, partitionId);
        simulation.schedule(delay, () -> {
            var _ = append.get();
        });
    }

    public CompletableFuture<Void> stageOffset(TransactionHistory.Transaction transaction) {
        ProducerIdentity sender = producer;
        OffsetCommitRequestData request = new OffsetCommitRequestData()
                .setGroupId(getName())
                .setGenerationIdOrMemberEpoch(-1)
                .setTopics(List.of(new OffsetCommitRequestData.OffsetCommitRequestTopic()
                        .setName(TransactionWorkload.TOPIC_NAME)
                        .setPartitions(List.of(new OffsetCommitRequestData.OffsetCommitRequestPartition()
                                .setCommittedOffset(transaction.id)))));
        return addParticipant(offsetsPartition)
                .thenCompose(_ -> callCoordinator((coordinator, connectionNanos) ->
                        coordinator.getTransactions().stageOffsets(write, sender, request, connectionNanos)))
                .thenAccept(response -> transaction.hasOffset =
                        response.topics().getFirst().partitions().getFirst().errorCode() == Errors.NONE.code());
    }

    public CompletableFuture<Void> endTransaction(TransactionHistory.Transaction transaction, boolean commit) {
        ProducerIdentity sender = producer;
        transaction.commitRequested = commit;
        return callCoordinator((coordinator, connectionNanos) -> coordinator
                        .getTransactions()
                        .endTransaction(getName(), sender, commit, write.addsParticipant(), connectionNanos))
                .thenAccept(next -> {
                    transaction.commitAcknowledged = commit;
                    setProducer(next);
                });
    }

    /** Returns the group's offset as soon as no transaction has staged another. */
    CompletableFuture<Long> fetchStableOffset() {
        var request = new OffsetFetchRequestData.OffsetFetchRequestGroup()
                .setGroupId(getName())
                .setTopics(List.of(new OffsetFetchRequestData.OffsetFetchRequestTopics()
                        .setName(TransactionWorkload.TOPIC_NAME)
                        .setPartitionIndexes(List.of(0))));
        return callCoordinator((coordinator, _) -> coordinator
                .fetchOffsets(request, true)
                .thenApply(response -> {
                    var partition = response.topics().getFirst().partitions().getFirst();
                    if (partition.errorCode() != Errors.NONE.code()) {
                        throw new RequestException(Errors.forCode(partition.errorCode()), "The offset is not stable");
                    }
                    return partition.committedOffset();
                }));
    }

    private void setProducer(ProducerIdentity next) {
        if (!next.equals(producer)) {
            sequences.clear();
        }
        producer = next;
    }

    private CompletableFuture<?> addParticipant(PartitionId partitionId) {
        ProducerIdentity sender = producer;
        return write.addsParticipant()
                ? CompletableFuture.completedFuture(null)
                : callCoordinator((coordinator, connectionNanos) -> coordinator
                        .getTransactions()
                        .addParticipants(getName(), sender, List.of(partitionId), connectionNanos));
    }

    private Supplier<CompletableFuture<Long>> prepareAppend(
            TransactionHistory.Transaction transaction, PartitionId partitionId) {
        byte[] value = ByteBuffer.allocate(simulation.getRandom().nextInt(8) == 0 ? 2_500 : 50)
                .putLong(transaction.id)
                .array();
        ByteBuffer batch = MemoryRecords.withTransactionalRecords(
                        Compression.NONE,
                        producer.producerId(),
                        producer.epoch(),
                        sequences.merge(partitionId, 1, Integer::sum) - 1,
                        new SimpleRecord(0, value))
                .buffer();
        return () -> cluster.callLeader(partitionId, service -> {
            CompletableFuture<Long> result = new CompletableFuture<>();
            service.appendBatch(
                    partitionId,
                    -1,
                    Unpooled.copiedBuffer(batch),
                    true,
                    2_000,
                    write,
                    AppendCallback.completeFuture(result));
            return result;
        });
    }

    /** Each attempt has its own connection, whose accept time is the second argument of {@code request}. */
    private <T> CompletableFuture<T> callCoordinator(BiFunction<GroupCoordinator, Long, CompletableFuture<T>> request) {
        return repeatCall(() -> {
            ClientConnection connection = cluster.connectToLeader(offsetsPartition);
            SimulatedBroker broker = cluster.getBroker(connection.getBrokerId());
            long sendNanos = simulation.getNowNanos();
            return connection.callBroker(
                    _ -> request.apply(broker.getCoordinator(), broker.convertToMonotonicNanos(sendNanos)), TIMEOUT);
        });
    }

    private <T> CompletableFuture<T> repeatCall(Supplier<CompletableFuture<T>> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        startAttempt(call, result);
        return result;
    }

    private <T> void startAttempt(Supplier<CompletableFuture<T>> call, CompletableFuture<T> result) {
        call.get().whenComplete((value, failure) -> {
            if (failure == null) {
                result.complete(value);
            } else if (failure instanceof RequestException refusal && FINAL_ERRORS.contains(refusal.getError())) {
                result.completeExceptionally(refusal);
            } else {
                simulation.schedule(Duration.ofMillis(100), () -> {
                    if (!(failure instanceof RequestException || failure instanceof TimeoutException)) {
                        throw new AssertionError(
                                "A request of transactionalId=%s failed unexpectedly".formatted(getName()), failure);
                    }
                    startAttempt(call, result);
                });
            }
        });
    }
}
