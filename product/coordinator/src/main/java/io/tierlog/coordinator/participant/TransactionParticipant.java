package io.tierlog.coordinator.participant;

import io.tierlog.common.PartitionId;
import io.tierlog.common.RequestException;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Futures;
import io.tierlog.common.io.Timer;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.Topic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Guards the transactional writes and the markers of one partition in one leader epoch. A write opens a transaction only while
 * the coordinator's confirmation is newer than the producer's last marker. A marker ends only the transaction that it was decided
 * for. A transaction that stays open is resolved with its coordinator, so none can hang. Owned by the shard.
 */
public final class TransactionParticipant {
    /** The state of the partition, including its uncommitted changes. */
    public interface Log {
        /** Returns the producer of the open transaction of {@code producerId}, or null. */
        @Nullable
        ProducerIdentity findOpenTransaction(long producerId);

        List<ProducerIdentity> listOpenTransactions();

        /** Returns whether the first write of an open transaction is committed, or will be before any response. */
        boolean isFirstWriteCommitted(long producerId);

        /** Returns the loss that follows the first write of an open transaction. */
        Loss findLossAfterFirstWrite(long producerId);

        /** Returns where an open transaction begins, or null if the log stores its number instead. */
        @Nullable
        FirstWrite findFirstWrite(long producerId);

        /** Returns the number of an open transaction, or {@link TransactionRequest#UNKNOWN_NUMBER} if the log does not store it. */
        long findNumber(long producerId);

        RemoteLog getRemoteLog();

        /** Completes when the leader epoch is proven to have been current after this call. */
        CompletableFuture<Void> confirmLeadership();

        /** Completes when the bucket has every write and marker so far. */
        CompletableFuture<Void> awaitUpload();

        /** Returns whether the acknowledgement of the marker for {@code outcome} waits for the bucket. */
        boolean requiresUpload(Outcome outcome);

        /** Appends a marker within the call or throws {@link RequestException}. The future completes on its acknowledgement. */
        CompletableFuture<?> appendMarker(Outcome outcome);
    }

    private static final Logger LOG = LoggerFactory.getLogger(TransactionParticipant.class);
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);

    /** {@code request} identifies what the waiter needs, so that it does not get the refusal of another producer's write. */
    private record Waiter(
            TransactionRequest request,
            @Nullable ProducerIdentity writer,
            Runnable retry,
            Consumer<RequestException> onRefused) {}

    /** What the coordinator has said about one producer id since its last marker. */
    private static final class Session {
        ProducerIdentity producer = ProducerIdentity.NONE;
        String transactionalId = "";
        long number = TransactionRequest.UNKNOWN_NUMBER;
        boolean remoteAck;
        List<Waiter> waiters = new ArrayList<>();
        long connectionNanos = Long.MIN_VALUE;
        boolean requestPending;
        boolean dueForCheck;
    }

    private final PartitionId partitionId;
    private final EventLoop loop;
    private final Log log;
    private final Supplier<MetadataImage> imageSupplier;
    private final TransactionRequest.Sender sender;
    private final Map<Long, Session> sessions = new LinkedHashMap<>();

    /** The last marker of each producer id, until it is acknowledged. */
    private final Map<Long, Outcome> unacknowledgedMarkers = new HashMap<>();

    private @Nullable Timer checkTimer;

    public TransactionParticipant(
            PartitionId partitionId,
            EventLoop loop,
            Log log,
            Supplier<MetadataImage> imageSupplier,
            TransactionRequest.Sender sender) {
        this.partitionId = partitionId;
        this.loop = loop;
        this.log = log;
        this.imageSupplier = imageSupplier;
        this.sender = sender;
    }

    /** Schedules the resolution of the transactions that earlier leaders left open. */
    public void resumeTransactions() {
        log.listOpenTransactions().forEach(open -> obtainSession(open.producerId()).dueForCheck = true);
    }

    /**
     * Returns whether the caller may write now, in the same event loop task. Otherwise one of the callbacks runs later, in the
     * order of the producer's calls.
     */
    public boolean admitWrite(
            ProducerIdentity producer, TransactionalWrite write, Runnable retry, Consumer<RequestException> onRefused) {
        Session session = obtainSession(producer.producerId());
        if (session.waiters.isEmpty() && session.producer.equals(producer)) {
            if (!session.transactionalId.equals(write.transactionalId())) {
                throw new RequestException(
                        Errors.INVALID_PRODUCER_ID_MAPPING,
                        "%s belongs to another transactional id".formatted(producer));
            }
            // Without KIP-890, a delayed batch of an aborted transaction has this epoch, and perhaps the next sequence.
            if (!write.addsParticipant() && write.connectionNanos() < session.connectionNanos) {
                throw new RequestException(
                        Errors.CONCURRENT_TRANSACTIONS,
                        "%s has sent later batches on a newer connection".formatted(producer));
            }
            session.connectionNanos = write.connectionNanos();
            if (!write.addsParticipant()
                    && !session.remoteAck
                    && log.findOpenTransaction(producer.producerId()) == null) {
                loop.execute(() -> reportFirstWrite(session));
            }
            return true;
        }
        ProducerIdentity open = log.findOpenTransaction(producer.producerId());
        if (open != null && open.epoch() > producer.epoch()) {
            throw createFencedException(producer, open);
        }
        TransactionRequest request = open == null
                ? new TransactionRequest.Enlist(findCoordinator(producer), partitionId, producer, write)
                : createResolve(open, session, TransactionRequest.Cause.ROUTINE);
        awaitResponse(producer, session, new Waiter(request, producer, retry, onRefused));
        return false;
    }

    /** Returns whether a write that {@link #admitWrite} has just admitted must wait for the bucket, whatever the topic's setting. */
    public boolean hasRemoteAck(long producerId) {
        Session session = sessions.get(producerId);
        return session != null && session.remoteAck;
    }

    /** Returns the number of the transaction whose write {@link #admitWrite} has just admitted. */
    public long getNumber(long producerId) {
        return Objects.requireNonNull(sessions.get(producerId)).number;
    }

    /** Handles {@link TransactionRequest.Persist}. */
    public CompletableFuture<TransactionRequest.Response> persistTransaction(TransactionRequest.Persist request) {
        ProducerIdentity producer = request.producer();
        boolean isOpen = producer.equals(log.findOpenTransaction(producer.producerId()));
        boolean isIntact = !Loss.findLossAbove(log.getRemoteLog(), request.lostEndOffset())
                        .includesAcknowledgedRecords(request.survivesLostTail())
                && (isOpen
                        ? !log.findLossAfterFirstWrite(producer.producerId())
                                .includesAcknowledgedRecords(request.survivesLostTail())
                        : !request.requiresOpenTransaction());
        CompletableFuture<Void> confirmation = log.confirmLeadership();
        return isIntact
                ? confirmation.thenCombine(log.awaitUpload(), (_, _) -> TransactionRequest.Response.DONE)
                : confirmation.thenCompose(_ -> CompletableFuture.failedFuture(new RequestException(
                        Errors.PRODUCER_FENCED,
                        "partition=%s may lack writes or markers of %s".formatted(partitionId, producer))));
    }

    /** Handles {@link TransactionRequest.Complete}. */
    public CompletableFuture<TransactionRequest.Response> completeTransaction(Outcome outcome) {
        CompletableFuture<TransactionRequest.Response> result = new CompletableFuture<>();
        completeTransaction(outcome, true, result);
        return result;
    }

    /** Aborts the open transaction of {@code producer} in all of its partitions, unless its coordinator has committed it. */
    public CompletableFuture<TransactionRequest.Response> abortTransaction(ProducerIdentity producer) {
        ProducerIdentity open = log.findOpenTransaction(producer.producerId());
        if (!producer.equals(open)) {
            throw new RequestException(
                    open == null ? Errors.INVALID_TXN_STATE : Errors.INVALID_PRODUCER_EPOCH,
                    "%s has no open transaction in partition=%s".formatted(producer, partitionId));
        }
        TransactionRequest request =
                createResolve(producer, obtainSession(producer.producerId()), TransactionRequest.Cause.OPERATOR_ABORT);
        return Futures.completeOn(loop, sender.sendRequest(request)).thenCompose(response -> {
            Outcome outcome = Objects.requireNonNull(response.outcome());
            if (outcome.committed()) {
                throw new RequestException(
                        Errors.INVALID_TXN_STATE, "The transaction of %s is committed".formatted(producer));
            }
            return sender.sendRequest(new TransactionRequest.Complete(partitionId, outcome));
        });
    }

    /** Fails every waiting call with {@code refusal}. No further call is allowed. */
    public void close(RequestException refusal) {
        if (checkTimer != null) {
            checkTimer.cancel();
        }
        List<Session> closedSessions = List.copyOf(sessions.values());
        sessions.clear();
        closedSessions.forEach(session ->
                takeWaiters(session).forEach(waiter -> waiter.onRefused().accept(refusal)));
    }

    private void completeTransaction(
            Outcome outcome, boolean mayResolve, CompletableFuture<TransactionRequest.Response> result) {
        long producerId = outcome.producer().producerId();
        ProducerIdentity open = log.findOpenTransaction(producerId);
        Session session = obtainSession(producerId);
        boolean sameEpoch = outcome.producer().equals(open);
        boolean numberKnown = sameEpoch && session.number != TransactionRequest.UNKNOWN_NUMBER;
        try {
            if (open == null
                    || (numberKnown
                            ? session.number == outcome.number()
                            : sameEpoch
                                    && outcome.endsEpoch()
                                    && log.findLossAfterFirstWrite(producerId) == Loss.NONE)) {
                Futures.forwardOutcome(
                        appendMarker(outcome, session).thenApply(_ -> TransactionRequest.Response.DONE), result);
            } else if ((open.epoch() > outcome.producer().epoch() || (numberKnown && session.number > outcome.number()))
                    && log.isFirstWriteCommitted(producerId)) {
                // The open transaction is a later one, so the marker precedes it.
                CompletableFuture<Void> upload =
                        log.requiresUpload(outcome) ? log.awaitUpload() : CompletableFuture.completedFuture(null);
                Futures.forwardOutcome(upload.thenApply(_ -> TransactionRequest.Response.DONE), result);
            } else if (mayResolve) {
                awaitResponse(
                        open,
                        session,
                        new Waiter(
                                createResolve(open, session, TransactionRequest.Cause.ROUTINE),
                                null,
                                () -> completeTransaction(outcome, false, result),
                                result::completeExceptionally));
            } else {
                throw new RequestException(
                        Errors.CONCURRENT_TRANSACTIONS,
                        "partition=%s has another open transaction of %s".formatted(partitionId, open));
            }
        } catch (RequestException refusal) {
            result.completeExceptionally(refusal);
        }
    }

    /** Ending the session discards every response that was requested before the marker. */
    private CompletableFuture<?> appendMarker(Outcome outcome, Session session) {
        long producerId = outcome.producer().producerId();
        // Otherwise each retry during a store outage would append another marker.
        boolean isAppended = outcome.equals(unacknowledgedMarkers.get(producerId))
                && log.findOpenTransaction(producerId) == null
                && log.requiresUpload(outcome);
        CompletableFuture<?> acknowledgement = isAppended ? log.awaitUpload() : log.appendMarker(outcome);
        unacknowledgedMarkers.put(producerId, outcome);
        var _ = acknowledgement.thenRun(() -> unacknowledgedMarkers.remove(producerId, outcome));
        sessions.remove(producerId);
        takeWaiters(session).forEach(waiter -> waiter.retry().run());
        return acknowledgement;
    }

    /** Nothing waits for the response. If the request fails, the next {@link TransactionRequest.Resolve} has the position. */
    private void reportFirstWrite(Session session) {
        ProducerIdentity producer = session.producer;
        FirstWrite firstWrite = session.equals(sessions.get(producer.producerId()))
                        && producer.equals(log.findOpenTransaction(producer.producerId()))
                ? log.findFirstWrite(producer.producerId())
                : null;
        if (firstWrite != null) {
            var _ = sender.sendRequest(new TransactionRequest.Identify(
                    findCoordinator(producer), partitionId, producer, session.number, firstWrite));
        }
    }

    private void awaitResponse(ProducerIdentity producer, Session session, Waiter waiter) {
        session.waiters.add(waiter);
        sendRequest(producer, session, waiter.request());
    }

    private void sendRequest(ProducerIdentity producer, Session session, TransactionRequest request) {
        if (session.requestPending) {
            return;
        }
        session.requestPending = true;
        loop.handleCompletion(
                sender.sendRequest(request),
                response -> {
                    session.requestPending = false;
                    try {
                        if (session.equals(sessions.get(producer.producerId()))) {
                            applyResponse(
                                    request instanceof TransactionRequest.Resolve resolve
                                            ? resolve.producer()
                                            : producer,
                                    session,
                                    response);
                        }
                    } catch (RequestException refusal) {
                        refuseWaiters(session, request, refusal);
                    }
                },
                failure -> {
                    session.requestPending = false;
                    if (session.producer.equals(ProducerIdentity.NONE)
                            && log.findOpenTransaction(producer.producerId()) == null) {
                        sessions.remove(producer.producerId(), session);
                    }
                    refuseWaiters(session, request, (RequestException) failure);
                });
    }

    private void applyResponse(ProducerIdentity producer, Session session, TransactionRequest.Response response) {
        Outcome outcome = response.outcome();
        if (outcome != null) {
            appendMarker(outcome, session);
            if (outcome.number() == TransactionRequest.UNKNOWN_NUMBER) {
                LOG.warn(
                        "Aborted the open transaction of {} in partition={}, because its coordinator has no record of it; after a lost tail, other partitions may have committed it",
                        producer,
                        partitionId);
            }
            return;
        }
        session.producer = producer;
        session.transactionalId = response.transactionalId();
        session.number = response.number();
        session.remoteAck = response.remoteAck();
        for (Waiter waiter : takeWaiters(session)) {
            if (waiter.writer() == null || waiter.writer().equals(producer)) {
                waiter.retry().run();
            } else {
                // The response may be older than the waiter's epoch. The client retries, which bounds the repetitions.
                waiter.onRefused()
                        .accept(new RequestException(
                                Errors.CONCURRENT_TRANSACTIONS, "%s has an open transaction".formatted(producer)));
            }
        }
    }

    private static void refuseWaiters(Session session, TransactionRequest request, RequestException refusal) {
        for (Waiter waiter : takeWaiters(session)) {
            if (waiter.request().equals(request)) {
                waiter.onRefused().accept(refusal);
            } else {
                waiter.retry().run();
            }
        }
    }

    private static List<Waiter> takeWaiters(Session session) {
        List<Waiter> waiters = session.waiters;
        session.waiters = new ArrayList<>();
        return waiters;
    }

    private Session obtainSession(long producerId) {
        if (checkTimer == null) {
            checkTimer = loop.schedule(CHECK_INTERVAL, this::checkSessions);
        }
        return sessions.computeIfAbsent(producerId, _ -> new Session());
    }

    /** Resolves or drops the sessions that have lasted for a whole interval. */
    private void checkSessions() {
        sessions.entrySet().removeIf(entry -> {
            Session session = entry.getValue();
            boolean due = session.dueForCheck;
            session.dueForCheck = true;
            ProducerIdentity open = log.findOpenTransaction(entry.getKey());
            if (due && open != null) {
                sendRequest(open, session, createResolve(open, session, TransactionRequest.Cause.ROUTINE));
            }
            return due && open == null && !session.requestPending;
        });
        checkTimer = sessions.isEmpty() ? null : loop.schedule(CHECK_INTERVAL, this::checkSessions);
    }

    private TransactionRequest createResolve(ProducerIdentity open, Session session, TransactionRequest.Cause cause) {
        return new TransactionRequest.Resolve(
                findCoordinator(open),
                partitionId,
                open,
                session.number == TransactionRequest.UNKNOWN_NUMBER
                        ? log.findNumber(open.producerId())
                        : session.number,
                cause,
                log.findLossAfterFirstWrite(open.producerId()),
                log.findFirstWrite(open.producerId()));
    }

    private PartitionId findCoordinator(ProducerIdentity producer) {
        Topic offsetsTopic = imageSupplier.get().getTopic(Topic.OFFSETS_TOPIC_NAME);
        // The sender refuses a partition that does not exist, with a retriable error.
        return offsetsTopic == null
                ? new PartitionId(new UUID(0, 0), 0)
                : new PartitionId(
                        offsetsTopic.topicId(),
                        ProducerIdentity.findCoordinatorIndex(producer.producerId(), offsetsTopic));
    }

    private static RequestException createFencedException(ProducerIdentity producer, ProducerIdentity current) {
        return new RequestException(
                Errors.PRODUCER_FENCED,
                "%s has been replaced by producerEpoch=%d".formatted(producer, current.epoch()));
    }
}
