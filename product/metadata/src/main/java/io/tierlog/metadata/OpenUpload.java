package io.tierlog.metadata;

import java.util.UUID;

/** An object that may exist in the store and is neither committed nor aborted. Its fields determine its key. */
public record OpenUpload(Kind kind, UUID objectId, int uploaderEpoch, long startOffset) {
    /** What the object holds. */
    public enum Kind {
        SEGMENT,
        MANIFEST_PAGE,
        /** The surviving records of consecutive segments, in the format of a segment object. */
        COMPACTED_SEGMENT
    }
}
