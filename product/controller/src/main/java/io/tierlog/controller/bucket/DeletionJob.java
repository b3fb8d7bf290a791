package io.tierlog.controller.bucket;

import io.tierlog.common.Backoff;
import io.tierlog.common.io.EventLoop;
import io.tierlog.common.io.NodeEnvironment;
import io.tierlog.metadata.MetadataImage;
import io.tierlog.metadata.PendingDeletion;
import io.tierlog.metadata.decision.AbortedUploads;
import io.tierlog.objectstore.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Executes the deletion queue of the metadata log, one batch at a time. A deletion runs only when two snapshots in
 * the bucket record it and the generation has just been checked, and it leaves the queue only after it has succeeded.
 *
 * <p>An aborted key stays in the queue until its final deletion. The sweeps before that are not recorded; a new leader
 * repeats them.
 */
final class DeletionJob {
    private static final Logger LOG = LoggerFactory.getLogger(DeletionJob.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    private final NodeEnvironment environment;
    private final BucketConfig config;
    private final EventLoop loop;
    private final BucketMetrics metrics;
    private final BucketJobs.Host host;
    private final GenerationCheck generationCheck;
    private final Supplier<Backoff> backoffFactory;
    private final LongSupplier publishedIndexSupplier;
    private final ObjectDeleter deleter;
    private final Backoff listingBackoff;

    /** The failed deletions by id. They wait, so that one that always fails does not block the others. */
    private final Map<Long, Retry> retries = new HashMap<>();

    /** For each aborted key by deletion id, the number of sweep delays that have passed before its last deletion. */
    private final Map<Long, Integer> completedSweepCounts = new HashMap<>();

    private record Retry(Backoff backoff, long dueNanos) {}

    DeletionJob(
            NodeEnvironment environment,
            BucketConfig config,
            EventLoop loop,
            ObjectStore store,
            BucketMetrics metrics,
            BucketJobs.Host host,
            GenerationCheck generationCheck,
            Supplier<Backoff> backoffFactory,
            LongSupplier publishedIndexSupplier) {
        this.environment = environment;
        this.config = config;
        this.loop = loop;
        this.metrics = metrics;
        this.host = host;
        this.generationCheck = generationCheck;
        this.backoffFactory = backoffFactory;
        this.publishedIndexSupplier = publishedIndexSupplier;
        this.deleter = new ObjectDeleter(store, host.getImage().clusterId(), metrics);
        this.listingBackoff = backoffFactory.get();
    }

    void runBatch() {
        MetadataImage image = host.getImage();
        List<PendingDeletion> batch = selectBatch(image);
        if (batch.isEmpty()) {
            loop.schedule(POLL_INTERVAL, this::runBatch);
            return;
        }
        generationCheck.checkGeneration(
                _ -> loop.handleCompletion(
                        deleter.deleteObjects(batch),
                        failures -> completeBatch(batch, image.clusterTimeMs(), failures),
                        environment.fatalErrorHandler()),
                error -> {
                    metrics.failureCount().increment();
                    LOG.warn("Cannot check the generation before deleting objects; retrying: {}", error.toString());
                    loop.schedule(listingBackoff.computeNextDelay(), this::runBatch);
                });
    }

    private List<PendingDeletion> selectBatch(MetadataImage image) {

        long nowNanos = environment.clock().getMonotonicNanos();
        // Aborted keys are returned from their first sweep on, and filtered here.
        return image
                .deletionQueue()
                .getDueDeletions(
                        image.clusterTimeMs(),
                        config.gracePeriod().plus(config.replicationLag()).toMillis(),
                        config.abortedSweepDelays().getFirst().toMillis(),
                        publishedIndexSupplier.getAsLong(),
                        config.deletionBatchSize() + retries.size() + completedSweepCounts.size(),
                        deletion -> AbortedUploads.isWithheld(image, deletion))
                .stream()
                .filter(deletion -> isFinal(deletion, image.clusterTimeMs())
                        || countDueSweeps(deletion, image.clusterTimeMs())
                                > completedSweepCounts.getOrDefault(deletion.deletionId(), 0))
                .filter(deletion -> {
                    Retry retry = retries.get(deletion.deletionId());
                    return retry == null || nowNanos - retry.dueNanos() >= 0;
                })
                .limit(config.deletionBatchSize())
                .toList();
    }

    private void completeBatch(List<PendingDeletion> batch, long startTimeMs, SortedMap<Long, String> failures) {
        listingBackoff.reset();
        List<Long> completedIds = new ArrayList<>();
        for (PendingDeletion deletion : batch) {
            long id = deletion.deletionId();
            Retry retry = retries.remove(id);
            if (failures.containsKey(id)) {
                Backoff backoff = retry == null ? backoffFactory.get() : retry.backoff();
                retries.put(
                        id,
                        new Retry(
                                backoff,
                                environment.clock().getMonotonicNanos()
                                        + backoff.computeNextDelay().toNanos()));
            } else if (isFinal(deletion, startTimeMs)) {
                completedSweepCounts.remove(id);
                completedIds.add(id);
            } else {
                completedSweepCounts.put(id, countDueSweeps(deletion, startTimeMs));
            }
        }
        if (!failures.isEmpty()) {
            metrics.failureCount().add(failures.size());
            LOG.warn(
                    "{} of {} deletions failed and will be retried; the first: {}",
                    failures.size(),
                    batch.size(),
                    failures.firstEntry().getValue());
        }
        if (completedIds.isEmpty()) {
            loop.schedule(failures.isEmpty() ? Duration.ZERO : POLL_INTERVAL, this::runBatch);
        } else {
            // Only a full batch is followed at once, so that a low, steady rate of deletions costs one listing per
            // interval.
            Duration delay = batch.size() == config.deletionBatchSize() ? Duration.ZERO : POLL_INTERVAL;
            host.proposeDecision(
                    entry -> entry.confirmDeletions(completedIds), () -> loop.schedule(delay, this::runBatch));
        }
    }

    /** Returns whether a success at {@code clusterTimeMs} removes the deletion from the queue. */
    private boolean isFinal(PendingDeletion deletion, long clusterTimeMs) {
        return deletion.reason() != PendingDeletion.Reason.ABORTED_SECOND_PASS
                || clusterTimeMs - deletion.queuedTimeMs()
                        >= config.abortedFinalDelay().toMillis();
    }

    private int countDueSweeps(PendingDeletion deletion, long clusterTimeMs) {
        return (int) config.abortedSweepDelays().stream()
                .filter(delay -> clusterTimeMs - deletion.queuedTimeMs() >= delay.toMillis())
                .count();
    }
}
