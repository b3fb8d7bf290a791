package io.tierlog.coordinator;

import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.io.Futures;
import io.tierlog.coordinator.participant.ProducerIdentity;
import io.tierlog.coordinator.participant.TransactionRequest;
import io.tierlog.coordinator.participant.TransactionalWrite;
import io.tierlog.coordinator.state.CommitSender;
import io.tierlog.coordinator.transaction.TransactionCoordinator;
import io.tierlog.coordinator.transaction.TransactionSummary;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;

/**
 * The transactions that one broker coordinates, and the transactional offset commits of its groups. Thread-safe, like
 * {@link GroupCoordinator}, whose partitions it shares.
 */
public final class TransactionService {
    private final GroupCoordinator coordinator;

    TransactionService(GroupCoordinator coordinator) {
        this.coordinator = coordinator;
    }

    /** See {@link TransactionCoordinator#initProducer}. */
    public CompletableFuture<ProducerIdentity> initProducer(
            String transactionalId, int timeoutMs, ProducerIdentity expected, long connectionNanos) {
        return submitRequest(
                transactionalId,
                transactions -> transactions.initProducer(transactionalId, timeoutMs, expected, connectionNanos));
    }

    /** See {@link TransactionCoordinator#addParticipants}. */
    public CompletableFuture<Long> addParticipants(
            String transactionalId, ProducerIdentity producer, List<PartitionId> partitionIds, long connectionNanos) {
        return submitRequest(transactionalId, transactions -> {
            transactions.admitConnection(transactionalId, producer, connectionNanos);
            return transactions.addParticipants(transactionalId, producer, partitionIds);
        });
    }

    /** See {@link TransactionCoordinator#endTransaction}. */
    public CompletableFuture<ProducerIdentity> endTransaction(
            String transactionalId,
            ProducerIdentity producer,
            boolean commit,
            boolean endsEpoch,
            long connectionNanos) {
        return submitRequest(transactionalId, transactions -> {
            if (!endsEpoch) {
                transactions.admitConnection(transactionalId, producer, connectionNanos);
            }
            return transactions.endTransaction(transactionalId, producer, commit, endsEpoch);
        });
    }

    /** Stages the offsets of {@code request}, which the group commits if the transaction of {@code producer} does. */
    public CompletableFuture<OffsetCommitResponseData> stageOffsets(
            TransactionalWrite write,
            ProducerIdentity producer,
            OffsetCommitRequestData request,
            long connectionNanos) {
        return coordinator.submitRequest(request.groupId(), GroupOperation.createDeferred(groups -> {
            CompletableFuture<OffsetCommitResponseData> result = new CompletableFuture<>();
            stageWhenAdmitted(groups, write, producer, request, connectionNanos, result);
            return result;
        }));
    }

    public CompletableFuture<TransactionSummary> describeTransaction(String transactionalId) {
        TransactionalWrite.validateId(transactionalId);
        return coordinator.submitRequest(
                transactionalId,
                GroupOperation.createRead(groups -> groups.transactionalIds().describeId(transactionalId)));
    }

    /** Lists the transactional ids of the partitions that this broker leads, without their partitions. */
    public CompletableFuture<List<TransactionSummary>> listTransactions() {
        return coordinator.readAllPartitions(groups -> groups.transactionalIds().listSummaries());
    }

    /** Handles another broker's request for a partition of the offsets topic. */
    public CompletableFuture<TransactionRequest.Response> handleRequest(TransactionRequest request) {
        return coordinator.submitRequest(request.target(), createOperation(groups -> switch (request) {
            case TransactionRequest.Enlist enlist -> groups.transactions().enlistParticipant(enlist);
            case TransactionRequest.Resolve resolve -> groups.transactions().resolveTransaction(resolve);
            case TransactionRequest.Identify identify -> groups.transactions().identifyTransaction(identify);
            case TransactionRequest.Complete complete -> groups.participant().completeTransaction(complete.outcome());
            case TransactionRequest.Persist persist -> groups.participant().persistTransaction(persist);
        }));
    }

    private static void stageWhenAdmitted(
            LoadedGroups groups,
            TransactionalWrite write,
            ProducerIdentity producer,
            OffsetCommitRequestData request,
            long connectionNanos,
            CompletableFuture<OffsetCommitResponseData> result) {
        try {
            if (groups.participant()
                    .admitWrite(
                            producer,
                            write,
                            () -> stageWhenAdmitted(groups, write, producer, request, connectionNanos, result),
                            result::completeExceptionally)) {
                OffsetCommitResponseData response = groups.offsets()
                        .commitOffsets(request, new CommitSender(write.transactionalId(), producer, connectionNanos));
                Futures.forwardOutcome(groups.log().awaitRecordedCommit().thenApply(_ -> response), result);
            }
        } catch (RequestException refusal) {
            result.completeExceptionally(refusal);
        }
    }

    private <T> CompletableFuture<T> submitRequest(
            String transactionalId, Function<TransactionCoordinator, CompletableFuture<T>> action) {
        TransactionalWrite.validateId(transactionalId);
        return coordinator.submitRequest(
                transactionalId, createOperation(groups -> action.apply(groups.transactions())));
    }

    /** A refusal can be fatal for a producer, so a coordinator that may have been replaced must not send one. */
    private static <T> GroupOperation<T> createOperation(Function<LoadedGroups, CompletableFuture<T>> action) {
        return GroupOperation.createDeferred(groups -> GroupOperation.createDeferred(action)
                .applyTo(groups)
                .exceptionallyCompose(failure -> groups.log()
                        .confirmLeadership()
                        .thenCompose(_ -> CompletableFuture.failedFuture(Futures.unwrapCause(failure)))));
    }
}
