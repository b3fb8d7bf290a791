package io.tierlog.metadata;

import io.tierlog.common.format.AddedField;
import java.util.UUID;

/**
 * One committed manifest page: an immutable object that lists consecutive {@link RemoteSegment} entries.
 *
 * @param sizeBytes the sum of {@link RemoteSegment#sizeBytes} over its entries
 * @param expiredBytes the part of {@code sizeBytes} in entries wholly below the log start offset
 * @param unstableOffsetCount the {@link RemoteSegment#unstableOffsetCount} of its last entry
 */
public record PageReference(
        UUID pageId,
        int uploaderEpoch,
        long startOffset,
        long endOffset,
        int segmentCount,
        long sizeBytes,
        long expiredBytes,
        long maxTimestamp,
        long firstCommitTimeMs,
        long lastCommitTimeMs,
        int checksum,
        @AddedField long unstableOffsetCount) {
    /** Returns the fields that determine the object's key. */
    public OpenUpload toUpload() {
        return new OpenUpload(OpenUpload.Kind.MANIFEST_PAGE, pageId, uploaderEpoch, startOffset);
    }

    public PageReference withExpiredBytes(long newExpiredBytes) {
        return new PageReference(
                pageId,
                uploaderEpoch,
                startOffset,
                endOffset,
                segmentCount,
                sizeBytes,
                newExpiredBytes,
                maxTimestamp,
                firstCommitTimeMs,
                lastCommitTimeMs,
                checksum,
                unstableOffsetCount);
    }
}
