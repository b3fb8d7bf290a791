package io.tierlog.systemtests.history.checker;

import io.tierlog.systemtests.history.event.Event;
import io.tierlog.systemtests.history.event.Event.Entity;
import io.tierlog.systemtests.history.event.Event.EntityChange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks that acknowledged changes of users, ACL bindings, quotas and group offsets are in force after the load. */
final class EntityCheck {
    private final HistoryIndex index;
    private final CheckReport report;
    private final Map<Entity, List<EntityChange>> changesByEntity = new HashMap<>();
    private final Set<Entity> existingEntities = new HashSet<>();
    private long lastRestoreNanos = Long.MIN_VALUE;

    EntityCheck(HistoryIndex index, CheckReport report) {
        this.index = index;
        this.report = report;
    }

    /** Takes the events in the order of writing. */
    void checkEvent(Event event) {
        switch (event) {
            case Event.Restore restore -> lastRestoreNanos = restore.timeNanos();
            case EntityChange change ->
                changesByEntity
                        .computeIfAbsent(new Entity(change.kind(), change.name()), _ -> new ArrayList<>())
                        .add(change);
            case Entity entity -> existingEntities.add(entity);
            default -> {}
        }
    }

    /** Runs after the last event. */
    void checkCompletion() {
        changesByEntity.forEach((entity, changes) -> {
            EntityChange change = changes.getLast();
            boolean mayBeOverwritten = !change.creation() && index.mayBeInFlight(changes.getFirst());
            if (change.failure() != null || mayBeOverwritten || mayBeLost(change)) {
                return;
            }
            report.addCount(HistoryChecker.ENTITY_CHANGES + entity.kind(), 1);
            if (change.creation() != existingEntities.contains(entity)) {
                report.addViolation(ViolationKind.LOST_ENTITY_CHANGE, change.endNanos(), change.toString());
            }
        });
    }

    private boolean mayBeLost(EntityChange change) {
        return change.kind() == Event.EntityKind.GROUP_OFFSET
                ? !index.remoteAckOnly && index.commitLossTimesNanos.higher(change.startNanos()) != null
                : lastRestoreNanos > change.startNanos();
    }
}
