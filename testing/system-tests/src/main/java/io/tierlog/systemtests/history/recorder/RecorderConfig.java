package io.tierlog.systemtests.history.recorder;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * @param clientProperties added to every client: {@code bootstrap.servers}, and any TLS or SASL settings
 * @param unauthorizedProperties the same for a user who has only Describe on the topics; null for no such client
 * @param readerServers the bootstrap servers of the readers; null if no consumer reads through them
 * @param namePrefix the start of the names of the new topics and groups
 * @param groupProtocols one consumer group runs for each of these values of {@code group.protocol}
 */
public record RecorderConfig(
        Map<String, String> clientProperties,
        @Nullable Map<String, String> unauthorizedProperties,
        @Nullable String readerServers,
        String namePrefix,
        int recordsPerSecond,
        List<String> groupProtocols,
        long seed) {
    public static final List<String> ALL_GROUP_PROTOCOLS = List.of("classic", "consumer");

    public RecorderConfig {
        if (recordsPerSecond < 1) {
            throw new IllegalArgumentException("recordsPerSecond=%d must be positive".formatted(recordsPerSecond));
        }
    }
}
