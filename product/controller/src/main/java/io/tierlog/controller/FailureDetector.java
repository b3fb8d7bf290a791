package io.tierlog.controller;

import io.tierlog.common.io.Clock;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.BrokerRegistration.Status;
import io.tierlog.metadata.MetadataImage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Knows each broker's latest session, and from it the status that the broker should have. Serves one leadership. */
final class FailureDetector {
    /** A change of status that is due. */
    record StatusChange(BrokerRegistration broker, Status status, String reason) {}

    private final ControllerContext context;
    private final long timeoutNanos;

    /** The latest session of each broker process; a closed one stays while that process is registered. */
    private final Map<UUID, BrokerSession> sessionsByStartId = new LinkedHashMap<>();

    /** A broker without a session counts as silent from this running time on. */
    private long initialRunningNanos;

    FailureDetector(ControllerContext context) {
        this.context = context;
        this.timeoutNanos = context.config().brokerTimeout().toNanos();
    }

    /** Starts the timeout of the brokers that have no session yet. Called when the leadership is announced. */
    void startInitialTimeout() {
        // The extra half timeout covers a connection attempt that was under way when a network partition ended.
        initialRunningNanos = context.runningClock().getRunningNanos() + timeoutNanos / 2;
    }

    /** Makes {@code session} the latest of its process, and returns false if a later one exists. */
    boolean addSession(BrokerSession session) {
        BrokerSession previous = sessionsByStartId.get(session.getHello().startId());
        if (previous != null) {
            if (previous.getHello().sessionNumber() >= session.getHello().sessionNumber()) {
                return false;
            }
            previous.close(false);
        }
        sessionsByStartId.put(session.getHello().startId(), session);
        return true;
    }

    Collection<BrokerSession> getSessions() {
        return sessionsByStartId.values();
    }

    /** Removes the sessions that ended long ago and whose processes are not registered. */
    void removeObsoleteSessions(MetadataImage image) {
        long limitNanos = context.config().unavailabilityTimeout().toNanos();
        sessionsByStartId.values().removeIf(session -> {
            BrokerRegistration broker = image.getBroker(session.getHello().brokerId());
            return session.isClosed()
                    && getSilenceNanos(session) > limitNanos
                    && (broker == null
                            || !broker.startId().equals(session.getHello().startId()));
        });
    }

    /** Returns the due changes, fencing first, so that no partition moves to a broker that is about to be fenced. */
    List<StatusChange> findStatusChanges(MetadataImage image) {
        List<StatusChange> changes = new ArrayList<>();
        for (BrokerRegistration broker : image.brokers().values()) {
            StatusChange change = findStatusChange(broker);
            if (change != null && change.status() != broker.status()) {
                changes.add(change.status() == Status.FENCED ? 0 : changes.size(), change);
            }
        }
        return changes;
    }

    /** Returns whether the broker is a safe target for a change of leadership. */
    boolean hasRecentHeartbeat(int brokerId) {
        BrokerSession session = findSession(brokerId);
        return session != null && !session.isClosed() && getSilenceNanos(session) < timeoutNanos / 2;
    }

    boolean isLongUnavailable(int brokerId) {
        return getSilenceNanos(findSession(brokerId))
                > context.config().unavailabilityTimeout().toNanos();
    }

    /** Returns this controller's wall clock, and the estimated one of each broker that is not silent. */
    List<Long> estimateWallClocksMs() {
        Clock clock = context.environment().clock();
        // A restarted broker may have two sessions for a moment, and its clock must count once.
        Map<Integer, Long> brokerClocksMs = new TreeMap<>();
        for (BrokerSession session : sessionsByStartId.values()) {
            if (!session.isClosed() && getSilenceNanos(session) < timeoutNanos) {
                brokerClocksMs.put(
                        session.getHello().brokerId(), session.estimateWallClockMs(clock.getMonotonicNanos()));
            }
        }
        List<Long> wallClocksMs = new ArrayList<>(brokerClocksMs.values());
        wallClocksMs.add(clock.getWallClockMillis());
        return wallClocksMs;
    }

    private @Nullable StatusChange findStatusChange(BrokerRegistration broker) {
        BrokerSession session = sessionsByStartId.get(broker.startId());
        if (session != null && session.hasCrashed()) {
            return new StatusChange(broker, Status.FENCED, "its connection closed");
        }
        long silenceNanos = getSilenceNanos(session);
        if (silenceNanos > timeoutNanos) {
            return new StatusChange(
                    broker, Status.FENCED, "it was silent for " + TimeUnit.NANOSECONDS.toMillis(silenceNanos) + " ms");
        }
        Status requestedStatus = session == null || session.isClosed() ? null : session.getRequestedStatus();
        return requestedStatus == null ? null : new StatusChange(broker, requestedStatus, "its heartbeat asks for it");
    }

    private @Nullable BrokerSession findSession(int brokerId) {
        BrokerRegistration broker = context.getImage().getBroker(brokerId);
        return broker == null ? null : sessionsByStartId.get(broker.startId());
    }

    private long getSilenceNanos(@Nullable BrokerSession session) {
        return context.runningClock().getRunningNanos()
                - (session == null ? initialRunningNanos : session.getLastMessageRunningNanos());
    }
}
