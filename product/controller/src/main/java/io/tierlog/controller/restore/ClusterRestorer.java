package io.tierlog.controller.restore;

import io.tierlog.common.PartitionId;
import io.tierlog.common.config.NodeConfig;
import io.tierlog.controller.ControllerProcess;
import io.tierlog.controller.bucket.MetadataBucket;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.RemoteLog;
import io.tierlog.metadata.RemoteSegment;
import io.tierlog.metadata.decision.Restoration;
import io.tierlog.objectstore.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Rebuilds the metadata of a cluster from its bucket alone. Blocking. It writes nothing but the generation claim. */
public final class ClusterRestorer {
    /** The first image of the new generation, and how it came about. */
    public record Result(MetadataImage image, RestoreReport report) {}

    private ClusterRestorer() {}

    /**
     * Makes the unused data directory of the controller {@code config} the only member of the restored quorum. The other
     * controllers start with empty directories and join it.
     */
    public static RestoreReport restoreController(NodeConfig config, ObjectStore store, @Nullable UUID clusterId)
            throws IOException, InterruptedException {
        ControllerProcess.requireUnusedDirectory(config);
        Result result = restoreImage(store, clusterId);
        ControllerProcess.formatFromImage(config, result.image());
        return result.report();
    }

    /**
     * Claims the next generation, which halts the controllers of earlier ones, and builds its first image.
     *
     * @param clusterId null selects the only cluster in the bucket
     */
    public static Result restoreImage(ObjectStore store, @Nullable UUID clusterId)
            throws IOException, InterruptedException {
        MetadataBucket bucket = new MetadataBucket(store);
        UUID selectedId = selectCluster(RetryingStore.retryCall(bucket::listClusterIds), clusterId);
        // A claim cannot be undone, so a snapshot that cannot be used must be noticed before it.
        RetryingStore.retryCall(() -> bucket.loadNewestSnapshot(selectedId));
        int generation = RetryingStore.retryCall(() -> bucket.claimGeneration(selectedId));
        MetadataImage snapshot = RetryingStore.retryCall(() -> bucket.loadNewestSnapshot(selectedId));
        SegmentSearch.Findings findings = new SegmentSearch(store, snapshot).findSegments();
        MetadataImage image = Restoration.createFirstImage(snapshot, generation, findings.segments());
        return new Result(image, createReport(snapshot, image, findings));
    }

    private static UUID selectCluster(List<UUID> clusterIds, @Nullable UUID requestedId) throws IOException {
        if (clusterIds.isEmpty()) {
            throw new IOException(
                    "The bucket holds no metadata snapshot under the prefix " + MetadataBucket.KEY_PREFIX);
        }
        if (requestedId == null && clusterIds.size() > 1) {
            throw new IOException(
                    "The bucket holds the clusters %s; select one with --cluster-id".formatted(clusterIds));
        }
        if (requestedId != null && !clusterIds.contains(requestedId)) {
            throw new IOException(
                    "The bucket holds the clusters %s, but not clusterId=%s".formatted(clusterIds, requestedId));
        }
        return requestedId == null ? clusterIds.getFirst() : requestedId;
    }

    private static RestoreReport createReport(
            MetadataImage snapshot, MetadataImage image, SegmentSearch.Findings findings) {
        long adoptedCount = 0;
        long unreachableCount = 0;
        for (Map.Entry<PartitionId, List<RemoteSegment>> found :
                findings.segments().entrySet()) {
            RemoteLog snapshotLog = Objects.requireNonNull(snapshot.getPartition(found.getKey()))
                    .remoteLog();
            RemoteLog restoredLog =
                    Objects.requireNonNull(image.getPartition(found.getKey())).remoteLog();
            adoptedCount +=
                    restoredLog.segments().size() - snapshotLog.segments().size();
            unreachableCount += found.getValue().stream()
                    .filter(segment -> segment.startOffset() >= restoredLog.endOffset())
                    .count();
        }
        return new RestoreReport(
                image.clusterId(),
                image.generation(),
                snapshot.clusterTimeMs(),
                image.topics().size(),
                image.topics().values().stream()
                        .mapToInt(topic -> topic.partitions().size())
                        .sum(),
                adoptedCount,
                unreachableCount,
                findings.foreignObjectCount(),
                findings.damageByKey());
    }
}
