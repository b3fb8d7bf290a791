package io.tierlog.controller.bucket;

import io.tierlog.common.EpochStart;
import io.tierlog.common.PartitionId;
import io.tierlog.metadata.CommittedLog;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.Partition;
import io.tierlog.metadata.PartitionState;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * One of the last objects of a stream, whose index cannot be read. It may hold records of any partition, so the stream is redundant
 * only when segments have all that was committed before its seal. Not thread-safe.
 */
final class UnreadableTailObject {
    /** After this time, a leader has reported what it had committed before the seal, or has been fenced. */
    private static final Duration REPORT_DELAY = Duration.ofSeconds(10);

    private static final long UNKNOWN_OFFSET = Long.MAX_VALUE;

    private final String key;
    private final UnreadableObjectException failure;
    private final long reportTimeMs;
    private final Map<PartitionId, Long> requiredEndOffsets = new HashMap<>();

    UnreadableTailObject(String key, Throwable error, MetadataImage image) {
        this.key = key;
        this.failure = new UnreadableObjectException(key, error);
        this.reportTimeMs = image.clusterTimeMs() + REPORT_DELAY.toMillis();
        image.forEachPartition((partitionId, _) -> requiredEndOffsets.put(partitionId, UNKNOWN_OFFSET));
    }

    String getKey() {
        return key;
    }

    UnreadableObjectException getFailure() {
        return failure;
    }

    /** Returns whether {@code image} and the earlier ones prove that no recovery needs the stream. */
    boolean checkRedundancy(MetadataImage image, Function<PartitionId, CommittedLog> committedLogs) {
        if (image.clusterTimeMs() < reportTimeMs) {
            return false;
        }
        requiredEndOffsets.entrySet().removeIf(required -> {
            Partition partition = image.getPartition(required.getKey());
            if (partition == null) {
                return true;
            }
            required.setValue(Math.min(
                    required.getValue(),
                    findCommittedEndOffset(partition.state(), committedLogs.apply(required.getKey()))));
            return partition.remoteLog().endOffset() >= required.getValue();
        });
        return requiredEndOffsets.isEmpty();
    }

    /** Earlier leaders committed nothing above the start of the current epoch. The first leader reports nothing before its first commit. */
    private static long findCommittedEndOffset(PartitionState state, CommittedLog log) {
        boolean hasReported = log.getLastEpoch() == state.leaderEpoch()
                || (log.epochs().isEmpty()
                        && state.leaderEpoch()
                                == PartitionState.getFirstLeaderEpoch(
                                        PartitionState.getGeneration(state.leaderEpoch())));
        return state.hasWritableLeader() && hasReported
                ? log.epochs().stream().mapToLong(EpochStart::startOffset).reduce(log.endOffset(), Math::max)
                : UNKNOWN_OFFSET;
    }
}
