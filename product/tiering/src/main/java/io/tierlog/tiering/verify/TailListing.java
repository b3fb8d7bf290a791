package io.tierlog.tiering.verify;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of the listing of a cluster's tail objects. The last page has no {@code continuationToken}.
 *
 * @param objectCount the listed objects, without the seals
 * @param queuedObjectCount the objects below a trim
 * @param unknownKeys the objects that the metadata log does not know, and so never deletes
 * @param ranges for each stream, the sequences that this page and the metadata show to be required
 */
public record TailListing(
        @Nullable String continuationToken,
        int objectCount,
        int queuedObjectCount,
        List<String> unknownKeys,
        List<Range> ranges) {
    /** The objects {@code [startSequence, endSequence)} of one stream. */
    public record Range(long streamId, long startSequence, long endSequence) {}
}
