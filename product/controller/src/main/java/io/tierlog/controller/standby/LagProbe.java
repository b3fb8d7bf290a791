package io.tierlog.controller.standby;

import io.tierlog.common.io.Futures;
import io.tierlog.controller.bucket.MetadataBucket;
import io.tierlog.controller.bucket.StoreReader;
import io.tierlog.controller.restore.RetryingStore;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.TailStream;
import io.tierlog.objectformat.BucketHeartbeat;
import io.tierlog.objectformat.TailKey;
import io.tierlog.objectformat.TailObject;
import io.tierlog.objectformat.TailPosition;
import io.tierlog.objectstore.ObjectListings;
import io.tierlog.objectstore.ObjectStore;
import io.tierlog.objectstore.ObjectStore.ObjectSummary;
import io.tierlog.objectstore.ObjectStoreException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the time up to which the metadata and the tail objects have arrived in a replica of the bucket. It only reads, and
 * lists no key twice once its predecessors have arrived. Blocking, and not thread-safe.
 */
public final class LagProbe {
    /**
     * A deletion can overtake the metadata with its trim, and a deleted key looks like one that has not arrived. So a probe starts
     * this long before the last sample. A hole in older keys has later objects above it, which show its offsets to a takeover.
     */
    private static final Duration FIRST_SEARCH_DISTANCE = Duration.ofMinutes(10);

    /**
     * Times on the clock of the first site's active controller. Null means that no sample proves one.
     *
     * @param heartbeatTime that of the last sample, whether or not its objects have arrived
     * @param metadataTime the image has the changes before it
     * @param completeTime the replica also has the tail objects that were stored before it
     */
    public record Result(
            @Nullable Instant heartbeatTime,
            @Nullable Instant metadataTime,
            @Nullable Instant completeTime) {}

    private final ObjectStore store;

    /** For each stream, the sequence below which the blocks of all keys have arrived or are trimmed. */
    private final Map<Long, Long> completeSequences = new HashMap<>();

    private boolean started;

    public LagProbe(ObjectStore store) {
        this.store = store;
    }

    /** Returns only {@link Result#metadataTime}, which takes one read. */
    public static @Nullable Instant findMetadataTime(ObjectStore store, MetadataImage image)
            throws IOException, InterruptedException {
        return findTime(readHeartbeat(store, image), image, _ -> true);
    }

    /** Returns {@link Result#completeTime} for a caller that has listed the streams itself. */
    static @Nullable Instant findCompleteTime(
            ObjectStore store, MetadataImage image, Predicate<BucketHeartbeat.StreamEnd> hasArrived)
            throws IOException, InterruptedException {
        return findTime(readHeartbeat(store, image), image, hasArrived);
    }

    /** {@code image} is the latest that the replica yields. */
    public Result measureLag(MetadataImage image) throws IOException, InterruptedException {
        BucketHeartbeat heartbeat = readHeartbeat(store, image);
        if (heartbeat.samples().isEmpty()) {
            return new Result(null, null, null);
        }
        long heartbeatTimeMs = heartbeat.samples().getLast().wallClockMs();
        if (!started) {
            started = true;
            heartbeat
                    .findLastSample(sample -> heartbeatTimeMs - sample.wallClockMs() > FIRST_SEARCH_DISTANCE.toMillis())
                    .ifPresent(sample ->
                            sample.streams().forEach(end -> completeSequences.put(end.streamId(), end.endSequence())));
        }
        completeSequences.keySet().retainAll(image.tail().streams().keySet());
        for (TailStream stream : image.tail().streams().values()) {
            long sequence = Math.max(stream.trimSequence(), completeSequences.getOrDefault(stream.streamId(), 0L));
            completeSequences.put(
                    stream.streamId(),
                    sequence >= stream.endSequence()
                            ? sequence
                            : findCompleteSequence(new TailKey(image.clusterId(), stream, sequence)));
        }
        // An image at the index of a sample lacks one of its streams only after that stream was trimmed and removed.
        return new Result(
                Instant.ofEpochMilli(heartbeatTimeMs),
                findTime(heartbeat, image, _ -> true),
                findTime(
                        heartbeat,
                        image,
                        end -> completeSequences.getOrDefault(end.streamId(), Long.MAX_VALUE) >= end.endSequence()));
    }

    private static BucketHeartbeat readHeartbeat(ObjectStore store, MetadataImage image)
            throws IOException, InterruptedException {
        return RetryingStore.retryCall(
                () -> new MetadataBucket(store).readHeartbeat(image.clusterId(), image.generation()));
    }

    private static @Nullable Instant findTime(
            BucketHeartbeat heartbeat, MetadataImage image, Predicate<BucketHeartbeat.StreamEnd> hasArrived) {
        return heartbeat
                .findLastSample(sample -> sample.index() <= image.position().index()
                        && sample.streams().stream().allMatch(hasArrived))
                .map(sample -> Instant.ofEpochMilli(sample.wallClockMs()))
                .orElse(null);
    }

    /** Returns the first sequence from {@code firstKey} on that has no object, and whose blocks no later object repeats. */
    private long findCompleteSequence(TailKey firstKey) throws IOException, InterruptedException {
        List<ObjectSummary> objects = RetryingStore.retryCall(() ->
                ObjectListings.listObjectsAfter(store, firstKey.formatStreamPrefix(), firstKey.formatPreviousKey()));
        long completeSequence = firstKey.sequence();
        for (ObjectSummary object : objects) {
            long sequence = TailKey.parseSequence(object.key());
            if (sequence - completeSequence >= TailPosition.WINDOW_SIZE) {
                break;
            }
            if (sequence == completeSequence
                    || (sequence > completeSequence
                            && object.sizeBytes() > 0
                            && RetryingStore.retryCall(() -> readFirstSequence(object)) <= completeSequence)) {
                completeSequence = sequence + 1;
            }
        }
        return completeSequence;
    }

    /** An object that has been deleted since the listing repeats nothing. */
    private CompletableFuture<Long> readFirstSequence(ObjectSummary object) {
        return TailObject.readIndex(new StoreReader(store), object.key(), object.sizeBytes())
                .thenApply(index -> index.position().firstSequence())
                .exceptionallyCompose(error -> ObjectStoreException.hasReason(
                                Futures.unwrapCause(error), ObjectStoreException.Reason.NOT_FOUND)
                        ? CompletableFuture.completedFuture(Long.MAX_VALUE)
                        : CompletableFuture.failedFuture(error));
    }
}
