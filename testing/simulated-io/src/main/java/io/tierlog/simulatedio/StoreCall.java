package io.tierlog.simulatedio;

/**
 * One call to the {@link SimulatedObjectStore}.
 *
 * @param nodeName empty for a client that belongs to no node
 * @param key the prefix of a listing, or the first key of a deletion
 * @param sizeBytes the length of an upload or of a requested range, otherwise 0
 */
public record StoreCall(String nodeName, Operation operation, String key, long sizeBytes) {
    /** The kind of a call. */
    public enum Operation {
        PUT,
        CREATE_MULTIPART,
        UPLOAD_PART,
        COMPLETE_MULTIPART,
        ABORT_MULTIPART,
        LIST_MULTIPART,
        GET,
        LIST,
        DELETE
    }
}
