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
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the time up to which the metadata and the tail objects have arrived in a replica of the bucket. It only reads, and
 * lists no key twice once its predecessors have arrived. Blocking, and not thread-safe.
 */
public final class LagProbe {
    /**
     * Times on the clock of the first site's active controller. Null means that no sample proves one.
     *
     * @param heartbeatTime that of the last sample, whether or not its objects have arrived
     * @param metadataTime the image has the changes before it
     * @param completeTime the replica also has the tail objects that were stored before it, and the image lists the segments
     */
    public record Result(
            @Nullable Instant heartbeatTime,
            @Nullable Instant metadataTime,
            @Nullable Instant completeTime) {}

    private final ObjectStore store;

    /** For each stream, the sequence below which the blocks of all keys have arrived or are trimmed. */
    private final Map<Long, Long> completeSequences = new HashMap<>();

    /**
     * For each stream, the listed keys above its complete sequence. A deletion can overtake the metadata with its trim, and a key that
     * was deleted before the first listing cannot be told from one that has not arrived.
     */
    private final Map<Long, NavigableSet<Long>> listedSequences = new HashMap<>();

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
        return findCompleteTime(readHeartbeat(store, image), image, hasArrived);
    }

    /** {@code image} is the latest that the replica yields. */
    public Result measureLag(MetadataImage image) throws IOException, InterruptedException {
        BucketHeartbeat heartbeat = readHeartbeat(store, image);
        if (heartbeat.samples().isEmpty()) {
            return new Result(null, null, null);
        }
        long heartbeatTimeMs = heartbeat.samples().getLast().wallClockMs();
        completeSequences.keySet().retainAll(image.tail().streams().keySet());
        listedSequences.keySet().retainAll(image.tail().streams().keySet());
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
                findCompleteTime(
                        heartbeat,
                        image,
                        end -> completeSequences.getOrDefault(end.streamId(), Long.MAX_VALUE) >= end.endSequence()));
    }

    private static BucketHeartbeat readHeartbeat(ObjectStore store, MetadataImage image)
            throws IOException, InterruptedException {
        return RetryingStore.retryCall(
                () -> new MetadataBucket(store).readHeartbeat(image.clusterId(), image.generation()));
    }

    private static @Nullable Instant findCompleteTime(
            BucketHeartbeat heartbeat, MetadataImage image, Predicate<BucketHeartbeat.StreamEnd> hasArrived) {
        return findTime(
                heartbeat,
                image,
                sample -> sample.segmentIndex() <= image.position().index()
                        && sample.streams().stream().allMatch(hasArrived));
    }

    private static @Nullable Instant findTime(
            BucketHeartbeat heartbeat, MetadataImage image, Predicate<BucketHeartbeat.Sample> filter) {
        return heartbeat
                .findLastSample(sample -> sample.index() <= image.position().index() && filter.test(sample))
                .map(sample -> Instant.ofEpochMilli(sample.wallClockMs()))
                .orElse(null);
    }

    /** Returns the first sequence from {@code firstKey} on that has no object, and whose blocks no later object repeats. */
    private long findCompleteSequence(TailKey firstKey) throws IOException, InterruptedException {
        List<ObjectSummary> objects = RetryingStore.retryCall(() ->
                ObjectListings.listObjectsAfter(store, firstKey.formatStreamPrefix(), firstKey.formatPreviousKey()));
        NavigableSet<Long> listed = listedSequences.computeIfAbsent(firstKey.streamId(), _ -> new TreeSet<>());
        objects.forEach(object -> listed.add(TailKey.parseSequence(object.key())));
        long completeSequence = findUnlistedSequence(listed, firstKey.sequence());
        for (ObjectSummary object : objects) {
            long sequence = TailKey.parseSequence(object.key());
            if (sequence - completeSequence >= TailPosition.WINDOW_SIZE) {
                break;
            }
            if (sequence > completeSequence
                    && object.sizeBytes() > 0
                    && RetryingStore.retryCall(() -> readFirstSequence(object)) <= completeSequence) {
                completeSequence = findUnlistedSequence(listed, sequence);
            }
        }
        listed.headSet(completeSequence).clear();
        return completeSequence;
    }

    private static long findUnlistedSequence(NavigableSet<Long> listed, long startSequence) {
        long sequence = startSequence;
        while (listed.contains(sequence)) {
            sequence++;
        }
        return sequence;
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
