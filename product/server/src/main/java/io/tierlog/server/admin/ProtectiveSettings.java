package io.tierlog.server.admin;

import io.tierlog.metadata.TopicConfig;
import java.util.Set;

/** The topic settings whose return to an earlier value can cost records. */
final class ProtectiveSettings {
    private ProtectiveSettings() {}

    /**
     * Returns whether a change of the settings {@code names} must survive a restore. An unchanged value counts, because the request may
     * repeat one that is not durable yet.
     */
    static boolean protectsRecords(Set<String> names, TopicConfig before, TopicConfig after) {
        return names.stream().anyMatch(name -> switch (name) {
            // As an unsigned value, -1 is the highest limit.
            case "retention.ms" -> Long.compareUnsigned(after.retentionMs(), before.retentionMs()) >= 0;
            case "retention.bytes" -> Long.compareUnsigned(after.retentionBytes(), before.retentionBytes()) >= 0;
            case "min.insync.replicas" -> after.minIsrSize() >= before.minIsrSize();
            case "remote.ack.enable" -> after.remoteAckEnabled();
            case "cleanup.policy", "delete.retention.ms", "min.compaction.lag.ms" -> true;
            default -> false;
        });
    }
}
