package io.tierlog.server.fetch;

import io.tierlog.common.PartitionId;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.server.api.RequestContext;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.FetchRequestData;

/** Supplies the end offsets for the positions of a fetch that this node cannot validate by itself. */
public interface PositionCheck {
    /** For a broker, which has the end of its logs. */
    PositionCheck NONE = (_, _, _) -> CompletableFuture.completedFuture(Map.of());

    long UNKNOWN_END_OFFSET = Long.MAX_VALUE;

    /**
     * Returns an entry for each partition whose position in {@code request} may be out of range: its end offset at a time after
     * the call, or {@link #UNKNOWN_END_OFFSET}. The future completes on the loop of {@code context}, and never fails.
     */
    CompletableFuture<Map<PartitionId, Long>> findEndOffsets(
            RequestContext context, FetchRequestData request, MetadataImage image);
}
