package io.tierlog.controller;

import io.tierlog.common.StoreAccess;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.BrokerRegistration.Status;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.wire.BrokerCondition;
import io.tierlog.metadata.wire.BrokerDelays;
import io.tierlog.metadata.wire.ControllerMessage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Holds each broker's latest session, and derives the broker's status from it. Serves one leadership. */
final class FailureDetector {
    /** A change of status that is due. */
    record StatusChange(BrokerRegistration broker, Status status, String reason) {}

    private final RunningClock runningClock;
    private final Supplier<MetadataImage> imageSupplier;
    private final long unavailabilityTimeoutNanos;
    private final long timeoutNanos;

    /** The latest session of each broker process; a closed one stays while that process is registered. */
    private final Map<UUID, BrokerSession> sessionsByStartId = new LinkedHashMap<>();

    /** A broker without a session counts as silent from this running time on. */
    private long initialRunningNanos;

    FailureDetector(ControllerConfig config, RunningClock runningClock, Supplier<MetadataImage> imageSupplier) {
        this.runningClock = runningClock;
        this.imageSupplier = imageSupplier;
        this.unavailabilityTimeoutNanos = config.unavailabilityTimeout().toNanos();
        this.timeoutNanos = config.brokerTimeout().toNanos();
    }

    /** Starts the timeout of the brokers that have no session yet. Called when the leadership is announced. */
    void startInitialTimeout() {
        // The extra half timeout covers a connection attempt that was under way when a network partition ended.
        initialRunningNanos = runningClock.getRunningNanos() + timeoutNanos / 2;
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

        sessionsByStartId.values().removeIf(session -> {
            BrokerRegistration broker = image.getBroker(session.getHello().brokerId());
            return session.isClosed()
                    && getSilenceNanos(session) > unavailabilityTimeoutNanos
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

    /** Returns whether the broker {@code sourceId} reports that the replication port of {@code targetId} does not answer. */
    boolean cannotReach(int sourceId, int targetId) {
        BrokerSession session = findSession(sourceId);
        return session != null
                && !session.isClosed()
                && session.getCondition().unreachableBrokerIds().contains(targetId);
    }

    /** Returns the delays that the broker has reported, or null without a recent heartbeat. */
    @Nullable
    BrokerDelays findDelays(int brokerId) {
        BrokerSession session = findSession(brokerId);
        return session != null && hasRecentHeartbeat(brokerId)
                ? session.getCondition().delays()
                : null;
    }

    StoreAccess getStoreAccess(int brokerId) {
        BrokerSession session = findSession(brokerId);
        return session != null && hasRecentHeartbeat(brokerId)
                ? session.getCondition().storeAccess()
                : StoreAccess.UNKNOWN;
    }

    boolean hasBrokerWith(StoreAccess access) {
        return imageSupplier.get().brokers().keySet().stream().anyMatch(brokerId -> getStoreAccess(brokerId) == access);
    }

    void requestStoreProbes() {
        sessionsByStartId.values().stream()
                .filter(BrokerSession::isSubscribed)
                .forEach(session -> session.sendMessage(new ControllerMessage.ProbeStore()));
    }

    boolean hasUnreachableBroker() {
        return sessionsByStartId.values().stream()
                .anyMatch(session -> !session.isClosed()
                        && !session.getCondition().unreachableBrokerIds().isEmpty());
    }

    /** Returns whether a fenced broker is known to serve no client. Even a closed connection proves no crash. */
    boolean hasStoppedGracefully(int brokerId) {
        BrokerSession session = findSession(brokerId);
        return session != null && session.getRequestedStatus() == Status.STOPPING;
    }

    boolean isLongUnavailable(int brokerId) {
        return getSilenceNanos(findSession(brokerId)) > unavailabilityTimeoutNanos;
    }

    /** Returns the estimated wall clock of each broker that has a live session, at the monotonic time {@code nowNanos}. */
    Collection<Long> estimateWallClocksMs(long nowNanos) {
        // A restarted broker may have two sessions for a moment, and its clock must count once.
        Map<Integer, Long> brokerClocksMs = new TreeMap<>();
        for (BrokerSession session : sessionsByStartId.values()) {
            if (!session.isClosed() && getSilenceNanos(session) < timeoutNanos) {
                brokerClocksMs.put(session.getHello().brokerId(), session.estimateWallClockMs(nowNanos));
            }
        }
        return brokerClocksMs.values();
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
        if (session != null && !session.isClosed() && isFencedAsBlocked(broker, session.getCondition())) {
            return new StatusChange(
                    broker,
                    Status.FENCED,
                    "one of its event loops is blocked for "
                            + session.getCondition().blockedMs() + " ms");
        }
        Status requestedStatus = session == null || session.isClosed() ? null : session.getRequestedStatus();
        return requestedStatus == null ? null : new StatusChange(broker, requestedStatus, "its heartbeat requests it");
    }

    /**
     * A load or a metadata change that delays most brokers would delay the new leaders too, so a blocked broker is fenced only
     * if a majority of the others is responsive or, after the unavailability timeout, any other.
     */
    private boolean isFencedAsBlocked(BrokerRegistration broker, BrokerCondition condition) {
        if (!condition.isBlocked() || broker.status() == Status.FENCED) {
            return condition.isBlocked();
        }
        List<BrokerRegistration> others = imageSupplier.get().brokers().values().stream()
                .filter(other -> other.brokerId() != broker.brokerId() && other.status() == Status.ACTIVE)
                .toList();
        long responsiveCount = others.stream()
                .map(other -> sessionsByStartId.get(other.startId()))
                .filter(other ->
                        other != null && other.getCondition().blockedMs() < BrokerCondition.BLOCKED_THRESHOLD_MS / 2)
                .count();
        return TimeUnit.MILLISECONDS.toNanos(condition.blockedMs()) > unavailabilityTimeoutNanos
                ? responsiveCount > 0
                : 2 * responsiveCount > others.size();
    }

    /** Returns the latest session of the registered process of {@code brokerId}. */
    @Nullable
    BrokerSession findSession(int brokerId) {
        BrokerRegistration broker = imageSupplier.get().getBroker(brokerId);
        return broker == null ? null : sessionsByStartId.get(broker.startId());
    }

    private long getSilenceNanos(@Nullable BrokerSession session) {
        return runningClock.getRunningNanos()
                - (session == null ? initialRunningNanos : session.getLastMessageRunningNanos());
    }
}
