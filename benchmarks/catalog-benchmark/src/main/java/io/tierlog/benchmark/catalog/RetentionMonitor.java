package io.tierlog.benchmark.catalog;

import io.tierlog.benchmark.catalog.SyntheticCatalog.ExpiringSegment;
import io.tierlog.server.operator.ClusterDescription;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;

/** Compares the log start offsets and the objects in the store with the expiry times of the synthetic segments. */
final class RetentionMonitor {
    /**
     * The state at one cluster time.
     *
     * @param hiddenCount the segments below the log start offsets
     * @param hidingLagMs how long ago the oldest visible segment expired; 0 if none has
     * @param deletionLagMs the same for the oldest segment whose object exists
     */
    record Sample(long clusterTimeMs, int hiddenCount, int deletedCount, long hidingLagMs, long deletionLagMs) {}

    private final CatalogCluster cluster;
    private final SyntheticCatalog catalog;
    /** For each partition, the number of leading segments whose objects are known to be deleted. */
    private final int[] deletedCounts;

    RetentionMonitor(CatalogCluster cluster, SyntheticCatalog catalog, int partitionCount) {
        this.cluster = cluster;
        this.catalog = catalog;
        this.deletedCounts = new int[partitionCount];
    }

    /** Fails if a segment is hidden before its expiry, or deleted while it is visible. */
    Sample takeSample() throws IOException, InterruptedException {
        // The objects come first, so that the description is at least as new as every deletion.
        for (int index = 0; index < deletedCounts.length; index++) {
            List<ExpiringSegment> segments = catalog.getExpiringSegments(index);
            while (deletedCounts[index] < segments.size()
                    && Files.notExists(segments.get(deletedCounts[index]).file())) {
                deletedCounts[index]++;
            }
        }
        ClusterDescription description = cluster.describeCluster();
        long timeMs = description.clusterTimeMs();
        int hiddenCount = 0;
        int deletedCount = 0;
        long hidingLagMs = 0;
        long deletionLagMs = 0;
        for (ClusterDescription.PartitionEntry partition :
                findTopic(description).partitions()) {
            List<ExpiringSegment> segments = catalog.getExpiringSegments(partition.index());
            for (int index = 0; index < segments.size(); index++) {
                ExpiringSegment segment = segments.get(index);
                boolean hidden = segment.endOffset() <= partition.logStartOffset();
                boolean deleted = index < deletedCounts[partition.index()];
                long overdueMs = timeMs - segment.expiryTimeMs();
                if (hidden ? overdueMs < 0 : deleted) {
                    throw new IllegalStateException(
                            "%s is removed too early: clusterTimeMs=%d, logStartOffset=%d, deleted=%s"
                                    .formatted(segment, timeMs, partition.logStartOffset(), deleted));
                }
                hiddenCount += hidden ? 1 : 0;
                deletedCount += deleted ? 1 : 0;
                hidingLagMs = Math.max(hidingLagMs, hidden ? 0 : overdueMs);
                deletionLagMs = Math.max(deletionLagMs, deleted ? 0 : overdueMs);
            }
        }
        return new Sample(timeMs, hiddenCount, deletedCount, hidingLagMs, deletionLagMs);
    }

    private static ClusterDescription.TopicEntry findTopic(ClusterDescription description) {
        return description.topics().stream()
                .filter(topic -> topic.name().equals(SyntheticCatalog.TOPIC))
                .findFirst()
                .orElseThrow();
    }
}
