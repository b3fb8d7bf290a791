package io.tierlog.objectformat;

import io.tierlog.common.format.BlobFormat;
import io.tierlog.metadata.codec.MetadataCodec;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * What the cluster's bucket had at recent times. The objects of a replica arrive in any order and an idle cluster writes no other,
 * so only this one shows how far a replica is behind. Each sample stays true, so any version of the object may be used.
 *
 * @param samples oldest first; their distance grows with their age
 */
public record BucketHeartbeat(List<Sample> samples) {
    public static final BucketHeartbeat EMPTY = new BucketHeartbeat(List.of());

    /** The time between two samples, without the duration of the store calls. */
    public static final Duration INTERVAL = Duration.ofSeconds(5);

    private static final BlobFormat FORMAT = new BlobFormat("Bucket heartbeat", 0x544C4842, 1);
    private static final int MAX_SAMPLE_COUNT = 64;

    /** A sample is removed if that leaves a distance of less than this fraction of its age. */
    private static final int DISTANCE_DIVISOR = 4;

    /**
     * @param wallClockMs on the active controller
     * @param index the image at this index has every earlier change, except those that a restore finds by itself or does not need
     * @param segmentIndex the image at this index has every earlier segment too. Their records may never have been in a tail object
     * @param streams every tail object that was stored before {@code wallClockMs} is below one of these ends, or trimmed at {@code index}
     */
    public record Sample(long wallClockMs, long index, long segmentIndex, List<StreamEnd> streams) {}

    /** {@code endSequence} is exclusive. */
    public record StreamEnd(long streamId, long endSequence) {}

    /** The key has the generation, so that a replaced cluster never overwrites the heartbeat of its successor. */
    public static String formatKey(UUID clusterId, int generation) {
        return String.format(Locale.ROOT, "%sheartbeat_%09d", IncrementId.formatPrefix(clusterId), generation);
    }

    public static BucketHeartbeat decodeObject(byte[] content, String key) throws IOException {
        return MetadataCodec.decodeValue(FORMAT.decode(content, key).payload(), BucketHeartbeat.class);
    }

    public byte[] encodeObject(int featureLevel) {
        return FORMAT.encode(MetadataCodec.encodeValue(this, featureLevel));
    }

    public BucketHeartbeat addSample(Sample sample) {
        List<Sample> kept = new ArrayList<>(samples);
        kept.add(sample);
        for (int index = kept.size() - 2; index > 0; index--) {
            long nextTimeMs = kept.get(index + 1).wallClockMs();
            if (nextTimeMs - kept.get(index - 1).wallClockMs()
                    < (sample.wallClockMs() - nextTimeMs) / DISTANCE_DIVISOR) {
                kept.remove(index);
            }
        }
        return new BucketHeartbeat(List.copyOf(kept.subList(Math.max(0, kept.size() - MAX_SAMPLE_COUNT), kept.size())));
    }

    public Optional<Sample> findLastSample(Predicate<Sample> filter) {
        return samples.reversed().stream().filter(filter).findFirst();
    }
}
