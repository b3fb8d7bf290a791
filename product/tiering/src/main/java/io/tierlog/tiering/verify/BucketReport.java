package io.tierlog.tiering.verify;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of one step through the listing of a cluster's objects. The last step has no {@code continuationToken}, and
 * covers the incomplete multipart uploads too.
 *
 * @param queuedObjectCount the objects that the metadata log has queued for deletion
 * @param unknownKeys the objects that the metadata log does not know, and so never deletes
 */
public record BucketReport(
        @Nullable String continuationToken,
        int objectCount,
        int queuedObjectCount,
        List<String> unknownKeys,
        List<IncompleteUpload> incompleteUploads) {
    /** A multipart upload that is neither completed nor aborted. */
    public record IncompleteUpload(String key, UploadState state) {}

    /** What will become of an incomplete multipart upload. */
    public enum UploadState {
        IN_PROGRESS,
        QUEUED_FOR_DELETION,
        /** Nothing but the operator or a lifecycle rule removes it. */
        ORPHANED
    }
}
