package io.tierlog.metadata.decision;

import io.tierlog.common.RequestException;
import io.tierlog.metadata.AuditEvent;
import io.tierlog.metadata.BrokerRegistration;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.access.AuditAction;
import io.tierlog.metadata.access.Requester;
import io.tierlog.metadata.rpc.ControllerRequest;
import java.util.List;
import java.util.function.Function;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Adds to the audit log. A change and its event are in the same entry, so neither commits without the other. */
final class AuditDecisions {
    /** The image reaches these sizes only while the controller cannot write to the bucket. */
    private static final long MAX_BYTES_FOR_DENIALS = 2 << 20;

    private static final long MAX_BYTES_FOR_DELETE_RECORDS = 16 << 20;
    private static final long MAX_BYTES = 32 << 20;

    private static final long REFUSAL_INTERVAL_MS = 60_000;
    private static final int MAX_REFUSALS_PER_INTERVAL = 20;

    private final PendingEntry entry;

    AuditDecisions(PendingEntry entry) {
        this.entry = entry;
    }

    /** The controller's own moves leave the remaining capacity to operators. */
    static boolean hasCapacityForMoves(MetadataImage image) {
        return image.auditLog().sizeBytes() < MAX_BYTES_FOR_DELETE_RECORDS;
    }

    /** Decides the request of {@code attributed} with {@code decision}, and records what it changed. */
    Object decideRequest(ControllerRequest.Attributed<?> attributed, Function<ControllerRequest<?>, Object> decision) {
        ControllerRequest<?> request = attributed.request();
        MetadataImage previousImage = entry.getImage();
        // Clients send DeleteRecords periodically, which must not leave an operator without capacity.
        long maxBytes = request instanceof ControllerRequest.AdvanceLogStart ? MAX_BYTES_FOR_DELETE_RECORDS : MAX_BYTES;
        if (previousImage.auditLog().sizeBytes() >= maxBytes) {
            throw new RequestException(
                    Errors.KAFKA_STORAGE_ERROR,
                    "The change cannot be recorded: %d events of the audit log wait for the store, which is the limit of %d bytes"
                            .formatted(previousImage.auditLog().events().size(), maxBytes));
        }
        int recordCount = entry.getRecords().size();
        Object result;
        try {
            result = decision.apply(request);
        } catch (RequestException e) {
            if (e.getError() == Errors.POLICY_VIOLATION) {
                new ChangeDescriber(attributed.requester(), previousImage, previousImage)
                        .describeRefusal(request, String.valueOf(e.getMessage()))
                        .ifPresent(this::recordRefusal);
            }
            throw e;
        }
        if (entry.getRecords().size() > recordCount || request instanceof ControllerRequest.PurgeTopic) {
            recordActions(new ChangeDescriber(attributed.requester(), previousImage, entry.getImage())
                    .describeChange(request, result));
        }
        return result;
    }

    void recordActions(List<AuditAction> actions) {
        for (AuditAction action : actions) {
            if (!action.denied() || entry.getImage().auditLog().sizeBytes() < MAX_BYTES_FOR_DENIALS) {
                entry.addRecord(new MetadataRecord.ActionAudited(
                        entry.getInputs().wallClockMs().getAsLong(), action));
            }
        }
    }

    /** Records a broker that is new, or has another directory, address or rack. A mere restart changes no membership. */
    void recordRegistration(@Nullable BrokerRegistration previous, BrokerRegistration broker) {
        String oldValue = ChangeDescriber.formatBroker(previous);
        String newValue = ChangeDescriber.formatBroker(broker);
        if (!oldValue.equals(newValue)) {
            recordActions(List.of(new AuditAction(
                    Requester.createForNode(broker.clientAddress().host()),
                    "RegisterBroker",
                    "broker:" + broker.brokerId(),
                    false,
                    oldValue,
                    newValue)));
        }
    }

    private void recordRefusal(AuditAction refusal) {
        long startTimeMs = entry.getInputs().wallClockMs().getAsLong() - REFUSAL_INTERVAL_MS;
        List<AuditAction> recentDenials = entry.getImage().auditLog().events().reversed().stream()
                .takeWhile(event -> event.timestampMs() > startTimeMs)
                .map(AuditEvent::action)
                .filter(action -> action.denied()
                        && action.requester()
                                .principal()
                                .equals(refusal.requester().principal()))
                .limit(MAX_REFUSALS_PER_INTERVAL)
                .toList();
        if (recentDenials.size() < MAX_REFUSALS_PER_INTERVAL && !recentDenials.contains(refusal)) {
            recordActions(List.of(refusal));
        }
    }
}
