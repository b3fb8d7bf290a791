package io.tierlog.metadata;

import io.tierlog.metadata.PendingDeletion.PageEntries;
import io.tierlog.metadata.PendingDeletion.Reason;
import io.tierlog.metadata.PendingDeletion.SingleObject;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/**
 * The immutable queue of object deletions.
 *
 * @param enabled false from a restore until the operator enables deletion. Until then only the aborted uploads and
 *     replaced pages of the new generation are deleted, which remove no record and would fill the queue
 * @param deletions by id, which is the order of arrival
 * @param abortedObjectIds the aborted uploads in {@code deletions}, which must not be opened again
 */
public record DeletionQueue(
        boolean enabled,
        long nextDeletionId,
        TreePMap<Long, PendingDeletion> deletions,
        TreePSet<UUID> abortedObjectIds) {
    public static final DeletionQueue EMPTY = new DeletionQueue(true, 0, TreePMap.empty(), TreePSet.empty());

    /**
     * Returns up to {@code maxCount} deletions that may run now, in any order or concurrently. A page object is withheld
     * until every deletion that needs to read it is confirmed.
     *
     * @param gracePeriodMs how long a deletion waits, so that running reads finish
     * @param secondPassDelayMs how long the second deletion of an aborted upload waits after the first
     * @param maxIndex the index of the newest snapshot in the bucket; what it does not record as deleted is withheld
     * @param isWithheld selects further deletions to withhold
     */
    public List<PendingDeletion> getDueDeletions(
            long clusterTimeMs,
            long gracePeriodMs,
            long secondPassDelayMs,
            long maxIndex,
            int maxCount,
            Predicate<PendingDeletion> isWithheld) {
        List<PendingDeletion> dueDeletions = new ArrayList<>();
        Set<UUID> neededPageIds = new HashSet<>();
        for (PendingDeletion deletion : deletions.values()) {
            if (dueDeletions.size() >= maxCount || deletion.queuedIndex() > maxIndex) {
                break;
            }
            if (deletion.target() instanceof PageEntries entries) {
                neededPageIds.add(entries.page().pageId());
            }
            boolean isNeeded = deletion.target() instanceof SingleObject(OpenUpload object)
                    && neededPageIds.contains(object.objectId());
            long delayMs = deletion.reason() == Reason.ABORTED_SECOND_PASS ? secondPassDelayMs : gracePeriodMs;
            if (!isNeeded
                    && isPermitted(deletion)
                    && !isWithheld.test(deletion)
                    && clusterTimeMs - deletion.queuedTimeMs() >= delayMs) {
                dueDeletions.add(deletion);
            }
        }
        return dueDeletions;
    }

    /** Returns this queue with {@code deletion}, whose id is not in it. */
    public DeletionQueue addDeletion(PendingDeletion deletion) {
        UUID abortedId = getAbortedObjectId(deletion);
        return new DeletionQueue(
                enabled,
                Math.max(nextDeletionId, deletion.deletionId() + 1),
                deletions.plus(deletion.deletionId(), deletion),
                abortedId == null ? abortedObjectIds : abortedObjectIds.plus(abortedId));
    }

    DeletionQueue removeDeletion(PendingDeletion deletion) {
        UUID abortedId = getAbortedObjectId(deletion);
        return new DeletionQueue(
                enabled,
                nextDeletionId,
                deletions.minus(deletion.deletionId()),
                abortedId == null ? abortedObjectIds : abortedObjectIds.minus(abortedId));
    }

    /** Returns the disabled queue of a new generation, whose metadata log starts again below every index. */
    public DeletionQueue restoreQueue() {
        DeletionQueue queue = EMPTY.withEnabled(false);
        for (PendingDeletion deletion : deletions.values()) {
            queue = queue.addDeletion(new PendingDeletion(
                    deletion.deletionId(),
                    deletion.partitionId(),
                    deletion.target(),
                    deletion.reason(),
                    deletion.queuedTimeMs(),
                    MetadataPosition.NONE.index()));
        }
        return queue;
    }

    /** Returns this queue without the aborted uploads of {@code segments}. */
    DeletionQueue cancelAborts(List<RemoteSegment> segments) {
        Set<UUID> objectIds = segments.stream()
                .map(RemoteSegment::segmentId)
                .filter(abortedObjectIds::contains)
                .collect(Collectors.toSet());
        DeletionQueue queue = this;
        if (!objectIds.isEmpty()) {
            for (PendingDeletion deletion : deletions.values()) {
                if (objectIds.contains(getAbortedObjectId(deletion))) {
                    queue = queue.removeDeletion(deletion);
                }
            }
        }
        return queue;
    }

    public DeletionQueue withEnabled(boolean isEnabled) {
        return new DeletionQueue(isEnabled, nextDeletionId, deletions, abortedObjectIds);
    }

    private boolean isPermitted(PendingDeletion deletion) {
        return enabled
                || (deletion.queuedIndex() > MetadataPosition.NONE.index()
                        && (deletion.reason().isAborted() || deletion.reason() == Reason.PAGE_REPLACED));
    }

    private static @Nullable UUID getAbortedObjectId(PendingDeletion deletion) {
        return deletion.reason().isAborted() && deletion.target() instanceof SingleObject(OpenUpload object)
                ? object.objectId()
                : null;
    }
}
