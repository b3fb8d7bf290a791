package io.tierlog.controller.bucket;

import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.MetadataPosition;
import io.tierlog.metadata.TailStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The trims that the streams had some time ago. They are not recorded, so a new active controller starts the delay again. */
final class DelayedTrims {
    private record Trim(long sequence, long index, long timeMs) {}

    private static final Trim NO_TRIM = new Trim(0, MetadataPosition.NONE.index(), Long.MIN_VALUE);

    private final Duration delay;

    /** For each stream, the latest due trim and then those that are not due. */
    private final Map<Long, List<Trim>> trimsByStreamId = new HashMap<>();

    DelayedTrims(Duration delay) {
        this.delay = delay;
    }

    /** Returns the streams of {@code image}, each with the latest trim that an earlier call has seen at least the delay ago. */
    List<TailStream> listStreams(MetadataImage image) {
        trimsByStreamId.keySet().retainAll(image.tail().streams().keySet());
        return image.tail().streams().values().stream()
                .map(stream -> delayTrim(stream, image.clusterTimeMs()))
                .toList();
    }

    private TailStream delayTrim(TailStream stream, long clusterTimeMs) {
        List<Trim> trims = trimsByStreamId.computeIfAbsent(stream.streamId(), _ -> new ArrayList<>(List.of(NO_TRIM)));
        if (stream.trimSequence() > trims.getLast().sequence()) {
            trims.add(new Trim(stream.trimSequence(), stream.trimIndex(), clusterTimeMs));
        }
        while (trims.size() > 1 && clusterTimeMs - trims.get(1).timeMs() >= delay.toMillis()) {
            trims.removeFirst();
        }
        return trims.size() == 1
                ? stream
                : stream.withTrim(trims.getFirst().sequence(), trims.getFirst().index());
    }
}
