package io.tierlog.metadata;

import io.tierlog.metadata.access.AuditAction;
import java.util.List;
import org.pcollections.PVector;
import org.pcollections.TreePVector;

/**
 * The end of the audit log: the events that the controller has not yet moved to an object in the bucket.
 *
 * @param sizeBytes an estimate of the size of {@code events}
 */
public record AuditLog(long nextSequence, PVector<AuditEvent> events, long sizeBytes) {
    public static final AuditLog EMPTY = fromEvents(0, List.of());

    public static AuditLog fromEvents(long nextSequence, List<AuditEvent> events) {
        return new AuditLog(
                nextSequence,
                TreePVector.from(events),
                events.stream().mapToLong(AuditEvent::estimateSizeBytes).sum());
    }

    AuditLog appendEvent(int generation, long timestampMs, AuditAction action) {
        AuditEvent event = new AuditEvent(generation, nextSequence, timestampMs, action);
        return new AuditLog(nextSequence + 1, events.plus(event), sizeBytes + event.estimateSizeBytes());
    }

    AuditLog removeEventsBelow(long endSequence) {
        return fromEvents(
                nextSequence,
                events.stream().filter(event -> event.sequence() >= endSequence).toList());
    }
}
