package io.tierlog.benchmark.measure;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Acknowledged bytes that are not in the remote tier, estimated from offsets and the mean record size.
 *
 * @param lagBytes all such bytes at the last sample, open segments included
 * @param backlogBytes the part of {@code lagBytes} that exceeds one segment per partition, and so is in closed segments
 * @param uploadedBytes value bytes below the latest tiered offsets since the generator started
 * @param growing whether {@code backlogBytes} grew by more than a tenth of the ingest
 */
public record UploadLag(int sampleCount, long lagBytes, long backlogBytes, long uploadedBytes, boolean growing) {
    private static final double MAX_GROWTH_FRACTION = 0.1;

    /** One observation. {@code ingestedBytes} is cumulative, in the same unit as {@code backlogBytes}. */
    public record Sample(long lagBytes, long backlogBytes, long uploadedBytes, long ingestedBytes) {}

    /** The backlog is a sawtooth, so growth is the difference between the minima of the first and last third. */
    static UploadLag summarizeSamples(List<Sample> samples, long segmentBytes) {
        if (samples.isEmpty()) {
            return new UploadLag(0, 0, 0, 0, false);
        }
        int third = Math.ceilDiv(samples.size(), 3);
        Comparator<Sample> byBacklog = Comparator.comparingLong(Sample::backlogBytes);
        long growthBytes = Collections.min(samples.subList(samples.size() - third, samples.size()), byBacklog)
                        .backlogBytes()
                - Collections.min(samples.subList(0, third), byBacklog).backlogBytes();
        long ingestedBytes = samples.get(samples.size() - third).ingestedBytes()
                - samples.getFirst().ingestedBytes();
        Sample last = samples.getLast();
        boolean growing = growthBytes > Math.max((double) segmentBytes, MAX_GROWTH_FRACTION * ingestedBytes);
        return new UploadLag(samples.size(), last.lagBytes(), last.backlogBytes(), last.uploadedBytes(), growing);
    }

    UploadLag mergeWith(UploadLag other) {
        return new UploadLag(
                Math.min(sampleCount, other.sampleCount),
                lagBytes + other.lagBytes,
                backlogBytes + other.backlogBytes,
                uploadedBytes + other.uploadedBytes,
                growing || other.growing);
    }
}
