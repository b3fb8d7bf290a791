package io.tierlog.systemtests.harness;

import io.tierlog.common.Metrics;
import io.tierlog.controller.bucket.MetadataBucket;
import io.tierlog.controller.restore.MetadataLoader;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.s3.S3ObjectStore;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;

/** Waits for the metadata snapshots in the bucket of a test cluster. */
public final class BucketSnapshots {
    private BucketSnapshots() {}

    public static void waitForTopic(TestCluster cluster, String topic) throws Exception {
        waitForSnapshot(cluster, "has topic=" + topic, image -> image.getTopic(topic) != null);
    }

    /** Waits until the image that a restore would load satisfies {@code condition}. */
    public static void waitForSnapshot(TestCluster cluster, String description, Predicate<MetadataImage> condition)
            throws Exception {
        try (ObjectStore store =
                new S3ObjectStore(TestCluster.createS3Config(cluster.getDirectStoreEndpoint()), new Metrics())) {
            MetadataBucket bucket = new MetadataBucket(store);
            Conditions.waitUntil("the newest snapshot in the bucket " + description, () -> {
                UUID clusterId = bucket.listClusterIds().get().getFirst();
                return condition.test(MetadataLoader.loadImage(store, clusterId, new TreeMap<>()));
            });
        }
    }
}
