package io.tierlog.server.security;

import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.access.AuditAction;
import io.tierlog.metadata.access.Requester;
import io.tierlog.metadata.rpc.ControllerClient;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Sends a broker's denied attempts to the audit log at a bounded rate. In each interval the first of equal attempts is sent at
 * once, and their count at its end. Thread-safe.
 */
public final class DenialRecorder {
    private static final Duration INTERVAL = Duration.ofMinutes(1);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
    private static final int MAX_DISTINCT_COUNT = 100;

    /** One user cannot displace the attempts of the others. */
    private static final int MAX_DISTINCT_COUNT_PER_PRINCIPAL = 20;

    private static final int MAX_UNSENT_COUNT = 500;

    private final EventLoop loop;
    private final ControllerClient controller;
    private final Requester broker;
    private final Map<AuditAction, Long> attemptCounts = new LinkedHashMap<>();
    private final Map<String, Integer> distinctCountsByPrincipal = new HashMap<>();
    private final List<AuditAction> unsentDenials = new ArrayList<>();
    private long omittedCount;
    private boolean intervalRunning;

    /** {@code broker} is named in the event that counts the attempts beyond the limits. */
    public DenialRecorder(EventLoop loop, ControllerClient controller, Requester broker) {
        this.loop = loop;
        this.controller = controller;
        this.broker = broker;
    }

    public synchronized void recordDenial(AuditAction denial) {
        if (!intervalRunning) {
            intervalRunning = true;
            loop.execute(() -> loop.schedule(INTERVAL, this::endInterval));
        }
        if (attemptCounts.computeIfPresent(denial, (_, count) -> count + 1) != null) {
            return;
        }
        String principal = denial.requester().principal();
        if (attemptCounts.size() >= MAX_DISTINCT_COUNT
                || distinctCountsByPrincipal.getOrDefault(principal, 0) >= MAX_DISTINCT_COUNT_PER_PRINCIPAL) {
            omittedCount++;
            return;
        }
        attemptCounts.put(denial, 1L);
        distinctCountsByPrincipal.merge(principal, 1, Integer::sum);
        queueDenial(denial, 1);
    }

    private synchronized void endInterval() {
        attemptCounts.forEach((denial, count) -> {
            if (count > 1) {
                queueDenial(
                        AuditAction.createDenial(
                                denial.requester(),
                                denial.operation(),
                                denial.resource(),
                                "%s; repeated %d times within a minute".formatted(denial.newValue(), count - 1)),
                        count - 1);
            }
        });
        long count = omittedCount;
        omittedCount = 0;
        if (count > 0) {
            queueDenial(
                    AuditAction.createDenial(
                            broker, "Other", "cluster", "%d further attempts exceeded the rate limit".formatted(count)),
                    count);
        }
        attemptCounts.clear();
        distinctCountsByPrincipal.clear();
        intervalRunning = false;
    }

    private void queueDenial(AuditAction denial, long attemptCount) {
        if (unsentDenials.size() >= MAX_UNSENT_COUNT) {
            omittedCount += attemptCount;
            return;
        }
        unsentDenials.add(denial);
        if (unsentDenials.size() == 1) {
            loop.execute(this::sendDenials);
        }
    }

    /** After an unknown outcome the events are sent again, so one may be recorded twice. */
    private synchronized void sendDenials() {
        List<AuditAction> denials = List.copyOf(unsentDenials);
        loop.handleCompletion(
                controller.sendRequest(new ControllerRequest.RecordActions(denials)),
                _ -> removeSentDenials(denials.size()),
                _ -> loop.schedule(RETRY_DELAY, this::sendDenials));
    }

    private synchronized void removeSentDenials(int count) {
        unsentDenials.subList(0, count).clear();
        if (!unsentDenials.isEmpty()) {
            sendDenials();
        }
    }
}
