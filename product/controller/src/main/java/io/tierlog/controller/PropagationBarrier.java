package io.tierlog.controller;

import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.RetiredName;
import io.tierlog.metadata.rpc.ControllerRequest;
import io.tierlog.metadata.wire.BrokerMessage;
import io.tierlog.metadata.wire.ControllerMessage;
import io.tierlog.metadata.wire.LogEntry;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;

/**
 * Delays the reply to a change that withdraws something from clients until every broker that is not fenced has applied it.
 * Each such change starts a round, which the brokers confirm. A deletion or a revocation also waits until the leases of the
 * fenced brokers have expired. Serves one leadership, and is owned by the controller's loop.
 */
final class PropagationBarrier {
    private record DelayedReply(long round, BrokerSession session, Runnable action) {}

    private record ConfirmedReply(
            long round, long deadlineNanos, BrokerSession session, long requestId, Runnable action) {}

    private final FailureDetector detector;
    private final FencedLeases leases;
    private final RunningClock runningClock;
    private final Supplier<MetadataImage> imageSupplier;
    private final ArrayDeque<DelayedReply> replies = new ArrayDeque<>();

    /** The replies that wait only for fenced brokers.  */
    private final ArrayDeque<ConfirmedReply> confirmedReplies = new ArrayDeque<>();

    /** The first round covers the changes of earlier leaderships. */
    private long currentRound = 1;

    /** A fenced leader commits until its followers have applied the fencing, so every reply also waits for this round. */
    private long brokerChangeRound;

    /** Whether a fencing may lack a confirmation, from which on its broker's lease counts. */
    private boolean hasUnconfirmedFencing;

    PropagationBarrier(FailureDetector detector, RunningClock runningClock, Supplier<MetadataImage> imageSupplier) {
        this.runningClock = runningClock;
        this.detector = detector;
        this.leases = new FencedLeases(detector, runningClock);
        this.imageSupplier = imageSupplier;
    }

    /** Called when the leadership's first entry has committed. */
    void start() {
        trackFencedBrokers();
    }

    /** Runs {@code response} now or later. A rejection waits like a result, because it can reveal an earlier change. */
    void submitReply(BrokerSession session, BrokerMessage.Request request, Runnable response) {

        switch (request.request().getTraits().barrier()) {
            case NONE -> response.run();
            case APPLIED -> delayReply(++currentRound, session, response);
            case REVOKED -> delayUntilRevoked(++currentRound, session, request, response);
            case EARLIER_DELETIONS -> delayUntilRevoked(currentRound, session, request, response);
        }
    }

    /** Called after the delta of {@code entry} has been sent to the sessions. */
    void handleDelta(LogEntry entry) {
        if (entry.records().stream().anyMatch(MetadataRecord.BrokerChanged.class::isInstance)) {
            brokerChangeRound = ++currentRound;
            trackFencedBrokers();
        }
        releaseReplies();
    }

    /** Requests the missing confirmations, and sends the replies that need no further one. */
    void releaseReplies() {
        releaseConfirmedReplies();
        if (replies.isEmpty() && confirmedReplies.isEmpty() && !hasUnconfirmedFencing) {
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
        if (hasUnconfirmedFencing) {
            leases.recordConfirmation(imageSupplier.get(), confirmedRound);
            hasUnconfirmedFencing = confirmedRound < Math.max(1, brokerChangeRound);
        }
        while (!replies.isEmpty() && Math.max(replies.getFirst().round(), brokerChangeRound) <= confirmedRound) {
            DelayedReply reply = replies.removeFirst();
            reply.session().adjustPendingRequestCount(-1);
            reply.action().run();
        }
    }

    private void trackFencedBrokers() {
        leases.updateBrokers(imageSupplier.get(), currentRound);
        hasUnconfirmedFencing = leases.hasFencedBroker();
    }

    private void delayUntilRevoked(long round, BrokerSession session, BrokerMessage.Request request, Runnable reply) {
        delayReply(round, session, () -> awaitFencedBrokers(round, session, request, reply));
    }

    private void awaitFencedBrokers(long round, BrokerSession session, BrokerMessage.Request request, Runnable reply) {
        if (leases.listStaleBrokers(imageSupplier.get(), round).isEmpty() || createsUnusedName(request.request())) {
            reply.run();
            return;
        }
        session.adjustPendingRequestCount(1);
        long deadlineNanos = runningClock.getRunningNanos() + ControllerRequest.ISOLATION_TIMEOUT.toNanos();
        confirmedReplies.add(new ConfirmedReply(round, deadlineNanos, session, request.requestId(), reply));
    }

    private boolean createsUnusedName(ControllerRequest<?> request) {
        return (request instanceof ControllerRequest.Attributed<?> attributed ? attributed.request() : request)
                        instanceof ControllerRequest.CreateTopic create
                && (create.validateOnly()
                        || RetiredName.findPredecessors(imageSupplier.get(), create.name())
                                .isEmpty());
    }

    private void releaseConfirmedReplies() {
        while (!confirmedReplies.isEmpty()) {
            ConfirmedReply reply = confirmedReplies.getFirst();
            List<Integer> staleIds = leases.listStaleBrokers(imageSupplier.get(), reply.round());
            if (!staleIds.isEmpty() && runningClock.getRunningNanos() < reply.deadlineNanos()) {
                return;
            }
            confirmedReplies.removeFirst();
            reply.session().adjustPendingRequestCount(-1);
            if (staleIds.isEmpty()) {
                reply.action().run();
            } else {
                reply.session()
                        .sendMessage(new ControllerMessage.Rejection(
                                reply.requestId(),
                                Errors.REQUEST_TIMED_OUT.code(),
                                "The change may have taken effect, but the brokers %s do not answer, and may still serve clients without it. Start them, or drain those that are lost"
                                        .formatted(staleIds)));
            }
        }
    }

    private void delayReply(long round, BrokerSession session, Runnable reply) {
        session.adjustPendingRequestCount(1);
        replies.add(new DelayedReply(round, session, reply));
        releaseReplies();
    }
}
