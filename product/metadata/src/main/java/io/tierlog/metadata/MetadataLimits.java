package io.tierlog.metadata;

/** The limits that keep the image small and every entry below the consensus log's size limit. */
public final class MetadataLimits {
    public static final int MAX_PARTITION_COUNT = 120_000;

    /** The limit of a cluster with few brokers, and of one Produce request. */
    public static final int BASE_PARTITION_COUNT = 30_000;

    public static final int MAX_OPEN_UPLOADS_PER_PARTITION = 64;
    public static final int MAX_FAILED_PUTS_PER_PARTITION = 1024;
    /** With this many entries outside pages, a partition begins no segment upload until it has committed a page. */
    public static final int MAX_RECENT_SEGMENTS_PER_PARTITION = 4096;
    /** With this many queued deletions while deletion is off, no further record is removed. */
    public static final int MAX_DISABLED_DELETION_COUNT = 50_000;

    /** The limit for credentials, for ACL bindings and for quota entities, each. */
    public static final int MAX_ACCESS_CONTROL_ENTRIES = 200_000;

    public static final int MAX_ACLS_PER_REQUEST = 500;
    /** The limit for user names, client ids, principals, hosts and resource names. */
    public static final int MAX_NAME_LENGTH = 512;

    /** The heap of a replica that a broker leads, with its metadata. An empty one takes 5 KB. */
    private static final int REPLICA_HEAP_BYTES = 6 << 10;

    /** The heap of a broker with the default memory. A larger one raises only the partition limit. */
    private static final long DEFAULT_HEAP_BYTES = 1536L << 20;

    /** Each broker raises the partition limit by this much, from {@link #BASE_PARTITION_COUNT} on. */
    private static final int PARTITIONS_PER_BROKER = 1_000;

    private static final int REPLICAS_PER_PARTITION = 4;

    private MetadataLimits() {}

    /** Returns the partition count whose replicas take an eighth of the smallest heap: one broker may have all of them. */
    public static int computeMaxPartitionCount(MetadataImage image) {
        return (int) Math.min(computeBrokerCountLimit(image), countPartitionsInHeap(image));
    }

    public static int computeMaxReplicaCount(MetadataImage image) {
        return computeMaxPartitionCount(image) * REPLICAS_PER_PARTITION;
    }

    /** Returns the limit for the estimated heap of all credentials, ACL bindings and quotas, which every broker holds. */
    public static long computeMaxAccessControlBytes(MetadataImage image) {
        return findSmallestHeapBytes(image) * 3 / 32;
    }

    /** Returns the limit for the estimated heap of the topic settings, beyond the allowance of each topic. */
    public static long computeMaxTopicSettingsBytes(MetadataImage image) {
        return findSmallestHeapBytes(image) / 64;
    }

    /** Returns the sentence of a refusal that names the heap, or an empty one if more memory would raise no limit. */
    public static String describeHeapLimit(MetadataImage image) {
        long heapBytes = findSmallestHeapBytes(image);
        return heapBytes == DEFAULT_HEAP_BYTES
                ? ""
                : ". The limit follows from the smallest heap of a broker, %d MiB".formatted(heapBytes >> 20);
    }

    /** Returns the sentence of a refusal that names what would raise the partition limit, or an empty one. */
    public static String describePartitionLimit(MetadataImage image) {
        int brokerCountLimit = computeBrokerCountLimit(image);
        if (countPartitionsInHeap(image) < brokerCountLimit) {
            return ". The limit follows from the smallest heap of a broker, %d MiB"
                    .formatted(findRegisteredHeapBytes(image) >> 20);
        }
        return brokerCountLimit < MAX_PARTITION_COUNT
                ? ". More than %d partitions need one broker for each %d"
                        .formatted(BASE_PARTITION_COUNT, PARTITIONS_PER_BROKER)
                : "";
    }

    private static int computeBrokerCountLimit(MetadataImage image) {
        return Math.clamp(
                (long) PARTITIONS_PER_BROKER * image.brokers().size(), BASE_PARTITION_COUNT, MAX_PARTITION_COUNT);
    }

    private static long countPartitionsInHeap(MetadataImage image) {
        return findRegisteredHeapBytes(image) / 8 / REPLICA_HEAP_BYTES;
    }

    private static long findSmallestHeapBytes(MetadataImage image) {
        return Math.min(DEFAULT_HEAP_BYTES, findRegisteredHeapBytes(image));
    }

    private static long findRegisteredHeapBytes(MetadataImage image) {
        return image.brokers().values().stream()
                .mapToLong(BrokerRegistration::heapBytes)
                .filter(heapBytes -> heapBytes > 0)
                .min()
                .orElse(DEFAULT_HEAP_BYTES);
    }
}
