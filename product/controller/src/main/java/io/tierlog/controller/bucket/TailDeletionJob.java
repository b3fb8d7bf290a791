package io.tierlog.controller.bucket;

import io.tierlog.common.Backoff;
import io.tierlog.common.io.EventLoop;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.TailStream;
import io.tierlog.objectformat.TailKey;
import io.tierlog.objectformat.TailPosition;
import io.tierlog.objectstore.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the tail objects below the trims that two snapshots in the bucket have. A PUT can land late, so a stream is swept again
 * after its last trim, at the delays for aborted uploads. Seals are never deleted. Owned by the loop of one leadership.
 */
final class TailDeletionJob {
    private static final Logger LOG = LoggerFactory.getLogger(TailDeletionJob.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    /** How often a stream whose trim keeps advancing is swept from its first key, which in a versioned bucket scans every delete marker. */
    private static final Duration FULL_SWEEP_INTERVAL = Duration.ofMinutes(10);

    /** The start of the latest full sweep, successful or not, and the trim from which the sweeps in between list. */
    private record Progress(long fullSweepTimeMs, long startSequence) {}

    /** The sweeps of a stream below {@code trimSequence}, in cluster time. They are not recorded; a new leader repeats them. */
    private record Sweeps(long trimSequence, long firstTimeMs, long lastTimeMs) {}

    private final BucketConfig config;
    private final EventLoop loop;
    private final ObjectStore store;
    private final BucketMetrics metrics;
    private final BucketJobs.Host host;
    private final GenerationCheck generationCheck;
    private final Backoff backoff;
    private final DelayedTrims delayedTrims;
    private final LongSupplier publishedIndexSupplier;
    private final Map<Long, Sweeps> sweepsByStreamId = new HashMap<>();
    private final Map<Long, Progress> progressByStreamId = new HashMap<>();

    TailDeletionJob(
            BucketConfig config,
            EventLoop loop,
            ObjectStore store,
            BucketMetrics metrics,
            BucketJobs.Host host,
            GenerationCheck generationCheck,
            Backoff backoff,
            LongSupplier publishedIndexSupplier) {
        this.config = config;
        this.delayedTrims = new DelayedTrims(config.replicationLag());
        this.loop = loop;
        this.store = store;
        this.metrics = metrics;
        this.host = host;
        this.generationCheck = generationCheck;
        this.backoff = backoff;
        this.publishedIndexSupplier = publishedIndexSupplier;
    }

    void sweepDueStreams() {
        MetadataImage image = host.getImage();
        sweepsByStreamId.keySet().retainAll(image.tail().streams().keySet());
        progressByStreamId.keySet().retainAll(image.tail().streams().keySet());
        List<TailStream> streams = delayedTrims.listStreams(image).stream()
                .filter(stream -> isDue(stream, image.clusterTimeMs()))
                .toList();
        if (streams.isEmpty() || !image.deletionQueue().enabled()) {
            loop.schedule(POLL_INTERVAL, this::sweepDueStreams);
            return;
        }
        generationCheck.checkGeneration(
                _ -> loop.handleCompletion(
                        CompletableFuture.allOf(streams.stream()
                                .map(stream -> sweepStream(image, stream))
                                .toArray(CompletableFuture<?>[]::new)),
                        _ -> {
                            backoff.reset();
                            loop.schedule(POLL_INTERVAL, this::sweepDueStreams);
                        },
                        this::scheduleRetry),
                this::scheduleRetry);
    }

    private boolean isDue(TailStream stream, long clusterTimeMs) {
        if ((stream.trimSequence() == 0 && stream.endSequence() > 0)
                || stream.trimIndex() > publishedIndexSupplier.getAsLong()) {
            return false;
        }
        Sweeps sweeps = sweepsByStreamId.get(stream.streamId());
        return sweeps == null
                || sweeps.trimSequence() < stream.trimSequence()
                || needsConfirmation(stream, clusterTimeMs)
                || Stream.concat(config.abortedSweepDelays().stream(), Stream.of(config.abortedFinalDelay()))
                        .map(delay -> sweeps.firstTimeMs() + delay.toMillis())
                        .anyMatch(dueTimeMs -> sweeps.lastTimeMs() < dueTimeMs && dueTimeMs <= clusterTimeMs);
    }

    /** Returns whether the next sweep is the first or the last of a wholly trimmed stream. */
    private boolean needsConfirmation(TailStream stream, long clusterTimeMs) {
        return stream.status() == TailStream.Status.DELETED
                ? clusterTimeMs - stream.statusTimeMs()
                        >= config.abortedFinalDelay().toMillis()
                : stream.trimSequence() == stream.endSequence();
    }

    private CompletableFuture<Void> sweepStream(MetadataImage image, TailStream stream) {
        long timeMs = image.clusterTimeMs();
        Sweeps sweeps = sweepsByStreamId.get(stream.streamId());
        Progress progress = progressByStreamId.getOrDefault(stream.streamId(), new Progress(timeMs, Long.MAX_VALUE));
        boolean isIncremental = stream.isWritable()
                && progress.startSequence() < stream.trimSequence()
                && timeMs - progress.fullSweepTimeMs() < FULL_SWEEP_INTERVAL.toMillis();
        // A PUT of the last window below the previous trim may have been in flight during that sweep.
        long startSequence = isIncremental ? Math.max(0, progress.startSequence() - TailPosition.WINDOW_SIZE) : 0;
        Progress nextProgress =
                new Progress(isIncremental ? progress.fullSweepTimeMs() : timeMs, stream.trimSequence());
        if (!isIncremental) {
            progressByStreamId.put(stream.streamId(), nextProgress);
        }
        CompletableFuture<Void> result = new CompletableFuture<>();
        loop.handleCompletion(
                deleteObjects(new TailKey(image.clusterId(), stream, startSequence), null, stream.trimSequence()),
                _ -> {
                    progressByStreamId.put(stream.streamId(), nextProgress);
                    long firstTimeMs = sweeps != null && sweeps.trimSequence() == stream.trimSequence()
                            ? sweeps.firstTimeMs()
                            : timeMs;
                    sweepsByStreamId.put(stream.streamId(), new Sweeps(stream.trimSequence(), firstTimeMs, timeMs));
                    if (needsConfirmation(stream, timeMs)) {
                        host.proposeDecision(
                                entry -> entry.getTailDecisions()
                                        .confirmDeletion(
                                                stream.streamId(), stream.status() == TailStream.Status.DELETED),
                                () -> result.complete(null));
                    } else {
                        result.complete(null);
                    }
                },
                result::completeExceptionally);
        return result;
    }

    private CompletableFuture<Void> deleteObjects(
            TailKey firstKey, @Nullable String continuationToken, long trimSequence) {
        return store.listObjectsAfter(firstKey.formatStreamPrefix(), firstKey.formatPreviousKey(), continuationToken)
                .thenCompose(page -> {
                    List<String> keys = page.objects().stream()
                            .filter(object -> object.sizeBytes() > 0)
                            .map(ObjectStore.ObjectSummary::key)
                            .filter(key -> TailKey.parseKey(key) != null && TailKey.parseSequence(key) < trimSequence)
                            .toList();
                    boolean isLastPage = page.continuationToken() == null
                            || page.objects().stream()
                                    .anyMatch(object -> TailKey.parseSequence(object.key()) >= trimSequence);
                    return (keys.isEmpty() ? CompletableFuture.completedFuture(keys) : store.deleteObjects(keys))
                            .thenCompose(failedKeys -> {
                                metrics.deletedObjectCount().add(keys.size() - failedKeys.size());
                                if (!failedKeys.isEmpty()) {
                                    return CompletableFuture.failedFuture(
                                            new IOException("The store did not delete key=" + failedKeys.getFirst()));
                                }
                                return isLastPage
                                        ? CompletableFuture.allOf()
                                        : deleteObjects(firstKey, page.continuationToken(), trimSequence);
                            });
                });
    }

    private void scheduleRetry(Throwable error) {
        metrics.failureCount().increment();
        LOG.warn("Cannot delete trimmed tail objects; retrying: {}", error.toString());
        loop.schedule(POLL_INTERVAL.plus(backoff.computeNextDelay()), this::sweepDueStreams);
    }
}
