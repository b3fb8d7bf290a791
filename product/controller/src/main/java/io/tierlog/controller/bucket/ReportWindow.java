package io.tierlog.controller.bucket;

import io.tierlog.common.PartitionId;
import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Delays a recovery until removed replicas have had time to report their logs; the metadata does not name them. All partitions
 * that have no writable leader at the first request share one delay. Owned by the loop of one leadership.
 */
final class ReportWindow {
    /** A broker reports such a log every 300 ms. A later one is kept for {@code partition export}. */
    private static final Duration DELAY = Duration.ofMillis(700);

    private final EventLoop loop;
    private MetadataImage startImage = MetadataImage.EMPTY;
    private CompletableFuture<Void> completion = CompletableFuture.completedFuture(null);

    ReportWindow(EventLoop loop) {
        this.loop = loop;
    }

    /** Returns null if no delay is needed. The future completes on the loop. */
    @Nullable
    CompletableFuture<Void> awaitReports(MetadataImage image, PartitionId partitionId) {
        Partition partition = image.getPartition(partitionId);
        if (partition == null
                || partition.state().hasWritableLeader()
                || partition.state().replicas().containsAll(image.brokers().keySet())) {
            return null;
        }
        Partition earlier = startImage.getPartition(partitionId);
        if (earlier == null
                || earlier.state().hasWritableLeader()
                || earlier.state().leaderEpoch() != partition.state().leaderEpoch()) {
            CompletableFuture<Void> started = new CompletableFuture<>();
            loop.schedule(DELAY, () -> started.complete(null));
            startImage = image;
            completion = started;
        }
        return completion.isDone() ? null : completion;
    }
}
