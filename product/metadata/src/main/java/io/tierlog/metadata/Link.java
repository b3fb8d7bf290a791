package io.tierlog.metadata;

import io.tierlog.common.format.Feature;
import io.tierlog.common.format.RequiresFeature;
import java.util.List;
import java.util.SortedMap;

/**
 * A connection to another Kafka-protocol cluster, whose matching topics the brokers copy with their offsets.
 *
 * @param topicPattern an RE2 expression that matches whole names
 * @param maxBytesPerSecond the limit for all brokers together, or 0
 * @param promotedTopics the names that the link no longer creates, even after their deletion in this cluster
 */
@RequiresFeature(Feature.LINKS)
public record Link(
        String name,
        Source source,
        String topicPattern,
        long maxBytesPerSecond,
        boolean ageFromTimestamps,
        List<String> promotedTopics) {
    /**
     * The client id under which a link imports the source's group offsets. Group coordinators accept its commits only for topics that
     * follow a source, apply only those that differ from its previous ones, and answer its fetches with what it has committed.
     */
    public static final String OFFSETS_CLIENT_ID = "tierlog-link-offsets";

    /** The timestamp of a ListOffsets request for the last stable offset, which is answered once the bucket has every committed record. */
    public static final long STORED_END_TIMESTAMP = -1000;

    /** {@code clientSettings} hold credentials, so they appear in no text. */
    public record Source(String clusterId, String bootstrapServers, SortedMap<String, String> clientSettings) {
        @Override
        public String toString() {
            return bootstrapServers;
        }
    }

    public Link withPromotedTopics(List<String> names) {
        return new Link(name, source, topicPattern, maxBytesPerSecond, ageFromTimestamps, names);
    }
}
