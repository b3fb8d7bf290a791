package io.tierlog.metadata.access;

import java.util.Locale;
import org.apache.kafka.common.resource.ResourceType;

/**
 * A change, or a denied attempt, for the audit log. Texts that a client chooses are truncated.
 *
 * @param operation a request such as {@code DeleteTopic}, or the permission that was missing
 * @param resource {@code TYPE:NAME}, such as {@code topic:events}, or {@code cluster}
 * @param oldValue empty if the resource or the setting did not exist
 * @param newValue empty if it was removed; for a denied attempt, the reason
 */
public record AuditAction(
        Requester requester, String operation, String resource, boolean denied, String oldValue, String newValue) {
    private static final int MAX_NAME_LENGTH = 600;
    private static final int MAX_VALUE_LENGTH = 4000;

    public AuditAction {
        resource = truncateText(resource, MAX_NAME_LENGTH);
        oldValue = truncateText(oldValue, MAX_VALUE_LENGTH);
        newValue = truncateText(newValue, MAX_VALUE_LENGTH);
    }

    public static AuditAction createDenial(Requester requester, String operation, String resource, String reason) {
        return new AuditAction(requester, operation, resource, true, "", reason);
    }

    public static String formatResource(ResourceType type, String name) {
        return type.name().toLowerCase(Locale.ROOT).replace('_', '-')
                + (type == ResourceType.CLUSTER ? "" : ":" + name);
    }

    /** Returns {@code text}, or a prefix of it and an ellipsis with {@code maxLength} code points in all. */
    public static String truncateText(String text, int maxLength) {
        return text.codePointCount(0, text.length()) <= maxLength
                ? text
                : text.substring(0, text.offsetByCodePoints(0, maxLength - 3)) + "...";
    }

    /** Returns one line of text, with question marks for control characters. */
    public String formatText() {
        String values = denied
                ? newValue
                : "%s -> %s"
                        .formatted(oldValue.isEmpty() ? "(none)" : oldValue, newValue.isEmpty() ? "(none)" : newValue);
        return String.join(
                        "  ",
                        requester.principal(),
                        requester.address(),
                        (denied ? "DENIED " : "") + operation,
                        resource,
                        values)
                .replaceAll("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]", "?");
    }
}
