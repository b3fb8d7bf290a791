package io.tierlog.metadata.wire;

import io.tierlog.metadata.MetadataRecord;
import io.tierlog.metadata.codec.MetadataCodec;
import java.util.List;

/**
 * One entry of the metadata log. It is accepted only in {@code term} and directly on the image with {@code baseIndex},
 * on which its records were decided.
 *
 * @param leadershipId a random value for each period in which one controller is active. Unlike a term, it is not used
 *     again after all controllers have been rolled back
 * @param wallClockMs constant in new entries. Release 0.1.0 changed it in entries without records, and such an entry
 *     advances the index on replay
 */
public record LogEntry(long term, long leadershipId, long baseIndex, long wallClockMs, List<MetadataRecord> records) {
    public static final long UNKNOWN_WALL_CLOCK = -1;

    public static LogEntry decodeEntry(byte[] bytes) {
        return MetadataCodec.decodeValue(bytes, LogEntry.class);
    }

    /** Returns whether the entry changes more than the cluster time and the committed offsets. */
    public boolean hasDecisions() {
        return !records.stream()
                .allMatch(record -> record instanceof MetadataRecord.ClusterTimeAdvanced
                        || record instanceof MetadataRecord.CommittedLogsAdvanced);
    }
}
