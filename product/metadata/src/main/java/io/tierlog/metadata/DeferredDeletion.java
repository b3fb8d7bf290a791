package io.tierlog.metadata;

/**
 * A segment object that the deletions of the remote chain may leave in the bucket: it is outside the chain, or a failed PUT may create it
 * again. It enters the deletion queue when its offsets are removed or compacted, and is then deleted repeatedly, like an aborted upload.
 *
 * @param endOffset the exclusive end of its records, or {@link #UNKNOWN_END_OFFSET}
 * @param expiryTimeMs the cluster time after which the failed PUT is assumed to have no effect, or {@link #NO_EXPIRY}
 */
public record DeferredDeletion(OpenUpload object, long endOffset, long expiryTimeMs) {
    public static final long UNKNOWN_END_OFFSET = Long.MAX_VALUE;
    public static final long NO_EXPIRY = Long.MAX_VALUE;

    /** Returns the deletion of a detached segment, which is cancelled if the segment joins the chain. */
    public static DeferredDeletion fromDetachedSegment(RemoteSegment segment) {
        return new DeferredDeletion(
                segment.toUpload(), segment.hasFooter() ? segment.endOffset() : UNKNOWN_END_OFFSET, NO_EXPIRY);
    }

    public boolean isForFailedPut() {
        return expiryTimeMs != NO_EXPIRY;
    }
}
