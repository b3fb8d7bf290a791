package io.tierlog.controller;

import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.rpc.BrokerStart;
import io.tierlog.metadata.wire.ControllerMessage;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * Keeps a starting process from replacing the registration of a running one. The registration waits until the registered process has
 * ended, and is refused if that process keeps sending heartbeats. Serves one leadership, and is owned by the controller's loop.
 */
final class RegistrationGuard {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

    private final FailureDetector detector;
    private final Supplier<MetadataImage> imageSupplier;
    private final ScopedLoop loop;
    private final long timeoutNanos;

    RegistrationGuard(
            ControllerConfig config, FailureDetector detector, Supplier<MetadataImage> imageSupplier, ScopedLoop loop) {
        this.detector = detector;
        this.imageSupplier = imageSupplier;
        this.loop = loop;
        // Delayed messages of an ended process, or those of one that is about to end, must not cause a refusal.
        this.timeoutNanos = 3 * config.brokerTimeout().toNanos();
    }

    /** Runs {@code onAdmitted} now or later, unless {@code session} closes or the registration is refused. */
    void admitRegistration(BrokerSession session, BrokerStart start, Runnable onAdmitted) {
        checkRegistration(session, start, session.getLastMessageRunningNanos() + timeoutNanos, onAdmitted);
    }

    private void checkRegistration(BrokerSession session, BrokerStart start, long deadlineNanos, Runnable onAdmitted) {
        if (session.isClosed()) {
            return;
        }
        BrokerRegistration registered = imageSupplier.get().getBroker(start.brokerId());
        BrokerSession registeredSession = detector.findSession(start.brokerId());
        if (registered == null || !mayBeRunning(registered, start)) {
            onAdmitted.run();
        } else if (registeredSession != null && registeredSession.getLastMessageRunningNanos() > deadlineNanos) {
            session.sendMessage(new ControllerMessage.RegistrationRefused(
                    "another broker with node.id=%d is running at %s. Give each broker its own node.id, or stop that one first if this one replaces it"
                            .formatted(start.brokerId(), registered.clientAddress())));
        } else {
            loop.schedule(CHECK_INTERVAL, () -> checkRegistration(session, start, deadlineNanos, onAdmitted));
        }
    }

    /** The same directory means a restart, unless it was copied, so only another directory waits for the fencing. */
    private boolean mayBeRunning(BrokerRegistration registered, BrokerStart start) {
        return registered.status() == BrokerRegistration.Status.ACTIVE
                && !registered.startId().equals(start.startId())
                && (!registered.directoryId().equals(start.directoryId())
                        || detector.hasRecentHeartbeat(start.brokerId()));
    }
}
