package io.tierlog.controller;

import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.metadata.rpc.RequestTraits;
import io.tierlog.metadata.wire.LogEntry;
import java.util.ArrayDeque;
import java.util.function.Supplier;

/**
 * Delays the reply to a change that withdraws something from clients until every broker that is not fenced has applied it.
 * Each such change starts a round, which the brokers confirm. A deletion or a revocation also waits until the fenced
 * brokers have stopped serving. Serves one leadership, and is owned by the controller's loop.
 */
final class PropagationBarrier {
    private record DelayedReply(long round, BrokerSession session, Runnable action) {}

    private record ConfirmedReply(
            ControllerRequest<?> change, long deadlineNanos, BrokerSession session, Runnable action) {}

    private final FailureDetector detector;
    private final RunningClock runningClock;
    private final Supplier<MetadataImage> imageSupplier;
    private final ArrayDeque<DelayedReply> replies = new ArrayDeque<>();

    /** The replies that wait only for fenced brokers. */
    private final ArrayDeque<ConfirmedReply> confirmedReplies = new ArrayDeque<>();

    /** The first round covers the changes of earlier leaderships. */
    private long currentRound = 1;

    /** A fenced leader commits until its followers have applied the fencing, so every reply also waits for this round. */
    private long brokerChangeRound;

    PropagationBarrier(FailureDetector detector, RunningClock runningClock, Supplier<MetadataImage> imageSupplier) {
        this.runningClock = runningClock;
        this.detector = detector;
        this.imageSupplier = imageSupplier;
    }

    /** Runs {@code response} now or later. A rejection waits like a result, because it can reveal an earlier change. */
    void submitReply(BrokerSession session, ControllerRequest<?> request, Runnable response) {
        ControllerRequest<?> change =
                request instanceof ControllerRequest.Attributed<?> attributed ? attributed.request() : request;
        Runnable guardedResponse = () -> awaitFencedBrokers(session, change, response);
        switch (request.getTraits().barrier()) {
            case NONE -> response.run();
            case APPLIED -> delayReply(++currentRound, session, response);
            case REVOKED -> delayReply(++currentRound, session, guardedResponse);
            case EARLIER_DELETIONS -> delayReply(currentRound, session, guardedResponse);
        }
    }

    /** Called after the delta of {@code entry} has been sent to the sessions. */
    void handleDelta(LogEntry entry) {
        if (entry.records().stream().anyMatch(MetadataRecord.BrokerChanged.class::isInstance)) {
            brokerChangeRound = ++currentRound;
        }
        releaseReplies();
    }

    /** Requests the missing confirmations, and sends the replies that need no further one. */
    void releaseReplies() {
        releaseConfirmedReplies();
        if (replies.isEmpty()) {
            return;
        }
        long confirmedRound = currentRound;
        for (BrokerRegistration broker : imageSupplier.get().brokers().values()) {
            if (broker.status() != BrokerRegistration.Status.FENCED) {
                BrokerSession session = detector.findSession(broker.brokerId());
                confirmedRound = Math.min(confirmedRound, session == null ? 0 : session.getConfirmedRound());
                if (session != null) {
                    session.requestConfirmation(currentRound);
                }
            }
        }
        while (!replies.isEmpty() && Math.max(replies.getFirst().round(), brokerChangeRound) <= confirmedRound) {
            DelayedReply reply = replies.removeFirst();
            reply.session().adjustPendingRequestCount(-1);
            reply.action().run();
        }
    }

    private void awaitFencedBrokers(BrokerSession session, ControllerRequest<?> change, Runnable reply) {
        if (change.getTraits().barrier() == RequestTraits.ReplyBarrier.EARLIER_DELETIONS
                && confirmedReplies.stream()
                        .noneMatch(earlier -> earlier.change() instanceof ControllerRequest.DeleteTopic)) {
            reply.run();
            return;
        }
        session.adjustPendingRequestCount(1);
        // A broker that lacks the change has been cut off since before it, even if some of its messages arrive.
        long deadlineNanos = runningClock.getRunningNanos() + ControllerRequest.ISOLATION_TIMEOUT.toNanos();
        confirmedReplies.add(new ConfirmedReply(change, deadlineNanos, session, reply));
        releaseConfirmedReplies();
    }

    private void releaseConfirmedReplies() {
        while (!confirmedReplies.isEmpty()
                && (runningClock.getRunningNanos()
                                >= confirmedReplies.getFirst().deadlineNanos()
                        || imageSupplier.get().brokers().values().stream().noneMatch(detector::mayServeInIsolation))) {
            ConfirmedReply reply = confirmedReplies.removeFirst();
            reply.session().adjustPendingRequestCount(-1);
            reply.action().run();
        }
    }

    private void delayReply(long round, BrokerSession session, Runnable reply) {
        session.adjustPendingRequestCount(1);
        replies.add(new DelayedReply(round, session, reply));
        releaseReplies();
    }
}
