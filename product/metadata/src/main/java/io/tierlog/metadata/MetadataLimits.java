package io.tierlog.metadata;

/** The limits that keep the image small and every entry below the consensus log's size limit. */
public final class MetadataLimits {
    public static final int MAX_PARTITION_COUNT = 30_000;
    public static final int MAX_REPLICA_COUNT = 120_000;
    public static final int MAX_OPEN_UPLOADS_PER_PARTITION = 64;
    /** With this many entries outside pages, a partition begins no segment upload until it has committed a page. */
    public static final int MAX_RECENT_SEGMENTS_PER_PARTITION = 4096;
    /** With this many queued deletions while deletion is off, no further record is removed. */
    public static final int MAX_DISABLED_DELETION_COUNT = 50_000;

    /** The limit for credentials, for ACL bindings and for quota entities, each. */
    public static final int MAX_ACCESS_CONTROL_ENTRIES = 200_000;

    public static final int MAX_ACLS_PER_REQUEST = 500;
    /** The limit for user names, client ids, principals, hosts and resource names. */
    public static final int MAX_NAME_LENGTH = 512;

    private MetadataLimits() {}
}
