package io.tierlog.storage.segment;

import org.jspecify.annotations.Nullable;

/**
 * The next batches of a segment.
 *
 * @param blocks the index of the file, or null if it {@linkplain SegmentFile#isPlain is plain}
 * @param position the batch position of the first batch
 * @param startChecksum the segment checksum before the first batch
 * @param batches one range per batch, with {@code sizeBytes} in all
 */
public record SegmentWrite(
        SegmentFile file,
        @Nullable BlockIndex blocks,
        long position,
        long startChecksum,
        long sizeBytes,
        ByteRanges batches) {}
