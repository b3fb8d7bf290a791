package io.tierlog.tiering.tail;

import io.tierlog.common.OffsetRange;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.TailExtent;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * A request for the sections of one partition in one sealed stream that overlap {@code offsets}.
 *
 * @param consumer receives the readable sections in the order of the stream, and gets the next ones when its result has completed
 * @param completion completes after the stream's last section. The subscriber completes it to end the subscription earlier
 */
record SectionSubscription(
        PartitionId partitionId,
        OffsetRange offsets,
        Function<List<StoredSection>, CompletableFuture<?>> consumer,
        CompletableFuture<Void> completion) {
    boolean overlapsExtent(TailExtent extent) {
        return extent.startOffset() < offsets.endOffset()
                && offsets.startOffset() < extent.end().endOffset();
    }
}
