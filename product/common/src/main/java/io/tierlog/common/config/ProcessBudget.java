package io.tierlog.common.config;

/**
 * The division of a broker's direct memory, heap and file descriptors. Each component derives its limits from its share,
 * so that the limits add up to what the process has. All shares are for the whole process, not for one shard.
 *
 * @param shardCount the requested count, lowered to the number of tail caches that fit into the direct memory
 * @param tailCacheBytes the tail cache of one shard; it is part of {@link DirectMemory#storageBytes}
 */
public record ProcessBudget(
        int shardCount, int tailCacheBytes, DirectMemory direct, Heap heap, Descriptors descriptors) {
    private static final int MIB = 1 << 20;

    /** Four times the largest record batch, which is the most that a tail cache accepts. */
    private static final int MIN_TAIL_CACHE_MIB = 64;

    private static final int MAX_TAIL_CACHE_MIB = 512;

    /** The WAL staging buffer and the segment I/O buffers of one shard. */
    private static final int SHARD_IO_BUFFER_BYTES = 8 * MIB;

    /** With this much for each shard, the smallest tail caches and their buffers take 28% of the direct memory. */
    private static final int MIN_DIRECT_BYTES_PER_SHARD = 316 * MIB;

    /** The channel and session of an idle client connection. TLS doubles it, but lowers the connection limit by more. */
    private static final int CONNECTION_HEAP_BYTES = 3 << 10;

    private static final int MAX_CLIENT_CONNECTIONS = 200_000;

    /** Libraries, event loops, WAL files and files that are open only during one call. */
    private static final int FIXED_DESCRIPTOR_COUNT = 256;

    private static final int MIN_SHARED_DESCRIPTOR_COUNT = 512;
    private static final int MIN_OPEN_FILE_LIMIT = 1024;

    /**
     * The shares of the direct memory.
     *
     * @param storageBytes tail caches and disk I/O buffers
     * @param requestBytes incomplete frames of clients, and Produce requests until their response
     * @param fetchBytes the records of fetch responses, until the sockets have accepted them
     * @param coldResultBytes the results of reads from segment files and from the store that await a fetch
     * @param tieringBytes uploads, downloads and the chunk cache
     * @param reserveBytes replication frames, TLS records and the unused parts of the allocator's chunks
     */
    public record DirectMemory(
            long storageBytes,
            long requestBytes,
            long fetchBytes,
            long coldResultBytes,
            long tieringBytes,
            long reserveBytes) {}

    /**
     * The shares of the heap.
     *
     * @param producerStateBytes the state of idempotent producers, with its copies for checkpoints and uploads
     * @param groupStateBytes consumer groups and committed offsets
     * @param indexCacheBytes cached object footers and manifest pages
     * @param compactionBytes the key tables, removal marks and buffers of compaction
     * @param connectionBytes the state of client connections
     * @param fetchSessionBytes the partitions of fetch sessions and of running fetches
     * @param reserveBytes replicas and metadata, which the controller limits by the heap; parsed requests; the garbage
     *     collector's free space
     */
    public record Heap(
            long producerStateBytes,
            long groupStateBytes,
            long indexCacheBytes,
            long compactionBytes,
            long connectionBytes,
            long fetchSessionBytes,
            long reserveBytes) {
        public long getTotalBytes() {
            return producerStateBytes
                    + groupStateBytes
                    + indexCacheBytes
                    + compactionBytes
                    + connectionBytes
                    + fetchSessionBytes
                    + reserveBytes;
        }
    }

    /**
     * The shares of the open file limit.
     *
     * @param clientConnections on all client listeners together
     * @param segmentFiles segment files that stay open between calls
     * @param pendingNodeConnections connections to the replication port that have not authenticated
     * @param reserve connections to other nodes, libraries, event loops, WAL files and files that are open only during one call
     */
    public record Descriptors(
            int clientConnections,
            int segmentFiles,
            int storeConnections,
            int httpConnections,
            int pendingNodeConnections,
            long reserve) {}

    /** Divides the limits of a process, or throws {@link ConfigException} if {@code openFileLimit} is too low for a broker. */
    public static ProcessBudget divideLimits(
            long directMemoryBytes, long heapBytes, long openFileLimit, int requestedShardCount) {
        int shardCount = Math.clamp(directMemoryBytes / MIN_DIRECT_BYTES_PER_SHARD, 1, requestedShardCount);
        int tailCacheBytes =
                Math.clamp(directMemoryBytes / 8 / shardCount / MIB, MIN_TAIL_CACHE_MIB, MAX_TAIL_CACHE_MIB) * MIB;
        // A tail cache is followed by an overflow area of a quarter of its size.
        long storageBytes = shardCount * (tailCacheBytes * 5L / 4 + SHARD_IO_BUFFER_BYTES);
        Heap heap = divideHeap(heapBytes);
        return new ProcessBudget(
                shardCount,
                tailCacheBytes,
                divideDirectMemory(directMemoryBytes, storageBytes),
                heap,
                divideDescriptors(openFileLimit, heap.connectionBytes() / CONNECTION_HEAP_BYTES));
    }

    /** Like {@link #divideLimits}, for a reader: the memory of logs, writes, groups and compaction goes to cold reads. */
    public static ProcessBudget divideReaderLimits(
            long directMemoryBytes, long heapBytes, long openFileLimit, int shardCount) {
        long partBytes = directMemoryBytes / 16;
        Heap heap = new Heap(0, 0, heapBytes / 4, 0, heapBytes / 8, heapBytes / 8, heapBytes / 2);
        return new ProcessBudget(
                shardCount,
                0,
                new DirectMemory(0, partBytes, 2 * partBytes, 3 * partBytes, 9 * partBytes, partBytes),
                heap,
                divideDescriptors(openFileLimit, heap.connectionBytes() / CONNECTION_HEAP_BYTES));
    }

    private static DirectMemory divideDirectMemory(long totalBytes, long storageBytes) {
        long requestBytes = totalBytes * 7 / 32;
        long fetchBytes = totalBytes * 3 / 32;
        long coldResultBytes = totalBytes / 8;
        long reserveBytes = totalBytes / 16;
        // The chunk cache works at any size, so tiering gets the remainder.
        long tieringBytes = totalBytes - storageBytes - requestBytes - fetchBytes - coldResultBytes - reserveBytes;
        return new DirectMemory(storageBytes, requestBytes, fetchBytes, coldResultBytes, tieringBytes, reserveBytes);
    }

    private static Heap divideHeap(long totalBytes) {
        long producerStateBytes = totalBytes / 4;
        long groupStateBytes = totalBytes / 8;
        long indexCacheBytes = totalBytes * 5 / 64;
        long compactionBytes = totalBytes / 10;
        long connectionBytes = totalBytes * 3 / 32;
        long fetchSessionBytes = totalBytes * 3 / 32;
        long reserveBytes = totalBytes
                - producerStateBytes
                - groupStateBytes
                - indexCacheBytes
                - compactionBytes
                - connectionBytes
                - fetchSessionBytes;
        return new Heap(
                producerStateBytes,
                groupStateBytes,
                indexCacheBytes,
                compactionBytes,
                connectionBytes,
                fetchSessionBytes,
                reserveBytes);
    }

    private static Descriptors divideDescriptors(long openFileLimit, long maxConnectionsInHeap) {
        if (openFileLimit < MIN_OPEN_FILE_LIMIT) {
            throw new ConfigException(
                    "The open file limit is %d, but a broker needs at least %d: raise it with ulimit -n"
                            .formatted(openFileLimit, MIN_OPEN_FILE_LIMIT));
        }
        long dividedCount = openFileLimit - FIXED_DESCRIPTOR_COUNT;
        int clientConnections = (int) Math.min(
                Math.min(MAX_CLIENT_CONNECTIONS, maxConnectionsInHeap),
                Math.min(openFileLimit / 5 * 4, dividedCount - MIN_SHARED_DESCRIPTOR_COUNT));
        long sharedCount = dividedCount - clientConnections;
        int segmentFiles = (int) Math.min(sharedCount / 2, 2048);
        int storeConnections = (int) Math.min(sharedCount * 3 / 16, 2048);
        int httpConnections = (int) Math.min(sharedCount / 16, 256);
        int pendingNodeConnections = (int) Math.min(sharedCount / 16, 1024);
        return new Descriptors(
                clientConnections,
                segmentFiles,
                storeConnections,
                httpConnections,
                pendingNodeConnections,
                openFileLimit
                        - clientConnections
                        - segmentFiles
                        - storeConnections
                        - httpConnections
                        - pendingNodeConnections);
    }
}
