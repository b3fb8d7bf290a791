package io.tierlog.metadata;

/** The limits that keep the image small and every entry below the consensus log's size limit. */
public final class MetadataLimits {
    public static final int MAX_PARTITION_COUNT = 30_000;
    public static final int MAX_REPLICA_COUNT = 120_000;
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

    /** The heap of a broker with the default memory. A larger one raises no limit. */
    private static final long DEFAULT_HEAP_BYTES = 1536L << 20;

    private MetadataLimits() {}

    /** Returns the partition count whose replicas take an eighth of the smallest heap: one broker may have all of them. */
    public static int computeMaxPartitionCount(MetadataImage image) {
        return (int) Math.min(MAX_PARTITION_COUNT, findSmallestHeapBytes(image) / 8 / REPLICA_HEAP_BYTES);
    }

    public static int computeMaxReplicaCount(MetadataImage image) {
        return computeMaxPartitionCount(image) * (MAX_REPLICA_COUNT / MAX_PARTITION_COUNT);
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

    private static long findSmallestHeapBytes(MetadataImage image) {
        return image.brokers().values().stream()
                .mapToLong(BrokerRegistration::heapBytes)
                .filter(heapBytes -> heapBytes > 0)
                .reduce(DEFAULT_HEAP_BYTES, Math::min);
    }
}
