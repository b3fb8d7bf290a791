package io.tierlog.server.operator;

import io.tierlog.metadata.AuditEvent;
import java.util.List;

/** Consecutive events of the audit log, oldest first. */
public record AuditEvents(List<AuditEvent> events) {}
