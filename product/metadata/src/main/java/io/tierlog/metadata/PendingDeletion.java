package io.tierlog.metadata;

import io.tierlog.common.PartitionId;

/**
 * Objects that the metadata log has recorded as no longer needed.
 *
 * @param queuedTimeMs the cluster time of the entry that queued the deletion
 * @param queuedIndex the index of that entry
 */
public record PendingDeletion(
        long deletionId, PartitionId partitionId, Target target, Reason reason, long queuedTimeMs, long queuedIndex) {
    /** What to delete. */
    public sealed interface Target {}

    /** One segment object, or one page object without its entries. */
    public record SingleObject(OpenUpload object) implements Target {}

    /** The segments listed in {@code page} whose end offset is in {@code (afterOffset, throughOffset]}, without the page. */
    public record PageEntries(PageReference page, long afterOffset, long throughOffset) implements Target {
        /** Returns whether {@code object} is a segment that starts in the removed part of the page. */
        public boolean mayIncludeObject(OpenUpload object) {
            return object.kind() != OpenUpload.Kind.MANIFEST_PAGE
                    && page.startOffset() <= object.startOffset()
                    && object.startOffset() < Math.min(throughOffset, page.endOffset());
        }

        public boolean includesSegment(RemoteSegment segment) {
            return afterOffset < segment.endOffset() && segment.endOffset() <= throughOffset;
        }
    }

    /** Why the objects are no longer needed. */
    public enum Reason {
        EXPIRED,
        PAGE_REPLACED,
        COMPACTED,
        TOPIC_DELETED,
        ABORTED,
        /** The repeated deletion after {@link #ABORTED} or {@link #DEFERRED}, which removes the object of a late PUT. */
        ABORTED_SECOND_PASS,
        /** The offsets of a {@link DeferredDeletion} are removed. */
        DEFERRED;

        /** Returns whether the key may also have incomplete multipart uploads. */
        public boolean isAborted() {
            return this == ABORTED || this == ABORTED_SECOND_PASS;
        }
    }
}
