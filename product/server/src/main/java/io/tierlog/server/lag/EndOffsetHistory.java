package io.tierlog.server.lag;

import io.tierlog.common.PartitionId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;

/** A bounded number of samples of end offsets, whose distance grows with their age. It dates records without reading them. */
final class EndOffsetHistory {
    private static final int MAX_SAMPLE_COUNT = 32;

    private record Sample(long timeMs, Map<UUID, long[]> endOffsets) {}

    private final List<Sample> samples = new ArrayList<>();

    /** Adds the end offsets of the topics' partitions, by topic id. The caller may add topics until the next sample. */
    void addSample(long timeMs, Map<UUID, long[]> endOffsets) {
        samples.add(new Sample(timeMs, endOffsets));
        if (samples.size() > MAX_SAMPLE_COUNT) {
            int densestIndex = IntStream.range(1, samples.size() - 1)
                    .boxed()
                    .min(Comparator.comparingDouble(
                            index -> (double) (samples.get(index + 1).timeMs()
                                            - samples.get(index - 1).timeMs())
                                    / (1 + timeMs - samples.get(index).timeMs())))
                    .orElseThrow();
            samples.remove(densestIndex);
        }
    }

    /** Returns the time from the first sample that has the record at {@code offset} to the latest sample, or 0. */
    long computeAgeMs(PartitionId partitionId, long offset) {
        for (Sample sample : samples) {
            long[] endOffsets = sample.endOffsets().get(partitionId.topicId());
            if (endOffsets != null
                    && partitionId.index() < endOffsets.length
                    && endOffsets[partitionId.index()] > offset) {
                return samples.getLast().timeMs() - sample.timeMs();
            }
        }
        return 0;
    }
}
