package io.tierlog.replication.leader;

import io.tierlog.storage.LocalSegment;
import java.util.List;

/**
 * Decides how far below the remote end offset a follower may continue. A reset saves the copy of uploaded segments and so
 * restores the ISR sooner, but it discards the follower's whole log, whose records then depend on the store.
 */
final class CatchUpLimit {
    private static final long MIN_LIMIT_BYTES = 64L << 20;

    /** With six hours of local retention, this covers a stop of about 20 minutes at any write rate. */
    private static final int LOG_BYTES_PER_COPIED_BYTE = 16;

    private CatchUpLimit() {}

    /** Returns how many uploaded bytes a follower may copy to keep its log; -1 if it has none to keep. */
    static long computeLimitBytes(long followerLogBytes, int segmentBytes, boolean hasMinimumIsr) {
        if (followerLogBytes <= 0) {
            return -1;
        }
        // Below the minimum ISR, writes wait for the copy.
        return hasMinimumIsr
                ? Math.max(MIN_LIMIT_BYTES, Math.max(segmentBytes, followerLogBytes / LOG_BYTES_PER_COPIED_BYTE))
                : MIN_LIMIT_BYTES;
    }

    /**
     * Returns the start of the first segment that is followed by at most {@code limitBytes} below {@code resetOffset}, none
     * of them damaged. That segment itself does not count, because the follower may have nearly all of it.
     */
    static long findMinOffset(List<LocalSegment> segments, long resetOffset, long limitBytes) {
        long minOffset = resetOffset;
        long followingBytes = 0;
        for (LocalSegment segment : segments.reversed()) {
            if (segment.getEndOffset() <= resetOffset) {
                if (followingBytes > limitBytes || segment.isDamaged()) {
                    break;
                }
                minOffset = segment.getStartOffset();
                followingBytes += segment.getSizeBytes();
            }
        }
        return minOffset;
    }
}
