package io.tierlog.metadata;

import io.tierlog.metadata.access.AuditAction;
import java.util.Comparator;

/**
 * One entry of the audit log. Events are ordered by generation and sequence; a restore may repeat sequences.
 *
 * @param timestampMs the median wall clock of the cluster when the controller recorded the event
 */
public record AuditEvent(int generation, long sequence, long timestampMs, AuditAction action) {
    public static final Comparator<AuditEvent> ORDER =
            Comparator.comparingInt(AuditEvent::generation).thenComparingLong(AuditEvent::sequence);

    private static final int OVERHEAD_BYTES = 200;

    long estimateSizeBytes() {
        return OVERHEAD_BYTES
                + (long) action.requester().principal().length()
                + action.resource().length()
                + action.oldValue().length()
                + action.newValue().length();
    }
}
