package io.tierlog.storage.segment;

import io.tierlog.common.format.BatchBlock;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The next batches of a segment.
 *
 * @param blocks the index of the file, or null if it {@linkplain SegmentFile#isPlain is plain}
 * @param position the batch position of the first batch
 * @param startChecksum the segment checksum before the first batch
 */
public record SegmentWrite(
        SegmentFile file,
        @Nullable BlockIndex blocks,
        long position,
        long startChecksum,
        List<Run> runs,
        Listener listener) {
    /**
     * Consecutive batches.
     *
     * @param batches one range per batch, with {@code sizeBytes} in all
     * @param leaderBlock is stored instead if its header describes exactly these batches
     */
    public record Run(
            ByteRanges batches, long sizeBytes, @Nullable BatchBlock leaderBlock) {}

    /** Receives each block that the write has encoded itself: on the writing thread, and before the file has it. */
    @FunctionalInterface
    public interface Listener {
        /** {@code block} is valid only during the call. */
        void onBlockEncoded(long startOffset, BatchBlock block);
    }

    /** Returns a write whose batches are all encoded by the writer. */
    static SegmentWrite createUnshared(
            SegmentFile file,
            @Nullable BlockIndex blocks,
            long position,
            long startChecksum,
            long sizeBytes,
            ByteRanges batches) {
        return new SegmentWrite(
                file, blocks, position, startChecksum, List.of(new Run(batches, sizeBytes, null)), (_, _) -> {});
    }

    public long getSizeBytes() {
        return runs.stream().mapToLong(Run::sizeBytes).sum();
    }

    void visitBatches(ByteRanges.Visitor visitor) throws IOException {
        for (Run run : runs) {
            run.batches().visitRanges(visitor);
        }
    }
}
