package io.tierlog.storage;

import java.time.Duration;

/**
 * The limits of the files of deleted segments that are kept for reuse, for all shards together.
 *
 * @param minFileBytes the size from which a file is kept
 * @param maxBytes the limit of those files and of their parts that are not yet overwritten
 * @param expiration the time after which a file that no segment has reused is deleted
 */
public record SpareFileConfig(long minFileBytes, long maxBytes, Duration expiration) {
    SpareFileConfig limitSize(long limitBytes) {
        return new SpareFileConfig(minFileBytes, Math.min(maxBytes, limitBytes), expiration);
    }
}
