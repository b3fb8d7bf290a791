package io.tierlog.coordinator.transaction;

import io.tierlog.common.Backoff;
import io.tierlog.common.PartitionId;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.Timer;
import io.tierlog.coordinator.log.StateLog;
import io.tierlog.coordinator.participant.Outcome;
import io.tierlog.coordinator.participant.TransactionRequest;
import io.tierlog.metadata.MetadataImage;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Sends each decision to its participants until all have confirmed it, and wakes the requests that wait for that. Owned by the shard. */
final class MarkerDelivery {
    private static final Duration MAX_WAIT = Duration.ofSeconds(2);

    /** The writes of other clients queue behind at most this many markers of one transaction. */
    private static final int BATCH_SIZE = 512;

    private static final Duration MAX_BATCH_WAIT = Duration.ofMillis(100);

    private final TransactionHost host;
    private final StateLog log;
    private final RandomGenerator random;
    private final Consumer<TransactionalId> completionListener;
    private final Map<TransactionalId, CompletableFuture<Void>> waitingRequests = new HashMap<>();

    MarkerDelivery(
            TransactionHost host, StateLog log, RandomGenerator random, Consumer<TransactionalId> completionListener) {
        this.host = host;
        this.log = log;
        this.random = random;
        this.completionListener = completionListener;
    }

    /** Starts the delivery of {@code decision}, which has been written, as soon as it is durable. */
    void deliverDecision(TransactionalId id, TransactionalId.Decision decision) {
        Set<PartitionId> unsent = new LinkedHashSet<>(decision.pendingParticipants());
        Consumer<Predicate<PartitionId>> sendMarkers = isReady -> {
            List<PartitionId> ready = unsent.stream().filter(isReady).toList();
            ready.forEach(unsent::remove);
            sendBatch(id, decision, ready.iterator());
        };
        repeatUntilSuccess(
                () -> log.awaitCommit(!unsent.isEmpty() && requiresUpload(decision))
                        .exceptionallyCompose(failure -> log.awaitCommit(false).thenCompose(_ -> {
                            sendMarkers.accept(participant -> proceedsWithoutUpload(decision, participant));
                            return CompletableFuture.failedFuture(failure);
                        })),
                createBackoff(),
                () -> sendMarkers.accept(_ -> true));
    }

    /** Completes when {@code participant} may apply {@code decision}. */
    CompletableFuture<Void> awaitDurability(TransactionalId.Decision decision, PartitionId participant) {
        CompletableFuture<Void> commit = log.awaitCommit(requiresUpload(decision));
        return proceedsWithoutUpload(decision, participant)
                ? commit.exceptionallyCompose(_ -> log.awaitCommit(false))
                : commit;
    }

    /**
     * An abort must not outlast the timeout in a partition that accepts writes without the store. Its loss is harmless there, because
     * no transaction with such a participant continues after a recovery of its coordinator.
     */
    private boolean proceedsWithoutUpload(TransactionalId.Decision decision, PartitionId participant) {
        return !decision.outcome().committed()
                && (participant.topicId().equals(log.getPartitionId().topicId()) || !hasRemoteAck(Set.of(participant)));
    }

    /** Switching {@code remote.ack.enable} off releases the decisions that wait for the store. */
    private boolean requiresUpload(TransactionalId.Decision decision) {
        return decision.outcome().remoteAck() && hasRemoteAck(decision.pendingParticipants());
    }

    /** Returns whether a topic of {@code participants} has {@code remote.ack.enable}; if they hold only offsets, whether any topic has. */
    boolean hasRemoteAck(Set<PartitionId> participants) {
        UUID offsetsTopicId = log.getPartitionId().topicId();
        MetadataImage image = host.getImage();
        if (participants.stream().allMatch(participant -> participant.topicId().equals(offsetsTopicId))) {
            return !participants.isEmpty() && image.hasRemoteAckTopic();
        }
        return participants.stream()
                .filter(participant -> !participant.topicId().equals(offsetsTopicId))
                .map(participant -> image.getTopic(participant.topicId()))
                .anyMatch(topic -> topic != null && topic.config().remoteAckEnabled());
    }

    /** Sends the next markers. Further ones follow when these are confirmed, or after {@link #MAX_BATCH_WAIT}. */
    private void sendBatch(TransactionalId id, TransactionalId.Decision decision, Iterator<PartitionId> participants) {
        CompletableFuture<Void> batchEnd = new CompletableFuture<>();
        Set<PartitionId> unconfirmed = new HashSet<>();
        while (participants.hasNext() && unconfirmed.size() < BATCH_SIZE) {
            PartitionId participant = participants.next();
            unconfirmed.add(participant);
            repeatUntilSuccess(() -> sendMarker(participant, decision.outcome()), createBackoff(), () -> {
                confirmMarker(id, decision, participant);
                unconfirmed.remove(participant);
                if (unconfirmed.isEmpty()) {
                    batchEnd.complete(null);
                }
            });
        }
        if (participants.hasNext()) {
            EventLoop loop = host.getEventLoop();
            loop.schedule(MAX_BATCH_WAIT, () -> batchEnd.complete(null));
            loop.handleCompletion(batchEnd, _ -> log.runTask(() -> sendBatch(id, decision, participants)), _ -> {});
        }
    }

    /** Completes when a decision of {@code id} has been delivered, or after {@link #MAX_WAIT}. */
    CompletableFuture<Void> awaitDelivery(TransactionalId id) {
        return waitingRequests.computeIfAbsent(id, _ -> {
            CompletableFuture<Void> delivery = new CompletableFuture<>();
            Timer timer = host.getEventLoop().schedule(MAX_WAIT, () -> log.runTask(() -> wakeRequests(id)));
            delivery.thenRun(timer::cancel);
            return delivery;
        });
    }

    /** A participant was in this coordinator's or an earlier one's image, so one that is missing has been deleted, or a restore lacks it. */
    private CompletableFuture<?> sendMarker(PartitionId participant, Outcome outcome) {
        return host.getImage().getPartition(participant) == null
                        && host.getImage().isAbsenceFinal(participant.topicId())
                ? CompletableFuture.completedFuture(null)
                : host.sendRequest(new TransactionRequest.Complete(participant, outcome));
    }

    private void confirmMarker(TransactionalId id, TransactionalId.Decision decision, PartitionId participant) {
        decision.confirmMarker(participant);
        if (!decision.isPending()) {
            completionListener.accept(id);
            wakeRequests(id);
        }
    }

    private void wakeRequests(TransactionalId id) {
        CompletableFuture<Void> delivery = waitingRequests.remove(id);
        if (delivery != null) {
            delivery.complete(null);
        }
    }

    private Backoff createBackoff() {
        return new Backoff(Duration.ofMillis(10), Duration.ofMillis(500), random);
    }

    /** Unlike {@link Futures#retryOperation}, it starts no attempt after the state has been discarded. */
    private void repeatUntilSuccess(Supplier<CompletableFuture<?>> attempt, Backoff backoff, Runnable onSuccess) {
        EventLoop loop = host.getEventLoop();
        loop.handleCompletion(
                attempt.get(),
                _ -> log.runTask(onSuccess),
                _ -> loop.schedule(
                        backoff.computeNextDelay(),
                        () -> log.runTask(() -> repeatUntilSuccess(attempt, backoff, onSuccess))));
    }
}
