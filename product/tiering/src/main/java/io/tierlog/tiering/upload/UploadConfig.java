package io.tierlog.tiering.upload;

import static io.tierlog.common.config.ConfigChecks.checkMinimum;

/**
 * The sizes of one broker's uploads.
 *
 * @param partBytes the size of an upload's parts; the store has a minimum
 * @param memoryBytes the parts that may be in flight
 * @param recentEntryCount the entries that stay in the metadata image; three times as many trigger a manifest page
 * @param pageEntryCount the most entries of a manifest page
 */
public record UploadConfig(int partBytes, long memoryBytes, int recentEntryCount, int pageEntryCount) {
    public UploadConfig {
        checkMinimum("partBytes", partBytes, 1);
        checkMinimum("memoryBytes", memoryBytes, 2L * partBytes);
        checkMinimum("recentEntryCount", recentEntryCount, 1);
        checkMinimum("pageEntryCount", pageEntryCount, 1);
    }

    /** Returns the size limit of a tail object. One is written while the next is collected, both in addition to {@code memoryBytes}. */
    public long getTailObjectBytes() {
        return Math.min(memoryBytes / 4, 64 << 20);
    }
}
