package io.tierlog.coordinator.transaction;

import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.io.Clock;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.common.transaction.ProducerIds;
import io.tierlog.coordinator.log.GroupRecord;
import io.tierlog.coordinator.log.StateLog;
import io.tierlog.coordinator.membership.Deadline;
import io.tierlog.coordinator.membership.Deadlines;
import io.tierlog.coordinator.participant.FirstWrite;
import io.tierlog.coordinator.participant.Loss;
import io.tierlog.coordinator.participant.Outcome;
import io.tierlog.coordinator.participant.ProducerIdentity;
import io.tierlog.coordinator.participant.TransactionRequest;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.Topic;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides the transactions of one partition of the offsets topic. A request changes the state at once, and the caller holds its
 * response back until the records are committed. Owned by the shard.
 */
public final class TransactionCoordinator {
    private static final Logger LOG = LoggerFactory.getLogger(TransactionCoordinator.class);

    /** The delivery of markers is recorded only if no other record of the id follows, because repeating it is harmless. */
    private static final long DELIVERY_RECORD_DELAY_MS = 1_000;

    /** The default {@code delivery.timeout.ms}, within which a producer sends the batch that its commit has overtaken. */
    private static final long EARLY_COMMIT_TIMEOUT_NANOS = Duration.ofMinutes(2).toNanos();

    /** The cluster time of an image can be this much behind, which must not shorten a timeout. */
    private static final long CLUSTER_TIME_LAG_MS = 10_000;

    private final TransactionConfig config;
    private final Clock clock;
    private final long loadNanos;
    private final TransactionHost host;
    private final StateLog log;
    private final TransactionTable table;
    private final Deadlines deadlines;
    private final TransactionMetrics metrics;
    private final ProducerIdPool producerIds;
    private final MarkerDelivery markers;
    private final Map<TransactionalId, Deadline> deadlinesById = new HashMap<>();

    public TransactionCoordinator(
            NodeEnvironment environment,
            TransactionConfig config,
            TransactionHost host,
            StateLog log,
            TransactionTable table,
            Deadlines deadlines,
            TransactionMetrics metrics) {
        this.config = config;
        this.clock = environment.clock();
        this.loadNanos = clock.getMonotonicNanos();
        this.host = host;
        this.log = log;
        this.table = table;
        this.deadlines = deadlines;
        this.metrics = metrics;
        this.producerIds = new ProducerIdPool(host, log);
        this.markers = new MarkerDelivery(host, log, environment.random(), id -> {
            if (!id.isOpen()) {
                setDeadline(id, DELIVERY_RECORD_DELAY_MS);
            }
        });
    }

    /** Continues the deliveries and the timeouts after a load. */
    public void resumeTransactions() {
        if (!table.listIds().isEmpty()) {
            // The controllers may be unavailable when a producer reaches its last epoch.
            var _ = producerIds.awaitId();
        }
        for (TransactionalId id : table.listIds()) {
            id.decisions.stream()
                    .filter(TransactionalId.Decision::isPending)
                    .forEach(decision -> markers.deliverDecision(id, decision));
            if (id.isOpen() && mayHaveLostRecords(id) && !survivesOwnLoss(id)) {
                if (mayHaveLostCommit(id)) {
                    metrics.unknownOutcomes().increment();
                    LOG.warn(
                            "Aborting the transaction of transactionalId={}, whose decision may be in the lost tail of partition={}",
                            id.name,
                            log.getPartitionId());
                }
                decideTransaction(id, false, id.producer);
            } else if (id.isOpen()) {
                id.connection.setConnection(loadNanos);
                long elapsedMs = host.getImage().clusterTimeMs() - id.changeTimeMs - CLUSTER_TIME_LAG_MS;
                setDeadline(id, id.timeoutMs - Math.clamp(elapsedMs, 0, id.timeoutMs));
            }
        }
    }

    public void expireIds() {
        long expiredTimeMs =
                host.getImage().clusterTimeMs() - config.idExpiration().toMillis();
        table.listIds().stream()
                .filter(id -> id.changeTimeMs <= expiredTimeMs && isIdle(id))
                .forEach(table::expireId);
    }

    /**
     * Fences the earlier producers of {@code name}, and returns the new identity when their transactions have ended.
     *
     * @param expected the identity of a producer that only needs a new epoch, or {@link ProducerIdentity#NONE}
     */
    public CompletableFuture<ProducerIdentity> initProducer(
            String name, int timeoutMs, ProducerIdentity expected, long connectionNanos) {
        if (timeoutMs <= 0 || timeoutMs > config.maxTimeout().toMillis()) {
            throw new RequestException(
                    Errors.INVALID_TRANSACTION_TIMEOUT,
                    "transaction.timeout.ms=%d is outside [1, transaction.max.timeout.ms=%d]"
                            .formatted(timeoutMs, config.maxTimeout().toMillis()));
        }
        CompletableFuture<Void> allocation =
                needsProducerId(table.findId(name)) ? producerIds.awaitId() : CompletableFuture.completedFuture(null);
        return allocation.thenCompose(_ -> {
            TransactionalId known = table.findId(name);
            if (known != null) {
                known.connection.admitInitialization(name, connectionNanos);
            }
            TransactionalId id = replaceProducer(name, timeoutMs, expected);
            id.connection.setConnection(connectionNanos);
            ProducerIdentity producer = obtainUsableProducer(id);
            return awaitMarkers(
                    id,
                    () -> listBlockingDecisions(id).isEmpty(),
                    () -> log.awaitRecordedCommit().thenApply(_ -> producer));
        });
    }

    /** Applies {@link ProducerConnection#admitRequest} to a request of the current producer. Its epoch identifies any other. */
    public void admitConnection(String name, ProducerIdentity producer, long connectionNanos) {
        TransactionalId id = table.findId(name);
        if (id != null && id.producer.equals(producer)) {
            id.connection.admitRequest(name, connectionNanos);
        }
    }

    /** Adds participants to the transaction of {@code producer}, which begins if none is open, and returns its number. */
    public CompletableFuture<Long> addParticipants(
            String name, ProducerIdentity producer, List<PartitionId> partitionIds) {
        TransactionalId id = requireProducer(name, producer);
        if (!id.isOpen() && mayHaveLostRecords(id)) {
            throw createFencedException(id, producer);
        }
        if (!allowsParticipants(id, partitionIds)) {
            return awaitMarkers(
                    id,
                    () -> allowsParticipants(id, partitionIds),
                    () -> addParticipants(name, producer, partitionIds));
        }
        List<GroupRecord.Participant> added = partitionIds.stream()
                .distinct()
                .filter(partitionId -> !id.participants.containsKey(partitionId))
                .map(this::createParticipant)
                .toList();
        if (added.isEmpty()) {
            return confirmState(id, id.number);
        }
        table.checkParticipantCapacity(name, added.size());
        if (!id.isOpen()) {
            id.startWallClockMs = Math.max(0, clock.getWallClockMillis());
            id.changeTimeMs = host.getImage().clusterTimeMs();
            setDeadline(id, id.timeoutMs);
        }
        table.addParticipants(id, added, added.stream().anyMatch(GroupRecord.Participant::remoteAck));
        return awaitUpload(id, id.number);
    }

    /** Handles {@link TransactionRequest.Enlist}. */
    public CompletableFuture<TransactionRequest.Response> enlistParticipant(TransactionRequest.Enlist request) {
        String name = request.write().transactionalId();
        TransactionalId id = requireProducer(name, request.producer());
        if (mayHaveLostRecords(id)) {
            // The participant may have applied a lost abort, which a new write would hide from the commit.
            throw createFencedException(id, request.producer());
        }
        if (!request.write().addsParticipant() && !id.participants.containsKey(request.participant())) {
            throw new RequestException(
                    Errors.INVALID_TXN_STATE,
                    "partition=%s is not part of an open transaction of transactionalId=%s"
                            .formatted(request.participant(), name));
        }
        return addParticipants(name, request.producer(), List.of(request.participant()))
                .thenApply(number -> describeTransaction(id, number, request.participant()));
    }

    /** Decides the open transaction, and returns the identity for the next one, which has a new epoch if {@code endsEpoch}. */
    public CompletableFuture<ProducerIdentity> endTransaction(
            String name, ProducerIdentity producer, boolean commit, boolean endsEpoch) {
        TransactionalId known = table.findId(name);
        if (known != null && isRepeatedEnd(known, producer, commit, endsEpoch)) {
            if (producer.equals(known.producer)
                    && mayHaveLostSuccessor(known, known.decisions.getLast().outcome())) {
                throw createFencedException(known, producer);
            }
            return confirmState(known, obtainUsableProducer(known));
        }
        if (known == null && commit) {
            // Only a repeated commit can outlive its id. Flink skips this error, but cannot restore after that for an
            // unknown id.
            throw new RequestException(Errors.PRODUCER_FENCED, "transactionalId=%s has expired".formatted(name));
        }
        TransactionalId id = requireProducer(name, producer);
        if (!id.isOpen() && mayHaveLostRecords(id)) {
            throw createFencedException(id, producer);
        }
        if (!id.isOpen() && commit && endsEpoch) {
            deferEarlyCommit(id);
        }
        // With KIP-890 a client cannot know whether a failed write has begun its transaction.
        if (!id.isOpen() && (commit || !endsEpoch)) {
            throw new RequestException(
                    Errors.INVALID_TXN_STATE, "transactionalId=%s has no open transaction".formatted(name));
        }
        if (!commit || !(id.remoteAck || markers.hasRemoteAck(id.participants.keySet()))) {
            return endOpenTransaction(id, commit, endsEpoch);
        }
        long number = id.number;
        int participantCount = id.participants.size();
        return persistTransaction(id).thenCompose(isIntact -> {
            if (!id.producer.equals(producer) || id.number != number || id.participants.size() != participantCount) {
                throw createBusyException(id);
            }
            if (!isIntact) {
                throw refuseCommit(id);
            }
            id.remoteAck = true;
            return endOpenTransaction(id, true, endsEpoch);
        });
    }

    /** Handles {@link TransactionRequest.Identify}. */
    public CompletableFuture<TransactionRequest.Response> identifyTransaction(TransactionRequest.Identify request) {
        TransactionalId id = table.findOwner(request.producer().producerId());
        if (id != null && id.producer.equals(request.producer()) && id.number == request.number()) {
            GroupRecord.Participant participant = id.participants.get(request.participant());
            if (participant != null) {
                recordFirstWrite(id, participant, request.firstWrite());
            }
        }
        return CompletableFuture.completedFuture(TransactionRequest.Response.DONE);
    }

    /** A later leader's position replaces that of a write which it has truncated. */
    private void recordFirstWrite(
            TransactionalId id, GroupRecord.Participant participant, @Nullable FirstWrite firstWrite) {
        FirstWrite known = participant.firstWrite();
        if (firstWrite != null && (known == null || known.leaderEpoch() < firstWrite.leaderEpoch())) {
            table.addParticipants(
                    id,
                    List.of(new GroupRecord.Participant(
                            participant.partitionId(),
                            participant.lostEndOffset(),
                            participant.remoteAck(),
                            firstWrite,
                            participant.switchOffCount())),
                    false);
        }
    }

    /** Handles {@link TransactionRequest.Resolve}. A transaction of which this coordinator knows nothing is aborted. */
    public CompletableFuture<TransactionRequest.Response> resolveTransaction(TransactionRequest.Resolve request) {
        TransactionalId id = table.findOwner(request.producer().producerId());
        if (id != null) {
            GroupRecord.Participant participant = id.participants.get(request.participant());
            if (participant != null
                    && id.producer.equals(request.producer())
                    && (request.number() == TransactionRequest.UNKNOWN_NUMBER || request.number() == id.number)) {
                return resolveOpenTransaction(request, id, participant);
            }
            for (TransactionalId.Decision decision : id.decisions) {
                if (isDecisionOf(request, id, decision)) {
                    return confirmDecision(id, decision, request.participant());
                }
            }
        }
        // Otherwise the participant has had its marker since it sent the request, and ignores the response.
        if (request.loss() != Loss.NONE || id == null || mayHaveLostRecords(id)) {
            metrics.unknownOutcomes().increment();
        }
        Outcome abort = new Outcome(request.producer(), TransactionRequest.UNKNOWN_NUMBER, false, false, false);
        return log.confirmLeadership().thenApply(_ -> TransactionRequest.Response.fromOutcome("", abort));
    }

    private CompletableFuture<TransactionRequest.Response> resolveOpenTransaction(
            TransactionRequest.Resolve request, TransactionalId id, GroupRecord.Participant participant) {
        if (request.cause() == TransactionRequest.Cause.ROUTINE
                && !request.loss().includesAcknowledgedRecords(id.survivesLostTail(participant))) {
            // Without a number, a delayed request may describe an earlier transaction.
            if (request.number() == id.number) {
                recordFirstWrite(id, participant, request.firstWrite());
            }
            return confirmState(id, describeTransaction(id, id.number, request.participant()));
        }
        if (request.loss() != Loss.NONE) {
            reportLostMarker(id, participant, request.loss());
        }
        TransactionalId.Decision decision =
                abortAndFence(id, "cause=%s, loss=%s".formatted(request.cause(), request.loss()));
        // Unlike after a timeout, the producer cannot obtain the next epoch by its own abort.
        id.predecessor = ProducerIdentity.NONE;
        table.writeId(id);
        return confirmDecision(id, decision, request.participant());
    }

    /** Counts the abort of the open transaction if the records in {@code participant} may be those of a committed predecessor. */
    private void reportLostMarker(TransactionalId id, GroupRecord.Participant participant, Loss loss) {
        if (id.number > 0
                && loss.includesAcknowledgedRecords(
                        id.decisions.getLast().outcome().remoteAck()
                                && (participant.remoteAck() || isOffsetsPartition(participant.partitionId())))) {
            metrics.unknownOutcomes().increment();
            LOG.warn(
                    "The open records of transactionalId={} in partition={} are aborted, and may belong to an earlier transaction whose marker is lost",
                    id.name,
                    participant.partitionId());
        }
    }

    private static TransactionRequest.Response describeTransaction(
            TransactionalId id, long number, PartitionId partitionId) {
        GroupRecord.Participant participant = id.participants.get(partitionId);
        return new TransactionRequest.Response(id.name, number, participant != null && participant.remoteAck(), null);
    }

    private CompletableFuture<TransactionRequest.Response> confirmDecision(
            TransactionalId id, TransactionalId.Decision decision, PartitionId participant) {
        return log.confirmLeadership()
                .thenCombine(
                        markers.awaitDurability(decision, participant),
                        (_, _) -> TransactionRequest.Response.fromOutcome(id.name, decision.outcome()));
    }

    /** Returns whether {@code decision} is certain to be about the transaction that is open in the sender of {@code request}. */
    private boolean isDecisionOf(
            TransactionRequest.Resolve request, TransactionalId id, TransactionalId.Decision decision) {
        Outcome outcome = decision.outcome();
        if (!outcome.producer().equals(request.producer())) {
            return false;
        }
        if (request.number() != TransactionRequest.UNKNOWN_NUMBER) {
            return request.number() == outcome.number();
        }
        if (decision.beginsWith(request.participant(), request.firstWrite())) {
            return true;
        }
        boolean pending = decision.pendingParticipants().contains(request.participant());
        // Only a commit has proven that. An abort has the same effect either way, and the result decides whether it is
        // counted.
        boolean earlierMarkersUploaded =
                outcome.remoteAck() && (outcome.committed() || markers.hasRemoteAck(Set.of(request.participant())));
        boolean excludesEarlier = outcome.number() == 0
                || (pending && !request.loss().includesAcknowledgedRecords(earlierMarkersUploaded));
        boolean excludesLater = outcome.endsEpoch() || (pending && !mayHaveLostSuccessor(id, outcome));
        return excludesEarlier && excludesLater;
    }

    private TransactionalId replaceProducer(String name, int timeoutMs, ProducerIdentity expected) {
        TransactionalId id = table.findId(name);
        if (id == null) {
            id = new TransactionalId(name);
            table.reserveCapacity(id, host.getImage().clusterTimeMs(), this::isIdle);
        } else if (!expected.equals(ProducerIdentity.NONE) && !expected.equals(id.producer)) {
            if (!expected.equals(id.predecessor) || mayHaveLostRecords(id)) {
                throw createFencedException(id, expected);
            }
            return id;
        } else if (!id.isOpen() && !listBlockingDecisions(id).isEmpty() && mayHaveLostRecords(id)) {
            // Participants must resolve these decisions while the loss is still known.
            throw createBusyException(id);
        }
        ProducerIdentity next = needsProducerId(id) ? producerIds.takeIdentity() : createNextEpoch(id);
        if (id.isOpen()) {
            decideTransaction(id, false, next);
        }
        id.producer = next;
        id.predecessor = expected;
        id.number = 0;
        id.earlyCommitNanos = OptionalLong.empty();
        id.timeoutMs = timeoutMs;
        id.startWallClockMs = -1;
        id.changeTimeMs = host.estimateClusterTimeMs();
        id.lostEndOffset = log.getRemoteLog().findLostEndOffset();
        table.writeId(id);
        return id;
    }

    /** The ids of earlier releases lack the flag. After a lost tail, partitions may have seen later epochs than the coordinator. */
    private boolean needsProducerId(@Nullable TransactionalId id) {
        return id == null || !ProducerIds.isTransactional(id.producer.producerId()) || mayHaveLostRecords(id);
    }

    /** Throws a retriable error for a limited time, because the Java client can send EndTxn before the transaction's first batch. */
    private void deferEarlyCommit(TransactionalId id) {
        long firstNanos = id.earlyCommitNanos.orElseGet(clock::getMonotonicNanos);
        id.earlyCommitNanos = OptionalLong.of(firstNanos);
        if (clock.getMonotonicNanos() - firstNanos < EARLY_COMMIT_TIMEOUT_NANOS) {
            throw new RequestException(
                    Errors.CONCURRENT_TRANSACTIONS,
                    "The transaction of transactionalId=%s has no write yet".formatted(id.name));
        }
    }

    private CompletableFuture<ProducerIdentity> endOpenTransaction(
            TransactionalId id, boolean commit, boolean endsEpoch) {
        if (commit
                && id.participants.values().stream()
                        .anyMatch(participant ->
                                findLoss(participant).includesAcknowledgedRecords(id.survivesLostTail(participant)))) {
            throw refuseCommit(id);
        }
        decideTransaction(id, commit, endsEpoch ? createNextEpoch(id) : id.producer);
        return awaitUpload(id, obtainUsableProducer(id));
    }

    /** Aborts the open transaction, and returns the error for its producer. */
    private RequestException refuseCommit(TransactionalId id) {
        RequestException refusal = createFencedException(id, id.producer);
        id.participants.values().forEach(participant -> reportLostMarker(id, participant, findLoss(participant)));
        abortAndFence(id, "a participant may have lost its writes");
        return refusal;
    }

    private static boolean isRepeatedEnd(
            TransactionalId id, ProducerIdentity producer, boolean commit, boolean endsEpoch) {
        Outcome last = id.decisions.isEmpty() ? null : id.decisions.getLast().outcome();
        return last != null
                && last.producer().equals(producer)
                && last.committed() == commit
                && (producer.equals(id.predecessor)
                        || (producer.equals(id.producer) && !id.isOpen() && (commit || !endsEpoch)));
    }

    private TransactionalId.Decision abortAndFence(TransactionalId id, String reason) {
        TransactionalId.Decision decision = decideTransaction(id, false, createNextEpoch(id));
        LOG.info("Aborted the transaction of {}: {}", decision.outcome().producer(), reason);
        return decision;
    }

    private TransactionalId.Decision decideTransaction(
            TransactionalId id, boolean commit, ProducerIdentity nextProducer) {
        TransactionalId.Decision decision = id.decideTransaction(commit, nextProducer);
        id.changeTimeMs = host.estimateClusterTimeMs();
        table.writeId(id);
        (commit ? metrics.commits() : metrics.aborts()).increment();
        markers.deliverDecision(id, decision);
        return decision;
    }

    /** Without an unused id, the last epoch is followed by one that only fences; see {@link #obtainUsableProducer}. */
    private ProducerIdentity createNextEpoch(TransactionalId id) {
        int epoch = id.producer.epoch();
        return epoch > config.maxProducerEpoch() || (epoch == config.maxProducerEpoch() && producerIds.hasId())
                ? producerIds.takeIdentity()
                : new ProducerIdentity(id.producer.producerId(), (short) (epoch + 1));
    }

    /** Returns the identity for a response, or throws a retriable error while it needs a new id and none is available. */
    private ProducerIdentity obtainUsableProducer(TransactionalId id) {
        if (id.producer.epoch() > config.maxProducerEpoch()) {
            id.producer = producerIds.takeIdentity();
            table.writeId(id);
        }
        return id.producer;
    }

    private void setDeadline(TransactionalId id, long timeoutMs) {
        deadlinesById
                .computeIfAbsent(id, _ -> deadlines.createDeadline(() -> onDeadline(id)))
                .setTimeout(timeoutMs);
    }

    private void onDeadline(TransactionalId id) {
        deadlinesById.remove(id);
        if (!id.isOpen()) {
            table.writeId(id);
            return;
        }
        abortAndFence(id, "it exceeded transaction.timeout.ms=" + id.timeoutMs);
        metrics.timeouts().increment();
    }

    /** Continues with {@code next} as soon as {@code condition} holds, or fails with a retriable error. */
    private <T> CompletableFuture<T> awaitMarkers(
            TransactionalId id, BooleanSupplier condition, Supplier<CompletableFuture<T>> next) {
        return condition.getAsBoolean()
                ? next.get()
                : markers.awaitDelivery(id)
                        .thenCompose(_ -> condition.getAsBoolean()
                                ? next.get()
                                : CompletableFuture.failedFuture(createBusyException(id)));
    }

    /** Sends {@link TransactionRequest.Persist} to every participant, and returns whether all have their writes. */
    private CompletableFuture<Boolean> persistTransaction(TransactionalId id) {
        List<CompletableFuture<TransactionRequest.Response>> responses = id.participants.values().stream()
                .filter(participant -> host.getImage().getPartition(participant.partitionId()) != null)
                .map(participant -> host.sendRequest(new TransactionRequest.Persist(
                        participant.partitionId(),
                        id.producer,
                        participant.lostEndOffset(),
                        id.survivesLostTail(participant),
                        mayHaveLostRecords(id))))
                .toList();
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        host.getEventLoop()
                .handleCompletion(
                        CompletableFuture.allOf(responses.toArray(CompletableFuture<?>[]::new)),
                        _ -> log.runTask(() -> result.complete(true)),
                        _ -> log.runTask(() -> {
                            if (responses.stream().anyMatch(TransactionCoordinator::isFenced)) {
                                result.complete(false);
                            } else {
                                result.completeExceptionally(createBusyException(id));
                            }
                        }));
        return result;
    }

    private static boolean isFenced(CompletableFuture<?> response) {
        return response.isCompletedExceptionally()
                && response.exceptionNow() instanceof RequestException refusal
                && refusal.getError() == Errors.PRODUCER_FENCED;
    }

    /** Returns a result that was only read, so that no append proves that this coordinator is current. */
    private <T> CompletableFuture<T> confirmState(TransactionalId id, T result) {
        return log.confirmLeadership().thenCombine(awaitUpload(id, result), (_, _) -> result);
    }

    private <T> CompletableFuture<T> awaitUpload(TransactionalId id, T result) {
        return (id.needsUpload() ? log.awaitCommit(true) : log.awaitRecordedCommit()).thenApply(_ -> result);
    }

    private TransactionalId requireProducer(String name, ProducerIdentity producer) {
        TransactionalId id = table.findId(name);
        if (id == null) {
            throw new RequestException(
                    Errors.INVALID_PRODUCER_ID_MAPPING,
                    "transactionalId=%s does not exist, or has expired".formatted(name));
        }
        if (!id.producer.equals(producer) || producer.epoch() > config.maxProducerEpoch()) {
            throw createFencedException(id, producer);
        }
        return id;
    }

    private GroupRecord.Participant createParticipant(PartitionId partitionId) {
        Partition partition = host.getImage().getPartition(partitionId);
        if (partition == null) {
            throw new RequestException(
                    Errors.UNKNOWN_TOPIC_OR_PARTITION, "partition=%s does not exist".formatted(partitionId));
        }
        return new GroupRecord.Participant(
                partitionId,
                partition.remoteLog().findLostEndOffset(),
                hasRemoteAck(partitionId),
                null,
                getSwitchOffCount(partitionId));
    }

    /** Returns the pending decisions, except those that await only deleted topics, which may never get a leader again. */
    private List<TransactionalId.Decision> listBlockingDecisions(TransactionalId id) {
        return id.decisions.stream()
                .filter(decision -> decision.pendingParticipants().stream()
                        .map(participant -> host.getImage().getTopic(participant.topicId()))
                        .anyMatch(topic -> topic == null || !topic.isDeleted()))
                .toList();
    }

    /** A transaction may overlap the markers of one earlier transaction, if participants can distinguish the two by their epochs. */
    private boolean allowsParticipants(TransactionalId id, List<PartitionId> partitionIds) {
        if (id.decisions.stream()
                .anyMatch(decision -> !decision.outcome().endsEpoch()
                        && partitionIds.stream().anyMatch(decision.pendingParticipants()::contains))) {
            return false;
        }
        if (id.isOpen()) {
            return true;
        }
        List<TransactionalId.Decision> blocking = listBlockingDecisions(id);
        return blocking.isEmpty()
                || (blocking.size() == 1 && blocking.getFirst().outcome().endsEpoch());
    }

    private boolean isIdle(TransactionalId id) {
        return !id.isOpen() && !id.hasPendingDecision() && !deadlinesById.containsKey(id);
    }

    /** Returns what this coordinator's partition has lost since the producer got its id. */
    private Loss findOwnLoss(TransactionalId id) {
        return Loss.findLossAbove(log.getRemoteLog(), id.lostEndOffset);
    }

    private boolean mayHaveLostRecords(TransactionalId id) {
        return findOwnLoss(id) != Loss.NONE;
    }

    /** Returns whether the transaction after {@code outcome} may have begun without a surviving record; see {@link TransactionalId#needsUpload}. */
    private boolean mayHaveLostSuccessor(TransactionalId id, Outcome outcome) {
        // A new producer id hides the loss that has caused it.
        return (id.producer.producerId() != outcome.producer().producerId() && id.lostEndOffset > 0)
                || findOwnLoss(id).includesAcknowledgedRecords(outcome.remoteAck());
    }

    /** Returns whether a participant may have applied a lost commit of the open transaction. */
    private boolean mayHaveLostCommit(TransactionalId id) {
        return findOwnLoss(id)
                .includesAcknowledgedRecords(
                        id.remoteAck && markers.hasRemoteAck(id.participants.keySet()) && !hasSwitchOff(id));
    }

    /** Returns whether {@code remote.ack.enable} was switched off during the open transaction, which releases a decision that the bucket lacks. */
    private boolean hasSwitchOff(TransactionalId id) {
        return id.participants.values().stream()
                .anyMatch(participant -> participant.switchOffCount() != getSwitchOffCount(participant.partitionId()));
    }

    private int getSwitchOffCount(PartitionId partitionId) {
        Topic topic = host.getImage().getTopic(partitionId.topicId());
        return topic == null ? 0 : topic.remoteAckSwitchOffCount();
    }

    /** A participant without {@code remote.ack.enable}, or with offsets, may have applied an abort that is lost. */
    private boolean survivesOwnLoss(TransactionalId id) {
        return !mayHaveLostCommit(id)
                && id.participants.values().stream()
                        .allMatch(participant -> participant.remoteAck() && hasRemoteAck(participant.partitionId()));
    }

    private Loss findLoss(GroupRecord.Participant participant) {
        Partition partition = host.getImage().getPartition(participant.partitionId());
        return partition == null ? Loss.NONE : Loss.findLossAbove(partition.remoteLog(), participant.lostEndOffset());
    }

    private boolean hasRemoteAck(PartitionId partitionId) {
        Topic topic = host.getImage().getTopic(partitionId.topicId());
        return topic != null && topic.config().remoteAckEnabled() && !isOffsetsPartition(partitionId);
    }

    private boolean isOffsetsPartition(PartitionId partitionId) {
        return partitionId.topicId().equals(log.getPartitionId().topicId());
    }

    private static RequestException createFencedException(TransactionalId id, ProducerIdentity producer) {
        return new RequestException(
                Errors.PRODUCER_FENCED,
                "%s of transactionalId=%s has been fenced by another producer, a timeout or a recovery"
                        .formatted(producer, id.name));
    }

    private static RequestException createBusyException(TransactionalId id) {
        return new RequestException(
                Errors.CONCURRENT_TRANSACTIONS,
                "A transaction of transactionalId=%s is still ending".formatted(id.name));
    }
}
