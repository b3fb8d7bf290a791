package io.tierlog.systemtests.history.recorder;

import java.util.List;
import java.util.Map;

/**
 * @param clientProperties added to every client: {@code bootstrap.servers}, and any TLS or SASL settings
 * @param namePrefix the start of the names of the new topics and groups
 * @param groupProtocols one consumer group runs for each of these values of {@code group.protocol}
 */
public record RecorderConfig(
        Map<String, String> clientProperties,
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
